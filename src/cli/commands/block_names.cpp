#include "cli/commands/block_names.h"

#include "base/units.h"
#include "host/disk/access/client_summary_store.h"
#include "host/disk/repair/block_kind.h"

namespace fencevol {
namespace {

// A host that is paused or has no lease does not answer.
constexpr Duration search_timeout = 1s;

}  // namespace

std::string get_host_name(const ShardLockReport& report, HostId host) {
  return to_integer(host) < report.host_names.size() ? report.host_names[to_integer(host)]
                                                     : fmt::format("host {}", host);
}

Task<> BlockNames::load_names(AdminContext context, const std::vector<ShardLockReport>& reports) {
  LocateExtentsRequest request;
  bool needs_names = false;
  for (const ShardLockReport& report : reports) {
    const auto add_range = [&](const ReportedRange& range) {
      needs_names = true;
      if (report.shard != metadata_shard) {
        request.extents.push_back({report.shard, range.first_block / blocks_per_extent});
      }
    };
    std::ranges::for_each(report.waiters, add_range, &ReportedWaiter::range);
    std::ranges::for_each(report.hot_ranges, add_range, &HotRange::range);
    needs_names |= !report.application_locks.empty();
  }
  if (!needs_names) {
    co_return;
  }
  const auto results = co_await call_each_node<ExtentSearchResult>(
      context.cluster.hosts, [&](const NodeConfig& host) {
        return call_host(context.loop, host.address, request, search_timeout, context.pair);
      });
  for (const Result<ExtentSearchResult>& answer : results) {
    const ExtentSearchResult result = answer.value_or(ExtentSearchResult{});
    for (const DiskInfo& disk : result.open_disks) {
      names_by_slot_[get_disk_slot(disk.id)] = disk.name;
    }
    for (const ExtentLocation& location : result.locations) {
      locations_[{location.address.shard, location.address.extent}] = location;
    }
  }
}

Json BlockNames::describe_range(const ShardLockReport& report, const ReportedRange& range) const {
  const uint64_t length = uint64_t{range.block_count} * block_size;
  Json entry{{"description", fmt::format("shard {} block {}", report.shard, range.first_block)},
             {"shard", report.shard},
             {"block", range.first_block},
             {"disk", nullptr},
             {"offset", nullptr},
             {"length", length}};
  const auto location = locations_.find({report.shard, range.first_block / blocks_per_extent});
  if (report.shard == metadata_shard) {
    entry["description"] = describe_metadata_block(report, range.first_block);
  } else if (location != locations_.end()) {
    const std::string name = get_disk_name(location->second.disk_id);
    const uint64_t offset =
        location->second.offset + range.first_block % blocks_per_extent * block_size;
    entry["description"] = fmt::format("{} {}+{}", name, format_size(offset), format_size(length));
    entry["disk"] = name;
    entry["offset"] = offset;
  }
  return entry;
}

std::string BlockNames::get_disk_name(uint64_t disk_id) const {
  return get_slot_name(get_disk_slot(disk_id));
}

std::string BlockNames::describe_metadata_block(const ShardLockReport& report,
                                                BlockIndex block) const {
  const auto get_owner = [&](BlockIndex region_begin, uint64_t blocks_per_host) {
    return get_host_name(report, static_cast<HostId>((block - region_begin) / blocks_per_host));
  };
  const BlockKind kind = get_block_kind(block);
  if (kind == BlockKind::map) {
    const uint64_t index = block - map_region_begin;
    return fmt::format(
        "extent map of {} from {}", get_slot_name(index / map_blocks_per_slot),
        format_size(index % map_blocks_per_slot * entries_per_map_block * extent_size));
  }
  if (kind == BlockKind::bitmap) {
    return fmt::format("allocation bitmap {}", block - bitmap_region_begin);
  }
  if (kind == BlockKind::header) {
    return "header of " + get_slot_name(block - header_region_begin);
  }
  if (kind == BlockKind::catalog_page) {
    return fmt::format("catalog bucket {}", (block - catalog_region_begin) % catalog_bucket_count);
  }
  if (kind == BlockKind::reservation_batch) {
    return "reservations of " + get_owner(reservation_region_begin, batch_blocks_per_host);
  }
  if (kind == BlockKind::journal) {
    return "journal of " + get_owner(journal_region_begin, max_ring_block_count);
  }
  if (kind == BlockKind::clients) {
    return "clients of " + get_owner(client_region_begin, 2);
  }
  return std::string(get_block_kind_name(block));
}

std::string BlockNames::get_slot_name(uint64_t slot) const {
  const auto found = names_by_slot_.find(slot);
  return found == names_by_slot_.end() ? fmt::format("(disk in slot {})", slot) : found->second;
}

}  // namespace fencevol
