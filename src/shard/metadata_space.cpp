#include "shard/metadata_space.h"

#include <algorithm>

#include "base/counters.h"

namespace fencevol {
namespace {

constexpr size_t release_slice_block_count = 1024;

}  // namespace

void MetadataSpace::reclaim_blocks(HostId host, const std::vector<BlockIndex>& blocks) {
  for (const BlockIndex block : blocks) {
    if (locks_.holds_lock(host, BlockSet::make_single(block), LockMode::exclusive) &&
        !is_stored(block)) {
      increment_counter<"shard.reclaim_metadata_space">();
      admitted_[block] = host;
    }
  }
}

void MetadataSpace::finish_recovery() {
  if (std::exchange(is_recovering_, false)) {
    request_quota();
    log_.mark_quota_restored();
    answer_requests();
  }
}

void MetadataSpace::request_block(HostId host, BlockIndex block) {
  requests_[block] = host;
  answer_requests();
}

void MetadataSpace::cancel_requests(HostId host) {
  std::erase_if(requests_, [host](const auto& request) { return request.second == host; });
}

void MetadataSpace::run_maintenance() {
  release_settled_blocks();
  answer_requests();
}

void MetadataSpace::answer_requests() {
  while (!requests_.empty() && !is_recovering_ &&
         (count_needed_blocks() < log_.get_quota() || log_.are_all_quotas_restored())) {
    const auto [block, host] = *requests_.begin();
    requests_.erase(requests_.begin());
    sender_.send_message(host, MetadataSpaceReply{block, admit_block(host, block)});
  }
}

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

// Forgets some of the blocks that need no space set aside any more.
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
