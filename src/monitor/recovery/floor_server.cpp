#include "monitor/recovery/floor_server.h"

#include "base/counters.h"
#include "protocol/channels.h"

namespace fencevol {

FloorServer::FloorServer(const NodeContext& context, MonitorIdentity identity,
                         const Consensus& consensus, StateFile& file, const Floors& floors)
    : context_(context),
      identity_(identity),
      consensus_(consensus),
      file_(file),
      floors_(floors),
      durable_floors_(floors),
      outdated_slot_count_(consensus.is_current() ? 0 : StateFile::slot_count),
      save_timer_(context.loop.create_timer([this] { save_floors(); })) {}

Status FloorServer::listen() {
  return context_.loop
      .listen({context_.node.address, floor_channel},
              [this](std::unique_ptr<Stream> stream) { accept_stream(std::move(stream)); })
      .map([this](auto listener) { listener_ = std::move(listener); });
}

void FloorServer::accept_stream(std::unique_ptr<Stream> stream) {
  const uint64_t id = next_session_id_++;
  sessions_[id].connection = std::make_unique<Connection<FloorRequest, FloorReply>>(
      std::move(stream), [this, id](FloorRequest& request) { handle_request(id, request); },
      [this, id](const Error&) { sessions_.erase(id); });
}

void FloorServer::close_idle_sessions() {
  std::erase_if(sessions_, [](const auto& entry) { return entry.second.is_idle; });
  for (auto& [id, session] : sessions_) {
    session.is_idle = true;
  }
}

// I22: once a majority has accepted a later shard epoch, the floor of this one is final.
void FloorServer::handle_request(uint64_t session_id, const FloorRequest& request) {
  const View& view = *consensus_.get_accepted_view();
  if (request.receiver != identity_ || !consensus_.is_current() ||
      to_integer(request.shard) >= view.shards.size() ||
      request.epoch < view.get_shard(request.shard).epoch) {
    increment_counter<"membership.floor_refused">();
    sessions_.erase(session_id);
    return;
  }
  Session& session = sessions_.at(session_id);
  session.shard = request.shard;
  session.requested_position = request.position;
  session.is_idle = false;
  if (const LogPosition floor = durable_floors_.get_floor(request.shard);
      request.position <= floor || request.position.conflicts_with(floor)) {
    send_reply(session);
  } else {
    floors_.raise_floor(request.shard, request.position);
    schedule_save();
  }
}

// One write serves every request that arrived during the previous one.
void FloorServer::save_floors() {
  if (is_saving_ || is_durable() || consensus_.is_collecting_reports()) {
    return;
  }
  is_saving_ = true;
  save_start_time_ = context_.loop.get_time();
  tasks_.spawn(file_.save_floors(floors_), [this, saved = floors_](const Status& status) {
    if (!status) {
      context_.runtime.exit_with_error(status.error());
      return;
    }
    increment_counter<"membership.floors_saved">();
    outdated_slot_count_ -= outdated_slot_count_ > 0 ? 1 : 0;
    const Floors previous = std::exchange(durable_floors_, saved);
    for (auto& [id, session] : sessions_) {
      if (previous.get_floor(session.shard) <
          std::min(session.requested_position, saved.get_floor(session.shard))) {
        send_reply(session);
      }
    }
    is_saving_ = false;
    schedule_save();
  });
}

void FloorServer::send_reply(Session& session) {
  if (consensus_.is_current()) {
    session.connection->send({durable_floors_.get_floor(session.shard),
                              consensus_.get_generations(), consensus_.get_monitor_count()});
  }
}

}  // namespace fencevol
