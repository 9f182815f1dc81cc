// A host's advisory locks and probes.
#pragma once

#include <map>
#include <set>

#include "base/callback.h"
#include "protocol/shard_messages.h"

namespace fencevol {

// No disk has the id 0, so the master answers a probe of this resource without asking any host.
inline constexpr AdvisoryResource unheld_resource{AdvisoryNamespace::application, 0};

// The methods implement those of Volume with the same meaning.
class AdvisoryClient {
 public:
  explicit AdvisoryClient(PrimarySender& sender) : sender_(sender) {}

  uint64_t acquire_lock(const AdvisoryLock& lock, bool wait, Callback<bool> done);
  void release_lock(uint64_t id);
  void probe_holders(const AdvisoryResource& resource, Callback<> done);

  void handle_reply(const AdvisoryReply& reply);
  void handle_probe_answer(const ProbeAnswer& answer);

  void send_reclaim();
  void resend_requests();
  // Ignores application locks: their waits are unbounded, and no recall depends on them.
  bool has_pending_requests() const;

 private:
  struct Waiter {
    AdvisoryRequest request;
    Callback<bool> done;
  };

  struct PendingProbe {
    AdvisoryResource resource;
    Callback<> done;
  };

  void count_withdrawal();

  PrimarySender& sender_;
  uint64_t next_id_ = 1;
  std::map<uint64_t, AdvisoryRequest> granted_;
  std::map<uint64_t, Waiter> waiting_;
  std::map<uint64_t, PendingProbe> probes_;
  size_t withdrawal_count_ = 0;      // That the master may not have received yet.
  std::set<uint64_t> deferred_ids_;  // Of the waiters whose request is not sent yet.
};

}  // namespace fencevol
