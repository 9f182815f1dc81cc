#include "host/session/primary_session.h"

#include "base/backoff.h"
#include "base/counters.h"
#include "base/log.h"
#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr Duration first_retry_limit = 2ms;
constexpr Backoff standby_backoff{200ms, 3200ms};
// A connection is replaced sooner if a spare stream shows that the primary is reachable.
constexpr Duration connect_timeout = 1s;
// An overloaded primary would otherwise spend its time on handshakes that have been abandoned.
constexpr Backoff handshake_backoff{connect_timeout, 8s};
constexpr Duration silence_timeout = 4s;
// A larger pair has fewer idle pings and repeated reconnects, so that a shard gets about as many as
// from this number of hosts. journal/heartbeat-batches.md has the measurements.
constexpr size_t full_rate_host_count = 64;
constexpr size_t max_rate_divisor = 10;
constexpr int max_lost_large_ping_count = 2;

int get_rate_divisor(size_t host_count) {
  return static_cast<int>(
      std::clamp<size_t>(host_count / full_rate_host_count, 1, max_rate_divisor));
}

}  // namespace

PrimarySession::PrimarySession(const NodeContext& context, HostIdentity identity, ShardId shard,
                               Delegate& delegate)
    : context_(context),
      identity_(identity),
      shard_(shard),
      delegate_(delegate),
      ping_interval_(get_ping_interval(context.node.settings.fence_timeout)),
      spare_streams_(context.loop, context.node.settings.heartbeat_interval,
                     [this](std::unique_ptr<Stream> stream) {
                       if (needs_spare_stream()) {
                         record_silent_session();
                         connect(std::move(stream));
                       }
                     }),
      retry_timer_(context.loop.create_timer([this] { connect(open_stream(*primary_address_)); })),
      ping_timer_(context.loop.create_timer([this] { check_liveness(); })) {
  ping_timer_->start(ping_interval_);
}

// I10: closing the connection discards every message of an older shard epoch.
void PrimarySession::set_view(const View& view) {
  const ShardEntry& entry = view.get_shard(shard_);
  std::optional<std::string> address;
  if (entry.primary_incarnation != Incarnation{}) {
    address = view.get_target(entry.primary).address;
  }
  set_standby_addresses(view);
  host_count_ = view.hosts.size();
  if (entry.epoch == epoch_ && address == primary_address_) {
    return;
  }
  epoch_ = entry.epoch;
  primary_address_ = std::move(address);
  unanswered_ping_count_ = 0;
  disconnect_count_ = handshake_timeout_count_ = 0;
  spare_streams_.stop_attempts();
  disconnect();
}

// The stream to a target that has become the primary is kept for open_stream().
void PrimarySession::set_standby_addresses(const View& view) {
  const ShardEntry& entry = view.get_shard(shard_);
  auto previous_streams = std::exchange(standby_streams_, {});
  for (const TargetId target : entry.in_sync) {
    const std::string& address = view.get_target(target).address;
    if (target != entry.primary || previous_streams.contains(address)) {
      if (!previous_streams.contains(address)) {
        standby_retry_count_ = 0;
        next_standby_time_ = {};
      }
      standby_streams_[address] = std::move(previous_streams[address]);
    }
  }
}

void PrimarySession::open_standby_streams() {
  for (auto& [address, stream] : standby_streams_) {
    if (stream && stream->is_established()) {
      standby_retry_count_ = 0;
    } else if (address != primary_address_ && (!stream || stream->is_closed()) &&
               context_.loop.get_time() >= next_standby_time_) {
      next_standby_time_ =
          context_.loop.get_time() +
          standby_backoff.get_delay(standby_retry_count_++, context_.loop.get_random());
      stream = std::make_unique<IdleStream>(
          context_.loop.connect({address, get_shard_channel(shard_)}), [] {});
    }
  }
}

std::unique_ptr<Stream> PrimarySession::open_stream(const std::string& address) {
  const auto standby = standby_streams_.extract(address);
  // One that is still connecting may be deep in TCP's retransmission backoff.
  if (standby && standby.mapped() && standby.mapped()->is_established()) {
    increment_counter<"volume.standby_stream_used">();
    return standby.mapped()->take_stream();
  }
  return context_.loop.connect({address, get_shard_channel(shard_)});
}

void PrimarySession::send_message(HostMessageBody body) {
  if (is_established_) {
    connection_->send({identity_.epoch, epoch_, std::move(body)});
  }
}

void PrimarySession::send_write(uint64_t sequence, std::span<const BlockIndex> blocks,
                                std::span<const ByteView> data) {
  if (is_established_) {
    auto& request = std::get<WriteRequest>(write_message_.body);
    request.sequence = sequence;
    request.blocks.assign(blocks.begin(), blocks.end());
    write_message_.shard_epoch = epoch_;
    connection_->send_gathered(write_message_, data);
  }
}

void PrimarySession::record_committed_position(const LogPosition& position) {
  committed_position_ = std::max(committed_position_, position);
}

void PrimarySession::stop() {
  primary_address_.reset();
  standby_streams_.clear();
  spare_streams_.stop_attempts();
  ping_timer_->cancel();
  disconnect();
}

bool PrimarySession::has_recent_message() const {
  return get_silence() < context_.node.settings.target_timeout;
}

HostShardReport PrimarySession::get_report() const {
  const bool has_working_path = get_lost_large_ping_count() < max_lost_large_ping_count;
  return {epoch_, committed_position_, has_working_path && has_recent_message(),
          has_working_path && get_silence() < context_.node.settings.target_timeout / 4,
          recovery_count_};
}

int PrimarySession::get_lost_large_ping_count() const {
  const auto found = lost_large_ping_counts_.find(primary_address_.value_or(""));
  return found == lost_large_ping_counts_.end() ? 0 : found->second;
}

// Each new session is welcomed on a path that drops only large packets, so the next one tests it.
void PrimarySession::record_silent_session() {
  if (is_established_) {
    const auto [entry, is_new] = lost_large_ping_counts_.try_emplace(*primary_address_);
    entry->second = is_new ? 0 : std::min(entry->second + 1, max_lost_large_ping_count);
  }
}

void PrimarySession::send_large_ping() {
  increment_counter<"volume.large_ping_sent">();
  send_message(LargePing{Bytes(large_ping_size)});
}

void PrimarySession::connect(std::unique_ptr<Stream> stream) {
  is_established_ = false;
  has_stall_notice_ = false;
  connection_ping_count_ = 0;
  connection_ = std::make_unique<Connection<PrimaryMessage, HostMessage>>(
      std::move(stream), [this](const PrimaryMessage& message) { handle_message(message); },
      [this](const Error& error) {
        if (is_established_) {
          log_info("lost the primary of shard {}: {}", shard_, error.message);
        }
        disconnect();
      });
  // On a slow link, one reply can take longer than silence_timeout.
  connection_->set_partial_frame_handler([this] {
    end_silence();
    keep_connection();
  });
  connection_->send({identity_.epoch, epoch_,
                     Hello{context_.cluster.cluster_id, shard_, identity_.host, ++session_number_,
                           committed_position_, get_lost_large_ping_count() != 0}});
}

void PrimarySession::disconnect() {
  is_established_ = false;
  connection_.reset();
  retry_timer_->cancel();
  if (primary_address_) {
    // After the longest delay of a small pair, the primary does not yet count as unreachable. The
    // longer ones follow only an outage of about that length, and a new shard epoch ends them.
    const Backoff backoff{first_retry_limit, context_.node.settings.target_timeout / 4 *
                                                 get_rate_divisor(host_count_)};
    const uint64_t count = disconnect_count_++;
    retry_timer_->start(count == 0 ? 0s : backoff.get_delay(count - 1, context_.loop.get_random()));
  }
}

void PrimarySession::keep_connection() {
  connection_ping_count_ = 0;
  spare_streams_.stop_attempts();
}

// A path that drops large packets welcomes each new session, and recovers no more than a cut one.
void PrimarySession::end_silence() {
  if (unanswered_ping_count_ > 1 && !has_recent_message() && get_lost_large_ping_count() == 0) {
    ++recovery_count_;
  }
  unanswered_ping_count_ = 0;
}

void PrimarySession::handle_message(const PrimaryMessage& message) {
  connection_->get_stream().take_input_activity();  // What remains is part of a later message.
  const bool is_paused = std::holds_alternative<PauseNotice>(message);
  if (is_paused || is_acknowledgement(message)) {
    keep_connection();
  }
  if (is_paused) {
    return;
  }
  end_silence();
  if (std::holds_alternative<Pong>(message)) {
    disconnect_count_ = handshake_timeout_count_ = 0;
  } else if (std::holds_alternative<StallNotice>(message)) {
    has_stall_notice_ = true;
  } else if (std::holds_alternative<LargePing>(message)) {
    lost_large_ping_counts_.erase(*primary_address_);
  } else if (std::holds_alternative<LargePingRequest>(message)) {
    if (lost_large_ping_counts_.try_emplace(*primary_address_).second) {
      send_large_ping();
    }
  } else if (const auto* welcome = std::get_if<Welcome>(&message)) {
    record_committed_position(welcome->committed_position);
    data_capacity_ = welcome->data_capacity;
    is_established_ = true;
    delegate_.on_session_start();
    send_message(delegate_.make_ping());
    if (is_established_ && lost_large_ping_counts_.contains(*primary_address_)) {
      send_large_ping();
    }
  } else if (delegate_.is_valid_message(message)) {
    delegate_.on_message(message);
  } else {
    increment_counter<"volume.invalid_reply">();
    log_warning(
        "ending the session with the primary of shard {}: its message of type {} fits no request",
        shard_, message.index());
    disconnect();
  }
}

// A primary that has accepted the stream but sends no Welcome is paused, so a new one is of no use.
bool PrimarySession::needs_spare_stream() const {
  return connection_ && connection_ping_count_ > 1 &&
         (is_established_ || !connection_->get_stream().is_established());
}

// The holder of an advisory lock reports progress without knowing that it is awaited.
bool PrimarySession::can_skip_ping() {
  return std::cmp_less(skipped_ping_count_ + 1, get_rate_divisor(host_count_)) &&
         shard_ != metadata_shard && is_established_ && delegate_.is_idle();
}

void PrimarySession::check_liveness() {
  ping_timer_->start(ping_interval_);
  // Also after an unanswered ping: the primary may be saturated, and more pings would keep it so.
  const bool is_skipped = can_skip_ping();
  skipped_ping_count_ = is_skipped ? skipped_ping_count_ + 1 : 0;
  if (is_skipped) {
    increment_counter<"volume.idle_ping_skipped">();
    if (unanswered_ping_count_ == 0 && connection_ping_count_ == 0) {
      return;
    }
  }
  unanswered_ping_count_ = std::min(unanswered_ping_count_ + 1, 1 << 20);
  if (is_established_ && connection_->get_stream().take_input_activity()) {
    keep_connection();
  }
  // The first Pong may take as long as the Welcome.
  const Duration timeout = std::max(is_established_ ? silence_timeout : Duration{},
                                    handshake_backoff.get_limit(handshake_timeout_count_));
  if (connection_ && connection_ping_count_++ * ping_interval_ >= timeout) {
    handshake_timeout_count_ += is_established_ ? 0 : 1;
    record_silent_session();
    disconnect();
  } else if (connection_ping_count_ * ping_interval_ > context_.node.settings.fence_timeout / 2 &&
             needs_spare_stream()) {
    spare_streams_.start_attempts({*primary_address_, get_shard_channel(shard_)}, host_count_);
  }
  if (!is_skipped) {
    send_message(delegate_.make_ping());
  }
  open_standby_streams();
}

}  // namespace fencevol
