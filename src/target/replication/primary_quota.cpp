// The part of Primary that changes the shard's quota (I18).
//
// A lowering is one record. A raise is two: the first reserves the space in every store, and the
// second grants as much of it as the stores had left when they acknowledged the first. Of two
// shards that compete for the same space, each store thus shows the earlier one to the later one.
#include <numeric>
#include <set>

#include "base/counters.h"
#include "target/replication/primary.h"

namespace fencevol {

void Primary::find_fully_synced_targets() {
  fully_synced_targets_ = core_.get_entry().in_sync;
  std::erase_if(fully_synced_targets_,
                [this](TargetId target) { return !core_.view->is_fully_in_sync(target); });
}

bool Primary::is_fully_synced(TargetId target) const {
  return std::ranges::count(fully_synced_targets_, target) != 0;
}

bool Primary::is_joiner() const {
  return may_raise_quota() && !is_fully_synced(core_.get_self());
}

// I18: only a target that is in sync for every shard knows all quotas. Without its limit, the sole
// copies on two targets could together exceed one store, and neither resync would fit. Writes that
// wait for min_copies must not outgrow the absent store either, because they would then wait for
// good.
bool Primary::may_raise_quota() const {
  const View& view = *core_.view;
  return !fully_synced_targets_.empty() &&
         (view.is_awaiting_in_sync_target() ? core_.get_entry().in_sync.size() >= view.min_copies
                                            : view.has_min_copies(core_.shard));
}

uint64_t Primary::get_quota() const {
  return std::min(store_.get_committed_state().quota.granted_count,
                  get_state().quota.granted_count);
}

// A joiner's limit is ignored, because a joiner that lacks space leaves the in-sync set.
uint64_t Primary::get_quota_limit() const {
  uint64_t limit = is_joiner() ? UINT64_MAX : store_.get_quota_limit();
  for (const auto& link : links_) {
    if (is_fully_synced(link->get_peer())) {
      limit = std::min(limit, link->get_quota_limit());
    }
  }
  return subtract_saturating(limit, get_required_capacity_deficit());
}

// With min_copies above 1, writes need the joiner, so its smaller store is the limit already.
uint64_t Primary::get_required_capacity_deficit() const {
  return core_.view->min_copies > 1 && core_.shard != metadata_shard ? get_joiner_capacity_deficit()
                                                                     : 0;
}

uint64_t Primary::get_data_capacity() const {
  uint64_t capacity = store_.get_data_capacity();
  for (const auto& link : links_) {
    capacity = std::min(capacity, link->get_data_capacity().value_or(capacity));
  }
  return capacity;
}

uint64_t Primary::get_obtainable_block_count() const {
  return subtract_saturating(get_quota_limit(), std::max(get_quota(), get_live_block_count()));
}

// By how much the store of a joiner is smaller. Zero if it cannot hold the live blocks anyway.
uint64_t Primary::get_joiner_capacity_deficit() const {
  uint64_t deficit = 0;
  for (const auto& link : links_) {
    const std::optional<uint64_t> peer_capacity = link->get_data_capacity();
    if (!peer_capacity || is_fully_synced(link->get_peer()) != is_joiner()) {
      continue;
    }
    const uint64_t own_capacity = store_.get_data_capacity();
    const uint64_t joiner_capacity = is_joiner() ? own_capacity : *peer_capacity;
    if (core_.conditions.count_live_data_blocks() <= joiner_capacity) {
      deficit = std::max(deficit, std::max(own_capacity, *peer_capacity) - joiner_capacity);
    }
  }
  return deficit;
}

// The service derives headroom and credit from this, which must not keep a joiner out.
uint64_t Primary::get_unassigned_block_count() const {
  return subtract_saturating(get_obtainable_block_count(),
                             get_joiner_capacity_deficit() - get_required_capacity_deficit());
}

// In a full store, each shard can keep a part of the space for one waiting write.
bool Primary::has_excess_quota() const {
  const auto& quotas = core_.conditions.unused_quotas;
  return std::accumulate(quotas.begin() + 1, quotas.end(), uint64_t{0}) >
         quotas.size() * blocks_per_extent;
}

bool Primary::has_space_for(const WriteBlocks& write) const {
  const uint64_t free_count = subtract_saturating(get_quota(), get_live_block_count());
  const uint64_t max_new_count = uncommitted_bytes_ / block_size + write.blocks.size();
  if (max_new_count <= free_count) {
    return true;
  }
  // The metadata shard keeps almost no free quota, so this bound spares most of its writes the
  // scan.
  const uint64_t available_count = free_count + get_obtainable_block_count();
  if (max_new_count <= available_count) {
    return true;
  }
  std::set<BlockIndex> new_blocks;
  const auto add_new_blocks = [&](const WriteBlocks& record) {
    for (const BlockIndex block : record.blocks) {
      if (!get_mapped_blocks(block / blocks_per_extent).test(block % blocks_per_extent)) {
        new_blocks.insert(block);
      }
    }
  };
  add_new_blocks(write);
  if (new_blocks.empty()) {
    return true;
  }
  for (const UncommittedRecord& record : shipping_.records) {
    const RecordBody& body = std::get<AppendRecord>(record.message).header.body;
    if (const auto* uncommitted = std::get_if<WriteBlocks>(&body)) {
      add_new_blocks(*uncommitted);
    }
  }
  return new_blocks.size() <= available_count;
}

void Primary::request_quota(uint64_t block_count) {
  if (requested_quota_ || is_paused_) {
    return;
  }
  requested_quota_ = block_count;
  const uint64_t granted_count = std::min(block_count, get_quota());
  const uint64_t limit =
      is_joiner() ? get_quota_limit()
                  : subtract_saturating(store_.get_quota_limit(), get_required_capacity_deficit());
  append_quota({granted_count, std::clamp(limit, granted_count, block_count)});
}

void Primary::append_quota(ShardQuota quota) {
  increment_counter<"replication.quota_record">();
  quota_lsn_ = append({}, quota, {});
}

bool Primary::is_quota_record_committed() const {
  return service_ && get_store_commit().lsn >= quota_lsn_;
}

// This target is still a joiner of another shard, and lacks the space that its peer would grant.
// It then hands the shard over instead of refusing writes.
bool Primary::is_quota_limited_by_own_resync() const {
  return is_joiner() && is_quota_record_committed() &&
         std::max(get_state().quota.granted_count, store_.get_joiner_quota_limit()) <
             std::min(get_state().quota.reserved_count, get_quota_limit());
}

// I18: the record is committed, so each required peer has reported its limit since it reserved.
void Primary::continue_quota_request() {
  if (!requested_quota_ || is_paused_ || !is_quota_record_committed()) {
    return;
  }
  const ShardQuota quota = get_state().quota;
  if (quota.granted_count == quota.reserved_count) {
    const bool is_refused = quota.granted_count < *requested_quota_ && may_raise_quota();
    requested_quota_.reset();
    service_->on_quota_answer(is_refused);
    return;
  }
  if (is_quota_limited_by_own_resync()) {
    increment_counter<"replication.quota_limited_by_own_resync">();
    return;
  }
  uint64_t limit =
      may_raise_quota() ? std::min(get_quota_limit(), store_.get_joiner_quota_limit()) : 0;
  for (const auto& link : links_) {
    if (link->is_required()) {
      limit = std::min(limit, link->get_quota_limit());
    }
  }
  const uint64_t granted_count = std::clamp(limit, quota.granted_count, quota.reserved_count);
  append_quota({granted_count, granted_count});
}

}  // namespace fencevol
