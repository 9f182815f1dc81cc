#include "host/locks/lock_client.h"

#include <algorithm>

#include "base/check.h"
#include "base/counters.h"

namespace fencevol {
namespace {

constexpr size_t reclaim_batch_region_count = 256;
constexpr size_t max_pooled_activities = 256;
constexpr size_t max_direct_extents = 4096;
// A hold ends early if the lock goes unused for max_hold_time divided by this.
constexpr int hold_check_count = 8;
constexpr Duration upgrade_timeout = 20ms;

}  // namespace

LockClient::LockClient(EventLoop& loop, PrimarySender& sender, Delegate& delegate,
                       LockClientOptions options)
    : loop_(loop),
      sender_(sender),
      delegate_(delegate),
      options_(options),
      process_timer_(loop.create_timer([this] {
        for (const ExtentIndex index : std::exchange(scheduled_extents_, {})) {
          process_extent(index);
        }
      })),
      upgrade_timer_(loop.create_timer([this] { mark_overdue_upgrades(); })) {}

LockClient::~LockClient() {
  recency_.clear();
}

bool LockClient::try_use(const BlockSet& blocks, LockMode mode) {
  return find_pinnable(blocks, mode) != nullptr;
}

bool LockClient::is_in_use(const BlockSet& blocks) const {
  const Extent* extent = find_extent(blocks.extent);
  return extent != nullptr && extent->activity &&
         (extent->activity->pinned | extent->activity->awaited)
             .get_readable()
             .intersects(blocks.mask);
}

bool LockClient::try_pin(const BlockSet& blocks, LockMode mode) {
  Extent* extent = find_pinnable(blocks, mode);
  if (extent != nullptr) {
    add_pin(*extent, blocks.mask, mode);
  }
  return extent != nullptr;
}

void LockClient::pin(const PinRequest& request, Callback<PinResult> done) {
  if (try_pin(request.blocks, request.mode)) {
    done({});
    return;
  }
  if (request.allows_direct && is_direct(request.blocks)) {
    done({.is_direct = true});
    return;
  }
  if (const Cancellation* cancellation = request.options.cancellation) {
    if (Status status = cancellation->check_caller(); !status) {
      done({.status = std::move(status)});
      return;
    }
  }
  std::unique_ptr<Extent>& extent = extents_[request.blocks.extent];
  if (!extent) {
    extent = std::make_unique<Extent>();
    extent->index = request.blocks.extent;
    extent->generation = ++last_generation_;
    extent->last_change = last_release_mark_;
  }
  Activity& activity = get_activity(*extent);
  Waiter& waiter = activity.waiters.emplace_back(Waiter{request, std::move(done)});
  if (!request.options.is_passive && !request.options.is_optional) {
    promote_requests(activity, request.blocks.mask);
  }
  if (!is_queued(activity, activity.awaited, request.blocks.mask, request.mode)) {
    request_lock(*extent, waiter);
  }
  activity.awaited.add_blocks(request.blocks.mask, request.mode);
}

void LockClient::unpin(const BlockSet& blocks, LockMode mode) {
  Extent& extent = *find_extent(blocks.extent);
  Activity& activity = *extent.activity;
  if (mode == LockMode::exclusive) {
    activity.pinned.exclusive -= blocks.mask;
  } else {
    blocks.mask.for_each_block([&](uint32_t offset) {
      if (--activity.shared_pin_counts[offset] == 0) {
        activity.pinned.shared.reset(offset);
      }
    });
  }
  if (activity.waiters.empty() && activity.recalled.is_empty()) {
    free_if_idle(extent);
  } else if (!activity.is_processing) {
    schedule_extent(extent);
  }
}

void LockClient::downgrade_pin(const BlockSet& blocks) {
  add_pin(*find_extent(blocks.extent), blocks.mask, LockMode::shared);
  unpin(blocks, LockMode::exclusive);
}

void LockClient::schedule_extent(Extent& extent) {
  if (!std::exchange(extent.activity->is_scheduled, true)) {
    scheduled_extents_.push_back(extent.index);
    process_timer_->start_unless_pending(0ns);
  }
}

void LockClient::end_cancelled_waits() {
  for (const auto& [index, extent] : extents_) {
    if (extent->activity && !extent->activity->waiters.empty()) {
      schedule_extent(*extent);
    }
  }
}

Status LockClient::check_waiter(const Waiter& waiter) {
  if (waiter.is_refused) {
    return make_error(ErrorCode::busy, "another host does not release its lock of extent {}",
                      waiter.request.blocks.extent);
  }
  const Cancellation* cancellation = waiter.request.options.cancellation;
  return cancellation != nullptr ? cancellation->check_caller() : Status{};
}

// No recall takes a granted upgrade, so only a waiter that is sure to use it may keep one.
void LockClient::drop_unneeded_upgrades(Activity& activity) {
  if (activity.overdue_upgrades.is_empty() && activity.granted_upgrades.is_empty()) {
    return;
  }
  BlockMask needed;
  for (const Waiter& waiter : activity.waiters) {
    if (waiter.request.mode == LockMode::exclusive && !waiter.request.allows_direct) {
      needed |= waiter.request.blocks.mask;
    }
  }
  activity.overdue_upgrades &= needed;
  activity.granted_upgrades &= needed;
}

// A waiter sends its request only once no shared pin remains, so none may pass it until then.
void LockClient::drop_answered_upgrades(Activity& activity) {
  activity.overdue_upgrades &= activity.requested.exclusive;
}

bool LockClient::drop_used_upgrades(Activity& activity) {
  const BlockMask used = std::exchange(activity.used_upgrades, {});
  activity.granted_upgrades -= used;
  return !used.is_empty();
}

bool LockClient::is_direct(const BlockSet& blocks) const {
  const auto found = direct_blocks_.find(blocks.extent);
  return found != direct_blocks_.end() && found->second.intersects(blocks.mask);
}

void LockClient::set_direct_blocks(const BlockSet& blocks) {
  if (blocks.mask.is_empty()) {
    direct_blocks_.erase(blocks.extent);
    return;
  }
  if (direct_blocks_.size() == max_direct_extents) {
    direct_blocks_.clear();  // Only hints: the master repeats the ones that still hold.
  }
  direct_blocks_[blocks.extent] = blocks.mask;
}

bool LockClient::has_request(const LockGrant& grant) const {
  const Extent* extent = find_extent(grant.added.extent);
  return extent != nullptr && extent->activity &&
         std::ranges::count(extent->activity->requests, grant.id, &LockRequest::id) == 1;
}

void LockClient::handle_grant(const LockGrant& grant) {
  Extent* extent = find_extent(grant.added.extent);
  const auto is_answered = [&](const LockRequest& request) { return request.id == grant.id; };
  FENCEVOL_CHECK(extent != nullptr && extent->activity &&
                     std::erase_if(extent->activity->requests, is_answered) == 1,
                 "grant {} for extent {} answers no request", grant.id, grant.added.extent);
  --request_count_;
  extent->activity->requested = {};
  for (const LockRequest& request : extent->activity->requests) {
    extent->activity->requested.add_request(request);
  }
  if (!grant.direct_blocks.is_empty()) {
    set_direct_blocks({extent->index, grant.direct_blocks});
    drop_answered_upgrades(*extent->activity);
    process_extent(extent->index);
    return;
  }
  if (grant.added.rights.is_empty()) {
    for (Waiter& waiter : extent->activity->waiters) {
      waiter.is_refused |= waiter.request_id == grant.id && waiter.request.options.is_optional;
    }
  }
  extent->rights = extent->rights | grant.added.rights;
  extent->grant_time = loop_.get_time();
  extent->activity->granted_upgrades |=
      extent->activity->overdue_upgrades & extent->rights.exclusive;
  extent->activity->overdue_upgrades -= extent->rights.exclusive;
  drop_answered_upgrades(*extent->activity);
  if (!extent->is_linked() && !extent->rights.is_empty()) {
    recency_.push_back(*extent);
    extent->append_index = ++append_count_;
  }
  // The waiters run before the next message is read, so a grant is used before any recall.
  process_extent(extent->index, grant.id);
}

void LockClient::handle_recall(const LockRecall& recall) {
  Extent* extent = find_extent(recall.lock.extent);
  if (extent == nullptr || (extent->rights & recall.lock.rights).is_empty()) {
    return;  // The release is already on its way.
  }
  Activity& activity = get_activity(*extent);
  if (activity.recalled.is_empty()) {
    start_hold(*extent);
  }
  LockRights rights = recall.lock.rights;
  if (options_.has_widened_grants) {
    // Returning the unused part of a widened grant saves the next host a recall per block.
    const BlockMask unused = ~(delegate_.get_cached_blocks(extent->index) |
                               (activity.pinned | activity.awaited).get_readable());
    rights = rights | LockRights{rights.shared.is_empty() ? BlockMask{} : unused, unused};
  }
  add_recall(*extent, rights);
}

void LockClient::handle_commit(uint64_t sequence) {
  while (!awaited_commits_.empty() && awaited_commits_.begin()->first <= sequence) {
    const ExtentIndex index = awaited_commits_.begin()->second;
    awaited_commits_.erase(awaited_commits_.begin());
    process_extent(index);
  }
}

void LockClient::send_reclaim() {
  boost::unordered_flat_map<RegionIndex, RegionRights> regions;
  for (const auto& [index, extent] : extents_) {
    if (!extent->rights.is_empty()) {
      regions[get_region(index)].set_rights(index, extent->rights);
    }
  }
  ReclaimLocks batch;
  for (auto& [region, rights] : regions) {
    batch.locks.push_back({region, std::move(rights)});
    if (batch.locks.size() == reclaim_batch_region_count) {
      sender_.send_message(std::exchange(batch, {}));
    }
  }
  sender_.send_message(std::move(batch));
}

void LockClient::resend_requests() {
  for (const auto& [index, extent] : extents_) {
    if (extent->activity) {
      for (const LockRequest& request : extent->activity->requests) {
        sender_.send_message(request);
      }
    }
  }
}

void LockClient::evict_locks(size_t count, uint64_t mark) {
  for (size_t remaining = recency_.size(); count > 0 && remaining > 0 && !recency_.empty();
       --remaining) {
    Extent& extent = recency_.front();
    if (extent.last_use > mark) {
      return;
    }
    if (extent.activity) {
      mark_used(extent, LockMode::shared);
      continue;
    }
    increment_counter<"lock.evict">();
    recency_.pop_front();
    add_recall(extent, all_rights);
    --count;
  }
}

// The master does not expect this release, so a grant that is on its way could build on the rights.
bool LockClient::try_release_lock(const BlockSet& blocks) {
  Extent* extent = find_extent(blocks.extent);
  if (extent == nullptr) {
    return true;
  }
  const auto is_overlapping = [&](const LockRequest& request) {
    return request.blocks.mask.intersects(blocks.mask);
  };
  if (extent->activity && std::ranges::any_of(extent->activity->requests, is_overlapping)) {
    return false;
  }
  // Each of thousands of readers can ask for the same release, which must not visit the waiters.
  const LockRights rights = extent->rights & LockRights{blocks.mask, blocks.mask};
  if (!(extent->activity ? rights - extent->activity->recalled : rights).is_empty()) {
    add_recall(*extent, rights);
  }
  return true;
}

uint64_t LockClient::get_lock_generation(const BlockSet& blocks) const {
  const Extent* extent = find_extent(blocks.extent);
  return extent != nullptr && extent->rights.exclusive.contains(blocks.mask) ? extent->generation
                                                                             : 0;
}

bool LockClient::is_unchanged_since(const BlockSet& blocks, uint64_t mark) const {
  const Extent* extent = find_extent(blocks.extent);
  return extent != nullptr && extent->last_change <= mark &&
         is_pinnable(*extent, blocks, LockMode::shared);
}

LockClient::Extent* LockClient::find_extent(ExtentIndex index) const {
  const auto found = extents_.find(index);
  return found == extents_.end() ? nullptr : found->second.get();
}

LockClient::Activity& LockClient::get_activity(Extent& extent) {
  if (!extent.activity) {
    if (activity_pool_.empty()) {
      extent.activity = std::make_unique<Activity>();
    } else {
      extent.activity = std::move(activity_pool_.back());
      activity_pool_.pop_back();
    }
  }
  return *extent.activity;
}

// A lock in the newer half of the list is far from eviction. It stays there, which saves two cache
// misses on its neighbours.
void LockClient::mark_used(Extent& extent, LockMode mode) {
  extent.last_use = ++use_count_;
  if (mode == LockMode::exclusive) {
    extent.last_change = use_count_;
  }
  if (append_count_ - extent.append_index >= recency_.size() / 2 && extent.is_linked()) {
    extent.append_index = ++append_count_;
    recency_.splice(recency_.end(), recency_, recency_.iterator_to(extent));
  }
}

LockRights LockClient::get_usable_rights(const Extent& extent) {
  const Activity* activity = extent.activity.get();
  return activity == nullptr || (activity->hold_timer && activity->hold_timer->is_pending())
             ? extent.rights
             : extent.rights - (activity->recalled - LockRights{{}, activity->granted_upgrades});
}

// Ignores the waiters.
bool LockClient::is_pinnable(const Extent& extent, const BlockSet& blocks, LockMode mode) {
  return get_usable_rights(extent).get_blocks(mode).contains(blocks.mask) &&
         (!extent.activity ||
          !extent.activity->pinned.get_conflicting(mode).intersects(blocks.mask));
}

bool LockClient::is_queued(const Activity& activity, const LockRights& awaited,
                           const BlockMask& blocks, LockMode mode) {
  return awaited.get_conflicting(mode).intersects(
      mode == LockMode::shared ? blocks - activity.overdue_upgrades : blocks);
}

LockClient::Extent* LockClient::find_pinnable(const BlockSet& blocks, LockMode mode) {
  Extent* extent = find_extent(blocks.extent);
  if (extent == nullptr || !is_pinnable(*extent, blocks, mode) ||
      (extent->activity &&
       is_queued(*extent->activity, extent->activity->awaited, blocks.mask, mode))) {
    return nullptr;
  }
  mark_used(*extent, mode);
  return extent;
}

void LockClient::add_pin(Extent& extent, const BlockMask& blocks, LockMode mode) {
  Activity& activity = get_activity(extent);
  activity.pinned.add_blocks(blocks, mode);
  if (mode == LockMode::shared) {
    blocks.for_each_block([&](uint32_t offset) { ++activity.shared_pin_counts[offset]; });
  } else {
    activity.used_upgrades |= activity.granted_upgrades & blocks;
  }
}

void LockClient::process_extent(ExtentIndex index, uint64_t granted_id) {
  Extent* extent = find_extent(index);
  if (extent == nullptr || !extent->activity || extent->activity->is_processing) {
    return;
  }
  Activity& activity = *extent->activity;
  activity.is_scheduled = false;
  activity.is_processing = true;
  while (run_ready_waiters(*extent, granted_id) || drop_used_upgrades(activity)) {
  }
  activity.is_processing = false;
  free_if_idle(*extent);
}

// A widened grant can cover later requests. Their data is on its way, and a waiter that ran now
// would read it again. During a recall, those requests may be queued behind this host's release.
BlockMask LockClient::get_arriving_blocks(const Extent& extent) const {
  BlockMask blocks;
  if (options_.has_widened_grants && extent.activity->recalled.is_empty()) {
    for (const LockRequest& request : extent.activity->requests) {
      if (extent.rights.get_blocks(request.mode).contains(request.blocks.mask)) {
        blocks |= request.read_blocks;
      }
    }
  }
  return blocks;
}

// One pass, so that the blocked waiters are not visited again for each one that runs. A callback
// can append waiters, and unblock earlier ones. Returns false if none has run, and then every
// missing right is requested.
bool LockClient::run_ready_waiters(Extent& extent, uint64_t granted_id) {
  Activity& activity = *extent.activity;
  release_recalled_rights(extent);
  BlockMask arriving = get_arriving_blocks(extent);
  LockRights awaited;
  bool has_run_waiter = false;
  for (auto waiter = activity.waiters.begin(); waiter != activity.waiters.end();) {
    const PinRequest& request = waiter->request;
    const bool is_first = !is_queued(activity, awaited, request.blocks.mask, request.mode);
    const bool is_granted = granted_id != 0 && waiter->request_id == granted_id;
    std::optional<PinResult> result =
        try_finish_wait(extent, *waiter, is_first, is_granted, arriving);
    if (!result) {
      if (is_first) {
        request_lock(extent, *waiter);
      }
      awaited.add_blocks(request.blocks.mask, request.mode);
      ++waiter;
      continue;
    }
    Callback<PinResult> done = std::move(waiter->done);
    waiter = activity.waiters.erase(waiter);
    if (!result->status) {
      drop_unneeded_upgrades(activity);
    }
    done(std::move(*result));
    has_run_waiter = true;
    release_recalled_rights(extent);
    arriving = get_arriving_blocks(extent);
  }
  if (!has_run_waiter) {
    activity.awaited = awaited;
  }
  return has_run_waiter;
}

// Returns nothing if `waiter` must keep waiting.
std::optional<PinResult> LockClient::try_finish_wait(Extent& extent, const Waiter& waiter,
                                                     bool is_first, bool is_granted,
                                                     const BlockMask& arriving) {
  const PinRequest& request = waiter.request;
  if (Status status = check_waiter(waiter); !status) {
    increment_counter<"lock.wait_abandoned">();
    return PinResult{.status = std::move(status)};
  }
  if (is_first && is_pinnable(extent, request.blocks, request.mode) &&
      (is_granted || !arriving.intersects(request.read_blocks))) {
    mark_used(extent, request.mode);
    add_pin(extent, request.blocks.mask, request.mode);
    return PinResult{.read_id = is_granted && waiter.has_carried_read ? waiter.request_id : 0};
  }
  if (request.allows_direct && is_direct(request.blocks)) {
    return PinResult{.is_direct = true};
  }
  return std::nullopt;
}

// Whether one request covers `needed`. The union decides that for a single block.
bool LockClient::is_requested(const Activity& activity, const PinRequest& needed) {
  const BlockMask passed =
      needed.mode == LockMode::shared ? activity.overdue_upgrades : BlockMask{};
  const BlockMask covered =
      (activity.requested.exclusive - passed) |
      (needed.mode == LockMode::shared ? activity.requested.shared : BlockMask{});
  const auto covers_waiter = [&](const LockRequest& request) {
    return request.mode >= needed.mode &&
           (request.blocks.mask - (request.mode > needed.mode ? passed : BlockMask{}))
               .contains(needed.blocks.mask);
  };
  return covered.contains(needed.blocks.mask) &&
         (needed.blocks.mask.count_blocks() == 1 ||
          std::ranges::any_of(activity.requests, covers_waiter));
}

// Sends a request only if the grant would let the waiter run at once.
void LockClient::request_lock(Extent& extent, Waiter& waiter) {
  Activity& activity = *extent.activity;
  const PinRequest& needed = waiter.request;
  if ((activity.pinned.get_conflicting(needed.mode) | activity.recalled.get_readable())
          .intersects(needed.blocks.mask) ||
      extent.rights.get_blocks(needed.mode).contains(needed.blocks.mask) ||
      is_requested(activity, needed)) {
    return;
  }
  // A read that spans several prefetches needs the lock, but not their data once more.
  BlockMask unrequested = needed.read_blocks;
  for (const LockRequest& request : activity.requests) {
    unrequested -= options_.has_widened_grants ? request.read_blocks : BlockMask{};
  }
  waiter.has_carried_read = !unrequested.is_empty();
  waiter.request_id = delegate_.allocate_request_id();
  ++request_count_;
  const bool is_passive =
      needed.options.is_passive && std::ranges::all_of(activity.waiters, [&](const Waiter& other) {
        return other.request.options.is_passive || other.request.options.is_optional ||
               !other.request.blocks.mask.intersects(needed.blocks.mask);
      });
  const LockPriority priority = needed.options.is_optional ? LockPriority::optional
                                : is_passive               ? LockPriority::passive
                                                           : LockPriority::normal;
  sender_.send_message(activity.requests.emplace_back(
      LockRequest{waiter.request_id, needed.blocks, needed.mode, needed.allows_direct,
                  waiter.has_carried_read ? needed.read_blocks : BlockMask{}, priority}));
  activity.requested.add_request(activity.requests.back());
  // Such a waiter leaves the queue only with its pin, or with an error.
  if (needed.mode == LockMode::exclusive && !needed.allows_direct &&
      needed.blocks.mask.count_blocks() == 1 &&
      (!options_.has_widened_grants || extent.rights.shared.contains(needed.blocks.mask))) {
    upgrades_.push_back({loop_.get_time() + upgrade_timeout, extent.index, waiter.request_id});
    upgrade_timer_->start_unless_pending(upgrade_timeout);
  }
}

void LockClient::promote_requests(Activity& activity, const BlockMask& blocks) {
  for (LockRequest& request : activity.requests) {
    if (request.blocks.mask.intersects(blocks) && request.priority == LockPriority::passive) {
      request.priority = LockPriority::normal;
      sender_.send_message(PromoteLockRequest{request.blocks.extent, request.id});
    }
  }
}

void LockClient::mark_overdue_upgrades() {
  while (!upgrades_.empty() && upgrades_.front().deadline <= loop_.get_time()) {
    const Upgrade upgrade = upgrades_.front();
    upgrades_.pop_front();
    const Extent* extent = find_extent(upgrade.extent);
    if (extent == nullptr || !extent->activity) {
      continue;
    }
    Activity& activity = *extent->activity;
    const auto waiter =
        std::ranges::find(activity.waiters, upgrade.request_id, &Waiter::request_id);
    if (waiter != activity.waiters.end()) {
      increment_counter<"lock.upgrade_overdue">();
      activity.overdue_upgrades |= waiter->request.blocks.mask - extent->rights.exclusive;
      drop_answered_upgrades(activity);
      process_extent(upgrade.extent);
    }
  }
  if (!upgrades_.empty()) {
    upgrade_timer_->start(upgrades_.front().deadline - loop_.get_time());
  }
}

void LockClient::add_recall(Extent& extent, const LockRights& rights) {
  Activity& activity = get_activity(extent);
  recalled_extent_count_ += activity.recalled.is_empty() ? 1 : 0;
  activity.recalled = activity.recalled | (rights & extent.rights);
  process_extent(extent.index);
}

// Keeps a recently granted lock for as long as it stays in use, up to max_hold_time.
void LockClient::start_hold(Extent& extent) {
  if (loop_.get_time() - extent.grant_time >= options_.max_hold_time) {
    return;
  }
  increment_counter<"lock.hold">();
  extent.activity->hold_timer = loop_.create_timer([this, &extent, last_use = extent.last_use] {
    LockClient& client = *this;  // start_hold() destroys this closure.
    Extent& held = extent;
    if (held.last_use != last_use) {
      client.start_hold(held);
    }
    client.process_extent(held.index);
  });
  extent.activity->hold_timer->start(options_.max_hold_time / hold_check_count);
}

// Blocks are released independently of one another: a pin on one block may be waiting for a lock
// that another host releases only after it has obtained a second block of this extent.
void LockClient::release_recalled_rights(Extent& extent) {
  Activity& activity = *extent.activity;
  if (activity.recalled.is_empty() || (activity.hold_timer && activity.hold_timer->is_pending())) {
    return;
  }
  const BlockMask still_readable = (extent.rights - activity.recalled).get_readable();
  BlockMask blocks = activity.recalled.get_readable() - activity.pinned.exclusive -
                     (activity.pinned.shared - still_readable) - activity.granted_upgrades;
  // I9: a lock is released or downgraded only after its dirty blocks are committed.
  const WritebackState writeback = delegate_.write_back({extent.index, blocks});
  if (!writeback.uncommitted.is_empty()) {
    awaited_commits_.emplace(writeback.sequence, extent.index);
    blocks -= writeback.uncommitted;
  }
  if (blocks.is_empty()) {
    return;
  }
  const LockRights released = activity.recalled & LockRights{blocks, blocks};
  delegate_.drop_blocks({extent.index, blocks - still_readable});
  extent.rights = extent.rights - released;
  extent.generation = ++last_generation_;
  extent.last_change = last_release_mark_ = ++use_count_;
  activity.recalled = activity.recalled - released;
  recalled_extent_count_ -= activity.recalled.is_empty() ? 1 : 0;
  last_release_time_ = loop_.get_time();
  sender_.send_message(LockRelease{{extent.index, released}});
}

void LockClient::free_if_idle(Extent& extent) {
  Activity& activity = *extent.activity;
  if (activity.is_processing || !activity.is_idle()) {
    return;
  }
  activity.hold_timer.reset();
  activity.is_scheduled = false;
  if (activity_pool_.size() < max_pooled_activities) {
    activity_pool_.push_back(std::move(extent.activity));
  }
  extent.activity.reset();
  if (extent.rights.is_empty()) {
    if (extent.is_linked()) {
      recency_.erase(recency_.iterator_to(extent));
    }
    extents_.erase(ExtentIndex{extent.index});
  }
}

}  // namespace fencevol
