#include "monitor/consensus/consensus.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/backoff.h"
#include "base/check.h"
#include "base/counters.h"
#include "cluster/heartbeat.h"
#include "cluster/overload.h"

namespace fencevol {
namespace {

// After it has voted, a monitor leaves the election this long to finish.
constexpr Duration campaign_delay = 150ms;
constexpr Backoff campaign_backoff{4 * campaign_delay, 16 * campaign_delay};
constexpr Duration resignation_duration = 16 * campaign_delay;
constexpr Duration max_peer_timeout = 10 * peer_timeout;

}  // namespace

Consensus::Consensus(MonitorId self, size_t file_monitor_count, Incarnation process,
                     ConsensusState state, TimePoint now)
    : self_(self),
      file_monitor_count_(file_monitor_count),
      process_(process),
      peers_(max_monitor_count),
      state_(std::move(state)),
      write_time_(now - campaign_delay) {
  reserve_generations(file_monitor_count_);
  durable_ = state_;
  if (is_collecting_reports()) {
    start_recovery();
  }
}

// I16: every majority is counted through this function, so none includes a superseded monitor.
const ConsensusStatus* Consensus::find_status(MonitorId peer_id, TimePoint now) const {
  const Peer& peer = peers_[to_integer(peer_id)];
  const bool is_valid = peer.receive_time && now - *peer.receive_time < peer.timeout &&
                        !state_.generations.is_superseded(peer_id, peer.status->generations);
  return is_valid ? &*peer.status : nullptr;
}

Duration Consensus::get_longest_peer_timeout() const {
  return std::ranges::max_element(peers_, {}, &Peer::timeout)->timeout;
}

template <class Predicate>
bool Consensus::has_majority(TimePoint now, Predicate matches) const {
  size_t count = 1;
  for (uint32_t index = 0; index < get_monitor_count(); ++index) {
    const ConsensusStatus* status = find_status(MonitorId{index}, now);
    if (status != nullptr && status->condition == DiskCondition::current && matches(*status)) {
      ++count;
    }
  }
  return is_voter() && count >= get_majority(get_monitor_count());
}

const ConsensusStatus* Consensus::find_leader(TimePoint now) const {
  for (uint32_t index = 0; index < get_monitor_count(); ++index) {
    const ConsensusStatus* status = find_status(MonitorId{index}, now);
    if (status != nullptr && status->role == ConsensusRole::leader && status->term == state_.term) {
      return status;
    }
  }
  return nullptr;
}

bool Consensus::has_quorum(TimePoint now) const {
  if (is_leader()) {
    return committed_.term == state_.term && has_majority(now, [](const auto&) { return true; });
  }
  const ConsensusStatus* leader = find_leader(now);
  return is_current() && is_voter() && leader != nullptr && leader->committed.term == state_.term;
}

bool Consensus::is_in_service(TimePoint now) const {
  return is_current() && !is_view_unconfirmed() && state_.view->has_served() &&
         has_majority(now, [this](const ConsensusStatus& status) {
           return status.confirmed_cold_start == state_.view->confirmed_cold_start;
         });
}

// I16: `format` cannot tell a new cluster from one that is switched off, so its state may replace a
// lost one. It proves nothing once a peer has a later view that no leader is about to send.
bool Consensus::may_be_reformatted(const ConsensusStatus& peer) const {
  return !is_collecting_reports() && state_.generations.get_generation(self_).number == 0 &&
         !state_.view->has_served() && peer.accepted.version > state_.view->version &&
         (state_.accepted_term == 0 || peer.condition != DiskCondition::current);
}

ConsensusStatus Consensus::get_status(TimePoint now) const {
  return {
      .condition = durable_.condition,
      .generations = (durable_.condition == DiskCondition::lost ? state_ : durable_).generations,
      .role = durable_.term == state_.term ? role_ : ConsensusRole::follower,
      .term = durable_.term,
      .vote = durable_.vote,
      .accepted = durable_.get_ballot(),
      .committed = committed_,
      .is_ready_to_vote =
          is_current() && is_durable() && !is_leader() && find_leader(now) == nullptr,
      .confirmed_cold_start = durable_.view->confirmed_cold_start,
      .is_in_service = is_in_service(now),
      .is_disk_stalled = floor_stall_ >= min_reported_disk_stall ||
                         (writing_ && now - write_time_ >= min_reported_disk_stall)};
}

ConsensusMessage Consensus::make_message(MonitorId receiver, TimePoint now) {
  Peer& peer = peers_[to_integer(receiver)];
  ConsensusMessage message{.status = get_status(now)};
  const Ballot accepted = message.status.accepted;
  const bool is_proposal = is_leader() && accepted.term == state_.term;
  // A peer whose view has a wrong address for the leader can learn the right one only from others.
  const bool is_relayed = peer.receive_time && peer.status->is_ready_to_vote &&
                          accepted == committed_ && accepted.term == state_.term &&
                          find_leader(now) != nullptr;
  if (peer.receive_time && accepted != peer.sent_ballot &&
      (peer.status->condition == DiskCondition::current
           ? (is_proposal || is_relayed) && accepted > peer.status->accepted
           : message.status.get_rank() > peer.status->get_rank())) {
    message.view = *durable_.view;
    peer.sent_ballot = accepted;
  }
  return message;
}

void Consensus::handle_disconnect(MonitorId peer) {
  peers_[to_integer(peer)].receive_time.reset();
  peers_[to_integer(peer)].sent_ballot = {};
}

void Consensus::handle_message(MonitorId sender, ConsensusMessage message, TimePoint now) {
  Peer& peer = peers_[to_integer(sender)];
  const bool is_recovering = message.status.condition != DiskCondition::current;
  if (may_be_reformatted(message.status)) {
    increment_counter<"membership.formatted_monitor_recovers">();
    start_recovery();
  }
  // I22: the majority in service has missed no cold start, so it has abandoned that one.
  if (is_recovering && message.status.get_newest_cold_start() > state_.get_newest_cold_start() &&
      is_in_service(now)) {
    handle_disconnect(sender);
    return;
  }
  if (peer.status && peer.status->generations != message.status.generations) {
    peer.sent_ballot = {};  // It may have ignored the view of a superseded monitor.
  }
  peer.status = message.status;
  // Punctual statuses are no samples, because they are so many that they would displace the others.
  const Duration delay = now - peer.receive_time.value_or(now) - min_tick_interval - tick_jitter;
  if (delay >= tick_jitter) {
    peer.delays.record_sample(delay, now);
  }
  peer.receive_time = now;
  record_generations(message.status.generations);
  // I22: a disk with the views that the cold start lacks has returned, so the cold start repeats.
  if (is_recovering && !is_collecting_reports() && is_view_unconfirmed() &&
      message.status.get_rank().view > state_.view->get_id() &&
      message.status.confirmed_cold_start != state_.generations.cold_start) {
    increment_counter<"membership.cold_start_repeated">();
    start_recovery();
  }
  if (is_collecting_reports()) {
    collect_report(std::move(message));
  } else if (message.status.condition == DiskCondition::current &&
             find_status(sender, now) != nullptr) {
    follow_status(sender, std::move(message));
    count_statuses(now);
  }
}

void Consensus::reserve_generations(size_t count) {
  std::vector<Generation>& values = state_.generations.values;
  values.resize(std::max(values.size(), std::min(count, max_monitor_count)));
}

void Consensus::record_generations(const Generations& generations) {
  reserve_generations(generations.values.size());
  const Generation own = state_.generations.get_generation(self_);
  is_dirty_ = state_.generations.merge_generations(generations) || is_dirty_;
  if (state_.generations.get_generation(self_) != own) {
    increment_counter<"membership.monitor_superseded">();
    start_recovery();
  }
}

void Consensus::follow_status(MonitorId sender, ConsensusMessage message) {
  const ConsensusStatus& status = message.status;
  if (status.term > state_.term) {
    state_.term = status.term;
    state_.vote.reset();
    ++election_count_;
    role_ = ConsensusRole::follower;
    is_dirty_ = true;
  }
  learn_commit(status.committed);
  if (status.term < state_.term) {
    return;
  }
  if (status.role == ConsensusRole::candidate && !state_.vote &&
      status.accepted >= state_.get_ballot()) {
    state_.vote = sender;
    is_dirty_ = true;
  }
  if (status.role == ConsensusRole::leader) {
    FENCEVOL_CHECK(!is_leader(), "two leaders in term {}", state_.term);
    role_ = ConsensusRole::follower;
  }
  // A committed view from a follower counts as the leader's own message, delayed.
  const bool is_from_leader =
      status.role == ConsensusRole::leader || (status.accepted == status.committed && !is_leader());
  if (is_from_leader && message.view && status.accepted.term == state_.term &&
      status.accepted > state_.get_ballot()) {
    role_ = ConsensusRole::follower;
    state_.accepted_term = state_.term;
    state_.view = std::make_shared<const View>(std::move(*message.view));
    is_dirty_ = true;
    learn_commit(status.committed);
  }
}

void Consensus::learn_commit(Ballot committed) {
  if (committed == state_.get_ballot() && committed > committed_) {
    committed_ = committed;
    committed_view_ = state_.view;
    election_count_ = 0;
  }
}

// Wins the election, or commits the proposal, once a majority has made its part durable.
void Consensus::count_statuses(TimePoint now) {
  if (!is_durable()) {
    return;
  }
  if (role_ == ConsensusRole::candidate && has_majority(now, [this](const ConsensusStatus& status) {
        return status.term == state_.term && status.vote == self_ &&
               status.accepted <= state_.get_ballot();
      })) {
    role_ = ConsensusRole::leader;
    state_.accepted_term = state_.term;
    is_dirty_ = true;
  } else if (is_leader() && has_majority(now, [this](const ConsensusStatus& status) {
               return status.term == state_.term && status.accepted == state_.get_ballot();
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
  for (Peer& peer : peers_) {
    peer.timeout =
        extend_timeout(peer_timeout, peer.delays.compute_sustained_latency(now), max_peer_timeout);
  }
  if (is_leader()) {
    // The limit follows the disk's latency, so that a cluster of slow disks keeps a leader.
    const bool is_disk_stalled =
        writing_ &&
        now - write_time_ > std::max(get_longest_peer_timeout(), 3 * last_write_duration_);
    if (is_disk_stalled || !has_majority(now, [](const auto&) { return true; })) {
      increment_counter<"membership.leader_resigned">();
      role_ = ConsensusRole::follower;
    }
  } else if (now >= next_campaign_time_) {
    start_campaign(now);
  }
}

void Consensus::resign_leadership(TimePoint now) {
  role_ = ConsensusRole::follower;
  next_campaign_time_ = now + resignation_duration;
}

// An election takes a round trip, which is unknown, so the delay grows with each one that fails.
// Its pseudo-random part separates the candidates.
Duration Consensus::get_campaign_delay() const {
  if (election_count_ < 2) {
    return campaign_delay;
  }
  return campaign_backoff.get_delay(
      election_count_ - 2, std::rotl(to_integer(process_), static_cast<int>(state_.term % 64)));
}

void Consensus::start_campaign(TimePoint now) {
  const auto would_vote = [this](const ConsensusStatus& status) {
    return status.is_ready_to_vote && status.accepted <= state_.get_ballot();
  };
  if (get_status(now).is_ready_to_vote && now - write_time_ >= get_campaign_delay() &&
      has_majority(now, would_vote)) {
    increment_counter<"membership.campaign">();
    start_election();
  }
}

void Consensus::start_election() {
  role_ = ConsensusRole::candidate;
  ++state_.term;
  ++election_count_;
  state_.vote = self_;
  is_dirty_ = true;
}

std::optional<ConsensusState> Consensus::start_write(TimePoint now) {
  // A lost disk stays untouched until the recovery, since it may be another node's.
  if (writing_ || state_.condition == DiskCondition::lost || !std::exchange(is_dirty_, false)) {
    return std::nullopt;
  }
  writing_ = state_;
  write_time_ = now;
  return writing_;
}

void Consensus::record_write_progress(TimePoint time) {
  if (writing_ && time > write_time_) {
    last_write_duration_ = time - std::exchange(write_time_, time);
  }
}

void Consensus::finish_write(TimePoint now) {
  durable_ = *std::exchange(writing_, std::nullopt);
  last_write_duration_ = now - std::exchange(write_time_, now);
  count_statuses(now);
}

// A superseded disk is not `lost`: its successor may have ended before it did anything.
void Consensus::start_recovery(uint64_t min_generation) {
  const auto revoke_proof = [](ConsensusState& state) {
    state.condition = std::max(state.condition, DiskCondition::unproven);
  };
  revoke_proof(state_);
  revoke_proof(durable_);
  if (writing_) {
    revoke_proof(*writing_);
  }
  Generation& generation = state_.generations.values[to_integer(self_)];
  generation = {std::max(generation.number + 1, min_generation), process_};
  role_ = ConsensusRole::follower;
  is_dirty_ = true;
}

void Consensus::collect_report(ConsensusMessage message) {
  state_.term = std::max(state_.term, message.status.term);
  if (message.view && message.status.get_rank() > state_.get_rank()) {
    state_.accepted_term = message.status.accepted.term;
    state_.view = std::make_shared<const View>(std::move(*message.view));
  }
}

void Consensus::add_own_report(const ConsensusState& loaded) {
  record_generations(loaded.generations);
  state_.condition = loaded.condition;
  state_.term = std::max(state_.term, loaded.term);
  if (loaded.get_rank() > state_.get_rank()) {
    state_.accepted_term = loaded.accepted_term;
    state_.view = loaded.view;
  }
  is_dirty_ = true;
}

// Without a correct wall clock, that history can outrank the one in service.
bool Consensus::discard_abandoned_state() {
  const auto is_serving_without_it = [this](const Peer& peer) {
    return peer.receive_time && peer.status->is_in_service &&
           peer.status->get_newest_cold_start() < state_.get_newest_cold_start();
  };
  if (!is_collecting_reports() || writing_ ||
      std::cmp_less(std::ranges::count_if(peers_, is_serving_without_it),
                    get_majority(get_monitor_count()))) {
    return false;
  }
  increment_counter<"membership.monitor_state_discarded">();
  state_ = {.condition = DiskCondition::lost};
  reserve_generations(file_monitor_count_);
  durable_ = state_;
  committed_ = {};
  peers_.assign(peers_.size(), {});
  start_recovery();
  return true;
}

bool Consensus::has_reported(MonitorId peer) const {
  const std::optional<ConsensusStatus>& status = peers_[to_integer(peer)].status;
  return status && !state_.generations.is_superseded(peer, status->generations) &&
         status->generations.get_generation(self_) == state_.generations.get_generation(self_);
}

// I16. Either enough current monitors have reported to intersect every majority that included this
// one, or every monitor has, and nothing shows that a majority of the disks lacks writes. A
// monitor that the view lacks recovers too, so that it votes from the moment of its addition.
void Consensus::continue_recovery(bool is_confirmed_by_members, Duration wall_time) {
  if (!is_collecting_reports()) {
    return;
  }
  size_t report_count = 1;
  size_t intact_disk_count = state_.condition != DiskCondition::lost ? 1 : 0;
  size_t current_count = 0;
  for (uint32_t index = 0; index < get_monitor_count(); ++index) {
    const std::optional<ConsensusStatus>& status = peers_[index].status;
    if (has_reported(MonitorId{index}) && status->get_rank() <= state_.get_rank()) {
      ++report_count;
      intact_disk_count += status->condition != DiskCondition::lost ? 1 : 0;
      current_count += status->condition == DiskCondition::current ? 1 : 0;
    }
  }
  const size_t majority = get_majority(get_monitor_count());
  const bool has_all_reports =
      is_voter() && report_count == get_monitor_count() && intact_disk_count >= majority;
  if (current_count >= majority) {
    finish_recovery();
  } else if (has_all_reports && is_confirmed_by_members) {
    start_cold(wall_time);
  }
}

uint64_t Consensus::get_known_floor() const {
  return std::max({state_.get_newest_cold_start().number, state_.generations.get_epoch_floor(),
                   state_.view->epoch_floor});
}

void Consensus::revoke_view_confirmation(Duration wall_time) {
  const uint64_t number = make_epoch_floor(get_known_floor(), wall_time, to_integer(process_));
  state_.generations.cold_start = {number, process_};
  is_dirty_ = true;
}

// I22: the disks that have reported may all be old copies, which lack an earlier cold start too.
void Consensus::start_cold(Duration wall_time) {
  revoke_view_confirmation(wall_time);
  state_.term = std::max(state_.term + 1, state_.generations.cold_start.number);
  finish_recovery();
}

void Consensus::finish_recovery() {
  increment_counter<"membership.monitor_recovered">();
  state_.condition = DiskCondition::current;
  state_.vote = self_;  // It may have voted in this term; this vote elects nobody.
  is_dirty_ = true;
}

Status Consensus::force_recovery(const ViewPointer& member_view, Duration wall_time) {
  if (!is_collecting_reports()) {
    return make_error(ErrorCode::invalid_argument, "the monitor is not waiting");
  }
  if (member_view && member_view->get_id() > state_.view->get_id()) {
    state_.view = member_view;
  }
  if (state_.view->version == 0) {
    return make_error(ErrorCode::unavailable,
                      "no view is available from its disk, another monitor, a target or a host");
  }
  if (!is_voter()) {
    return make_error(ErrorCode::invalid_argument,
                      "the newest view lacks this monitor; `fencevol config apply` adds it");
  }
  const uint64_t floor = make_epoch_floor(get_known_floor(), wall_time, 0);
  start_recovery(floor - floor % override_generation_step);
  start_cold(wall_time);
  return {};
}

}  // namespace fencevol
