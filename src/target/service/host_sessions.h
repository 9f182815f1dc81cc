// The primary's connections from hosts: at most one session per host.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "cluster/view.h"
#include "protocol/connection.h"
#include "protocol/shard_messages.h"
#include "target/service/host_listener.h"

namespace fencevol {

class HostSessions final : public HostSender {
 public:
  class Delegate {
   public:
    // While it returns false, messages stay unread until resume_input().
    virtual bool is_accepting_messages() = 0;
    // I4. Asked for every message, immediately before it is handled.
    virtual Status check_epochs(HostIdentity host, ShardEpoch shard_epoch) const = 0;
    virtual Status check_hello(HostIdentity host, const Hello& hello) = 0;
    virtual LogPosition get_committed_position() const = 0;
    virtual uint64_t get_data_capacity() const = 0;
    virtual uint64_t get_last_write_sequence(HostIdentity host) const = 0;
    virtual bool is_stalled(HostId host) const = 0;
    virtual void on_session_start(HostIdentity host) = 0;
    // An error ends the session.
    virtual Status on_message(HostIdentity host, HostMessageBody& body) = 0;
    // Part of a message has arrived.
    virtual void on_partial_message(HostId host) = 0;
    virtual void on_session_end(HostId host) = 0;

   protected:
    ~Delegate() = default;
  };

  HostSessions(EventLoop& loop, HostListener& listener, Delegate& delegate)
      : loop_(loop),
        listener_(listener),
        delegate_(delegate),
        pause_timer_(loop.create_timer([this] { send_pause_notices(); })) {}
  ~HostSessions() { listener_.set_accept_handler(nullptr); }

  void start_accepting();
  void send_message(HostId host, const PrimaryMessage& message) override;
  void close_session(HostId host);
  void resume_input();
  // Closes the connections that have sent nothing for `timeout`. Sends a Pong to each host whose
  // messages since the last call got no reply, because its pings may be queued behind its writes.
  void check_connections(Duration timeout);

 private:
  struct Peer {
    std::unique_ptr<Connection<HostMessage, PrimaryMessage>> connection;
    std::optional<HostId> host;  // Set once its Hello is accepted.
    bool has_new_message = true;
    bool has_new_reply = false;
    TimePoint last_message_time;
  };

  struct Session {
    HostEpoch epoch{};
    uint64_t number = 0;
    uint64_t peer_id = 0;
    Peer* peer = nullptr;
  };

  void accept_stream(std::unique_ptr<Stream> stream);
  Status handle_message(uint64_t peer_id, Peer& peer, HostMessage& message);
  Status start_session(uint64_t peer_id, Peer& peer, const HostMessage& message);
  // Lets the monitors tell a fault of this target's link from one of a single host's.
  void request_large_pings();
  void close_peer(uint64_t peer_id);
  // Keeps the hosts from replacing their connections while the input is paused.
  void send_pause_notices();

  EventLoop& loop_;
  HostListener& listener_;
  Delegate& delegate_;
  std::map<uint64_t, Peer> peers_;
  uint64_t next_peer_id_ = 1;
  std::vector<Session> sessions_;  // Indexed by HostId.
  TimePoint next_large_ping_time_;
  std::unique_ptr<Timer> pause_timer_;
};

}  // namespace fencevol
