// The operator's view of a LockMaster. Its cost does not depend on the number of lock records.
#include <algorithm>

#include "target/locks/lock_master.h"

namespace fencevol {

void LockMaster::finish_sample(ShardLockReport& report) {
  const TimePoint now = loop_.get_time();
  sampler_.finish_sample(now, report);
  for (HotRange& hot : report.hot_ranges) {
    describe_range(hot.range);
  }
  report.record_counts = table_.count_records();
  for (const auto& [extent, queue] : queues_) {
    report.waiter_count += queue.waiters.size();
    for (const Waiter& waiter : queue.waiters) {
      if (report.waiters.size() == max_reported_waiter_count) {
        break;
      }
      report.waiters.push_back({waiter.host, waiter.request.mode, waiter.execute != nullptr,
                                now - waiter.start_time,
                                get_covering_range(waiter.request.blocks)});
      describe_range(report.waiters.back().range);
    }
  }
}

void LockMaster::describe_range(ReportedRange& range) const {
  const ExtentIndex extent = range.first_block / blocks_per_extent;
  const uint32_t offset = range.first_block % blocks_per_extent;
  const BlockMask blocks = BlockMask::make_range(offset, offset + range.block_count);
  range.is_direct = get_direct_blocks(extent).intersects(blocks);
  table_.for_each_holder(extent, [&](HostId holder, const LockRights& rights) {
    if (rights.get_readable().intersects(blocks)) {
      range.holders.push_back(
          {holder, rights.exclusive.intersects(blocks) ? LockMode::exclusive : LockMode::shared});
    }
  });
  std::ranges::sort(range.holders, {}, &LockHolder::host);
}

}  // namespace fencevol
