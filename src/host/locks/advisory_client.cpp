#include "host/locks/advisory_client.h"

#include <algorithm>
#include <utility>

namespace fencevol {
namespace {

constexpr size_t max_withdrawal_count = 256;

}  // namespace

uint64_t AdvisoryClient::acquire_lock(const AdvisoryLock& lock, bool wait, Callback<bool> done) {
  const AdvisoryRequest request{next_id_++, lock, wait};
  waiting_[request.id] = {request, std::move(done)};
  if (withdrawal_count_ >= max_withdrawal_count &&
      lock.resource.lock_namespace == AdvisoryNamespace::application) {
    deferred_ids_.insert(request.id);
  } else {
    sender_.send_message(request);
  }
  return request.id;
}

void AdvisoryClient::release_lock(uint64_t id) {
  const auto waiter = waiting_.extract(id);
  if (deferred_ids_.erase(id) == 0 && (!waiter.empty() || granted_.erase(id) > 0)) {
    sender_.send_message(AdvisoryRelease{id});
    if (!waiter.empty()) {
      count_withdrawal();
    }
  }
}

// A withdrawal waits for no reply, so a client could queue them faster than the master reads them.
void AdvisoryClient::count_withdrawal() {
  if (++withdrawal_count_ != max_withdrawal_count) {
    return;
  }
  probe_holders(unheld_resource, [this] {
    withdrawal_count_ = 0;
    for (const uint64_t id : std::exchange(deferred_ids_, {})) {
      sender_.send_message(waiting_.at(id).request);
    }
  });
}

void AdvisoryClient::probe_holders(const AdvisoryResource& resource, Callback<> done) {
  const uint64_t id = next_id_++;
  probes_[id] = {resource, std::move(done)};
  sender_.send_message(Probe{id, resource});
}

void AdvisoryClient::handle_reply(const AdvisoryReply& reply) {
  if (const auto waiter = waiting_.extract(reply.id)) {
    if (reply.is_granted) {
      granted_[reply.id] = waiter.mapped().request;
    }
    waiter.mapped().done(reply.is_granted);
  }
}

void AdvisoryClient::handle_probe_answer(const ProbeAnswer& answer) {
  if (const auto probe = probes_.extract(answer.id)) {
    probe.mapped().done();
  }
}

void AdvisoryClient::send_reclaim() {
  constexpr size_t batch_size = 1024;
  std::vector<AdvisoryRequest> locks;
  for (const auto& [id, request] : granted_) {
    locks.push_back(request);
    if (locks.size() == batch_size) {
      sender_.send_message(ReclaimAdvisoryLocks{std::exchange(locks, {})});
    }
  }
  if (!locks.empty()) {
    sender_.send_message(ReclaimAdvisoryLocks{std::move(locks)});
  }
}

bool AdvisoryClient::has_pending_requests() const {
  const auto is_internal = [](const AdvisoryResource& resource) {
    return resource.lock_namespace != AdvisoryNamespace::application;
  };
  return std::ranges::any_of(
             waiting_,
             [&](const auto& entry) { return is_internal(entry.second.request.lock.resource); }) ||
         std::ranges::any_of(probes_,
                             [&](const auto& entry) { return is_internal(entry.second.resource); });
}

void AdvisoryClient::resend_requests() {
  for (const auto& [id, waiter] : waiting_) {
    if (!deferred_ids_.contains(id)) {
      sender_.send_message(waiter.request);
    }
  }
  for (const auto& [id, probe] : probes_) {
    sender_.send_message(Probe{id, probe.resource});
  }
}

}  // namespace fencevol
