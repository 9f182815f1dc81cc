// The memory of a check does not grow with the unused size of the volume or of its disks.
#include <malloc.h>

#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

size_t get_heap_size() {
  const struct mallinfo2 heap = ::mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

// Returns how much the heap grows in the first `duration` of a check.
size_t measure_check_memory(DiskCluster& cluster, Duration duration) {
  const size_t initial_size = get_heap_size();
  cluster.get_manager(0).check_metadata([](const auto&) {});
  size_t max_size = initial_size;
  for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
    cluster.simulator.run_for(10ms);
    max_size = std::max(max_size, get_heap_size());
  }
  return max_size - initial_size;
}

TEST(LargeVolume, ACheckKeepsNoStateForUnusedGroups) {
  DiskCluster cluster({.host_count = 1, .volume_size = uint64_t{1} << 48});
  EXPECT_LT(measure_check_memory(cluster, 100ms), 64 * mebibyte);
}

TEST(LargeVolume, ACheckListsNoMapBlocksAhead) {
  constexpr uint64_t size = uint64_t{1} << 43;
  DiskCluster cluster({.host_count = 1, .volume_size = size});
  std::vector<std::string> names(2000);
  for (size_t index = 0; index < names.size(); ++index) {
    names[index] = fmt::format("disk-{}", index);
  }
  ASSERT_TRUE(cluster.create_disks(0, names, size));
  EXPECT_LT(measure_check_memory(cluster, 500ms), 64 * mebibyte);
}

TEST(LargeVolume, ACheckEndsWhenItsCallerHasGone) {
  DiskCluster cluster({.host_count = 1});
  ASSERT_TRUE(cluster.create_disks(0, {"a"}, 64 * gibibyte));
  const auto report = cluster.run_operation<Result<DiskCheckReport>>(
      [&](auto done) { cluster.get_manager(0).check_metadata(done, {[] { return true; }}); });
  EXPECT_EQ(get_error_code(report), ErrorCode::timeout);
}

}  // namespace
}  // namespace fencevol
