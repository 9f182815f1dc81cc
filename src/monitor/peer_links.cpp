#include "monitor/peer_links.h"

#include <algorithm>

#include "base/counters.h"
#include "base/log.h"
#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr size_t max_queued_bytes = 4 * mebibyte;
constexpr size_t max_link_count = 64;

}  // namespace

PeerLinks::PeerLinks(const NodeContext& context, MonitorIdentity identity,
                     IdentityConflicts& conflicts, Observer& observer)
    : context_(context),
      identity_(identity),
      incarnation_(Incarnation{context.loop.get_random()}),
      conflicts_(conflicts),
      observer_(observer),
      peer_link_ids_(max_monitor_count) {}

Status PeerLinks::listen() {
  return context_.loop
      .listen({context_.node.address, consensus_channel},
              [this](std::unique_ptr<Stream> stream) {
                if (links_.size() < max_link_count) {
                  add_link(std::move(stream), std::nullopt);
                }
              })
      .map([this](auto listener) { listener_ = std::move(listener); });
}

uint64_t PeerLinks::add_link(std::unique_ptr<Stream> stream, std::optional<MonitorId> peer) {
  const uint64_t id = next_link_id_++;
  links_[id] = {
      std::make_unique<Connection<Message, Message>>(
          std::move(stream), [this, id](Message& message) { handle_message(id, message); },
          [this, id](const Error&) { close_link(id); }),
      peer, context_.loop.get_time()};
  return id;
}

void PeerLinks::run_tick(Duration consensus_timeout) {
  const TimePoint now = context_.loop.get_time();
  const Duration link_timeout =
      std::max(context_.node.settings.lease_timeout, 2 * consensus_timeout);
  for (auto next = links_.begin(); next != links_.end();) {
    const auto& [id, link] = *next++;
    if (now - link.receive_time > link_timeout) {
      increment_counter<"membership.peer_link_timeout">();
      close_link(id);
    }
  }
  for (uint32_t index = to_integer(identity_.monitor) + 1; index < peer_link_ids_.size(); ++index) {
    if (!peer_link_ids_[index]) {
      const std::vector<std::string> addresses = observer_.list_peer_addresses(MonitorId{index});
      if (addresses.empty()) {
        continue;
      }
      const std::string& address = addresses[context_.loop.get_random() % addresses.size()];
      peer_link_ids_[index] =
          add_link(context_.loop.connect({address, consensus_channel}), MonitorId{index});
    }
  }
}

std::string_view PeerLinks::get_peer_address(MonitorId peer) const {
  const std::optional<uint64_t> id = peer_link_ids_[to_integer(peer)];
  return id ? links_.at(*id).peer_address : std::string_view();
}

bool PeerLinks::can_send(MonitorId peer) const {
  const std::optional<uint64_t> id = peer_link_ids_[to_integer(peer)];
  return id && links_.at(*id).connection->get_stream().get_queued_bytes() < max_queued_bytes;
}

void PeerLinks::send(MonitorId peer, PeerPayload payload) {
  Link& link = links_.at(*peer_link_ids_[to_integer(peer)]);
  link.connection->send({.receiver = {identity_.cluster_id, peer},
                         .sender = identity_.monitor,
                         .sender_address = context_.node.address,
                         .sender_incarnation = incarnation_,
                         .payload = std::move(payload)});
}

bool PeerLinks::is_acceptable(const Link& link, const Message& message) {
  const bool is_expected_sender =
      link.peer ? message.sender == *link.peer : message.sender < identity_.monitor;
  if (message.receiver == identity_ && is_expected_sender &&
      to_integer(message.sender) < max_monitor_count &&
      message.sender_address.size() <= max_name_size) {
    return !observer_.list_peer_addresses(message.sender).empty();
  }
  increment_counter<"membership.peer_rejected">();
  if (!std::exchange(has_logged_mismatch_, true)) {
    log_error(
        "rejected monitor {}, which expects monitor {} in cluster {:x}; this is monitor {} in "
        "cluster {:x}",
        message.sender, message.receiver.monitor, to_integer(message.receiver.cluster_id),
        identity_.monitor, to_integer(identity_.cluster_id));
  }
  return false;
}

// Two processes of one monitor are safe, but would keep superseding each other.
bool PeerLinks::is_sender_unique(const Link& link, const Message& message) {
  const TimePoint now = context_.loop.get_time();
  const std::string name = get_monitor_name(nullptr, context_.cluster, message.sender);
  const std::string address = observer_.list_peer_addresses(message.sender).front();
  const auto* state = std::get_if<PeerState>(&message.payload);
  if (message.sender_address != address &&
      (state != nullptr ? !observer_.is_peer_admitted(message.sender, message.sender_address,
                                                      state->consensus.status)
                        : link.peer_address.empty())) {
    increment_counter<"membership.peer_address_rejected">();
    conflicts_.record_conflict(
        name, describe_address_conflict(name, message.sender_address, address), now);
    return false;
  }
  const std::optional<uint64_t> current_id = peer_link_ids_[to_integer(message.sender)];
  if (link.peer || !current_id) {
    return true;
  }
  // run_tick() closes the link of a process that has stopped.
  if (links_.at(*current_id).peer_incarnation != message.sender_incarnation) {
    increment_counter<"membership.second_monitor_rejected">();
    conflicts_.record_conflict(name, describe_process_conflict(name), now);
    return false;
  }
  return true;
}

void PeerLinks::handle_message(uint64_t link_id, Message& message) {
  Link& link = links_.at(link_id);
  if (!is_acceptable(link, message) || !is_sender_unique(link, message)) {
    close_link(link_id);
    return;
  }
  if (!link.peer) {
    if (const std::optional<uint64_t> previous = peer_link_ids_[to_integer(message.sender)]) {
      close_link(*previous);
    }
    link.peer = message.sender;
    link.peer_incarnation = message.sender_incarnation;
    peer_link_ids_[to_integer(message.sender)] = link_id;
  }
  link.peer_address = message.sender_address;
  link.receive_time = context_.loop.get_time();
  observer_.on_peer_message(message.sender, message.payload);
}

void PeerLinks::close_link(uint64_t link_id) {
  const std::optional<MonitorId> peer = links_.at(link_id).peer;
  links_.erase(link_id);
  if (peer) {
    peer_link_ids_[to_integer(*peer)].reset();
    observer_.on_peer_disconnect(*peer);
  }
}

}  // namespace fencevol
