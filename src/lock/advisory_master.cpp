#include "lock/advisory_master.h"

#include <algorithm>

namespace fencevol {
namespace {

bool are_conflicting(const AdvisoryLock& first, const AdvisoryLock& second) {
  return first.begin < second.end && second.begin < first.end &&
         (first.mode == LockMode::exclusive || second.mode == LockMode::exclusive);
}

}  // namespace

void AdvisoryMaster::set_suspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) && !is_suspended) {
    for (auto next = resources_.begin(); next != resources_.end();) {
      process_resource((next++)->first);
    }
    process_all_probes();
  }
}

void AdvisoryMaster::request_lock(HostId host, const AdvisoryRequest& request) {
  if (locks_.try_emplace({host, request.id}, request.lock.resource).second) {
    resources_[request.lock.resource].waiting.push_back({host, request});
    process_resource(request.lock.resource);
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
    locks_[{host, request.id}] = request.lock.resource;
    resources_[request.lock.resource].granted.push_back({host, request});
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
  for (const auto& [key, resource] : resources_) {
    for (const Entry& waiter : resource.waiting) {
      for (const Entry& holder : resource.granted) {
        if (holder.host != waiter.host &&
            are_conflicting(holder.request.lock, waiter.request.lock)) {
          visit(waiter.host, holder.host);
        }
      }
    }
  }
}

void AdvisoryMaster::report_application_locks(ShardLockReport& report) const {
  const auto add_entries = [&report](const std::list<Entry>& entries, bool is_granted) {
    report.application_lock_count += entries.size();
    for (const Entry& entry : entries) {
      if (report.application_locks.size() == max_reported_application_lock_count) {
        break;
      }
      report.application_locks.push_back({entry.host, entry.request.lock, is_granted});
    }
  };
  for (const auto& [key, resource] : std::ranges::subrange(
           resources_.lower_bound({AdvisoryNamespace::application, 0}),
           resources_.upper_bound({AdvisoryNamespace::application, UINT64_MAX}))) {
    add_entries(resource.granted, true);
    add_entries(resource.waiting, false);
  }
}

void AdvisoryMaster::remove_locks(HostId host, bool includes_granted, uint64_t first_id,
                                  uint64_t last_id) {
  std::set<AdvisoryResource> changed_resources;
  for (auto next = locks_.lower_bound({host, first_id});
       next != locks_.end() && next->first <= LockKey{host, last_id};) {
    const auto lock = next++;
    const auto is_match = [&](const Entry& entry) {
      return LockKey{entry.host, entry.request.id} == lock->first;
    };
    Resource& resource = resources_.at(lock->second);
    if (resource.waiting.remove_if(is_match) > 0 ||
        (includes_granted && resource.granted.remove_if(is_match) > 0)) {
      changed_resources.insert(lock->second);
      locks_.erase(lock);
    }
  }
  for (const AdvisoryResource& key : changed_resources) {
    process_resource(key);
  }
}

void AdvisoryMaster::process_resource(const AdvisoryResource& key) {
  if (is_suspended_) {
    return;
  }
  const auto found = resources_.find(key);
  auto& [granted, waiting] = found->second;
  for (auto next = waiting.begin(); next != waiting.end();) {
    const auto waiter = next++;
    const auto is_conflicting = [&](const Entry& other) {
      return are_conflicting(other.request.lock, waiter->request.lock);
    };
    const bool is_free = std::ranges::none_of(granted, is_conflicting) &&
                         std::none_of(waiting.begin(), waiter, is_conflicting);
    if (!is_free && waiter->request.wait) {
      continue;
    }
    ++served_count_;
    sender_.send_message(waiter->host, AdvisoryReply{waiter->request.id, is_free});
    if (is_free) {
      granted.splice(granted.end(), waiting, waiter);
    } else {
      locks_.erase({waiter->host, waiter->request.id});
      waiting.erase(waiter);
    }
  }
  if (granted.empty() && waiting.empty()) {
    resources_.erase(found);
  }
}

void AdvisoryMaster::process_probe(uint64_t id) {
  if (is_suspended_) {
    return;
  }
  PendingProbe& pending = probes_.at(id);
  const auto resource = resources_.find(pending.probe.resource);
  if (!std::exchange(pending.is_started, true) && resource != resources_.end()) {
    for (const Entry& holder : resource->second.granted) {
      if (holder.host != pending.host && pending.awaited_hosts.insert(holder.host).second) {
        sender_.send_message(holder.host, Probe{id, pending.probe.resource});
      }
    }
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
