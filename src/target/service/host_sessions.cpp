#include "target/service/host_sessions.h"

#include "base/counters.h"
#include "base/log.h"

namespace fencevol {
namespace {

constexpr Duration pause_notice_interval = 100ms;
constexpr Duration large_ping_interval = 2s;

}  // namespace

void HostSessions::start_accepting() {
  listener_.set_accept_handler([this](auto stream) { accept_stream(std::move(stream)); });
}

void HostSessions::send_message(HostId host, const PrimaryMessage& message) {
  if (to_integer(host) < sessions_.size() && sessions_[to_integer(host)].peer != nullptr) {
    Peer& peer = *sessions_[to_integer(host)].peer;
    peer.has_new_reply = peer.has_new_reply || is_acknowledgement(message);
    peer.connection->send(message);
  }
}

void HostSessions::close_session(HostId host) {
  if (to_integer(host) < sessions_.size() && sessions_[to_integer(host)].peer != nullptr) {
    close_peer(sessions_[to_integer(host)].peer_id);
  }
}

void HostSessions::resume_input() {
  for (auto& [id, peer] : peers_) {
    peer.has_new_message = true;
    peer.connection->get_stream().resume_input();
  }
  pause_timer_->cancel();
  start_accepting();
}

void HostSessions::send_pause_notices() {
  pause_timer_->start(pause_notice_interval);
  for (auto& [id, peer] : peers_) {
    if (peer.host && peer.connection->get_stream().get_queued_bytes() == 0) {
      peer.connection->send(PauseNotice{});
    }
  }
}

void HostSessions::check_connections(Duration timeout) {
  const TimePoint now = loop_.get_time();
  for (auto next = peers_.begin(); next != peers_.end();) {
    auto& [id, peer] = *next++;
    const bool has_new_reply = std::exchange(peer.has_new_reply, false);
    const bool has_activity = peer.connection->get_stream().take_input_activity();
    if (std::exchange(peer.has_new_message, false) || has_activity) {
      peer.last_message_time = now;
      if (peer.host && !has_new_reply) {
        peer.connection->send(Pong{});
      }
    } else if (now - peer.last_message_time > timeout) {
      close_peer(id);
    }
  }
}

void HostSessions::accept_stream(std::unique_ptr<Stream> stream) {
  const uint64_t id = next_peer_id_++;
  Peer& peer = peers_[id];
  peer.connection = std::make_unique<Connection<HostMessage, PrimaryMessage>>(
      std::move(stream),
      [this, id, &peer](HostMessage& message) {
        if (const Status status = handle_message(id, peer, message); !status) {
          const bool is_expected = status.error().code == ErrorCode::stale;
          write_log(is_expected ? LogLevel::debug : LogLevel::warning, "closing a session: {}",
                    fmt::make_format_args(status.error().message));
          close_peer(id);
        }
      },
      [this, id](const Error&) { close_peer(id); });
  peer.connection->set_input_gate([this] {
    const bool is_open = delegate_.is_accepting_messages();
    if (!is_open) {
      // A paused stream does not report its close, and hosts keep reconnecting. Until
      // resume_input(), new streams stay with the listener, which frees the closed ones.
      listener_.set_accept_handler(nullptr);
      pause_timer_->start_unless_pending(pause_notice_interval);
    }
    return is_open;
  });
  // On a slow link, one write can take longer than fence_timeout.
  peer.connection->set_partial_frame_handler([this, &peer] {
    if (peer.host) {
      peer.has_new_message = true;
      delegate_.on_partial_message(*peer.host);
    }
  });
}

// I4: the epochs are checked for every message, not once for the connection.
Status HostSessions::handle_message(uint64_t peer_id, Peer& peer, HostMessage& message) {
  peer.has_new_message = true;
  if (!peer.host) {
    return start_session(peer_id, peer, message);
  }
  const HostIdentity host{*peer.host, message.host_epoch};
  if (Status status = delegate_.check_epochs(host, message.shard_epoch); !status) {
    return status;
  }
  return delegate_.on_message(host, message.body);
}

Status HostSessions::start_session(uint64_t peer_id, Peer& peer, const HostMessage& message) {
  const auto* hello = std::get_if<Hello>(&message.body);
  if (hello == nullptr) {
    return make_error(ErrorCode::protocol_violation, "the first message is not a Hello");
  }
  const HostIdentity host{hello->host, message.host_epoch};
  if (Status status = delegate_.check_epochs(host, message.shard_epoch).and_then([&] {
        return delegate_.check_hello(host, *hello);
      });
      !status) {
    return status;
  }
  sessions_.resize(std::max<size_t>(sessions_.size(), to_integer(host.host) + 1));
  Session& session = sessions_[to_integer(host.host)];
  if (session.epoch == host.epoch) {
    if (hello->session_number <= session.number) {
      return make_error(ErrorCode::stale, "host {} has a newer session", host.host);
    }
    increment_counter<"shard.reconnect">();
  }
  close_session(host.host);
  session = {host.epoch, hello->session_number, peer_id, &peer};
  peer.host = host.host;
  if (delegate_.is_stalled(host.host)) {
    increment_counter<"shard.stalled_session">();
    peer.connection->send(StallNotice{});
  }
  peer.connection->send(Welcome{delegate_.get_committed_position(), delegate_.get_data_capacity(),
                                delegate_.get_last_write_sequence(host)});
  delegate_.on_session_start(host);
  if (hello->has_lost_large_ping) {
    request_large_pings();
  }
  return {};
}

void HostSessions::request_large_pings() {
  if (loop_.get_time() < next_large_ping_time_) {
    return;
  }
  next_large_ping_time_ = loop_.get_time() + large_ping_interval;
  for (uint32_t index = 0; index < sessions_.size(); ++index) {
    send_message(HostId{index}, LargePingRequest{});
  }
}

void HostSessions::close_peer(uint64_t peer_id) {
  const std::optional<HostId> host = peers_.at(peer_id).host;
  peers_.erase(peer_id);
  if (host) {
    sessions_[to_integer(*host)].peer = nullptr;
    delegate_.on_session_end(*host);
  }
}

}  // namespace fencevol
