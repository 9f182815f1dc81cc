// A host's direct operations on one data shard. Each is kept, and resent, until it is answered.
#pragma once

#include <deque>
#include <optional>

#include "base/callback.h"
#include "protocol/shard_messages.h"

namespace fencevol {

class DirectClient {
 public:
  using Completion = Callback<const Result<DirectResult>&>;

  explicit DirectClient(PrimarySender& sender) : sender_(sender) {}

  void submit_operation(ExtentIndex extent, ByteRange range, DirectOperation operation,
                        Completion done);
  // Returns the extent of the request that `reply` answers.
  ExtentIndex get_extent(const DirectReply& reply) const;
  void handle_reply(const DirectReply& reply);
  void resend_requests();
  bool has_pending_requests() const { return free_slots_.size() + 1 < slots_.size(); }

 private:
  struct Pending {
    DirectRequest request;
    Completion done;
  };

  void start_queued_requests();

  PrimarySender& sender_;
  uint64_t sequence_ = 0;
  std::vector<std::optional<Pending>> slots_{cached_write_slot + 1};
  std::vector<uint32_t> free_slots_;
  std::deque<Pending> queued_;  // While every slot is in use.
};

}  // namespace fencevol
