// The advisory locks of one host epoch, and the probes of their holders.
#pragma once

#include "host/cache/lease_gate.h"
#include "protocol/shard_messages.h"

namespace fencevol {

class ShardClient;

enum class AdvisoryLockId : uint64_t {};

class AdvisoryLocks {
 public:
  // Locks are granted in FIFO order. `done` receives false only if `wait` is false and the lock is
  // taken; it never runs inside the call. Otherwise the caller must release the identifier, which
  // also cancels a request that still waits.
  AdvisoryLockId acquire_advisory_lock(const AdvisoryLock& lock, bool wait, Callback<bool> done);
  void release_advisory_lock(AdvisoryLockId id);
  // Completes when every other host that holds a lock on `resource` has answered, which takes a
  // lease, or has been fenced.
  void probe_holders(const AdvisoryResource& resource, Callback<> done);
  // This host answers a probe once `handler` has called its second argument.
  void set_probe_handler(Callback<const AdvisoryResource&, Callback<>> handler) {
    probe_handler_ = std::move(handler);
  }

 protected:
  explicit AdvisoryLocks(LeaseGate& lease_gate) : lease_gate_(lease_gate) {}
  ~AdvisoryLocks() = default;

  // Sets the client of the metadata shard; null at the end of the epoch.
  void set_advisory_shard(ShardClient* shard) { shard_ = shard; }
  void answer_probe(const Probe& probe);
  bool has_unanswered_probes() const { return unanswered_probe_count_ > 0; }

 private:
  ShardClient& get_advisory_shard() const;

  LeaseGate& lease_gate_;
  ShardClient* shard_ = nullptr;
  Callback<const AdvisoryResource&, Callback<>> probe_handler_;
  size_t unanswered_probe_count_ = 0;
};

}  // namespace fencevol
