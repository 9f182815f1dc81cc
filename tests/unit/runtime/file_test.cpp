#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>

#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

class FileTest : public SystemTest {
 public:
  static constexpr size_t file_size = 4 * mebibyte;

  void SetUp() override {
    ASSERT_TRUE(runtime->create_file(path, file_size));
    file = std::move(loop->open_file(path).value());
  }

  Status read_file(uint64_t offset) {
    std::optional<Status> result;
    file->read(offset, buffer.get_bytes(), [&](Status status) { result = std::move(status); });
    wait_until([&] { return result.has_value(); });
    return *result;
  }

  const std::string path = get_path("new/directory/file");
  const AlignedBuffer buffer{file_size};
  std::unique_ptr<File> file;
};

TEST_F(FileTest, TransfersInlineAndOffloadedSizesOnTmpfs) {
  const FileDescriptor memory(::memfd_create("file_test", MFD_CLOEXEC));
  ASSERT_EQ(::ftruncate(memory.get(), file_size), 0);
  file = std::move(loop->open_file(fmt::format("/proc/self/fd/{}", memory.get())).value());
  for (const size_t size : {file_size, 256 * kibibyte, file_alignment}) {
    const Bytes expected = make_random_bytes(size);
    const MutableByteView bytes = buffer.get_bytes().first(size);
    std::ranges::copy(expected, bytes.begin());
    std::vector<Status> results;
    const auto record_result = [&](Status status) { results.push_back(std::move(status)); };
    file->write(0, bytes, WriteMode::durable, record_result);
    EXPECT_TRUE(results.empty());
    wait_until([&] { return results.size() == 1; });
    std::ranges::fill(bytes, 0);
    file->read(0, bytes, record_result);
    wait_until([&] { return results.size() == 2; });
    EXPECT_TRUE(results[0] && results[1] && std::ranges::equal(bytes, expected)) << size;
  }
}

TEST_F(FileTest, NewFileIsZeroAndIsNotReplaced) {
  EXPECT_EQ(file->get_size(), file_size);
  ASSERT_TRUE(read_file(0));
  EXPECT_EQ(std::ranges::count(buffer.get_bytes(), 0), file_size);
  EXPECT_EQ(runtime->create_file(path, file_size).error().code, ErrorCode::already_exists);
  EXPECT_EQ(loop->open_file(get_path("missing")).error().code, ErrorCode::not_found);
}

TEST_F(FileTest, FileLargerThanTheFreeSpaceIsRefused) {
  EXPECT_EQ(runtime->create_file(get_path("large"), uint64_t{1} << 62).error().code,
            ErrorCode::no_space);
}

TEST_F(FileTest, MoreRequestsThanTheQueuesHoldComplete) {
  const Bytes data = make_random_bytes(file_size);
  std::ranges::copy(data, buffer.get_bytes().data());
  size_t pending_count = 0;
  const auto count_completion = [&](const Status& status) {
    EXPECT_TRUE(status);
    --pending_count;
  };
  for (size_t offset = 0; offset < file_size; offset += file_alignment, ++pending_count) {
    file->write(offset, buffer.get_bytes().subspan(offset, file_alignment),
                pending_count % 16 == 0 ? WriteMode::durable : WriteMode::unsynced,
                count_completion);
  }
  ++pending_count;
  file->sync(count_completion);
  wait_until([&] { return pending_count == 0; });

  std::ranges::fill(buffer.get_bytes(), 0);
  ASSERT_TRUE(read_file(0));
  EXPECT_TRUE(std::ranges::equal(buffer.get_bytes(), data));
}

TEST_F(FileTest, ReadThatCrossesTheEndFails) {
  EXPECT_EQ(read_file(file_alignment).error().code, ErrorCode::io_error);
}

TEST_F(FileTest, DestructionInACallbackDropsTheOtherCallbacks) {
  int callback_count = 0;
  for (int index = 0; index < 100; ++index) {
    AlignedBuffer owned(64 * kibibyte);
    const MutableByteView bytes = owned.get_bytes();
    file->read(0, bytes, [&, owned = std::move(owned)](Status) {
      file.reset();
      ++callback_count;
    });
  }
  wait_until([&] { return callback_count != 0; });
  run_for(20ms);
  EXPECT_EQ(callback_count, 1);
}

TEST_F(FileTest, FileIsSharedWithinARuntimeAndExclusiveBetweenRuntimes) {
  EXPECT_TRUE(loop->open_file(path));
  const auto other = std::move(create_system_runtime().value());
  EXPECT_EQ(other->get_main_loop().open_file(path).error().code, ErrorCode::busy);
  file.reset();
  EXPECT_TRUE(other->get_main_loop().open_file(path));
}

// The kernel's worker thread sometimes drops its reference to the file after the completion.
TEST_F(FileTest, FileCanBeReopenedInTheCallbackOfItsLastRequest) {
  for (int index = 0; index < 20000; ++index) {
    std::optional<Result<std::unique_ptr<File>>> reopened;
    file->read(0, buffer.get_bytes().first(file_alignment), [&](Status) {
      file.reset();
      reopened = loop->open_file(path);
    });
    wait_until([&] { return reopened.has_value(); });
    ASSERT_TRUE(*reopened) << "index " << index << ": " << reopened->error().message;
    file = std::move(**reopened);
  }
}

// Exits with 0 if a sync succeeds that starts while the process may create no thread.
[[noreturn]] void sync_at_the_thread_limit(const std::string& path) {
  const auto runtime = std::move(create_system_runtime().value());
  const auto file = std::move(runtime->get_main_loop().open_file(path).value());
  // The limit does not apply to root.
  constexpr uid_t unprivileged_user = 65534;
  rlimit limit{};
  FENCEVOL_CHECK((::geteuid() != 0 || ::setuid(unprivileged_user) == 0) &&
                 ::getrlimit(RLIMIT_NPROC, &limit) == 0);
  const rlimit reached_limit{0, limit.rlim_max};
  FENCEVOL_CHECK(::setrlimit(RLIMIT_NPROC, &reached_limit) == 0);
  const auto timer =
      runtime->get_main_loop().create_timer([&] { ::setrlimit(RLIMIT_NPROC, &limit); });
  timer->start(500ms);
  file->sync([](const Status& status) {
    fmt::print(stderr, "{}", status ? "" : status.error().message);
    std::_Exit(status ? 0 : 1);
  });
  static_cast<void>(runtime->run());
  std::abort();
}

// The kernel cancels a request for which it cannot start a worker thread.
TEST_F(FileTest, RequestWaitsUntilAWorkerThreadCanStart) {
  file.reset();
  EXPECT_EXIT(sync_at_the_thread_limit(path), testing::ExitedWithCode(0), "");
}

TEST_F(FileTest, BlockDeviceIsExclusiveThroughAnyDeviceNode) {
  const char* device_path = ::secure_getenv("FENCEVOL_TEST_BLOCK_DEVICE");
  if (device_path == nullptr) {
    GTEST_SKIP() << "tests/guest sets FENCEVOL_TEST_BLOCK_DEVICE";
  }
  struct stat attributes {};
  const std::string second_node = get_path("device");
  ASSERT_EQ(::stat(device_path, &attributes), 0);
  ASSERT_EQ(::mknod(second_node.c_str(), S_IFBLK | 0600, attributes.st_rdev), 0);

  file = std::move(loop->open_file(device_path).value());
  EXPECT_TRUE(read_file(file_alignment));
  EXPECT_TRUE(loop->open_file(second_node));
  const auto other = std::move(create_system_runtime().value());
  const auto refused = other->get_main_loop().open_file(second_node);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::busy);
  file.reset();
  EXPECT_TRUE(other->get_main_loop().open_file(second_node));
}

TEST_F(FileTest, VolatileRegionPersistsUntilAReboot) {
  const std::string region_path = get_path("run/region");
  runtime->map_volatile_region(region_path, 100).value()->get_bytes()[99] = 7;
  EXPECT_EQ(runtime->map_volatile_region(region_path, 100).value()->get_bytes()[99], 7);

  std::string content = read_text_file(region_path).value();
  content[0] = '?';  // The first character of the boot id.
  ASSERT_TRUE(write_text_file(region_path, content));
  EXPECT_EQ(runtime->map_volatile_region(region_path, 100).value()->get_bytes()[99], 0);
}

TEST_F(FileTest, KernelRegionPersistsUntilItsDirectoryIsReplaced) {
  const std::string directory = get_path("run");
  const auto exchange_byte = [this](const std::string& path, uint8_t value) {
    return std::exchange(runtime->map_kernel_region(path).value()->get_bytes().back(), value);
  };
  EXPECT_FALSE(runtime->map_kernel_region(directory));
  ASSERT_TRUE(create_directories(directory + "/pair-1"));
  EXPECT_EQ(exchange_byte(directory, 1), 0);
  EXPECT_EQ(exchange_byte(directory + "/pair-1", 2), 0);
  EXPECT_EQ(exchange_byte(directory, 1), 1);

  // The scan for the new directory removes the segments of the old ones.
  std::filesystem::rename(directory, directory + ".old");
  ASSERT_TRUE(create_directories(directory));
  EXPECT_EQ(exchange_byte(directory, 3), 0);
  std::filesystem::rename(directory + ".old", directory);
  EXPECT_EQ(exchange_byte(directory, 4), 0);
}

}  // namespace
}  // namespace fencevol
