#include "runtime/file/mount_points.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

TEST(MountPointsTest, MissingDeviceIsNoLocationForAFile) {
  EXPECT_FALSE(check_location_is_attached("/dev/disk/by-id/missing", "/"));
}

TEST(MountPointsTest, OnlyAPathBelowTheFormerMountPointWaitsForIt) {
  EXPECT_FALSE(check_location_is_attached("/missing/data/store", "/missing/data"));
  EXPECT_TRUE(check_location_is_attached("/missing/data2/store", "/missing/data"));
  EXPECT_TRUE(check_location_is_attached("/missing/data/store", "/"));
  EXPECT_TRUE(check_location_is_attached("/missing/data/store", ""));
}

}  // namespace
}  // namespace fencevol
