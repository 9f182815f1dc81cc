#include "target/locks/lock_master.h"

#include <algorithm>

#include "base/counters.h"

namespace fencevol {
namespace {

// Shared requests pass a waiter whose recall has been unanswered for this long.
constexpr Duration slow_holder_timeout = 20ms;
constexpr Duration optional_request_timeout = 1s;
constexpr size_t free_slice_region_count = 256;
constexpr Duration free_slice_interval = 500us;

}  // namespace

bool LockMaster::PendingRecall::has_recall_sent_by(const BlockMask& blocks, TimePoint time) const {
  if (!rights.get_readable().intersects(blocks)) {
    return false;
  }
  const auto oldest = std::ranges::find_if(parts, [&](const SentRecall& part) {
    return part.send_time > time || part.rights.get_readable().intersects(blocks);
  });
  return oldest->send_time <= time;
}

void LockMaster::PendingRecall::remove_released_rights(const LockRights& held) {
  rights = rights & held;
  for (SentRecall& part : parts) {
    part.rights = part.rights & held;
  }
  const auto is_released = [](const SentRecall& part) { return part.rights.is_empty(); };
  parts.erase(std::remove_if(parts.begin(), parts.end(), is_released), parts.end());
}

LockMaster::LockMaster(EventLoop& loop, HostSender& sender, Delegate& delegate,
                       LockMasterOptions options)
    : loop_(loop),
      sender_(sender),
      delegate_(delegate),
      options_(options),
      contention_(options.uses_direct_mode),
      retry_timer_(loop.create_timer([this] {
        for (const ExtentIndex extent : std::exchange(retried_extents_, {})) {
          process_queue(extent);
        }
      })),
      slow_holder_timer_(loop.create_timer([this] { process_all_queues(); })),
      period_timer_(loop.create_timer([this] {
        contention_.finish_period();
        if (!contention_.is_idle()) {
          period_timer_->start(ContentionTracker::period);
        }
      })),
      free_timer_(loop.create_timer([this] {
        if (table_.free_dropped_regions(free_slice_region_count)) {
          free_timer_->start(free_slice_interval);
        }
      })) {}

void LockMaster::set_suspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) && !is_suspended) {
    process_all_queues();
  }
}

void LockMaster::request_lock(HostId host, const LockRequest& request) {
  enqueue_waiter({host, request, nullptr});
}

void LockMaster::promote_request(HostId host, const PromoteLockRequest& promotion) {
  if (const auto found = queues_.find(promotion.extent); found != queues_.end()) {
    for (Waiter& waiter : found->second.waiters) {
      if (waiter.host == host && waiter.request.id == promotion.id) {
        waiter.request.priority = LockPriority::normal;
      }
    }
  }
}

void LockMaster::request_direct(HostId host, const BlockSet& blocks, LockMode mode,
                                Function<bool()> execute) {
  sampler_.record_direct_operation(blocks);
  contention_.record_direct_operation(host, blocks, mode);
  enqueue_waiter({host, {.blocks = blocks, .mode = mode}, std::move(execute)});
}

void LockMaster::release_lock(HostId host, const ExtentLock& lock) {
  table_.set_rights(host, lock.extent, table_.get_rights(host, lock.extent) - lock.rights);
  if (const auto found = queues_.find(lock.extent); found != queues_.end()) {
    std::erase_if(found->second.recalls, [&](PendingRecall& recall) {
      if (recall.host == host) {
        recall.remove_released_rights(table_.get_rights(host, lock.extent));
      }
      return recall.rights.is_empty();
    });
    retry_extent(lock.extent);  // A burst of releases scans the queue once.
  }
}

void LockMaster::retry_extent(ExtentIndex extent) {
  retried_extents_.insert(extent);
  retry_timer_->start_unless_pending(0ns);
}

void LockMaster::cancel_requests(HostId host) {
  for (auto& [extent, queue] : queues_) {
    if (queue.waiters.remove_if([host](const Waiter& waiter) { return waiter.host == host; }) > 0) {
      retry_extent(extent);
    }
  }
}

void LockMaster::start_reclaim(HostId host) {
  table_.start_reclaim(host);
}

bool LockMaster::reclaim_region(HostId host, RegionLock lock) {
  return table_.reclaim_region(host, std::move(lock));
}

void LockMaster::finish_reclaim(HostId host) {
  table_.finish_reclaim(host);
  forget_recalls(host);
}

void LockMaster::drop_host(HostId host) {
  table_.drop_host(host);
  forget_recalls(host);
  free_timer_->start_unless_pending(free_slice_interval);
}

bool LockMaster::holds_lock(HostId host, const BlockSet& blocks, LockMode mode) const {
  return table_.get_rights(host, blocks.extent).get_blocks(mode).contains(blocks.mask);
}

BlockMask LockMaster::get_direct_blocks(ExtentIndex extent) const {
  return contention_.get_direct_blocks(extent);
}

void LockMaster::for_each_blocker(BlockerVisitor visit, Duration passive_timeout) const {
  for (const auto& [extent, queue] : queues_) {
    if (queue.recalls.empty()) {
      continue;
    }
    std::map<HostId, BlockMask> requested_blocks;
    BlockMask exclusive_blocks;
    for (const Waiter& waiter : queue.waiters) {
      const LockRequest& request = waiter.request;
      if (request.priority != LockPriority::optional && request.mode == LockMode::exclusive) {
        exclusive_blocks |= request.blocks.mask;
      }
      if (request.priority == LockPriority::normal ||
          (request.priority == LockPriority::passive &&
           loop_.get_time() - waiter.start_time >= passive_timeout)) {
        requested_blocks[waiter.host] |= request.blocks.mask;
      }
    }
    for (const PendingRecall& recall : queue.recalls) {
      // A reader waits for another reader only behind a writer.
      const BlockMask blocking =
          recall.rights.exclusive | (recall.rights.shared & exclusive_blocks);
      for (const auto& [host, blocks] : requested_blocks) {
        if (blocking.intersects(blocks)) {
          visit(host, recall.host);
        }
      }
    }
  }
}

void LockMaster::enqueue_waiter(Waiter waiter) {
  const ExtentIndex extent = waiter.request.blocks.extent;
  const auto found = queues_.find(extent);
  const Queue* queue = found == queues_.end() ? nullptr : &found->second;
  if (options_.widens_grants) {
    record_contention(waiter, queue);
  }
  if (queue == nullptr && !is_suspended_ &&
      (redirect_waiter(waiter) || serve_waiter(waiter, nullptr))) {
    return;
  }
  waiter.start_time = loop_.get_time();
  Queue& destination = queues_[extent];
  if (waiter.request.mode == LockMode::shared) {
    destination.shared_blocks |= waiter.request.blocks.mask;
  }
  destination.waiters.push_back(std::move(waiter));
  // Deferred, so that a burst of requests for a contended extent scans its queue once.
  retry_extent(extent);
}

void LockMaster::record_contention(const Waiter& waiter, const Queue* queue) {
  const LockRequest& request = waiter.request;
  BlockMask contended = get_conflicting_blocks(request.blocks.extent, request.mode, waiter.host);
  if (queue != nullptr && !queue->waiters.empty()) {
    const Waiter& previous = queue->waiters.back();
    if (previous.host != waiter.host &&
        (request.mode == LockMode::exclusive || previous.request.mode == LockMode::exclusive)) {
      contended |= previous.request.blocks.mask;
    }
  }
  contended &= request.blocks.mask;
  // Readers that arrive during one recall are one conflict, not one each.
  if (queue != nullptr && request.mode == LockMode::shared) {
    contended -= queue->shared_blocks;
  }
  if (!contended.is_empty()) {
    contention_.record_conflict({request.blocks.extent, contended});
    period_timer_->start_unless_pending(ContentionTracker::period);
  }
}

void LockMaster::process_queue(ExtentIndex extent) {
  const auto found = queues_.find(extent);
  if (found == queues_.end() || is_suspended_) {
    return;
  }
  Queue& queue = found->second;
  queue.shared_blocks = {};
  LockRights awaited;  // What the waiters that stay in the queue reserve against later ones.
  for (auto next = queue.waiters.begin(); next != queue.waiters.end();) {
    const auto waiter = next++;
    const LockRequest& request = waiter->request;
    const bool is_first = !awaited.get_conflicting(request.mode).intersects(request.blocks.mask);
    if (redirect_waiter(*waiter) || (is_first && serve_waiter(*waiter, &queue)) ||
        refuse_waiter(*waiter, queue)) {
      queue.waiters.erase(waiter);
      continue;
    }
    if (request.mode == LockMode::shared) {
      queue.shared_blocks |= request.blocks.mask;
    }
    if (is_first) {
      recall_conflicting_rights(*waiter, queue);
      // After the recalls, so that none of their send times exceeds it.
      waiter->recall_time = std::min(waiter->recall_time, loop_.get_time());
    }
    if ((request.priority == LockPriority::optional ||
         (!is_first && request.mode == LockMode::shared)) &&
        !queue.recalls.empty()) {
      slow_holder_timer_->start_unless_pending(slow_holder_timeout);
    }
    awaited.add_blocks(request.blocks.mask,
                       is_blocked_by_slow_holder(*waiter, queue) ? LockMode::shared : request.mode);
  }
  if (queue.waiters.empty() && queue.recalls.empty()) {
    queues_.erase(found);
  }
}

void LockMaster::process_all_queues() {
  for (auto next = queues_.begin(); next != queues_.end();) {
    process_queue((next++)->first);
  }
}

// Answers a lock request for blocks in direct mode without a grant.
bool LockMaster::redirect_waiter(const Waiter& waiter) {
  const LockRequest& request = waiter.request;
  if (!request.allows_direct) {
    return false;
  }
  const BlockMask direct_blocks = contention_.get_direct_blocks(request.blocks.extent);
  if (!direct_blocks.intersects(request.blocks.mask)) {
    return false;
  }
  sender_.send_message(waiter.host, LockGrant{request.id, {request.blocks.extent}, direct_blocks});
  return true;
}

// I24: the recalls stay pending, so a later optional request is refused at once.
bool LockMaster::refuse_waiter(const Waiter& waiter, const Queue& queue) {
  const LockRequest& request = waiter.request;
  const auto is_overdue = [&](const PendingRecall& recall) {
    return recall.has_recall_sent_by(request.blocks.mask,
                                     loop_.get_time() - optional_request_timeout);
  };
  if (request.priority != LockPriority::optional ||
      std::ranges::none_of(queue.recalls, is_overdue)) {
    return false;
  }
  increment_counter<"lock.optional_request_refused">();
  sender_.send_message(waiter.host, LockGrant{request.id, {request.blocks.extent}});
  return true;
}

// Grants or executes the waiter, unless a holder or an uncommitted record (I9) conflicts.
bool LockMaster::serve_waiter(Waiter& waiter, const Queue* queue) {
  const LockRequest& request = waiter.request;
  const ExtentIndex extent = request.blocks.extent;
  if (waiter.execute) {
    if (get_conflicting_blocks(extent, request.mode, {}).intersects(request.blocks.mask) ||
        !waiter.execute()) {
      return false;
    }
    ++served_count_;
    return true;
  }

  BlockMask unavailable = get_conflicting_blocks(extent, request.mode, waiter.host) |
                          delegate_.get_uncommitted_blocks(extent);
  if (queue != nullptr) {
    // The host is about to release recalled rights, so a grant cannot build on them.
    for (const PendingRecall& recall : queue->recalls) {
      if (recall.host == waiter.host) {
        unavailable |= recall.rights.get_readable();
      }
    }
  }
  if (unavailable.intersects(request.blocks.mask)) {
    return false;
  }
  if (!options_.widens_grants || !contention_.allows_widening(extent) ||
      (queue != nullptr && (queue->waiters.size() > 1 || !queue->recalls.empty()))) {
    unavailable = ~request.blocks.mask;
  }
  grant_lock(waiter, unavailable);
  return true;
}

void LockMaster::recall_conflicting_rights(const Waiter& waiter, Queue& queue) {
  const LockRequest& request = waiter.request;
  // A reader needs only a downgrade.
  const LockRights conflicting{
      request.mode == LockMode::exclusive ? request.blocks.mask : BlockMask{}, request.blocks.mask};
  table_.for_each_holder(request.blocks.extent, [&](HostId holder, const LockRights& rights) {
    LockRights needed = rights & conflicting;
    if (needed.is_empty() || (holder == waiter.host && !waiter.execute)) {
      return;
    }
    auto recall = std::ranges::lower_bound(queue.recalls, holder, {}, &PendingRecall::host);
    if (recall == queue.recalls.end() || recall->host != holder) {
      recall = queue.recalls.insert(recall, {.host = holder});
    }
    needed = needed - recall->rights;
    if (!needed.is_empty()) {
      increment_counter<"lock.recall">();
      sampler_.record_recall({request.blocks.extent, needed.get_readable()});
      recall->rights = recall->rights | needed;
      recall->parts.push_back({needed, loop_.get_time()});
      sender_.send_message(holder, LockRecall{{request.blocks.extent, needed}});
    }
  });
}

// The recalls to hosts that have passed the waiter do not count. Otherwise slow readers would let
// each other pass without end.
bool LockMaster::is_blocked_by_slow_holder(const Waiter& waiter, const Queue& queue) const {
  if (waiter.request.mode == LockMode::shared) {
    return false;  // Readers pass it anyway.
  }
  const TimePoint time = std::min(waiter.recall_time, loop_.get_time() - slow_holder_timeout);
  return std::ranges::any_of(queue.recalls, [&](const PendingRecall& recall) {
    return recall.has_recall_sent_by(waiter.request.blocks.mask, time);
  });
}

BlockMask LockMaster::get_conflicting_blocks(ExtentIndex extent, LockMode mode,
                                             std::optional<HostId> ignored_host) const {
  BlockMask blocks;
  table_.for_each_holder(extent, [&](HostId holder, const LockRights& rights) {
    if (holder != ignored_host) {
      blocks |= rights.get_conflicting(mode);
    }
  });
  return blocks;
}

// Grants every block of the extent outside `unavailable`.
void LockMaster::grant_lock(const Waiter& waiter, const BlockMask& unavailable) {
  const LockRequest& request = waiter.request;
  const ExtentIndex extent = request.blocks.extent;
  LockRights granted{.shared = ~unavailable};
  granted.add_blocks(~unavailable, request.mode);
  const LockRights held = table_.get_rights(waiter.host, extent);
  table_.set_rights(waiter.host, extent, held | granted);
  ++served_count_;
  const LockRights added = granted - held;
  // I9: a write is uncommitted only under a lock, or among the `unavailable` blocks.
  const bool is_extent_empty =
      added.exclusive == BlockMask::make_full() && !delegate_.has_mapped_blocks(extent);
  sender_.send_message(waiter.host, LockGrant{request.id, {extent, added}, {}, is_extent_empty});
  delegate_.on_grant(waiter.host, request, added);
}

// The recalls that are still needed are sent again.
void LockMaster::forget_recalls(HostId host) {
  for (auto& [extent, queue] : queues_) {
    std::erase_if(queue.recalls,
                  [host](const PendingRecall& recall) { return recall.host == host; });
  }
  process_all_queues();
}

}  // namespace fencevol
