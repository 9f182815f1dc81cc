// Consensus on the whole view, as a state machine without I/O.
//
// There are no requests and replies: each monitor repeats its durable ConsensusStatus to the
// others, and votes, acceptances and commits are read off the statuses. A leader stamps the newest
// view of its voters with its own term before it proposes another, and has one proposal at a time.
#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "cluster/generations.h"
#include "cluster/latency_history.h"
#include "cluster/member.h"

namespace fencevol {

// A monitor that has not been heard for this long is neither followed nor counted for quorum. An
// overload extends it.
inline constexpr Duration peer_timeout = 400ms;
// At each tick, a monitor sends its status to every peer.
inline constexpr Duration min_tick_interval = 40ms;
inline constexpr Duration tick_jitter = 20ms;

// Identifies one proposed view.
struct Ballot {
  uint64_t term = 0;
  uint64_t version = 0;
  auto operator<=>(const Ballot&) const = default;
};

// Orders the states of a recovery. The term comes last, because the leader of an unconfirmed cold
// start gives a new term to a view that may be old. A version is proposed only after its
// predecessor is committed, so the highest rank has every commit.
struct StateRank {
  ViewId view;
  uint64_t term = 0;
  auto operator<=>(const StateRank&) const = default;
};

// `unproven` may be current. `lost` is known to lack writes: it is empty, foreign or an old copy.
enum class DiskCondition : uint8_t { current, unproven, lost };

struct ConsensusState {
  Ballot get_ballot() const { return {accepted_term, view->version}; }
  StateRank get_rank() const { return {view->get_id(), accepted_term}; }
  Generation get_newest_cold_start() const {
    return std::max(generations.cold_start, view->confirmed_cold_start);
  }
  // Whether the logs of the targets have yet to confirm the view after a cold start (I22).
  bool is_view_unconfirmed() const { return generations.cold_start > view->confirmed_cold_start; }

  DiskCondition condition{};
  Generations generations;
  uint64_t term = 0;
  std::optional<MonitorId> vote;  // In `term`.
  uint64_t accepted_term = 0;
  ViewPointer view = std::make_shared<const View>();  // The accepted view.
};

enum class ConsensusRole : uint8_t { follower, candidate, leader };

// Everything in it is durable on the sender, except for the generations of one whose disk is lost.
struct ConsensusStatus {
  StateRank get_rank() const { return {{confirmed_cold_start, accepted.version}, accepted.term}; }
  Generation get_newest_cold_start() const {
    return std::max(generations.cold_start, confirmed_cold_start);
  }

  DiskCondition condition{};  // Unless it is `current`, the rest serves recovery only (I16).
  Generations generations;
  ConsensusRole role{};
  uint64_t term = 0;
  std::optional<MonitorId> vote;
  Ballot accepted;
  Ballot committed;
  bool is_ready_to_vote = false;    // The pre-vote: it has no leader, and its disk is idle.
  Generation confirmed_cold_start;  // Of the accepted view.
  bool is_in_service =
      false;  // It is part of a majority of current monitors with a confirmed view.
  bool is_disk_stalled = false;  // For `status`; see min_reported_disk_stall.
  bool operator==(const ConsensusStatus&) const = default;
};

struct ConsensusMessage {
  ConsensusStatus status;
  std::optional<View> view;  // The view of `status.accepted`, if the receiver needs it.
};

class Consensus {
 public:
  // `file_monitor_count` applies while there is no view.
  Consensus(MonitorId self, size_t file_monitor_count, Incarnation process, ConsensusState state,
            TimePoint now);

  // Inputs. Call run_tick() at randomized intervals; that separates competing candidates.
  void run_tick(TimePoint now);
  void handle_message(MonitorId sender, ConsensusMessage message, TimePoint now);
  void handle_disconnect(MonitorId peer);
  // The disk completed a part of a write at `time`, so it has not stalled.
  void record_write_progress(TimePoint time);
  // The age of a pending write of the floors, which affects only ConsensusStatus::is_disk_stalled.
  void set_floor_stall(Duration stall) { floor_stall_ = stall; }
  void finish_write(TimePoint now);
  // Adds the state of this monitor's disk, which was unreadable at first, to a recovery.
  void add_own_report(const ConsensusState& loaded);
  // Returns true if the state is of a history that an override or a cold start has abandoned. The
  // recovery then continues as with an empty disk.
  bool discard_abandoned_state();
  // Ends the recovery if there are enough reports. `is_confirmed_by_members`: see MemberViews.
  void continue_recovery(bool is_confirmed_by_members, Duration wall_time);
  // Starts a cold start without a recovery.
  void revoke_view_confirmation(Duration wall_time);
  // Becomes a candidate in the next term. Requires is_current().
  void start_election();
  // Becomes a follower, and lets the other monitors start the next elections.
  void resign_leadership(TimePoint now);
  // Requires can_propose(). `view.version` follows that of the committed view.
  void propose(View view);
  // Operator override of I16. `member_view` is the newest view that a member offered, or null.
  Status force_recovery(const ViewPointer& member_view, Duration wall_time);

  // Outputs. Returns the state to make durable, unless a write is in progress.
  std::optional<ConsensusState> start_write(TimePoint now);
  ConsensusStatus get_status(TimePoint now) const;
  ConsensusMessage make_message(MonitorId receiver, TimePoint now);

  bool is_current() const { return durable_.condition == DiskCondition::current; }
  DiskCondition get_condition() const { return state_.condition; }
  bool is_collecting_reports() const { return state_.condition != DiskCondition::current; }
  bool is_view_unconfirmed() const { return state_.is_view_unconfirmed(); }
  bool is_leader() const { return role_ == ConsensusRole::leader; }
  bool can_propose() const { return is_leader() && committed_ == state_.get_ballot(); }
  // Whether this monitor is, or follows, a leader that has committed in its term.
  bool has_quorum(TimePoint now) const;
  const Generations& get_generations() const { return state_.generations; }
  // Majorities are those of the accepted view, committed or not. A change of their number is
  // proposed only after a commit in the leader's term, so all majorities that can be in use
  // intersect.
  uint32_t get_monitor_count() const {
    return state_.view->monitors.empty() ? file_monitor_count_ : state_.view->monitors.size();
  }
  // False for a monitor that is yet to be added, or that knows of its removal.
  bool is_voter() const { return to_integer(self_) < get_monitor_count(); }
  Incarnation get_process() const { return process_; }
  uint64_t get_term() const { return state_.term; }
  const ViewPointer& get_accepted_view() const { return state_.view; }
  const ViewPointer& get_durable_view() const { return durable_.view; }
  // Null until this process has learned of a commit.
  const ViewPointer& get_committed_view() const { return committed_view_; }
  // Returns null unless `peer` is connected, and its status is recent and not superseded.
  const ConsensusStatus* find_status(MonitorId peer, TimePoint now) const;
  // Returns the longest peer_timeout of any peer, with its extension.
  Duration get_longest_peer_timeout() const;
  // Whether `peer` has reported its state after it recorded this monitor's generation.
  bool has_reported(MonitorId peer) const;

 private:
  struct Peer {
    std::optional<ConsensusStatus> status;
    std::optional<TimePoint> receive_time;  // Reset when the connection closes.
    Ballot sent_ballot;                     // Of the last view sent on this connection.
    LatencyHistory delays;  // By which the gaps between its statuses have exceeded a tick.
    Duration timeout = peer_timeout;
  };

  // Counts this monitor, and the peers with a current disk and a recent status that `matches`.
  template <class Predicate>
  bool has_majority(TimePoint now, Predicate matches) const;
  const ConsensusStatus* find_leader(TimePoint now) const;
  bool is_in_service(TimePoint now) const;
  bool may_be_reformatted(const ConsensusStatus& peer) const;
  bool is_durable() const { return !is_dirty_ && !writing_; }

  void reserve_generations(size_t count);
  void record_generations(const Generations& generations);
  void follow_status(MonitorId sender, ConsensusMessage message);
  void learn_commit(Ballot committed);
  void count_statuses(TimePoint now);
  Duration get_campaign_delay() const;
  void start_campaign(TimePoint now);
  void start_recovery(uint64_t min_generation = 0);
  void collect_report(ConsensusMessage message);
  uint64_t get_known_floor() const;
  void start_cold(Duration wall_time);
  void finish_recovery();

  const MonitorId self_;
  const uint32_t file_monitor_count_;
  const Incarnation process_;
  std::vector<Peer> peers_;  // Indexed by MonitorId. The own element stays empty.

  // Until its condition is `current`, it collects the newest term and view of all reports.
  ConsensusState state_;
  ConsensusRole role_ = ConsensusRole::follower;
  bool is_dirty_ = false;
  uint32_t election_count_ = 0;  // Since the last commit.
  std::optional<TimePoint> next_campaign_time_;

  std::optional<ConsensusState> writing_;
  TimePoint write_time_;  // Of the last start, progress or end of a write.
  Duration last_write_duration_{};
  Duration floor_stall_{};
  ConsensusState durable_;

  Ballot committed_;
  ViewPointer committed_view_;
};

}  // namespace fencevol
