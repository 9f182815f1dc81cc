#include "shard/metadata_space.h"

#include <algorithm>

#include "base/counters.h"

namespace fencevol {
namespace {

constexpr size_t release_slice_block_count = 1024;

}  // namespace

bool MetadataSpace::admit_block(HostId host, BlockIndex block) {
  if (is_stored(block)) {
    return true;
  }
  const uint64_t quota = std::max(log_.get_quota(), log_.get_live_block_count());
  if (!admitted_.contains(block) &&
      count_needed_blocks() >= quota + log_.get_unassigned_block_count()) {
    increment_counter<"shard.no_metadata_space">();
    return false;
  }
  admitted_[block] = host;
  if (count_needed_blocks() > quota) {
    request_quota();
  }
  return true;
}

void MetadataSpace::release_settled_blocks() {
  auto next = admitted_.lower_bound(next_checked_block_);
  for (size_t count = 0; count < release_slice_block_count && next != admitted_.end(); ++count) {
    const auto [block, host] = *next;
    const bool is_settled =
        is_stored(block) ||
        !locks_.holds_lock(host, BlockSet::make_single(block), LockMode::exclusive);
    next = is_settled ? admitted_.erase(next) : std::next(next);
  }
  next_checked_block_ = next == admitted_.end() ? 0 : next->first;
  if (count_needed_blocks() < requested_quota_) {
    request_quota();
  }
}

bool MetadataSpace::is_stored(BlockIndex block) const {
  return log_.get_mapped_blocks(block / blocks_per_extent).test(block % blocks_per_extent);
}

void MetadataSpace::request_quota() {
  requested_quota_ = count_needed_blocks();
  log_.set_desired_quota(requested_quota_);
}

}  // namespace fencevol
