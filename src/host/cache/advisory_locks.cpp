#include "host/cache/advisory_locks.h"

#include "base/check.h"
#include "base/counters.h"
#include "host/cache/shard_client.h"

namespace fencevol {

AdvisoryLockId AdvisoryLocks::acquire_advisory_lock(const AdvisoryLock& lock, bool wait,
                                                    Callback<bool> done) {
  return AdvisoryLockId{
      get_advisory_shard().get_advisory_locks().acquire_lock(lock, wait, std::move(done))};
}

void AdvisoryLocks::release_advisory_lock(AdvisoryLockId id) {
  if (shard_ != nullptr) {
    shard_->get_advisory_locks().release_lock(to_integer(id));
  }
}

void AdvisoryLocks::probe_holders(const AdvisoryResource& resource, Callback<> done) {
  get_advisory_shard().get_advisory_locks().probe_holders(resource, std::move(done));
}

void AdvisoryLocks::answer_probe(const Probe& probe) {
  ++unanswered_probe_count_;
  PrimarySession& session = get_advisory_shard().get_session();
  Callback<> answer = [this, &session, id = probe.id, number = session.get_session_number()] {
    lease_gate_.wait_for_lease([this, &session, id, number] {
      --unanswered_probe_count_;
      // I7: a new primary uses `id` for another probe. The same primary repeats this one.
      if (session.get_session_number() == number) {
        session.send_message(ProbeAnswer{id});
      } else {
        increment_counter<"volume.probe_outlived_session">();
      }
    });
  };
  if (probe_handler_) {
    probe_handler_(probe.resource, std::move(answer));
  } else {
    answer();
  }
}

ShardClient& AdvisoryLocks::get_advisory_shard() const {
  FENCEVOL_CHECK(shard_ != nullptr, "the volume is closed");
  return *shard_;
}

}  // namespace fencevol
