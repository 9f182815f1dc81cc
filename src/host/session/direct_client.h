// A host's direct operations on one data shard. Each is kept, and resent, until it is answered.
//
// The writes of one loop iteration to the same range become one request with the last one's data.
// All of them are answered at its commit, so they take effect in their order at that instant.
// Reads of the same range share a request too. It is sent after all of them have started, and only
// once the previous one is answered, so a deep queue of reads of a hot block stays on its host.
#pragma once

#include <boost/container/small_vector.hpp>

#include <deque>
#include <map>
#include <optional>

#include "base/callback.h"
#include "protocol/shard_messages.h"
#include "runtime/loop/event_loop.h"

namespace fencevol {

class DirectClient {
 public:
  using Completion = Callback<const Result<DirectResult>&>;

  DirectClient(EventLoop& loop, PrimarySender& sender);

  void submit_operation(ExtentIndex extent, ByteRange range, DirectOperation operation,
                        Completion done);
  // The next two methods require it.
  bool is_valid_reply(const DirectReply& reply) const;
  // Returns the extent of the request that `reply` answers.
  ExtentIndex get_extent(const DirectReply& reply) const;
  void handle_reply(const DirectReply& reply);
  // The blocks that the sent and unanswered requests may have written.
  std::vector<BlockSet> list_unanswered_writes() const;
  void resend_requests();
  bool has_pending_requests() const {
    return has_queued_requests() || free_slots_.size() + 1 < slots_.size();
  }

 private:
  struct Pending {
    DirectRequest request;
    boost::container::small_vector<Completion, 1> completions;
  };

  using ReadKey = std::tuple<ExtentIndex, uint32_t /*offset*/, uint32_t /*length*/>;

  void submit_read(ExtentIndex extent, ByteRange range, Completion done);
  void start_next_read(const DirectRequest& answered);
  Pending* find_queued_write(ExtentIndex extent, ByteRange range);
  bool has_queued_requests() const { return !queued_.empty() || !queued_queries_.empty(); }
  void start_queued_requests();
  // Starts requests of `queue` while more than `reserved_count` slots are unused.
  void start_requests(std::deque<Pending>& queue, size_t reserved_count);

  PrimarySender& sender_;
  uint64_t sequence_ = 0;
  std::vector<std::optional<Pending>> slots_{cached_write_slot + 1};
  std::vector<uint32_t> free_slots_;
  std::deque<Pending> queued_;          // Until the batching point, and while every slot is in use.
  std::deque<Pending> queued_queries_;  // The same for the requests that wait for no lock.
  // For each read that is queued or sent, those that wait for the next request.
  std::map<ReadKey, decltype(Pending::completions)> next_reads_;
  std::unique_ptr<Timer> send_timer_;
};

}  // namespace fencevol
