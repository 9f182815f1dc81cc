#include "cluster/floor_client.h"

#include "protocol/channels.h"

namespace fencevol {

FloorClient::FloorClient(EventLoop& loop, const ViewPointer& view, ShardId shard, ShardEpoch epoch,
                         Callback<> on_advance)
    : loop_(loop), view_(view), shard_(shard), epoch_(epoch), on_advance_(std::move(on_advance)) {
  maintain_links({}, {});
}

void FloorClient::request_floor(LogPosition position) {
  if (position.lsn <= requested_position_.lsn) {
    return;
  }
  requested_position_ = position;
  for (uint32_t index = 0; index < links_.size(); ++index) {
    if (links_[index].connection) {
      send_request(MonitorId{index});
    }
  }
}

void FloorClient::maintain_links(Duration timeout, Duration handshake_timeout) {
  for (uint32_t index = 0; index < links_.size(); ++index) {
    const MonitorId monitor{index};
    MonitorLink& link = links_[index];
    if (index >= view_->monitors.size()) {
      link = {};
      continue;
    }
    // The handshake takes several round trips, so it has its own time, as for the heartbeats.
    if (link.connection && link.connection->get_stream().is_established() &&
        !std::exchange(link.is_established, true)) {
      link.unanswered_since.reset();
    }
    const Duration limit = link.is_established ? timeout : std::max(timeout, handshake_timeout);
    if (link.unanswered_since && loop_.get_time() - *link.unanswered_since > limit) {
      link = {};
    }
    if (!link.connection) {
      std::unique_ptr<Stream> stream =
          loop_.connect({view_->monitors[index].address, floor_channel});
      stream->prioritize_traffic();
      link.connection = std::make_unique<Connection<FloorReply, FloorRequest>>(
          std::move(stream), [this, monitor](FloorReply& reply) { handle_reply(monitor, reply); },
          [&link](const Error&) { link = {}; });
    }
    if (saved_lsn_ < requested_position_.lsn) {
      send_request(monitor);
    }
  }
}

void FloorClient::send_request(MonitorId monitor) {
  MonitorLink& link = links_[to_integer(monitor)];
  link.unanswered_since = link.unanswered_since.value_or(loop_.get_time());
  link.connection->send({{view_->cluster_id, monitor}, shard_, requested_position_, epoch_});
}

void FloorClient::handle_reply(MonitorId monitor, const FloorReply& reply) {
  links_[to_integer(monitor)].unanswered_since.reset();
  const LogPosition& floor = reply.position;
  if (floor.epoch < requested_position_.epoch || floor.epoch > epoch_ ||
      (floor.epoch == epoch_ && floor.conflicts_with(requested_position_))) {
    return;
  }
  // An earlier primary may have left a higher floor, which covers no record of this epoch.
  const Lsn saved_lsn = floor < requested_position_ ? floor.lsn : requested_position_.lsn;
  answers_.set_answer(monitor, saved_lsn, reply.generations, reply.monitor_count);
  if (const std::optional<Lsn> lsn = answers_.find_majority_value(); lsn > saved_lsn_) {
    saved_lsn_ = *lsn;
    on_advance_();
  }
}

}  // namespace fencevol
