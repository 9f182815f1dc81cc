// Damages the superblock, roots, checkpoint pages and log batches of a store, behind their
// checksums. Recovery must report an error, or yield a store that can be read.
#include "fuzz/file_samples.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

constexpr uint64_t store_size = 4 * mebibyte;
constexpr uint32_t shard_count = 2;
constexpr ExtentIndex extent_count = 3;

struct Sample {
  DiskSnapshot disk;
  BlockSamples structures;
};

void write_records(StoreHarness& harness, Version first_version) {
  const std::array versions{first_version, first_version + 1, first_version + 2};
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    harness.commit_record(shard, WriteBlocks{{1, 2, blocks_per_extent + first_version}}, versions);
  }
  harness.commit_record(1, ZeroBlocks{BlockSet::make_single(2)});
  harness.commit_record(0, FenceHost{HostId{1}, HostEpoch{first_version}});
  harness.append_record(1, WriteBlocks{{3, 4, 2 * blocks_per_extent}}, versions);
  FENCEVOL_CHECK(harness.wait_until_durable(1));
}

// Each open ends with a checkpoint, so only the last records are in the log.
Sample create_sample() {
  StoreHarness harness(1, store_size, std::vector<uint32_t>(shard_count));
  FENCEVOL_CHECK(harness.format());
  for (const Version version : {10, 20, 30}) {
    FENCEVOL_CHECK(harness.open());
    write_records(harness, version);
  }
  harness.kill_process();
  Sample sample{harness.get_disk().take_snapshot(), read_pages(harness.get_file())};
  std::erase_if(sample.structures, [](const auto& page) {
    return peek_version(page.second) || is_zero_pattern_page(page.second);
  });
  return sample;
}

}  // namespace

void run_fuzz_case(FuzzedDataProvider& input) {
  static const Sample sample = create_sample();
  StoreHarness harness(1, store_size, std::vector<uint32_t>(shard_count));
  harness.get_disk().restore_snapshot(sample.disk);
  const BlockSamples patched = patch_blocks(sample.structures, input);
  write_pages(harness.get_file(), patched);
  // A target compares these with its configuration before it opens the store.
  const auto parameters = harness.simulator.run_task(
      read_store_parameters(harness.simulator.start_process("target-0").get_context()));
  if (parameters && parameters->shard_groups != harness.parameters.shard_groups) {
    return;
  }
  if (const Status status = harness.open(); !status) {
    FENCEVOL_CHECK(!patched.empty() && status.error().code != ErrorCode::timeout, "{}",
                   status.error().message);
    return;
  }
  uint32_t pending_count = shard_count * extent_count;
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    for (ExtentIndex extent = 0; extent < extent_count; ++extent) {
      harness.get_shard(shard).read({extent, BlockMask::make_full()},
                                    [&](const StoreReadResult&) { --pending_count; });
    }
  }
  FENCEVOL_CHECK(harness.simulator.run_until([&] { return pending_count == 0; }));
}

}  // namespace fencevol
