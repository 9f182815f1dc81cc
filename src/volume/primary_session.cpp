#include "volume/primary_session.h"

#include "base/log.h"
#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr Duration min_retry_delay = 2ms;
constexpr Duration max_retry_delay = 50ms;
// A new connection does not wait for TCP's retransmission backoff once an outage is over.
constexpr Duration connect_timeout = 1s;
constexpr Duration silence_timeout = 4s;

}  // namespace

PrimarySession::PrimarySession(const NodeContext& context, HostIdentity identity, ShardId shard,
                               Delegate& delegate)
    : context_(context),
      identity_(identity),
      shard_(shard),
      delegate_(delegate),
      retry_timer_(context.loop.create_timer([this] { connect(); })),
      ping_timer_(context.loop.create_timer([this] { check_liveness(); })) {
  ping_timer_->start(ping_interval);
}

// I10: closing the connection discards every message of an older shard epoch.
void PrimarySession::set_view(const View& view) {
  const ShardEntry& entry = view.get_shard(shard_);
  std::optional<std::string> address;
  if (entry.primary_incarnation != Incarnation{}) {
    address = view.get_target(entry.primary).address;
  }
  if (entry.epoch == epoch_ && address == primary_address_) {
    return;
  }
  epoch_ = entry.epoch;
  primary_address_ = std::move(address);
  unanswered_ping_count_ = 0;
  retry_delay_ = {};
  disconnect();
}

void PrimarySession::send_message(HostMessageBody body) {
  if (is_established_) {
    connection_->send({identity_.epoch, epoch_, std::move(body)});
  }
}

void PrimarySession::record_committed_position(const LogPosition& position) {
  committed_position_ = std::max(committed_position_, position);
}

void PrimarySession::stop() {
  primary_address_.reset();
  ping_timer_->cancel();
  disconnect();
}

HostShardReport PrimarySession::get_report() const {
  const Duration silence = (unanswered_ping_count_ - 1) * ping_interval;
  const Duration timeout = context_.node.settings.target_timeout;
  return {epoch_, committed_position_, silence < timeout, silence < timeout / 4};
}

void PrimarySession::connect() {
  connection_ping_count_ = 0;
  connection_ = std::make_unique<Connection<PrimaryMessage, HostMessage>>(
      context_.loop.connect({*primary_address_, get_shard_channel(shard_)}),
      [this](const PrimaryMessage& message) { handle_message(message); },
      [this](const Error& error) {
        if (is_established_) {
          log_info("lost the primary of shard {}: {}", shard_, error.message);
        }
        disconnect();
      });
  connection_->send({identity_.epoch, epoch_,
                     Hello{context_.cluster.cluster_id, shard_, identity_.host, ++session_number_,
                           committed_position_}});
}

void PrimarySession::disconnect() {
  is_established_ = false;
  connection_.reset();
  retry_timer_->cancel();
  if (primary_address_) {
    retry_timer_->start(retry_delay_);
    retry_delay_ = std::clamp(2 * retry_delay_, min_retry_delay, max_retry_delay);
  }
}

void PrimarySession::handle_message(const PrimaryMessage& message) {
  unanswered_ping_count_ = 0;
  connection_ping_count_ = 0;
  if (std::holds_alternative<Pong>(message)) {
    retry_delay_ = {};
  } else if (std::holds_alternative<Welcome>(message)) {
    is_established_ = true;
    delegate_.on_session_start();
    send_message(delegate_.make_ping());
  } else {
    delegate_.on_message(message);
  }
}

void PrimarySession::check_liveness() {
  ping_timer_->start(ping_interval);
  unanswered_ping_count_ = std::min(unanswered_ping_count_ + 1, 1 << 20);
  const Duration timeout = is_established_ ? silence_timeout : connect_timeout;
  if (connection_ && connection_ping_count_++ * ping_interval >= timeout) {
    disconnect();
  }
  send_message(delegate_.make_ping());
}

}  // namespace fencevol
