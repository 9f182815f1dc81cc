#include "host/nbd/server.h"

#include <algorithm>

#include "base/counters.h"
#include "base/log.h"

namespace fencevol::nbd {
namespace {

constexpr Duration holder_exit_poll_interval = 5ms;

}  // namespace

Result<std::unique_ptr<Server>> Server::start_server(const NodeContext& context,
                                                     const Limits& limits,
                                                     MarkerReader read_markers,
                                                     RegionReader read_region,
                                                     EmulatorScanner scan_emulators) {
  std::unique_ptr<Server> server(new Server(context, limits));
  server->read_region_ = read_region;
  auto listener = context.loop.listen_local(
      context.node.nbd_socket,
      [server = server.get()](auto stream) { server->accept_connection(std::move(stream)); });
  if (!listener) {
    return forward_error(listener);
  }
  server->listener_ = std::move(*listener);

  if (read_markers != nullptr) {
    const Status status =
        read_markers(context.node.nbd_socket).and_then([&](std::unique_ptr<HolderMarkers> markers) {
          return server->state_.lost_locks.load_markers(std::move(markers));
        });
    if (!status) {
      return forward_error(add_error_context("cannot find the holders of lost locks", status));
    }
  }

  // Owning the socket shows that no other process of this host still uses the registry.
  if (const Status status = server->state_.attachments.load_tokens(); !status) {
    return forward_error(status);
  }
  if (scan_emulators != nullptr) {
    server->state_.attachments.find_unrecorded_vms(scan_emulators);
  }
  return server->add_pair(context).map([&](PairServer*) {
    server->state_.attachments.suspend_tokens();
    return std::move(server);
  });
}

Result<PairServer*> Server::add_pair(const NodeContext& context) {
  const auto index = static_cast<PairIndex>(state_.router.list_pairs().size());
  return PairServer::open_pair(context, index, *this, read_region_)
      .map([this, index](std::unique_ptr<PairServer>&& pair) {
        pair->get_memory().set_share(state_.limits, state_.limits.host_memory);
        pair->get_attachments().remove_unknown_records([&](const AttachmentKey& key) {
          return state_.attachments.is_record_expected(key, index);
        });
        return &state_.router.add_pair(std::move(pair));
      });
}

Server::Server(const NodeContext& context, const Limits& limits)
    : context_(context), state_{context, limits} {
  state_.limits.promise_interval = context.node.settings.heartbeat_interval / 2;
  state_.limits.promise_margin = context.node.settings.lease_timeout / 10;
  state_.socket_path = context.node.nbd_socket;
  state_.holder_exit_timer = context.loop.create_timer([this] { check_holder_exits(); });
  state_.attachments.set_disconnect_handler([this](const AttachmentKey& key) {
    for (const auto& [id, connection] : connections_) {
      connection->close_if_attached(key);
    }
  });
  state_.attachments.set_resumption_handler([this] {
    state_.visit_connections([](ClientConnection& connection) { connection.resume_input(); });
  });
  state_.visit_connections = [this](Function<void(ClientConnection&)> visit) {
    for (const auto& [id, connection] : connections_) {
      visit(*connection);
    }
  };
}

void Server::on_pair_change(PairServer& /*pair*/) {
  for (const auto& [id, connection] : connections_) {
    connection->resume_handshake();
  }
}

void Server::on_pair_fence(PairServer& pair) {
  const LockHolders holders = list_lock_holders();
  std::map<const DiskHandle*, std::string_view> obstacles;
  for (const auto& [id, connection] : connections_) {
    if (&connection->get_pair() == &pair && connection->get_attachment_handle() != nullptr) {
      obstacles[connection->get_attachment_handle()] =
          connection->find_resumption_obstacle(holders);
    }
  }
  pair.get_attachments().suspend_after_fence(obstacles);
}

void Server::on_pair_epoch_end(PairServer& pair) {
  for (const auto& [id, connection] : connections_) {
    if (&connection->get_pair() == &pair) {
      connection->on_epoch_end();
    }
  }
  state_.attachments.suspend_tokens();
}

void Server::on_pair_fence_end(PairServer& pair) {
  for (const auto& [id, connection] : connections_) {
    if (&connection->get_pair() == &pair) {
      connection->on_fence_end();
    }
  }
}

void Server::shut_down(Callback<> done) {
  listener_.reset();
  state_.attachments.shut_down();
  on_shutdown_finished_ = std::move(done);
  const LockHolders holders = list_lock_holders();
  for (const auto& pair : state_.router.list_pairs()) {
    pair->shut_down(holders);
  }
  for (const auto& [id, connection] : connections_) {
    connection->shut_down();
    connection->forbid_resume_if_under_lock(holders);
  }
  finish_shutdown_if_idle();
}

bool Server::has_unsuspended_client() const {
  return std::ranges::any_of(state_.router.list_pairs(), &PairServer::has_unsuspended_client) ||
         std::ranges::any_of(connections_, [](const auto& entry) {
           return entry.second->has_unsuspended_client();
         });
}

void Server::abandon_shutdown() {
  for (const auto& pair : state_.router.list_pairs()) {
    pair->abandon_shutdown();
  }
  for (const auto& [id, connection] : connections_) {
    connection->abandon_shutdown();
  }
  save_files();
}

void Server::save_files() {
  for (const auto& pair : state_.router.list_pairs()) {
    pair->save_files();
  }
}

size_t Server::get_memory_usage() const {
  size_t usage = 0;
  for (const auto& pair : state_.router.list_pairs()) {
    usage += pair->get_memory().usage;
  }
  return usage;
}

// Handshakes that wait for an unavailable pair must not keep the clients of other pairs out.
void Server::evict_waiting_connection(std::optional<uint32_t> pid) {
  if (state_.router.list_pairs().size() == 1) {
    return;
  }
  const auto oldest = std::ranges::find_if(connections_, [pid](const auto& entry) {
    return entry.second->is_waiting_for_pair() && (!pid || entry.second->get_client_pid() == pid);
  });
  if (oldest != connections_.end()) {
    increment_counter<"nbd.waiting_connection_evicted">();
    remove_connection(oldest->first, oldest->second->get_client_pid());
  }
}

size_t Server::count_connections(uint32_t pid) const {
  const auto count = connection_counts_.find(pid);
  return count == connection_counts_.end() ? 0 : count->second;
}

void Server::accept_connection(std::unique_ptr<Stream> stream) {
  Result<ProcessIdentity> client = stream->get_peer_process();
  if (client && client->pid == 0) {
    client = make_error(ErrorCode::not_found, "the peer's pid is 0");
  }
  const uint32_t pid = client ? client->pid : 0;
  if (count_connections(pid) >= state_.limits.max_connections_per_process) {
    evict_waiting_connection(pid);
  } else if (connections_.size() >= state_.limits.max_connections) {
    evict_waiting_connection(std::nullopt);
  }
  const size_t process_connection_count = count_connections(pid);
  if (connections_.size() >= state_.limits.max_connections ||
      process_connection_count >= state_.limits.max_connections_per_process) {
    increment_counter<"nbd.connection_limit_reached">();
    log_warning(
        "NBD client with pid {}: refused; it has {} of at most {} connections, the host {} of {}",
        pid, process_connection_count, state_.limits.max_connections_per_process,
        connections_.size(), state_.limits.max_connections);
    return;
  }
  ++connection_counts_[pid];
  const uint64_t id = next_connection_id_++;
  connections_[id] = std::make_unique<ClientConnection>(
      state_, std::move(stream), client, [this, id, pid] { remove_connection(id, pid); });
}

void Server::remove_connection(uint64_t id, uint32_t pid) {
  connections_.erase(id);
  if (--connection_counts_[pid] == 0) {
    connection_counts_.erase(pid);
    for (const auto& pair : state_.router.list_pairs()) {
      pair->get_memory().process_usage.erase(pid);
    }
  }
  finish_shutdown_if_idle();
}

LockHolders Server::list_lock_holders() const {
  LockHolders holders;
  for (const auto& [id, connection] : connections_) {
    connection->add_lock_holder(holders);
  }
  return holders;
}

void Server::check_holder_exits() {
  LockHolders holders;
  for (const auto& [id, connection] : connections_) {
    if (connection->is_serving()) {
      connection->add_lock_holder(holders);
    }
  }
  if (std::ranges::any_of(holders, [this](const ProcessIdentity& holder) {
        return state_.router.get_pair(PairIndex{}).get_registry().is_client_exiting(holder);
      })) {
    increment_counter<"nbd.release_waited_for_exiting_holder">();
    state_.holder_exit_timer->start(holder_exit_poll_interval);
  } else {
    state_.holder_exits_finished.notify_all();
  }
}

void Server::finish_shutdown_if_idle() {
  if (connections_.empty() && on_shutdown_finished_ &&
      std::ranges::all_of(state_.router.list_pairs(), &PairServer::is_idle)) {
    save_files();
    context_.loop.post(std::exchange(on_shutdown_finished_, nullptr));
  }
}

}  // namespace fencevol::nbd
