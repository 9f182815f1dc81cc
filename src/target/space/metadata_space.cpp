#include "target/space/metadata_space.h"

#include <algorithm>

#include "base/counters.h"
#include "target/space/quota_policy.h"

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
    answer_requests();
  }
}

void MetadataSpace::request_block(HostId host, BlockIndex block) {
  requests_[block] = {host};
  answer_requests();
}

void MetadataSpace::cancel_requests(HostId host) {
  std::erase_if(requests_, [host](const auto& request) { return request.second.host == host; });
}

void MetadataSpace::on_quota_answer(bool is_refused) {
  is_quota_refused_ = is_refused;
  answer_requests();
}

void MetadataSpace::run_maintenance() {
  release_settled_blocks();
  if (std::exchange(is_quota_refused_, false) && !log_.has_excess_quota()) {
    for (auto& [block, request] : requests_) {
      ++request.refusal_count;
    }
  }
  answer_requests();
}

// A request for which the quota has no room waits for a higher one, up to max_refusal_count times.
void MetadataSpace::answer_requests() {
  if (is_recovering_) {
    return;
  }
  while (!requests_.empty()) {
    const auto [block, request] = *requests_.begin();
    const bool is_admitted = try_admit_block(request.host, block);
    if (!is_admitted && request.refusal_count < max_refusal_count) {
      break;
    }
    if (!is_admitted) {
      increment_counter<"shard.no_metadata_space">();
    }
    requests_.erase(requests_.begin());
    sender_.send_message(request.host, MetadataSpaceReply{block, is_admitted});
  }
  adjust_quota(log_, {.used_count = count_needed_blocks(),
                      .awaited_count = requests_.size(),
                      .may_raise = !is_quota_refused_});
}

// I18: every committing target has set the block's space aside before the host can log a change of
// it, so a replay of the host's journal fits on whichever of them is the primary by then.
bool MetadataSpace::try_admit_block(HostId host, BlockIndex block) {
  if (is_stored(block)) {
    return true;
  }
  if (!admitted_.contains(block) && count_needed_blocks() >= log_.get_quota()) {
    return false;
  }
  admitted_[block] = host;
  return true;
}

// Examines one slice of the admitted blocks, and drops those that are stored or no longer locked.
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
}

bool MetadataSpace::is_stored(BlockIndex block) const {
  return log_.get_mapped_blocks(block / blocks_per_extent).test(block % blocks_per_extent);
}

}  // namespace fencevol
