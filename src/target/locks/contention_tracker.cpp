#include "target/locks/contention_tracker.h"

#include "base/counters.h"

namespace fencevol {
namespace {

// One write to a cached block costs a recall and a new read on every host that reads it. Above
// this ratio that is cheaper than sending every read to the primary.
constexpr uint64_t max_direct_reads_per_write = 512;

}  // namespace

void ContentionTracker::record_conflict(const BlockSet& blocks) {
  Heat& heat = extents_[blocks.extent];
  const BlockMask entering = (heat.conflicted_twice & blocks.mask) - heat.direct;
  if (is_direct_mode_enabled_ && !entering.is_empty()) {
    increment_counter<"lock.enter_direct_mode">();
    heat.direct |= entering;
  }
  heat.conflicted_twice |= heat.conflicted_once & blocks.mask;
  heat.conflicted_once |= blocks.mask;
  heat.usage.conflicted |= blocks.mask;
  ++heat.conflict_count;
}

void ContentionTracker::record_direct_operation(HostId host, const BlockSet& blocks,
                                                LockMode mode) {
  const auto found = extents_.find(blocks.extent);
  if (found == extents_.end()) {
    return;
  }
  Heat& heat = found->second;
  Usage& usage = heat.usage;
  if (!heat.first_users) {
    heat.first_users = std::make_unique<std::array<HostId, blocks_per_extent>>();
  }
  (blocks.mask & heat.direct).for_each_block([&](uint32_t offset) {
    HostId& first_user = (*heat.first_users)[offset];
    if (!usage.used.test(offset)) {
      usage.used.set(offset);
      first_user = host;
    } else if (first_user != host) {
      usage.used_by_several_hosts.set(offset);
    }
  });
  if (mode == LockMode::exclusive) {
    usage.written |= blocks.mask;
    ++usage.write_count;
  } else {
    ++usage.read_count;
  }
}

void ContentionTracker::finish_period() {
  for (auto next = extents_.begin(); next != extents_.end();) {
    const auto current = next++;
    Heat& heat = current->second;
    const Usage usage = std::exchange(heat.usage, {});
    BlockMask hot = usage.conflicted;
    if (usage.read_count <= usage.write_count * max_direct_reads_per_write) {
      hot |= usage.written & usage.used_by_several_hosts;
    }
    if (!hot.contains(heat.direct)) {
      increment_counter<"lock.leave_direct_mode">();
    }
    heat.direct &= hot;
    heat.conflicted_twice &= hot;
    heat.conflicted_once &= hot;
    if (hot.is_empty()) {
      extents_.erase(current);
    }
  }
}

BlockMask ContentionTracker::get_direct_blocks(ExtentIndex extent) const {
  const auto found = extents_.find(extent);
  return found == extents_.end() ? BlockMask{} : found->second.direct;
}

bool ContentionTracker::allows_widening(ExtentIndex extent) const {
  const auto found = extents_.find(extent);
  return found == extents_.end() || found->second.conflict_count < 2;
}

}  // namespace fencevol
