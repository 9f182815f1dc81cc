#include "target/locks/advisory_master.h"

#include <algorithm>

namespace fencevol {
namespace {

// Conflicts with every lock.
constexpr AdvisoryLock whole_resource{.mode = LockMode::exclusive};

}  // namespace

void AdvisoryMaster::set_suspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) && !is_suspended) {
    for (auto next = entries_.begin(); next != entries_.end();) {
      if (const auto entry = next++; !entry->second.is_granted) {
        process_waiter(entry->first);
      }
    }
    process_all_probes();
  }
}

void AdvisoryMaster::request_lock(HostId host, const AdvisoryRequest& request) {
  if (const std::optional<uint64_t> number = insert_entry({host, request})) {
    process_waiter(*number);
  }
}

void AdvisoryMaster::release_lock(HostId host, uint64_t id) {
  remove_locks(host, true, id, id);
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
  remove_locks(host, false);
}

void AdvisoryMaster::reclaim_locks(HostId host, const std::vector<AdvisoryRequest>& locks) {
  // Suspended in between, so that no waiter takes a lock that the host still holds.
  const bool was_suspended = std::exchange(is_suspended_, true);
  remove_locks(host, true);
  for (const AdvisoryRequest& request : locks) {
    insert_entry({host, request, true});
  }
  for (const auto& [id, pending] : probes_) {
    if (pending.awaited_hosts.contains(host)) {
      sender_.send_message(host, Probe{id, pending.probe.resource});
    }
  }
  set_suspended(was_suspended);
}

void AdvisoryMaster::drop_host(HostId host) {
  remove_locks(host, true);
  for (auto& [id, pending] : probes_) {
    pending.awaited_hosts.erase(host);
  }
  process_all_probes();
}

void AdvisoryMaster::for_each_blocker(BlockerVisitor visit) const {
  for (const auto& [id, pending] : probes_) {
    for (const HostId holder : pending.awaited_hosts) {
      visit(pending.host, holder);
    }
  }
  // Many waiters usually ask for the same range, so its holders are looked up once.
  std::map<std::tuple<AdvisoryResource, uint64_t, uint64_t, LockMode>, std::set<HostId>> holders;
  for (const auto& element : resources_) {
    const Resource& resource = element.second;
    resource.waiting.for_each_conflict(whole_resource, [&](uint64_t number) {
      const Entry& waiter = entries_.at(number);
      const AdvisoryLock& lock = waiter.request.lock;
      const auto [found, is_new] =
          holders.try_emplace({lock.resource, lock.begin, lock.end, lock.mode});
      std::set<HostId>& hosts = found->second;
      if (is_new) {
        resource.granted.for_each_conflict(
            lock, [&](uint64_t holder) { hosts.insert(entries_.at(holder).host); });
      }
      for (const HostId host : hosts) {
        if (host != waiter.host) {
          visit(waiter.host, host);
        }
      }
    });
  }
}

void AdvisoryMaster::report_application_locks(ShardLockReport& report) const {
  for (const auto& [number, entry] : entries_) {
    if (entry.request.lock.resource.lock_namespace == AdvisoryNamespace::application &&
        ++report.application_lock_count <= max_reported_application_lock_count) {
      report.application_locks.push_back({entry.host, entry.request.lock, entry.is_granted});
    }
  }
}

void AdvisoryMaster::remove_locks(HostId host, bool includes_granted, uint64_t first_id,
                                  uint64_t last_id) {
  std::vector<AdvisoryLock> removed_locks;
  for (auto next = numbers_.lower_bound({host, first_id});
       next != numbers_.end() && next->first <= LockKey{host, last_id};) {
    const uint64_t number = (next++)->second;
    if (const Entry& entry = entries_.at(number); includes_granted || !entry.is_granted) {
      removed_locks.push_back(entry.request.lock);
      erase_entry(number);
    }
  }
  std::set<uint64_t> waiters;
  for (const AdvisoryLock& lock : removed_locks) {
    if (const auto found = resources_.find(lock.resource); found != resources_.end()) {
      found->second.waiting.for_each_conflict(lock,
                                              [&](uint64_t number) { waiters.insert(number); });
    }
  }
  for (const uint64_t number : waiters) {
    process_waiter(number);
  }
}

std::optional<uint64_t> AdvisoryMaster::insert_entry(const Entry& entry) {
  const uint64_t number = next_number_++;
  if (!numbers_.try_emplace({entry.host, entry.request.id}, number).second) {
    return std::nullopt;
  }
  entries_[number] = entry;
  Resource& resource = resources_[entry.request.lock.resource];
  (entry.is_granted ? resource.granted : resource.waiting).insert_lock(entry.request.lock, number);
  return number;
}

void AdvisoryMaster::erase_entry(uint64_t number) {
  const Entry entry = entries_.extract(number).mapped();
  numbers_.erase({entry.host, entry.request.id});
  const auto found = resources_.find(entry.request.lock.resource);
  auto& [granted, waiting] = found->second;
  (entry.is_granted ? granted : waiting).erase_lock(entry.request.lock, number);
  if (granted.is_empty() && waiting.is_empty()) {
    resources_.erase(found);
  }
}

void AdvisoryMaster::process_waiter(uint64_t number) {
  if (is_suspended_) {
    return;
  }
  Entry& entry = entries_.at(number);
  const AdvisoryLock& lock = entry.request.lock;
  auto& [granted, waiting] = resources_.at(lock.resource);
  const bool is_free = !granted.has_conflict(lock, [](uint64_t) {
    return true;
  }) && !waiting.has_conflict(lock, [number](uint64_t other) { return other < number; });
  if (!is_free && entry.request.wait) {
    return;
  }
  ++served_count_;
  sender_.send_message(entry.host, AdvisoryReply{entry.request.id, is_free});
  if (is_free) {
    waiting.erase_lock(lock, number);
    granted.insert_lock(lock, number);
    entry.is_granted = true;
  } else {
    erase_entry(number);
  }
}

void AdvisoryMaster::process_probe(uint64_t id) {
  if (is_suspended_) {
    return;
  }
  PendingProbe& pending = probes_.at(id);
  AdvisoryResource key = pending.probe.resource;
  if (key.lock_namespace == AdvisoryNamespace::disk_writer) {
    key.lock_namespace = AdvisoryNamespace::open_disk;
  }
  const auto resource = resources_.find(key);
  if (!std::exchange(pending.is_started, true) && resource != resources_.end()) {
    resource->second.granted.for_each_conflict(whole_resource, [&](uint64_t number) {
      const HostId holder = entries_.at(number).host;
      if (holder != pending.host && pending.awaited_hosts.insert(holder).second) {
        sender_.send_message(holder, Probe{id, pending.probe.resource});
      }
    });
  }
  if (pending.awaited_hosts.empty()) {
    ++served_count_;
    sender_.send_message(pending.host, ProbeAnswer{pending.probe.id});
    probes_.erase(id);
  }
}

void AdvisoryMaster::process_all_probes() {
  for (auto next = probes_.begin(); next != probes_.end();) {
    process_probe((next++)->first);
  }
}

}  // namespace fencevol
