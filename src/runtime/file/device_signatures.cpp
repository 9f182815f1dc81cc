#include "runtime/file/device_signatures.h"

#include <absl/strings/numbers.h>
#include <blkid.h>

namespace fencevol {
namespace {

std::string find_value(blkid_probe probe, const char* name) {
  const char* value = nullptr;
  return blkid_probe_lookup_value(probe, name, &value, nullptr) == 0 ? value : "";
}

DeviceSignature get_current_signature(blkid_probe probe) {
  const std::string type = find_value(probe, "TYPE");
  DeviceSignature signature{type.empty() ? find_value(probe, "PTTYPE") + " partition table" : type};
  if (!absl::SimpleAtoi(find_value(probe, type.empty() ? "PTMAGIC_OFFSET" : "SBMAGIC_OFFSET"),
                        &signature.offset)) {
    signature.offset = 0;
  }
  return signature;
}

}  // namespace

Result<std::vector<DeviceSignature>> probe_signatures(int descriptor, const std::string& path) {
  const std::unique_ptr<blkid_struct_probe, decltype(&blkid_free_probe)> owner(blkid_new_probe(),
                                                                               blkid_free_probe);
  blkid_probe probe = owner.get();
  std::vector<DeviceSignature> signatures;
  int result = probe == nullptr ? -1 : blkid_probe_set_device(probe, descriptor, 0, 0);
  if (result == 0) {
    blkid_probe_set_superblocks_flags(probe, BLKID_SUBLKS_TYPE | BLKID_SUBLKS_MAGIC);
    blkid_probe_enable_partitions(probe, 1);
    blkid_probe_set_partitions_flags(probe, BLKID_PARTS_MAGIC);
    for (result = blkid_do_probe(probe); result == 0; result = blkid_do_probe(probe)) {
      signatures.push_back(get_current_signature(probe));
    }
  }
  if (result < 0 && signatures.empty()) {
    return make_error(ErrorCode::io_error, "cannot read the signatures of {}", path);
  }
  return signatures;
}

}  // namespace fencevol
