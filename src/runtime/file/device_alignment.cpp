#include "runtime/file/device_alignment.h"

#include <absl/strings/numbers.h>
#include <sys/sysmacros.h>

#include "base/posix.h"
#include "runtime/file/file.h"

namespace fencevol {
namespace {

constexpr uint64_t sysfs_sector_size = 512;

// Returns 0 if the attribute is absent, or negative because the kernel does not know it.
uint64_t read_attribute(dev_t device, std::string_view name) {
  const Result<std::string> text =
      read_text_file(fmt::format("/sys/dev/block/{}:{}/{}", major(device), minor(device), name));
  uint64_t value = 0;
  return text && absl::SimpleAtoi(*text, &value) ? value : 0;
}

}  // namespace

Status check_device_alignment(dev_t device, const std::string& path) {
  // Only a partition has a start. A disk that reports small sectors may emulate them.
  const uint64_t offset = read_attribute(device, "../queue/physical_block_size") < file_alignment &&
                                  read_attribute(device, "partition") != 0
                              ? read_attribute(device, "start") * sysfs_sector_size
                              : read_attribute(device, "alignment_offset");
  if (offset % file_alignment != 0) {
    return make_error(
        ErrorCode::invalid_argument,
        "the device of {} is not aligned to {} bytes, so a torn write can damage a "
        "neighbouring block; use an aligned partition, and copy an existing store to it",
        path, file_alignment);
  }
  return {};
}

}  // namespace fencevol
