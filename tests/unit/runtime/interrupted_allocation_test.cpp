// This program is linked with --wrap=posix_fallocate.
#include "unit/runtime/system_fixture.h"

namespace {

thread_local int remaining_interruption_count = 0;

}  // namespace

int call_real_fallocate(int descriptor, off_t offset, off_t size) asm("__real_posix_fallocate");
int intercept_fallocate(int descriptor, off_t offset, off_t size) asm("__wrap_posix_fallocate");

int intercept_fallocate(int descriptor, off_t offset, off_t size) {
  if (remaining_interruption_count == 0) {
    return call_real_fallocate(descriptor, offset, size);
  }
  --remaining_interruption_count;
  return EINTR;
}

namespace fencevol {
namespace {

using InterruptedAllocationTest = SystemTest;

// K948. On Linux 6.1, tmpfs fails the call for any pending signal.
TEST_F(InterruptedAllocationTest, VolatileRegionIsMappedAfterEintr) {
  remaining_interruption_count = 3;
  const auto region = runtime->map_volatile_region(get_path("run/region"), mebibyte);
  EXPECT_EQ(std::exchange(remaining_interruption_count, 0), 0);
  ASSERT_TRUE(region) << region.error().message;
  EXPECT_EQ((*region)->get_bytes().back(), 0);
}

}  // namespace
}  // namespace fencevol
