#include "monitor/heartbeat_server.h"

#include <set>

#include "base/counters.h"
#include "monitor/policy/move_proof.h"
#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr Duration session_idle_timeout = 20s;
// Nothing is added to a longer output queue. Every message is repeated when it is needed.
constexpr size_t max_queued_bytes = 64 * kibibyte;
constexpr Duration readmission_duration = 3s;
// About five times the processor time of one update.
constexpr Duration broadcast_time_per_session = 100us;
constexpr size_t max_unpaced_session_count = 16;

}  // namespace

const std::string& get_file_address(const ClusterConfig& cluster, const TargetEntry& entry,
                                    size_t index) {
  if (entry.replacement_count == 0 || cluster.targets[index].name == entry.name) {
    return cluster.targets[index].address;
  }
  const auto spare = std::ranges::find(cluster.spares, entry.name, &NodeConfig::name);
  return spare != cluster.spares.end() ? spare->address : entry.address;
}

void HeartbeatServer::readmit_target(std::string name) {
  readmitted_name_ = std::move(name);
  readmission_end_time_ = context_.loop.get_time() + readmission_duration;
}

Status HeartbeatServer::listen() {
  return context_.loop
      .listen({context_.node.address, heartbeat_channel},
              [this](std::unique_ptr<Stream> stream) { accept_stream(std::move(stream)); })
      .map([this](auto listener) { listener_ = std::move(listener); });
}

void HeartbeatServer::accept_stream(std::unique_ptr<Stream> stream) {
  if (sessions_.size() >= MemberRegistry::max_record_count) {
    return;
  }
  const uint64_t id = next_session_id_++;
  sessions_[id] = {
      std::make_unique<Connection<MemberMessage, MonitorMessage>>(
          std::move(stream), [this, id](MemberMessage& message) { handle_message(id, message); },
          [this, id](const Error&) { close_session(id, true); }),
      context_.loop.get_time()};
}

void HeartbeatServer::handle_message(uint64_t session_id, MemberMessage& message) {
  Session& session = sessions_.at(session_id);
  if (View* view = std::get_if<View>(&message)) {
    if (view->cluster_id == identity_.cluster_id && view->hosts.size() <= max_host_count) {
      observer_.on_offered_view(std::move(*view));
    }
    return;
  }
  const Heartbeat& heartbeat = std::get<Heartbeat>(message);
  const bool is_congested = session.connection->get_stream().get_queued_bytes() > max_queued_bytes;
  if (const Status status = register_heartbeat(session, heartbeat); !status) {
    increment_counter<"membership.heartbeat_rejected">();
    if (is_congested) {
      return;
    }
    if (status.error().code == ErrorCode::inconclusive) {
      // It grants nothing, but lets the sender open its store and report its logs.
      session.receive_time = context_.loop.get_time();
      session.connection->send(
          HeartbeatAcknowledgement{.send_time = heartbeat.send_time, .pair_count = 0});
    } else {
      session.connection->send(HeartbeatRejection{status.error().message});
    }
    return;
  }
  const HeartbeatAcknowledgement acknowledgement = observer_.on_heartbeat(heartbeat);
  if (!is_congested) {
    session.connection->send(acknowledgement);
  }
  session.view_id = std::max(session.view_id, heartbeat.get_view_id());
  send_view_update(session);
}

Status HeartbeatServer::validate_heartbeat(const Heartbeat& heartbeat) {
  if (heartbeat.incarnation == Incarnation{} || heartbeat.sequence == 0) {
    return make_error(ErrorCode::invalid_argument, "heartbeat has incarnation {} and sequence {}",
                      heartbeat.incarnation, heartbeat.sequence);
  }
  if (const HostHeartbeat* host = heartbeat.find_host()) {
    if (host->name.empty() || host->name.size() > max_name_size ||
        host->address.size() > max_name_size) {
      return make_error(ErrorCode::invalid_argument,
                        "host name has {} bytes and address has {}; expected 1 to {}",
                        host->name.size(), host->address.size(), max_name_size);
    }
  } else if (to_integer(heartbeat.find_target()->target) >= context_.cluster.targets.size()) {
    return make_error(ErrorCode::invalid_argument, "target index is {}; the cluster has {} targets",
                      heartbeat.find_target()->target, context_.cluster.targets.size());
  } else if (const size_t size = std::max(heartbeat.find_target()->address.size(),
                                          heartbeat.find_target()->name.size());
             size > max_name_size) {
    return make_error(ErrorCode::invalid_argument,
                      "target name or address has {} bytes; expected at most {}", size,
                      max_name_size);
  }
  if (const WireVersion level = observer_.get_accepted_view().wire_level;
      heartbeat.release.newest_wire_version < level) {
    const std::string name =
        std::visit([](const auto& member) { return member.name; }, heartbeat.member);
    const std::string conflict = describe_old_release(name, heartbeat.release, level);
    conflicts_.record_conflict(name, conflict, context_.loop.get_time());
    return make_error(ErrorCode::busy, "{}", conflict);
  }
  return check_target_identity(heartbeat);
}

// Two processes of one target are safe, but would keep voiding each other's proofs.
Status HeartbeatServer::check_target_identity(const Heartbeat& heartbeat) {
  const TargetHeartbeat* target = heartbeat.find_target();
  if (target == nullptr) {
    return {};
  }
  const TimePoint now = context_.loop.get_time();
  const size_t index = to_integer(target->target);
  const View& view = observer_.get_accepted_view();
  const std::vector<TargetEntry>& entries = view.targets;
  const std::string& name =
      index < entries.size() ? entries[index].name : context_.cluster.targets[index].name;
  const bool is_replaced = index < entries.size() && target->is_replaced_in(entries[index]);
  const bool is_readmitted =
      is_replaced && target->name == readmitted_name_ && now < readmission_end_time_;
  record_unnamed_target(*target, name);
  registry_.advance_time(now);
  const TargetHeartbeat* other =
      registry_.find_other_process(target->target, heartbeat.incarnation, now);
  // A monitor that has just started may have heard the second machine first.
  const auto rank_process = [&](const TargetHeartbeat& process) {
    const bool has_entry = index < entries.size();
    return std::tuple(
        has_entry && shows_lost_replacement(view, process),
        has_entry && entries[index].address == process.address &&
            get_file_address(context_.cluster, entries[index], index) == process.address,
        has_entry && entries[index].boot_id == process.boot_id);
  };
  // I16: a view on an old disk must not keep out the target that would expose it. No address can
  // be applied until a cold start has ended, which needs the target.
  const bool may_have_moved =
      observer_.is_view_unconfirmed() || heartbeat.get_view_id() > view.get_id();
  std::string conflict;
  if (is_replaced && !is_readmitted) {
    increment_counter<"membership.replaced_target_rejected">();
    conflict = describe_replaced_target(target->name, name);
  } else if (!may_have_moved && !is_readmitted && index < entries.size() &&
             entries[index].address != target->address) {
    increment_counter<"membership.target_address_rejected">();
    conflict = describe_address_conflict(name, target->address, entries[index].address);
  } else if (other != nullptr && rank_process(*other) >= rank_process(*target)) {
    increment_counter<"membership.second_target_rejected">();
    conflict = describe_process_conflict(name);
  } else {
    return {};
  }
  conflicts_.record_conflict(name, conflict, now);
  const bool are_logs_needed = index < entries.size() && is_opening_assigned_store(view, *target);
  return make_error(are_logs_needed ? ErrorCode::inconclusive : ErrorCode::busy, "{}", conflict);
}

void HeartbeatServer::record_unnamed_target(const TargetHeartbeat& target,
                                            const std::string& expected_name) {
  const TimePoint now = context_.loop.get_time();
  std::erase_if(unnamed_targets_, [&](const auto& entry) {
    return entry.first == target.name || now - entry.second.second >= IdentityConflicts::lifetime;
  });
  if (target.name != expected_name) {
    unnamed_targets_[target.name] = {target, now};
  }
}

std::vector<const TargetHeartbeat*> HeartbeatServer::list_unnamed_targets(const View& view) const {
  std::vector<const TargetHeartbeat*> targets;
  for (const auto& [name, record] : unnamed_targets_) {
    const auto& [target, time] = record;
    if (context_.loop.get_time() - time < IdentityConflicts::lifetime &&
        to_integer(target.target) < view.targets.size() &&
        view.get_target(target.target).name != name) {
      targets.push_back(&target);
    }
  }
  return targets;
}

Status HeartbeatServer::register_heartbeat(Session& session, const Heartbeat& heartbeat) {
  if (const MonitorIdentity& expected = heartbeat.receiver; expected != identity_) {
    return make_error(ErrorCode::invalid_argument,
                      "this is monitor {} in cluster {:x}; the sender's configuration "
                      "expects monitor {} in cluster {:x}",
                      identity_.monitor, to_integer(identity_.cluster_id), expected.monitor,
                      to_integer(expected.cluster_id));
  }
  if (Status status = validate_heartbeat(heartbeat); !status) {
    return status;
  }
  const bool is_first = session.incarnation == Incarnation{};
  if (!is_first && session.incarnation != heartbeat.incarnation) {
    return make_error(ErrorCode::protocol_violation, "incarnation changed from {} to {}",
                      session.incarnation, heartbeat.incarnation);
  }
  session.receive_time = context_.loop.get_time();
  if (!registry_.record_heartbeat(heartbeat, true, session.receive_time)) {
    return make_error(ErrorCode::busy, "the monitor tracks the maximum of {} processes",
                      MemberRegistry::max_record_count);
  }
  if (is_first) {
    session.incarnation = heartbeat.incarnation;
    session.is_target = heartbeat.find_target() != nullptr;
    registry_.add_connection(session.incarnation);
  }
  return {};
}

// Each join is a view, so sending every view to every host would make a start quadratic. A host
// that is skipped gets the newest view with the answer to its next heartbeat.
void HeartbeatServer::publish_view(ViewPointer view) {
  const ViewPointer previous = history_.get_view();
  history_.add_view(view);
  const TimePoint now = context_.loop.get_time();
  const auto get_primary = [](const ShardEntry& shard) {
    return std::pair(shard.epoch, shard.primary_incarnation);
  };
  const bool is_broadcast =
      !previous || now >= next_broadcast_time_ ||
      !std::ranges::equal(view->shards, previous->shards, {}, get_primary, get_primary);
  if (is_broadcast) {
    next_broadcast_time_ = now + broadcast_time_per_session * std::ssize(sessions_);
  }
  std::set<Incarnation> changed_hosts;
  for (uint32_t index = 0; !is_broadcast && index < view->hosts.size(); ++index) {
    if (index >= previous->hosts.size() || view->hosts[index] != previous->hosts[index]) {
      changed_hosts.insert(view->hosts[index].incarnation);
    }
  }
  for (auto& [id, session] : sessions_) {
    if (is_broadcast || session.is_target || changed_hosts.contains(session.incarnation) ||
        sessions_.size() <= max_unpaced_session_count) {
      send_view_update(session);
    }
  }
}

void HeartbeatServer::send_view_update(Session& session) {
  const ViewPointer& view = history_.get_view();
  if (view && view->get_id() > session.view_id && session.incarnation != Incarnation{} &&
      session.connection->get_stream().get_queued_bytes() <= max_queued_bytes) {
    // A view from before the cold start may be a lost one, to which the changes do not apply.
    const bool has_base = session.view_id.cold_start == view->confirmed_cold_start;
    session.connection->send(history_.make_update(has_base ? session.view_id.version : 0));
    session.view_id = view->get_id();
  }
}

void HeartbeatServer::close_session(uint64_t session_id, bool is_closed_by_member) {
  const Incarnation incarnation = sessions_.at(session_id).incarnation;
  sessions_.erase(session_id);
  if (incarnation != Incarnation{}) {
    registry_.remove_connection(incarnation, is_closed_by_member);
    if (registry_.find_record(incarnation)->heartbeat.find_target() != nullptr) {
      observer_.on_target_disconnect();
    }
  }
}

void HeartbeatServer::close_idle_sessions() {
  const TimePoint now = context_.loop.get_time();
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    const auto& [id, session] = *next++;
    if (now - session.receive_time > session_idle_timeout) {
      close_session(id, false);
    }
  }
}

}  // namespace fencevol
