#include <gtest/gtest.h>

#include <algorithm>

#include "bench/verify/private_disk_model.h"
#include "bench/verify/shared_disk_model.h"

namespace fencevol::bench {
namespace {

constexpr SectorRange block{0, sectors_per_block};
const DiskContent content(1, 0);
const Bytes zeros(bytes_per_block);

struct Write {
  Access access;
  Bytes data;
};

Write begin_write(DiskModel& model, const SectorRange& range = block) {
  Write write{{.command = Command::write, .range = range}, Bytes(range.count * sector_size)};
  model.begin_write(write.access, write.data);
  return write;
}

Bytes write_range(DiskModel& model, const SectorRange& range = block) {
  Write write = begin_write(model, range);
  model.complete_write(write.access);
  return write.data;
}

Access begin_flush(DiskModel& model) {
  Access flush{.command = Command::flush};
  model.begin_flush(flush);
  return flush;
}

// Returns the description of the wrong answer up to its first colon, or "accepted".
std::string check_read(DiskModel& model, const Bytes& data, const SectorRange& range = block) {
  Access read{.command = Command::read, .range = range};
  model.begin_read(read);
  const Status status = model.complete_read(read, data);
  return status ? "accepted" : status.error().message.substr(0, status.error().message.find(':'));
}

TEST(PrivateDiskModel, AcceptsOnlyTheNewestCompletedWrite) {
  PrivateDiskModel model(content, {});
  const Bytes first = write_range(model);
  const Bytes second = write_range(model);
  EXPECT_EQ(check_read(model, second), "accepted");
  EXPECT_EQ(check_read(model, first), "stale data");
  EXPECT_EQ(check_read(model, zeros), "stale data");
  EXPECT_EQ(check_read(model, second, {8, 8}), "misplaced data");
}

TEST(PrivateDiskModel, AcceptsTheOldVersionUntilAReadReturnsTheConcurrentOne) {
  PrivateDiskModel model(content, {});
  const Bytes first = write_range(model);
  Access slow_read{.command = Command::read, .range = block};
  model.begin_read(slow_read);
  const Write second = begin_write(model);
  EXPECT_FALSE(model.can_write({7, 2}));
  EXPECT_TRUE(model.can_write({8, 1}));
  EXPECT_EQ(check_read(model, first), "accepted");
  EXPECT_EQ(check_read(model, second.data), "accepted");
  EXPECT_EQ(check_read(model, first), "stale data");
  EXPECT_TRUE(model.complete_read(slow_read, first));
}

TEST(PrivateDiskModel, TracksEachSectorOfMisalignedWrites) {
  PrivateDiskModel model(content, {});
  const SectorRange large{3, 2048};
  const Bytes before = write_range(model, large);
  Bytes after = before;
  std::ranges::copy(write_range(model, {1001, 1}), &after[(1001 - large.first) * sector_size]);
  EXPECT_EQ(check_read(model, after, large), "accepted");
  EXPECT_EQ(check_read(model, before, large), "stale data");

  PrivateDiskModel reloaded(content, model.take_snapshot());
  EXPECT_EQ(check_read(reloaded, after, large), "accepted");
  EXPECT_EQ(check_read(reloaded, before, large), "stale data");
}

// Versions 0 and 1 are saved, 2 completes after the flush began, 3 completes, and 4 is unanswered.
std::vector<Bytes> write_and_lose_host(DiskModel& model) {
  model.enable_recovery();
  std::vector<Bytes> versions = {write_range(model), write_range(model)};
  const Access flush = begin_flush(model);
  versions.push_back(write_range(model));
  EXPECT_TRUE(model.complete_flush(flush));
  versions.push_back(write_range(model));
  const Write unanswered = begin_write(model);
  versions.push_back(unanswered.data);
  model.begin_recovery({unanswered.access});
  return versions;
}

TEST(PrivateDiskModel, AcceptsExactlyTheSavedAndTheUnsavedWritesAfterAHostLoss) {
  for (size_t survivor = 0; survivor < 5; ++survivor) {
    PrivateDiskModel model(content, {});
    const std::vector<Bytes> versions = write_and_lose_host(model);
    ASSERT_EQ(check_read(model, versions[survivor]), survivor == 0 ? "stale data" : "accepted");
    // Version 3 is the last acknowledged one.
    EXPECT_EQ(model.complete_recovery(), survivor < 3);
    for (size_t index = 0; survivor != 0 && index < versions.size(); ++index) {
      EXPECT_EQ(check_read(model, versions[index]), index < survivor    ? "stale data"
                                                    : index == survivor ? "accepted"
                                                                        : "late write");
    }
  }
}

TEST(PrivateDiskModel, RequiresAFuaWriteAfterAHostLoss) {
  PrivateDiskModel model(content, {});
  model.enable_recovery();
  const Bytes unsaved = write_range(model);
  Write fua_write = begin_write(model);
  fua_write.access.is_fua = true;
  model.complete_write(fua_write.access);
  EXPECT_EQ(model.begin_recovery({}), std::vector{block});
  EXPECT_EQ(check_read(model, zeros), "stale data");
  EXPECT_EQ(check_read(model, unsaved), "stale data");
  EXPECT_EQ(check_read(model, fua_write.data), "accepted");
}

TEST(SharedDiskModel, AcceptsExactlyTheSavedAndTheUnsavedWritesAfterAHostLoss) {
  for (size_t survivor = 0; survivor < 5; ++survivor) {
    SharedHistory history(content, {.versions = {0}});
    SharedDiskModel writer(history);
    SharedDiskModel reader(history);
    const std::vector<Bytes> versions = write_and_lose_host(writer);
    ASSERT_EQ(check_read(reader, versions[survivor]),
              survivor == 0 ? "not linearizable" : "accepted");
    if (survivor != 0) {
      EXPECT_EQ(check_read(reader, versions[survivor == 4 ? 3 : 4]), "not linearizable");
    }
  }
}

TEST(SharedDiskModel, AMissingWriteIsAWrongAnswerOnceItsFlushSucceeds) {
  SharedHistory history(content, {.versions = {0}});
  SharedDiskModel writer(history);
  SharedDiskModel reader(history);
  const Access earlier_flush = begin_flush(writer);
  write_range(writer);
  EXPECT_EQ(check_read(reader, zeros), "accepted");
  EXPECT_FALSE(history.get_violation());
  EXPECT_TRUE(reader.complete_flush(begin_flush(reader)));
  EXPECT_TRUE(writer.complete_flush(earlier_flush));
  EXPECT_FALSE(writer.complete_flush(begin_flush(writer)));
}

TEST(SharedDiskModel, AMissingFlushedWriteIsAWrongAnswerAtOnce) {
  SharedHistory history(content, {.versions = {0}});
  SharedDiskModel writer(history);
  SharedDiskModel reader(history);
  write_range(writer);
  ASSERT_TRUE(writer.complete_flush(begin_flush(writer)));
  EXPECT_EQ(check_read(reader, zeros), "not linearizable");
}

TEST(SharedDiskModel, RejectsATornBlock) {
  SharedHistory history(content, {.versions = {0}});
  SharedDiskModel model(history);
  Bytes data = begin_write(model).data;
  std::fill_n(data.rbegin(), sector_size, 0);
  EXPECT_EQ(check_read(model, data), "torn block");
}

}  // namespace
}  // namespace fencevol::bench
