#include "bench/load/workload.h"

#include <algorithm>
#include <cmath>

namespace fencevol::bench {
namespace {

// The method of the peer measurements: prefilled images of 128 MiB, and nothing shared.
Workload make_closed_loop(uint32_t disk_count, uint32_t depth, double write_fraction,
                          uint32_t writes_per_flush) {
  return {.disk_count = disk_count,
          .disk_size = 128 * mebibyte,
          .working_set_size = disk_count * 128 * mebibyte,
          .rate = 0,
          .depth = depth,
          .write_fraction = write_fraction,
          .writes_per_flush = writes_per_flush,
          .shared_fraction = 0,
          .first_write_rate = 0,
          .migration_rate = 0};
}

// One client whose working set of 2 GiB consists of regions of `region_size`.
Workload make_single_disk(uint32_t depth, double write_fraction, uint32_t region_size,
                          uint32_t request_size) {
  Workload workload = make_closed_loop(1, depth, write_fraction, 0);
  workload.disk_size = workload.working_set_size = 2 * gibibyte;
  workload.region_size = region_size;
  workload.min_request_size = workload.max_request_size = request_size;
  workload.zipf_exponent = 0;
  return workload;
}

Workload make_stream(double write_fraction) {
  Workload workload = make_single_disk(8, write_fraction, 256 * mebibyte, mebibyte);
  workload.is_sequential = true;
  return workload;
}

// The alignment of a partition that starts at sector 63.
constexpr uint32_t legacy_partition_misalignment = 7 * sector_size;

Workload make_misaligned_writes() {
  Workload workload = make_single_disk(32, 1, mebibyte, bytes_per_block);
  workload.misalignment = legacy_partition_misalignment;
  return workload;
}

Workload make_first_writes() {
  Workload workload = make_single_disk(32, 1, bytes_per_block, bytes_per_block);
  workload.disk_size = 2048 * gibibyte;
  workload.working_set_size = bytes_per_block;
  workload.has_only_first_writes = true;
  return workload;
}

Workload make_hot_blocks() {
  Workload workload = make_closed_loop(0, 1, 1, 1);
  workload.shared_fraction = 1;
  workload.shared_client_count = 64;
  workload.shared_block_count = 16;
  return workload;
}

}  // namespace

uint64_t Workload::get_regions_per_disk() const {
  return std::max<uint64_t>(1, working_set_size / std::max(disk_count, 1U) / region_size);
}

uint32_t Workload::get_busy_disk_count() const {
  return static_cast<uint32_t>(std::ceil(busy_disk_fraction * disk_count));
}

uint32_t Workload::get_shared_register_count() const {
  if (!has_shared_disk()) {
    return 0;
  }
  return shared_block_count * (hot_spot_period > 0s ? hot_spot_position_count : 1);
}

const std::map<std::string, WorkloadPreset>& get_workload_presets() {
  static const std::map<std::string, WorkloadPreset> presets = {
      {"fleet", {"The main job: the disk I/O of a VM fleet", {}}},
      {"fleet-large-set",
       {"Twice the data that 64 caches of 256M hold", {.working_set_size = 32 * gibibyte}}},
      {"fleet-full-store", {"75% of a 16G store", {.working_set_size = 12 * gibibyte}}},
      {"fleet-bursts", {"Twice the rate for 1 s in every 5", {.burst_factor = 2}}},
      // The region size is no multiple of an extent, so requests cross extent boundaries.
      {"fleet-mixed-sizes",
       {"Misaligned requests from 512 B to 1 MiB",
        {.region_size = 1088 * kibibyte,
         .min_request_size = sector_size,
         .max_request_size = mebibyte}}},
      {"fleet-sync", {"A flush after every write", {.writes_per_flush = 1}}},
      {"fleet-cold-reads",
       {"90% reads, uniform over a large working set",
        {.working_set_size = 32 * gibibyte,
         .busy_disk_fraction = 0,
         .zipf_exponent = 0,
         .write_fraction = 0.1}}},
      {"fleet-sequential",
       {"Sequential streams", {.region_size = mebibyte, .is_sequential = true}}},
      {"fleet-misaligned",
       {"Partitions that start at sector 63",
        {.region_size = 64 * kibibyte, .misalignment = legacy_partition_misalignment}}},
      {"fleet-database",
       {"Every write has FUA or a flush, and half of them append a small record",
        {.region_size = 64 * kibibyte,
         .append_fraction = 0.5,
         .writes_per_flush = 1,
         .fua_fraction = 0.5}}},
      {"fleet-boot",
       {"All VMs start at once on other hosts than wrote their data",
        {.region_size = 128 * kibibyte,
         .max_request_size = 128 * kibibyte,
         .busy_disk_fraction = 0,
         .zipf_exponent = 0,
         .write_fraction = 0.2,
         .should_reboot = true}}},
      {"fleet-evacuation",
       {"All disks of one host migrate at once, with dirty data",
        {.evacuate_after = 3s, .evacuation_dirty_size = 2 * mebibyte}}},
      {"sequential-writes", {"One disk, 1 MiB at depth 8", make_stream(1)}},
      {"sequential-reads", {"One disk, 1 MiB at depth 8", make_stream(0)}},
      {"misaligned-writes", {"One disk, 4 KiB at depth 32", make_misaligned_writes()}},
      {"first-writes", {"One disk, unallocated extents at depth 32", make_first_writes()}},
      {"saved-write", {"One write and its flush at a time", make_closed_loop(1, 1, 1, 1)}},
      {"mixed", {"Closed loop, 50% writes, a flush per 4", make_closed_loop(64, 16, 0.5, 4)}},
      {"flushed-writes", {"Closed loop, every write flushed", make_closed_loop(64, 16, 1, 1)}},
      {"read-mostly", {"Closed loop, 90% reads", make_closed_loop(64, 32, 0.1, 5)}},
      {"hot-blocks", {"64 clients save writes to the same 16 blocks", make_hot_blocks()}},
  };
  return presets;
}

Status validate_workload(const Workload& workload) {
  const auto reject = []<class... Values>(fmt::format_string<Values...> format,
                                          Values&&... values) {
    return make_error(ErrorCode::invalid_argument, format, std::forward<Values>(values)...);
  };
  if (workload.disk_count == 0 && workload.shared_fraction != 1) {
    return reject("--disks 0 requires --shared-fraction 1, not {}", workload.shared_fraction);
  }
  if (workload.region_size == 0 || workload.region_size % bytes_per_block != 0) {
    return reject("--region-size {} is not a positive multiple of 4096", workload.region_size);
  }
  if (workload.min_request_size == 0 || workload.min_request_size % sector_size != 0 ||
      workload.max_request_size % sector_size != 0 ||
      workload.min_request_size > workload.max_request_size ||
      workload.max_request_size > std::min<uint64_t>(workload.region_size, 32 * mebibyte)) {
    return reject(
        "--min-size {} and --max-size {} must be ascending, positive multiples of 512, and at most "
        "32M and --region-size {}",
        workload.min_request_size, workload.max_request_size, workload.region_size);
  }
  if (workload.misalignment % sector_size != 0 ||
      (workload.misalignment != 0 && workload.is_sequential) ||
      uint64_t{workload.max_request_size} + workload.misalignment > workload.region_size) {
    return reject(
        "--misalignment {} must be a multiple of 512, at most --region-size {} minus --max-size "
        "{}, and 0 with --sequential",
        workload.misalignment, workload.region_size, workload.max_request_size);
  }
  if (workload.has_only_first_writes && workload.is_open_loop()) {
    return reject("--only-first-writes requires --rate 0, not {}", workload.rate);
  }
  if (workload.disk_count > 0 &&
      workload.get_regions_per_disk() > workload.disk_size / workload.region_size) {
    return reject("--working-set {} does not fit on --disks {} of --disk-size {}",
                  workload.working_set_size, workload.disk_count, workload.disk_size);
  }
  if (workload.shared_block_size != sector_size && workload.shared_block_size != bytes_per_block) {
    return reject("--shared-block-size {} is neither 512 nor 4096", workload.shared_block_size);
  }
  const double private_write_rate =
      workload.rate * (1 - workload.shared_fraction) * workload.write_fraction;
  if (workload.first_write_rate > private_write_rate) {
    return reject("--first-write-rate {} exceeds the {} private writes per second of --rate {}",
                  workload.first_write_rate, private_write_rate, workload.rate);
  }
  if (workload.burst_period <= 0s || workload.burst_length > workload.burst_period) {
    return reject("--burst-period must be positive and at least --burst-length");
  }
  return {};
}

Workload divide_workload(Workload workload, uint32_t share_count) {
  workload.disk_count = divide_round_up(workload.disk_count, share_count);
  workload.shared_client_count = divide_round_up(workload.shared_client_count, share_count);
  workload.working_set_size /= share_count;
  workload.rate /= share_count;
  workload.first_write_rate /= share_count;
  workload.migration_rate /= share_count;
  return workload;
}

}  // namespace fencevol::bench
