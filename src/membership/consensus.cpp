#include "membership/consensus.h"

#include <algorithm>

#include "base/check.h"
#include "base/counters.h"
#include "membership/heartbeat.h"

namespace fencevol {
namespace {

// After it has voted, a monitor leaves the election this long to finish.
constexpr Duration campaign_delay = 150ms;

}  // namespace

Consensus::Consensus(MonitorId self, size_t monitor_count, DiskCondition condition,
                     ConsensusState state, TimePoint now)
    : self_(self),
      start_time_(now),
      peers_(monitor_count),
      condition_(condition),
      state_(state),
      write_time_(now - campaign_delay),
      durable_condition_(condition),
      durable_(std::move(state)) {}

const Standing* Consensus::find_standing(MonitorId peer_id, TimePoint now) const {
  const Peer& peer = peers_[to_integer(peer_id)];
  const bool is_recent = peer.alive_time && now - *peer.alive_time < standing_lifetime &&
                         now - peer.receive_time < peer_timeout;
  return is_recent ? &*peer.standing : nullptr;
}

template <class Predicate>
bool Consensus::has_majority(TimePoint now, Predicate matches) const {
  size_t count = 1;
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    const Standing* standing = find_standing(MonitorId{index}, now);
    if (standing != nullptr && standing->condition == DiskCondition::current &&
        matches(*standing)) {
      ++count;
    }
  }
  return count >= get_majority(peers_.size());
}

const Standing* Consensus::find_leader(TimePoint now) const {
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    const Standing* standing = find_standing(MonitorId{index}, now);
    if (standing != nullptr && standing->role == ConsensusRole::leader &&
        standing->term == state_.term) {
      return standing;
    }
  }
  return nullptr;
}

bool Consensus::has_quorum(TimePoint now) const {
  if (is_leader()) {
    return committed_.term == state_.term && has_majority(now, [](const auto&) { return true; });
  }
  const Standing* leader = find_leader(now);
  return is_current() && leader != nullptr && leader->committed.term == state_.term;
}

Standing Consensus::get_standing(TimePoint now) const {
  return {.condition = durable_condition_,
          .role = durable_.term == state_.term ? role_ : ConsensusRole::follower,
          .term = durable_.term,
          .vote = durable_.vote,
          .accepted = durable_.get_ballot(),
          .committed = committed_,
          .is_ready_to_vote =
              is_current() && is_durable() && !is_leader() && find_leader(now) == nullptr};
}

ConsensusMessage Consensus::make_message(MonitorId receiver, TimePoint now) {
  Peer& peer = peers_[to_integer(receiver)];
  ConsensusMessage message{.standing = get_standing(now)};
  const Ballot accepted = message.standing.accepted;
  const bool is_proposal = is_leader() && accepted.term == state_.term;
  if (peer.alive_time && accepted > peer.standing->accepted && accepted != peer.sent_ballot &&
      (is_proposal || peer.standing->condition != DiskCondition::current)) {
    message.view = *durable_.view;
    peer.sent_ballot = accepted;
  }
  return message;
}

void Consensus::handle_disconnect(MonitorId peer) {
  peers_[to_integer(peer)].alive_time.reset();
  peers_[to_integer(peer)].sent_ballot = {};
}

void Consensus::handle_message(MonitorId sender, ConsensusMessage message,
                               std::optional<TimePoint> alive_time, TimePoint now) {
  Peer& peer = peers_[to_integer(sender)];
  peer.standing = message.standing;
  peer.address = std::move(message.address);
  peer.receive_time = now;
  peer.alive_time = alive_time;
  if (condition_ != DiskCondition::current) {
    collect_report(std::move(message));
  } else if (message.standing.condition == DiskCondition::current) {
    follow_standing(sender, std::move(message));
    count_standings(now);
  }
}

void Consensus::follow_standing(MonitorId sender, ConsensusMessage message) {
  const Standing& standing = message.standing;
  if (standing.term > state_.term) {
    state_.term = standing.term;
    state_.vote.reset();
    role_ = ConsensusRole::follower;
    is_dirty_ = true;
  }
  learn_commit(standing.committed);
  if (standing.term < state_.term) {
    return;
  }
  if (standing.role == ConsensusRole::candidate && !state_.vote &&
      standing.accepted >= state_.get_ballot()) {
    state_.vote = sender;
    is_dirty_ = true;
  }
  if (standing.role == ConsensusRole::leader) {
    FENCEVOL_CHECK(!is_leader(), "two leaders in term {}", state_.term);
    role_ = ConsensusRole::follower;
    if (message.view && standing.accepted.term == state_.term &&
        standing.accepted > state_.get_ballot()) {
      state_.accepted_term = state_.term;
      state_.view = std::make_shared<const View>(std::move(*message.view));
      is_dirty_ = true;
      learn_commit(standing.committed);
    }
  }
}

void Consensus::learn_commit(Ballot committed) {
  if (committed == state_.get_ballot() && committed > committed_) {
    committed_ = committed;
    committed_view_ = state_.view;
  }
}

// Wins the election, or commits the proposal, once a majority has made its part durable.
void Consensus::count_standings(TimePoint now) {
  if (!is_durable()) {
    return;
  }
  if (role_ == ConsensusRole::candidate && has_majority(now, [this](const Standing& standing) {
        return standing.term == state_.term && standing.vote == self_ &&
               standing.accepted <= state_.get_ballot();
      })) {
    role_ = ConsensusRole::leader;
    state_.accepted_term = state_.term;
    is_dirty_ = true;
  } else if (is_leader() && has_majority(now, [this](const Standing& standing) {
               return standing.term == state_.term && standing.accepted == state_.get_ballot();
             })) {
    learn_commit(state_.get_ballot());
  }
}

void Consensus::propose(View view) {
  FENCEVOL_CHECK(can_propose() && view.version == committed_.version + 1, "version={} committed={}",
                 view.version, committed_.version);
  state_.view = std::make_shared<const View>(std::move(view));
  is_dirty_ = true;
}

void Consensus::run_tick(TimePoint now) {
  if (condition_ != DiskCondition::current) {
    if (has_enough_reports()) {
      finish_recovery();
    }
  } else if (is_leader()) {
    // The limit follows the disk's latency, so that a cluster of slow disks keeps a leader.
    const bool is_disk_stalled =
        writing_ && now - write_time_ > std::max(peer_timeout, 3 * last_write_duration_);
    if (is_disk_stalled || !has_majority(now, [](const auto&) { return true; })) {
      increment_counter<"membership.leader_resigned">();
      role_ = ConsensusRole::follower;
    }
  } else {
    start_campaign(now);
  }
}

void Consensus::start_campaign(TimePoint now) {
  const auto would_vote = [this](const Standing& standing) {
    return standing.is_ready_to_vote && standing.accepted <= state_.get_ballot();
  };
  if (get_standing(now).is_ready_to_vote && now - write_time_ >= campaign_delay &&
      has_majority(now, would_vote)) {
    increment_counter<"membership.campaign">();
    role_ = ConsensusRole::candidate;
    ++state_.term;
    state_.vote = self_;
    is_dirty_ = true;
  }
}

std::optional<ConsensusState> Consensus::start_write(TimePoint now) {
  if (writing_ || !std::exchange(is_dirty_, false)) {
    return std::nullopt;
  }
  writing_ = state_;
  write_time_ = now;
  return writing_;
}

void Consensus::finish_write(TimePoint now) {
  durable_ = *std::exchange(writing_, std::nullopt);
  durable_condition_ = DiskCondition::current;
  last_write_duration_ = now - std::exchange(write_time_, now);
  count_standings(now);
}

void Consensus::collect_report(ConsensusMessage message) {
  state_.term = std::max(state_.term, message.standing.term);
  if (message.view && message.standing.accepted > state_.get_ballot()) {
    state_.accepted_term = message.standing.accepted.term;
    state_.view = std::make_shared<const View>(std::move(*message.view));
  }
  if (has_enough_reports()) {
    finish_recovery();
  }
}

// The report of a replaced monitor does not cover what its replacement has accepted.
bool Consensus::is_replaced(size_t peer_index) const {
  const std::vector<MonitorEntry>& monitors = state_.view->monitors;
  return peer_index < monitors.size() && monitors[peer_index].address != peers_[peer_index].address;
}

// I16. Either every monitor has reported and a majority of the disks are not known to be lost, or
// enough current monitors have reported to intersect every quorum that included this one. In the
// second case a quorum could still be forming, with a standing of this monitor's previous process,
// so only reports from after that standing's lifetime count.
bool Consensus::has_enough_reports() const {
  size_t report_count = 1;
  size_t intact_disk_count = condition_ != DiskCondition::lost ? 1 : 0;
  size_t late_current_count = 0;
  for (size_t index = 0; index < peers_.size(); ++index) {
    const Peer& peer = peers_[index];
    if (!peer.standing || peer.standing->accepted > state_.get_ballot() || is_replaced(index)) {
      continue;
    }
    ++report_count;
    intact_disk_count += peer.standing->condition != DiskCondition::lost ? 1 : 0;
    if (peer.standing->condition == DiskCondition::current && peer.alive_time &&
        *peer.alive_time > start_time_ + add_drift_margin(standing_lifetime)) {
      ++late_current_count;
    }
  }
  const size_t majority = get_majority(peers_.size());
  return (report_count == peers_.size() && intact_disk_count >= majority) ||
         late_current_count >= majority;
}

void Consensus::finish_recovery() {
  increment_counter<"membership.monitor_recovered">();
  condition_ = DiskCondition::current;
  state_.vote = self_;  // It may have voted in this term; this vote elects nobody.
  is_dirty_ = true;
}

Status Consensus::force_recovery(const ViewPointer& member_view) {
  if (condition_ == DiskCondition::current) {
    return make_error(ErrorCode::invalid_argument, "the monitor is not waiting");
  }
  if (member_view && member_view->version > state_.view->version) {
    state_.view = member_view;
  }
  if (state_.view->version == 0) {
    return make_error(ErrorCode::unavailable,
                      "no view is available from its disk, another monitor, a target or a host");
  }
  ++state_.term;
  finish_recovery();
  return {};
}

}  // namespace fencevol
