// A primary's side of the floors, for one shard epoch; see floor_messages.h.
#pragma once

#include <array>
#include <memory>

#include "cluster/floor_messages.h"
#include "cluster/monitor_answers.h"
#include "protocol/connection.h"

namespace fencevol {

// Runs on the shard's loop, so that a commit involves no other thread.
class FloorClient {
 public:
  // `view` is the primary's newest one at any time. Calls `on_advance` when get_saved_lsn() rises.
  FloorClient(EventLoop& loop, const ViewPointer& view, ShardId shard, ShardEpoch epoch,
              Callback<> on_advance);

  // A majority of the monitors has this LSN, or a later one, on disk.
  Lsn get_saved_lsn() const { return saved_lsn_; }
  // `position` is the last record that is durable on this target.
  void request_floor(LogPosition position);
  // Repeats an unanswered request, and replaces the connections that are silent for `timeout`. A
  // handshake has `handshake_timeout` if that is longer.
  void maintain_links(Duration timeout, Duration handshake_timeout);

 private:
  struct MonitorLink {
    std::unique_ptr<Connection<FloorReply, FloorRequest>> connection;
    bool is_established = false;
    std::optional<TimePoint> unanswered_since;
  };

  void send_request(MonitorId monitor);
  void handle_reply(MonitorId monitor, const FloorReply& reply);

  EventLoop& loop_;
  const ViewPointer& view_;
  const ShardId shard_;
  const ShardEpoch epoch_;
  Callback<> on_advance_;
  std::array<MonitorLink, max_monitor_count> links_;
  MonitorAnswers<Lsn> answers_;
  LogPosition requested_position_;
  Lsn saved_lsn_ = 0;
};

}  // namespace fencevol
