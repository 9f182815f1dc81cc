// Damages the metadata blocks of a volume, and then uses its disks. Requests may fail; the host
// must not.
#include "fuzz/fuzz_target.h"
#include "host/disk/catalog/catalog.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

const DiskClusterOptions options{
    .host_count = 2,
    .volume_size = 64 * mebibyte,
    .data_shard_count = 1,
    .settings = {.cache_size = 256 * kibibyte, .dirty_limit = 128 * kibibyte}};

// The crash leaves a reservation batch, and the deletion a free slot.
BlockSamples create_sample() {
  DiskCluster cluster(options);
  FENCEVOL_CHECK(cluster.create_disks(0, {"deleted", "other"}, mebibyte));
  DiskHandle& handle = cluster.create_and_open_disk(0, "disk", 4 * mebibyte);
  FENCEVOL_CHECK(cluster.write_extents(handle, 0, 3, 1));
  FENCEVOL_CHECK(cluster.delete_disk(0, "deleted"));
  cluster.flush_disk(handle);
  cluster.fence_host(0);
  BlockSamples blocks = cluster.logs[0]->get_blocks();
  std::erase_if(blocks, [](const auto& block) {
    return block.first >= journal_region_begin && block.first < journal_region_end;
  });
  return blocks;
}

template <class Value = void, class Starter>
Task<Result<Value>> run_request(Starter starter) {
  co_return co_await await_callback<Result<Value>>(std::move(starter));
}

Task<> use_disk(DiskHandle& handle, Bytes& buffer) {
  for (uint64_t offset = 0;
       offset + buffer.size() <= std::min(handle.get_info().size, 4 * mebibyte);
       offset += mebibyte) {
    co_await run_request([&](auto done) { handle.read(offset, buffer, done); });
    co_await run_request([&](auto done) { handle.write(offset, buffer, done); });
  }
  if (handle.get_info().size >= mebibyte) {
    co_await run_request([&](auto done) { handle.zero(0, mebibyte, true, done); });
  }
  co_await await_callback([&](auto done) { handle.close(done); });
}

Task<> use_volume(DiskCluster::Host& host, Bytes& buffer) {
  DiskManager& disks = *host.manager;
  co_await run_request<DiskDescription>([&](auto done) { disks.describe_disk("disk", done); });
  auto handle = co_await run_request<std::unique_ptr<DiskHandle>>([&](auto done) {
    disks.open_disk(
        "disk", [] { return false; }, done);
  });
  if (handle) {
    co_await use_disk(*host.handles.emplace_back(std::move(*handle)), buffer);
  }
  co_await run_request([&](auto done) {
    disks.create_disks({"a", "b"}, mebibyte, DiskPolicy::shared, done);
  });
  co_await run_request([&](auto done) { disks.rename_disk("other", "renamed", done); });
  co_await run_request([&](auto done) { disks.resize_disk("disk", mebibyte + 1, true, done); });
  co_await run_request<DiskCheckReport>([&](auto done) { disks.check_metadata(done); });
  co_await run_request([&](auto done) { disks.delete_disks({"disk", "renamed"}, done); });
}

}  // namespace

void run_fuzz_case(FuzzedDataProvider& input) {
  static const BlockSamples sample = create_sample();
  // Bounds the scans of a disk whose damaged size is huge.
  constexpr uint64_t max_event_count = 20000;
  Bytes buffer(block_size);
  DiskCluster cluster(options);
  BlockSamples blocks = patch_blocks(sample, input);
  const bool is_damaged = !blocks.empty();
  blocks.insert(sample.begin(), sample.end());
  cluster.logs[0]->get_blocks() = std::move(blocks);
  DiskCluster::Host& host = *cluster.hosts[0];
  host.tasks.spawn(use_volume(host, buffer));
  FENCEVOL_CHECK(cluster.simulator.run_until([&] {
    return host.tasks.is_empty() ||
           (is_damaged && cluster.simulator.get_scheduler().get_event_count() > max_event_count);
  }));
  FENCEVOL_CHECK(is_damaged ||
                 cluster.simulator.get_scheduler().get_event_count() < max_event_count);
}

}  // namespace fencevol
