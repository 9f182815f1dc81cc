// What `snapshot list`, `disk list` and `disk info` show about layers. They run on a passive store
// (I24), and take no lock that keeps a layer from changing meanwhile.
#pragma once

#include "host/disk/catalog/catalog.h"

namespace fencevol {

Task<Result<std::vector<SnapshotInfo>>> describe_snapshots(MetadataStore& store, Catalog& catalog,
                                                           ListSnapshotsRequest request,
                                                           Cancellation cancellation);

Task<Result<std::vector<DiskUsage>>> describe_disk_usage(MetadataStore& store, Catalog& catalog,
                                                         ListDiskUsageRequest request,
                                                         Cancellation cancellation);

// Returns how many of the first `size` bytes lie in extents that a read of the layers finds mapped.
Task<Result<uint64_t>> count_allocated_bytes(MetadataStore& store, std::vector<uint64_t> layer_ids,
                                             uint64_t size, Cancellation cancellation);

// Whether the layer has neither a mapping nor a flag below `size`.
Task<Result<bool>> is_layer_empty(MetadataStore& store, uint64_t layer_id, uint64_t size);

}  // namespace fencevol
