// A host's connection to the primary of one shard, across reconnects and failovers.
#pragma once

#include <map>
#include <optional>

#include "cluster/reports.h"
#include "protocol/connection.h"
#include "protocol/shard_messages.h"
#include "runtime/net/spare_streams.h"
#include "runtime/node_context.h"

namespace fencevol {

class PrimarySession final : public PrimarySender {
 public:
  class Delegate {
   public:
    // I10: the delegate reclaims and resends before it returns.
    virtual void on_session_start() = 0;
    // False for a reply to no request, or one that does not fit its request. That ends the session.
    virtual bool is_valid_message(const PrimaryMessage& message) const = 0;
    virtual void on_message(const PrimaryMessage& message) = 0;
    virtual Ping make_ping() = 0;
    // The host neither waits for the primary nor owes it a release.
    virtual bool is_idle() = 0;

   protected:
    ~Delegate() = default;
  };

  PrimarySession(const NodeContext& context, HostIdentity identity, ShardId shard,
                 Delegate& delegate);

  // Adopts a newer shard epoch, and from then on ignores every message of older ones (I10).
  void set_view(const View& view);
  void send_message(HostMessageBody body) override;
  void send_write(uint64_t sequence, std::span<const BlockIndex> blocks,
                  std::span<const ByteView> data) override;
  void record_committed_position(const LogPosition& position);
  void stop();

  uint64_t get_session_number() const { return session_number_; }
  ShardEpoch get_epoch() const { return epoch_; }
  std::string get_primary_address() const { return primary_address_.value_or(""); }
  // See Welcome.
  uint64_t get_data_capacity() const { return data_capacity_; }
  // Small messages arrive, whether or not large ones do.
  bool has_recent_message() const;
  bool has_stall_notice() const { return has_stall_notice_; }
  HostShardReport get_report() const;

 private:
  void connect(std::unique_ptr<Stream> stream);
  std::unique_ptr<Stream> open_stream(const std::string& address);
  void set_standby_addresses(const View& view);
  void open_standby_streams();
  void disconnect();
  void keep_connection();
  void end_silence();
  void handle_message(const PrimaryMessage& message);
  bool needs_spare_stream() const;
  bool can_skip_ping();
  void check_liveness();
  Duration get_silence() const { return (unanswered_ping_count_ - 1) * ping_interval_; }
  int get_lost_large_ping_count() const;
  void record_silent_session();
  void send_large_ping();

  NodeContext context_;
  HostIdentity identity_;
  ShardId shard_;
  Delegate& delegate_;
  Duration ping_interval_;
  ShardEpoch epoch_{};
  std::optional<std::string> primary_address_;  // Empty while the epoch has no primary.
  LogPosition committed_position_;
  uint64_t data_capacity_ = UINT64_MAX;
  uint64_t session_number_ = 0;
  bool is_established_ = false;
  bool has_stall_notice_ = false;  // On the current connection.
  // These two count since the last Pong or change of the primary.
  uint64_t disconnect_count_ = 0;
  uint64_t handshake_timeout_count_ = 0;
  uint64_t standby_retry_count_ = 0;
  TimePoint next_standby_time_;
  // Time is counted in pings, so that a pause of this process is not taken for silence.
  int unanswered_ping_count_ = 0;
  uint32_t recovery_count_ = 0;
  size_t host_count_ = 0;  // Of the view.
  size_t skipped_ping_count_ = 0;
  int connection_ping_count_ = 0;  // Unanswered on the current connection.
  // By address, while a LargePing is due or unanswered: the sessions that fell silent with one.
  std::map<std::string, int> lost_large_ping_counts_;
  std::unique_ptr<Connection<PrimaryMessage, HostMessage>> connection_;
  HostMessage write_message_{identity_.epoch, {}, WriteRequest{}};  // Keeps its vector allocated.
  // By address: an idle stream to each in-sync backup, so that its promotion needs no handshake.
  std::map<std::string, std::unique_ptr<IdleStream>> standby_streams_;
  SpareStreams spare_streams_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> ping_timer_;
};

}  // namespace fencevol
