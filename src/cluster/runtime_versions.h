// The versions of the files in a host's runtime directory, where no file tool can restore them. A
// file of another version has been replaced by older content, or was written by release 0.3.0.
#pragma once

#include "runtime/node_context.h"

namespace fencevol {

struct RuntimeVersions {
  uint64_t registry_epoch;  // These two are the RegistryRevision of the client registry.
  uint64_t registry_sequence;
  uint64_t log_id;  // These three are those of crash_log::Head. The id is zero without a log.
  uint64_t checksum_sum;
  uint64_t next_checksum_sum;
  uint64_t confirmed_epoch;  // No epoch after `registry_epoch`, up to this one, has had a client.
};
static_assert(sizeof(RuntimeVersions) <= kernel_region_size);

class MappedVersions {
 public:
  // Requires that the runtime directory exists.
  static Result<MappedVersions> map_versions(const NodeContext& context) {
    return context.runtime.map_kernel_region(context.node.runtime_directory)
        .map([](std::unique_ptr<VolatileRegion> region) {
          return MappedVersions(std::move(region));
        });
  }

  RuntimeVersions& get_versions() const { return *versions_; }

 private:
  explicit MappedVersions(std::unique_ptr<VolatileRegion> region)
      : region_(std::move(region)),
        versions_(reinterpret_cast<RuntimeVersions*>(region_->get_bytes().data())) {}

  std::unique_ptr<VolatileRegion> region_;
  RuntimeVersions* versions_;
};

}  // namespace fencevol
