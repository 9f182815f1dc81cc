#include "target/locks/advisory_master.h"

#include <algorithm>

#include "base/counters.h"

namespace fencevol {
namespace {

constexpr uint64_t unawaited_probe_id = 0;
constexpr size_t waiters_per_iteration = 1024;

// Returns the resource whose holders receive a probe of `resource`.
AdvisoryResource get_probed_resource(const AdvisoryResource& resource) {
  switch (resource.lock_namespace) {
    case AdvisoryNamespace::disk_writer:
    case AdvisoryNamespace::attachment:
      return {AdvisoryNamespace::open_disk, resource.disk_id};
    case AdvisoryNamespace::client_claim:
    case AdvisoryNamespace::read_barrier:
      return {AdvisoryNamespace::writable_disk, resource.disk_id};
    default:
      return resource;
  }
}

// Whether `lock` is of a `fencevol lock` that descends from the process that its resource names.
bool is_descendant_lock(const AdvisoryLock& lock) {
  return is_nesting_resource(lock.resource) && lock.end != nesting_owner_lock_end;
}

}  // namespace

AdvisoryMaster::AdvisoryMaster(EventLoop& loop, HostSender& sender)
    : sender_(sender), serve_timer_(loop.create_timer([this] { serve_waiters(); })) {}

void AdvisoryMaster::set_suspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) && !is_suspended) {
    if (!std::exchange(has_recovered_, true)) {
      start_recovery_barrier();
    }
    process_all_waiters();
    process_all_probes();
  }
}

// Nothing is known of the previous master's barriers, or of hosts that were fenced unreclaimed.
void AdvisoryMaster::start_recovery_barrier() {
  std::set<HostId> nested_hosts;
  for (const auto& [number, entry] : entries_) {
    if (is_descendant_lock(entry.request.lock)) {
      nested_hosts.insert(entry.host);
    }
  }
  start_barrier({.delays_all_locks = true}, std::move(nested_hosts));
}

// A host's answer is the same for every nesting resource.
void AdvisoryMaster::start_barrier(GrantBarrier barrier, std::set<HostId> nested_hosts) {
  if (nested_hosts.empty()) {
    return;
  }
  const Probe probe{next_probe_id_++, get_nesting_resource(0)};
  for (const HostId host : nested_hosts) {
    sender_.send_message(host, probe);
  }
  barriers_[probe.id] = std::move(barrier);
  probes_[probe.id] = {std::nullopt, probe, true, std::move(nested_hosts)};
}

bool AdvisoryMaster::GrantBarrier::delays_lock(const AdvisoryLock& lock) const {
  if (delays_all_locks) {
    return lock.resource.lock_namespace == AdvisoryNamespace::application;
  }
  const auto found = dropped_locks.find(lock.resource);
  return found != dropped_locks.end() && found->second.has_conflict(lock, UINT64_MAX);
}

void AdvisoryMaster::request_lock(HostId host, const AdvisoryRequest& request) {
  if (const std::optional<uint64_t> number = insert_entry({host, request})) {
    process_waiter(*number);
  }
}

void AdvisoryMaster::release_lock(HostId host, uint64_t id) {
  if (const auto found = numbers_.find({host, id}); found != numbers_.end()) {
    remove_lock(found->second);
    serve_timer_->start_unless_pending(0ns);
  }
}

void AdvisoryMaster::start_probe(HostId host, const Probe& probe) {
  const uint64_t id = next_probe_id_++;
  probes_[id] = {host, probe};
  process_probe(id);
}

void AdvisoryMaster::record_probe_answer(HostId host, uint64_t id) {
  if (const auto found = probes_.find(id); found != probes_.end()) {
    found->second.awaited_hosts.erase(host);
    process_probe(id);
  }
}

void AdvisoryMaster::cancel_requests(HostId host) {
  std::erase_if(probes_, [host](const auto& entry) { return entry.second.host == host; });
  std::map<uint64_t, uint64_t> numbers;
  remove_locks(host, [&](Entry& entry) {
    entry.needs_reclaim = true;
    // The session may have lost a notice.
    resources_.at(entry.request.lock.resource).unprobed_hosts.erase(host);
    if (!entry.is_granted) {
      numbers[entry.request.id] = numbers_.at({host, entry.request.id});
    }
    return !entry.is_granted;
  });
  if (!numbers.empty()) {
    cancelled_numbers_[host] = std::move(numbers);
  }
}

void AdvisoryMaster::reclaim_locks(HostId host, const std::vector<AdvisoryRequest>& locks) {
  for (const AdvisoryRequest& request : locks) {
    if (!insert_entry({host, request, true})) {
      entries_.at(numbers_.at({host, request.id})).needs_reclaim = false;
    }
  }
}

void AdvisoryMaster::finish_reclaim(HostId host) {
  remove_locks(host, [](const Entry& entry) { return entry.needs_reclaim; });
  for (const auto& [id, pending] : probes_) {
    if (pending.awaited_hosts.contains(host)) {
      sender_.send_message(host, Probe{id, pending.probe.resource});
    }
  }
}

void AdvisoryMaster::drop_host(HostId host) {
  GrantBarrier barrier;
  std::set<HostId> nested_hosts;
  for (auto next = numbers_.lower_bound({host, 0});
       next != numbers_.end() && next->first.first == host; ++next) {
    const Entry& entry = entries_.at(next->second);
    if (!entry.is_granted) {
      continue;
    }
    const AdvisoryLock& lock = entry.request.lock;
    if (lock.resource.lock_namespace == AdvisoryNamespace::application) {
      barrier.dropped_locks[lock.resource].insert_lock(lock, next->second);
    } else if (is_nesting_resource(lock.resource) && lock.end == nesting_owner_lock_end) {
      for (const auto& [holder, granted] : resources_.at(lock.resource).granted) {
        nested_hosts.insert(holder);
      }
    }
  }
  nested_hosts.erase(host);
  start_barrier(std::move(barrier), std::move(nested_hosts));
  cancelled_numbers_.erase(host);
  remove_locks(host, [](const Entry&) { return true; });
  for (auto& [id, pending] : probes_) {
    pending.awaited_hosts.erase(host);
  }
  process_all_probes();
}

void AdvisoryMaster::for_each_blocker(BlockerVisitor visit) const {
  for (const auto& [id, pending] : probes_) {
    for (const HostId waiter : pending.host ? std::set{*pending.host} : list_delayed_hosts(id)) {
      for (const HostId holder : pending.awaited_hosts) {
        visit(waiter, holder);
      }
    }
  }
  for (const AdvisoryResource& key : awaited_resources_) {
    increment_counter<"lock.advisory_resource_scanned">();
    const Resource& resource = resources_.at(key);
    if (!resource.blockers) {
      resource.blockers.emplace();
      for (const auto& [waiter, waiting] : resource.waiting) {
        for (const auto& [holder, granted] : resource.granted) {
          if (waiter != holder && waiting.has_conflict_with(granted)) {
            resource.blockers->emplace_back(waiter, holder);
          }
        }
      }
    }
    for (const auto& [waiter, holder] : *resource.blockers) {
      visit(waiter, holder);
    }
  }
}

std::set<HostId> AdvisoryMaster::list_delayed_hosts(uint64_t probe_id) const {
  const GrantBarrier& barrier = barriers_.at(probe_id);
  std::set<HostId> hosts;
  for (const AdvisoryResource& key : awaited_resources_) {
    const auto dropped = barrier.dropped_locks.find(key);
    for (const auto& [host, waiting] : resources_.at(key).waiting) {
      if (barrier.delays_all_locks ? key.lock_namespace == AdvisoryNamespace::application
                                   : dropped != barrier.dropped_locks.end() &&
                                         waiting.has_conflict_with(dropped->second)) {
        hosts.insert(host);
      }
    }
  }
  return hosts;
}

void AdvisoryMaster::report_application_locks(ShardLockReport& report) const {
  for (const auto& [number, entry] : entries_) {
    if (entry.request.lock.resource.lock_namespace == AdvisoryNamespace::application &&
        ++report.application_lock_count <= max_reported_application_lock_count) {
      report.application_locks.push_back({entry.host, entry.request.lock, entry.is_granted});
    }
  }
}

void AdvisoryMaster::remove_locks(HostId host, Function<bool(Entry&)> is_removed) {
  for (auto next = numbers_.lower_bound({host, 0});
       next != numbers_.end() && next->first.first == host;) {
    if (const uint64_t number = (next++)->second; is_removed(entries_.at(number))) {
      remove_lock(number);
    }
  }
  serve_waiters();
}

void AdvisoryMaster::remove_lock(uint64_t number) {
  const AdvisoryLock& lock = entries_.at(number).request.lock;
  AdvisoryLock& range = removed_ranges_.try_emplace(lock.resource, lock).first->second;
  range.begin = std::min(range.begin, lock.begin);
  range.end = std::max(range.end, lock.end);
  range.mode = std::max(range.mode, lock.mode);
  erase_entry(number);
}

void AdvisoryMaster::serve_waiters() {
  std::erase_if(removed_ranges_, [this](const auto& element) {
    const auto [waiters, is_new] = unexamined_waiters_.try_emplace(element.first);
    if (is_new) {
      waiters->second = list_unblocked_waiters(element.second);
    }
    return is_new;
  });
  for (auto& [key, waiters] : unexamined_waiters_) {
    for (size_t count = 0; count < waiters_per_iteration && !waiters.empty(); ++count) {
      increment_counter<"lock.advisory_waiter_examined">();
      const auto entry = entries_.find(waiters.front());
      waiters.pop_front();
      if (entry != entries_.end() && !entry->second.is_granted) {
        process_waiter(entry->first);
      }
    }
  }
  std::erase_if(unexamined_waiters_, [](const auto& element) { return element.second.empty(); });
  if (!unexamined_waiters_.empty() || !removed_ranges_.empty()) {
    serve_timer_->start_unless_pending(0ns);
  }
}

std::deque<uint64_t> AdvisoryMaster::list_unblocked_waiters(const AdvisoryLock& range) const {
  if (!awaited_resources_.contains(range.resource)) {
    return {};
  }
  const HostIndexes& indexes = resources_.at(range.resource).waiting;
  uint64_t first_number = UINT64_MAX;
  for (const auto& [host, waiting] : indexes) {
    first_number = std::min(first_number, waiting.find_first_conflict(range));
  }
  if (first_number == UINT64_MAX) {
    return {};
  }
  // Such a lock blocks all later ones in `range`, whether it is granted or keeps waiting.
  if (const AdvisoryRequest& first = entries_.at(first_number).request;
      first.wait && first.lock.mode == LockMode::exclusive && first.lock.begin <= range.begin &&
      first.lock.end >= range.end) {
    return {first_number};
  }
  std::deque<uint64_t> numbers;
  for (const auto& [host, waiting] : indexes) {
    waiting.for_each_conflict(range, [&](uint64_t number) { numbers.push_back(number); });
  }
  std::ranges::sort(numbers);
  return numbers;
}

std::optional<uint64_t> AdvisoryMaster::insert_entry(const Entry& entry) {
  const auto cancelled = cancelled_numbers_[entry.host].extract(entry.request.id);
  const uint64_t number = cancelled ? cancelled.mapped() : next_number_++;
  if (!numbers_.try_emplace({entry.host, entry.request.id}, number).second) {
    return std::nullopt;
  }
  entries_[number] = entry;
  add_to_index(number, entry);
  return number;
}

void AdvisoryMaster::erase_entry(uint64_t number) {
  const Entry entry = entries_.extract(number).mapped();
  numbers_.erase({entry.host, entry.request.id});
  remove_from_index(number, entry);
}

void AdvisoryMaster::add_to_index(uint64_t number, const Entry& entry) {
  if (!entry.is_granted) {
    awaited_resources_.insert(entry.request.lock.resource);
  }
  Resource& resource = resources_[entry.request.lock.resource];
  (entry.is_granted ? resource.granted : resource.waiting)[entry.host].insert_lock(
      entry.request.lock, number);
  resource.blockers.reset();
}

void AdvisoryMaster::remove_from_index(uint64_t number, const Entry& entry) {
  const auto found = resources_.find(entry.request.lock.resource);
  auto& [granted, waiting, unprobed_hosts, blockers] = found->second;
  HostIndexes& indexes = entry.is_granted ? granted : waiting;
  ConflictIndex& index = indexes.at(entry.host);
  index.erase_lock(entry.request.lock, number);
  if (index.is_empty()) {
    indexes.erase(entry.host);
    if (entry.is_granted) {
      unprobed_hosts.erase(entry.host);
    }
  }
  blockers.reset();
  if (waiting.empty()) {
    awaited_resources_.erase(found->first);
  }
  if (granted.empty() && waiting.empty()) {
    resources_.erase(found);
  }
}

void AdvisoryMaster::process_waiter(uint64_t number) {
  if (is_suspended_) {
    return;
  }
  Entry& entry = entries_.at(number);
  const AdvisoryLock& lock = entry.request.lock;
  if (std::ranges::any_of(barriers_,
                          [&](const auto& element) { return element.second.delays_lock(lock); })) {
    return;
  }
  const auto has_conflict = [&lock](const HostIndexes& indexes, uint64_t end_number) {
    return std::ranges::any_of(indexes, [&](const auto& element) {
      return element.second.has_conflict(lock, end_number);
    });
  };
  const Resource& resource = resources_.at(lock.resource);
  const bool is_free = !has_conflict(resource.granted, UINT64_MAX) &&
                       !has_conflict(resource.waiting, number) &&
                       (!is_descendant_lock(lock) || has_owner_lock(resource));
  if (!is_free && entry.request.wait) {
    return;
  }
  ++served_count_;
  if (lock.resource.lock_namespace == AdvisoryNamespace::writable_disk) {
    report_skipped_probes(entry.host, lock.resource.disk_id);
  }
  sender_.send_message(entry.host, AdvisoryReply{entry.request.id, is_free});
  if (is_free) {
    remove_from_index(number, entry);
    entry.is_granted = true;
    add_to_index(number, entry);
    if (lock.resource.lock_namespace == AdvisoryNamespace::open_disk &&
        lock.mode == LockMode::shared) {
      resources_.at(lock.resource).unprobed_hosts.insert(entry.host);
    }
  } else {
    erase_entry(number);
  }
}

bool AdvisoryMaster::has_owner_lock(const Resource& resource) const {
  bool is_found = false;
  for (const auto& [host, granted] : resource.granted) {
    granted.for_each_conflict({.mode = LockMode::exclusive}, [&](uint64_t number) {
      is_found |= !is_descendant_lock(entries_.at(number).request.lock);
    });
  }
  return is_found;
}

void AdvisoryMaster::report_skipped_probes(HostId host, uint64_t disk_id) {
  const auto found = resources_.find({AdvisoryNamespace::open_disk, disk_id});
  if (found != resources_.end() && !found->second.unprobed_hosts.contains(host)) {
    sender_.send_message(host,
                         Probe{unawaited_probe_id, {AdvisoryNamespace::writable_disk, disk_id}});
  }
}

void AdvisoryMaster::process_all_waiters() {
  for (auto next = entries_.begin(); next != entries_.end();) {
    if (const auto entry = next++; !entry->second.is_granted) {
      process_waiter(entry->first);
    }
  }
}

// The host's own probe starts a new period, so that its later clients get no needless notice.
void AdvisoryMaster::record_open_probe(HostId host, uint64_t disk_id) {
  report_skipped_probes(host, disk_id);
  const auto found = resources_.find({AdvisoryNamespace::open_disk, disk_id});
  if (found != resources_.end()) {
    found->second.unprobed_hosts = {host};
  }
}

void AdvisoryMaster::process_probe(uint64_t id) {
  if (is_suspended_) {
    return;
  }
  PendingProbe& pending = probes_.at(id);
  if (!pending.is_started && pending.host &&
      pending.probe.resource.lock_namespace == AdvisoryNamespace::writable_disk) {
    record_open_probe(*pending.host, pending.probe.resource.disk_id);
  }
  const auto resource = resources_.find(get_probed_resource(pending.probe.resource));
  if (!std::exchange(pending.is_started, true) && resource != resources_.end()) {
    for (const auto& [holder, granted] : resource->second.granted) {
      if (holder != pending.host && pending.awaited_hosts.insert(holder).second) {
        sender_.send_message(holder, Probe{id, pending.probe.resource});
      }
    }
  }
  if (pending.awaited_hosts.empty()) {
    if (pending.host) {
      ++served_count_;
      sender_.send_message(*pending.host, ProbeAnswer{pending.probe.id});
    }
    probes_.erase(id);
    if (barriers_.erase(id) > 0) {
      process_all_waiters();
    }
  }
}

void AdvisoryMaster::process_all_probes() {
  for (auto next = probes_.begin(); next != probes_.end();) {
    process_probe((next++)->first);
  }
}

}  // namespace fencevol
