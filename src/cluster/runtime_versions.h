// The versions of the files in a host's runtime directory, where no file tool can restore them. A
// file of another version has been replaced by older content, or was written by release 0.3.0.
#pragma once

#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/node_context.h"

namespace fencevol {

struct RuntimeVersions {
  uint64_t registry_epoch;  // These two are the RegistryRevision of the client registry.
  uint64_t registry_sequence;
  uint64_t log_id;  // These three are those of crash_log::Head. The id is zero without a log.
  uint64_t checksum_sum;
  uint64_t next_checksum_sum;
  uint64_t confirmed_epoch;  // No epoch after `registry_epoch`, up to this one, has had a client.
  uint64_t host_key;         // A result of compute_host_key().
};
static_assert(sizeof(RuntimeVersions) <= kernel_region_size);

// `cluster_id` is that of the pair.
inline uint64_t compute_host_key(ClusterId cluster_id, const std::string& host_name) {
  return compute_keyed_checksum(encode(host_name), to_integer(cluster_id));
}

class MappedVersions {
 public:
  // Requires that the runtime directory exists.
  static Result<MappedVersions> map_versions(const NodeContext& context) {
    return context.runtime.map_kernel_region(context.node.runtime_directory)
        .map([&](std::unique_ptr<VolatileRegion> region) {
          MappedVersions mapping(std::move(region));
          mapping.get_versions().host_key =
              compute_host_key(context.cluster.cluster_id, context.node.name);
          return mapping;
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
