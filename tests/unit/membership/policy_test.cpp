#include "monitor/policy/policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

constexpr TargetId primary{0};
constexpr TargetId backup{1};
constexpr HostIdentity first_host{HostId{0}, HostEpoch{1}};
constexpr LogPosition log_end{ShardEpoch{1}, 100};

// Starts with three healthy hosts, and two shards whose primary is target 0.
class PolicyTest : public testing::Test {
 protected:
  PolicyTest() {
    ClusterConfig cluster = make_cluster_config(3, 2, 0);
    cluster.data_shard_count = 1;
    view = make_initial_view(cluster, settings.lease_timeout);
    for (const TargetId target : {primary, backup}) {
      evidence.targets.push_back({{.heartbeat = &add_heartbeat(TargetHeartbeat{target})}});
      evidence.targets.back().is_recent = true;
    }
    for (uint32_t index = 0; index < view.shards.size(); ++index) {
      ShardEntry& entry = view.shards[index];
      entry.epoch = log_end.epoch;
      entry.primary = primary;
      entry.primary_incarnation = evidence.get_target(primary).get_incarnation();
      entry.committed_floor = log_end;
      get_reports(primary).push_back(
          {ShardId{index}, 0, ReplicaRole::primary, true, log_end, log_end});
      get_reports(backup).push_back(
          {ShardId{index}, 0, ReplicaRole::backup, true, log_end, log_end});
    }
    for (uint32_t index = 0; index < 3; ++index) {
      const Heartbeat& heartbeat = add_heartbeat(
          HostHeartbeat{.name = fmt::format("host-{}", index),
                        .identity = HostIdentity{HostId{index}, HostEpoch{1}},
                        .report = {.shards = {2, HostShardReport{log_end.epoch, log_end}}}});
      view.hosts.push_back({heartbeat.find_host()->name, "", HostState::active, HostEpoch{1},
                            heartbeat.incarnation});
      evidence.hosts.push_back({{.heartbeat = &heartbeat, .is_recent = true}});
    }
    EXPECT_FALSE(run_policy(20s));
  }

  Heartbeat& add_heartbeat(std::variant<HostHeartbeat, TargetHeartbeat> member) {
    return heartbeats.emplace_back(Heartbeat{.incarnation = Incarnation{heartbeats.size() + 1},
                                             .lease_held_duration = 100s,
                                             .member = std::move(member)});
  }
  std::vector<ShardReport>& get_reports(TargetId target) {
    return std::get<TargetHeartbeat>(heartbeats[to_integer(target)].member).shards;
  }
  ShardReport& get_report(TargetId target) { return get_reports(target)[0]; }
  HostHeartbeat& get_host(size_t index) {
    return std::get<HostHeartbeat>(heartbeats[2 + index].member);
  }
  const ShardEntry& get_entry() const { return view.shards[0]; }

  void request_change(TargetId target, ShardChangeKind kind,
                      ExclusionReason reason = ExclusionReason::peer_silent) {
    const TargetId peer = target == primary ? backup : primary;
    get_report(target).revision = get_entry().revision;
    get_report(target).change = {kind, get_entry().revision, peer,
                                 evidence.get_target(peer).get_incarnation(), reason};
    if (kind == ShardChangeKind::exclude_peer && reason == ExclusionReason::peer_silent) {
      get_reports(target)[1].change = get_report(target).change;
    }
  }

  void restart_target(TargetId target) {
    heartbeats[to_integer(target)].incarnation = Incarnation{1000};
    get_report(target).role = ReplicaRole::waiting;
  }

  // Evaluates the policy every 50 ms until it changes the view or `duration` has passed.
  bool run_policy(Duration duration = {}) {
    for (const TimePoint end = evidence.now + duration;; evidence.now += 50ms) {
      if (std::optional<Decision> decision = decide_next_view(view, evidence, settings, timers)) {
        EXPECT_EQ(decision->view.version, view.version + 1);
        view = std::move(decision->view);
        return true;
      }
      if (evidence.now >= end) {
        return false;
      }
    }
  }

  void expect_only_replica(TargetId target, uint64_t epoch) {
    EXPECT_EQ(get_entry().primary, target);
    EXPECT_EQ(get_entry().in_sync, std::vector{target});
    EXPECT_EQ(get_entry().epoch, ShardEpoch{epoch});
    EXPECT_EQ(get_entry().primary_incarnation, evidence.get_target(target).get_incarnation());
  }

  Settings settings;
  View view;
  std::deque<Heartbeat> heartbeats;
  Evidence evidence{.are_floors_final = true};
  PolicyTimers timers{TimePoint{}};
};

TEST_F(PolicyTest, JoinsAreBatchedAndBounded) {
  for (uint32_t index = 0; index < max_host_count; ++index) {
    const HostHeartbeat host{.name = fmt::format("new-{}", index)};
    evidence.joiners.push_back(&add_heartbeat(host));
    evidence.joiners.push_back(&add_heartbeat(host));
  }
  ASSERT_TRUE(run_policy());
  ASSERT_EQ(view.hosts.size(), max_host_count);
  EXPECT_EQ(std::ranges::adjacent_find(view.hosts, {}, &HostEntry::name), view.hosts.end());
}

TEST_F(PolicyTest, OldJoinRequestDoesNotReviveAnEndedEpoch) {
  view.hosts[0].state = HostState::fenced;
  view.hosts[0].epoch = HostEpoch{2};
  evidence.joiners = {evidence.hosts[0].heartbeat};
  EXPECT_FALSE(run_policy(1s));
  get_host(0).ended_epoch = HostEpoch{1};
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(view.hosts[0].state, HostState::active);
}

TEST_F(PolicyTest, SilenceBeforeARejoinDoesNotCount) {
  view.hosts[0].state = HostState::fenced;
  view.hosts[0].epoch = HostEpoch{2};
  get_host(0).ended_epoch = HostEpoch{1};
  evidence.joiners = {evidence.hosts[0].heartbeat};
  evidence.hosts[0].presence.silence = 30s;
  ASSERT_TRUE(run_policy());
  EXPECT_FALSE(run_policy(1s));
}

// A monitor that has not heard a process yet reports a silence as long as its own uptime.
TEST_F(PolicyTest, SilenceBeforeAFirstJoinDoesNotCount) {
  const size_t index = view.hosts.size() - 1;
  const HostEvidence joiner = evidence.hosts[index];
  view.hosts.pop_back();
  evidence.hosts.pop_back();
  evidence.joiners = {joiner.heartbeat};
  ASSERT_TRUE(run_policy());
  ASSERT_EQ(view.hosts.size(), index + 1);
  evidence.joiners.clear();
  evidence.hosts.push_back(joiner);
  evidence.hosts[index].presence.silence = 1h;
  EXPECT_FALSE(run_policy(100ms));
}

TEST_F(PolicyTest, FencedNeedsEveryShardAndTheLease) {
  view.hosts[0].state = HostState::fencing;
  evidence.hosts[0].is_lease_over = true;
  get_report(primary).fencing.fenced_hosts = {first_host, first_host};
  get_reports(backup)[1].fencing.fenced_hosts = {first_host};
  EXPECT_FALSE(run_policy(1s));

  get_reports(primary)[1].fencing.fenced_hosts = {first_host};
  ++view.shards[1].revision;
  EXPECT_FALSE(run_policy(1s));

  ++get_reports(primary)[1].revision;
  evidence.hosts[0].is_lease_over = false;
  EXPECT_FALSE(run_policy(1s));

  evidence.hosts[0].is_lease_over = true;
  get_report(primary).committed_position.lsn = 101;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(view.hosts[0].state, HostState::fenced);
  EXPECT_EQ(view.hosts[0].epoch, HostEpoch{2});
  EXPECT_EQ(get_entry().committed_floor.lsn, 101U);
}

TEST_F(PolicyTest, UnresponsiveHostIsExemptWhileAnyShardStalls) {
  get_report(primary).fencing.unresponsive_hosts = {first_host};
  get_reports(primary)[1].commit_stall = 1s;
  EXPECT_FALSE(run_policy(60s));
  get_reports(primary)[1].commit_stall = {};
  EXPECT_FALSE(run_policy(1400ms));
  ASSERT_TRUE(run_policy(200ms));
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
}

TEST_F(PolicyTest, HostWithOneSilentConnectionIsFencedOnlyAfterTheIdleTimeout) {
  get_report(primary).fencing.unresponsive_hosts = {first_host};
  get_host(0).report.shards[0].is_reachable = false;
  EXPECT_FALSE(run_policy(13400ms));
  ASSERT_TRUE(run_policy(200ms));
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
}

TEST_F(PolicyTest, TwoLateHostsExtendTheTimeoutOfAnUnresponsiveHost) {
  get_report(primary).fencing.unresponsive_hosts = {first_host};
  heartbeats[2].scheduling_delay = 900ms;
  heartbeats[3].scheduling_delay = 500ms;
  EXPECT_FALSE(run_policy(3900ms));
  ASSERT_TRUE(run_policy(200ms));
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
}

TEST_F(PolicyTest, OneLateHostExtendsNoTimeout) {
  get_report(primary).fencing.unresponsive_hosts = {first_host};
  heartbeats[2].scheduling_delay = 900ms;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
}

TEST_F(PolicyTest, AFewLateHostsOfManyExtendOnlyTheirOwnTimeouts) {
  for (uint32_t index = 3; index < 64; ++index) {
    const Heartbeat& heartbeat = add_heartbeat(get_host(2));
    view.hosts.push_back({fmt::format("host-{}", index), "", HostState::active, HostEpoch{1},
                          heartbeat.incarnation});
    evidence.hosts.push_back({{.heartbeat = &heartbeat, .is_recent = true}});
  }
  heartbeats[2].scheduling_delay = heartbeats[3].scheduling_delay = 500ms;
  get_report(primary).fencing.awaited_hosts = {first_host, {HostId{2}, HostEpoch{1}}};
  evidence.hosts[0].presence.silence = evidence.hosts[2].presence.silence = 5s;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(view.hosts[0].state, HostState::active);
  EXPECT_EQ(view.hosts[2].state, HostState::fencing);
  evidence.hosts[0].presence.silence = 5500ms;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
}

TEST_F(PolicyTest, SlowClusterExemptsASilentHostButNoDisconnectedOne) {
  get_report(primary).fencing.awaited_hosts = {first_host};
  heartbeats[3].scheduling_delay = heartbeats[4].scheduling_delay = 3s;
  evidence.hosts[0].presence.silence = 14s;
  EXPECT_FALSE(run_policy());
  evidence.hosts[0].presence = {.silence = 1500ms, .is_disconnected = true};
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
}

TEST_F(PolicyTest, HostHasTheFenceTimeoutToProgressAfterItsConnectionReturns) {
  get_report(primary).fencing.unresponsive_hosts = {first_host};
  get_host(0).report.shards[0].is_reachable = false;
  EXPECT_FALSE(run_policy(1s));
  get_host(0).report.shards[0].is_reachable = true;
  EXPECT_FALSE(run_policy(1400ms));
  ASSERT_TRUE(run_policy(200ms));
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
}

TEST_F(PolicyTest, UnresponsiveHostThatReachesNoShardOfATargetIsFencedAtOnce) {
  get_report(primary).fencing.unresponsive_hosts = {first_host};
  get_host(0).report.shards[0].is_reachable = false;
  get_host(0).report.shards[1].is_reachable = false;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
}

TEST_F(PolicyTest, UnresponsiveHostIsExemptAfterALongHandOver) {
  get_report(primary).fencing.unresponsive_hosts = {first_host};
  get_reports(primary)[1].change = ShardChange{.kind = ShardChangeKind::hand_over};
  for (const TimePoint end = evidence.now + 5s; evidence.now < end; evidence.now += 50ms) {
    record_outages(view, evidence, settings, timers);
  }
  get_reports(primary)[1].change.reset();
  EXPECT_FALSE(run_policy(1400ms));
  ASSERT_TRUE(run_policy(200ms));
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
}

TEST_F(PolicyTest, UnresponsiveHostIsExemptAfterAPauseOfTheLeader) {
  evidence.now += 900ms;
  get_report(primary).fencing.unresponsive_hosts = {first_host};
  EXPECT_FALSE(run_policy(1400ms));
  ASSERT_TRUE(run_policy(200ms));
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
}

TEST_F(PolicyTest, ShortFailoverDoesNotRestartTheSilenceTimer) {
  evidence.hosts[0].presence.silence = 5s;
  get_report(primary).role = ReplicaRole::waiting;
  EXPECT_FALSE(run_policy(500ms));
  get_report(primary).role = ReplicaRole::primary;
  get_report(primary).fencing.awaited_hosts = {first_host};
  EXPECT_TRUE(run_policy());
}

TEST_F(PolicyTest, RequestOfAnOldRevisionIsVoid) {
  request_change(backup, ShardChangeKind::exclude_peer, ExclusionReason::peer_behind);
  ++view.shards[0].revision;
  ++get_report(backup).revision;
  EXPECT_FALSE(run_policy(5s));
}

TEST_F(PolicyTest, TargetThatIsNotInSyncIsNeverPromoted) {
  view.shards[0].in_sync = view.shards[1].in_sync = {primary};
  evidence.targets[0].presence = {10s, true};
  request_change(backup, ShardChangeKind::exclude_peer, ExclusionReason::peer_behind);
  EXPECT_FALSE(run_policy(5s));
}

TEST_F(PolicyTest, TargetBelowTheCommittedPositionIsNeverPromoted) {
  get_reports(backup)[0].last_position.lsn = get_reports(backup)[1].last_position.lsn = 99;
  evidence.targets[0].presence = {10s, true};
  request_change(backup, ShardChangeKind::exclude_peer);
  EXPECT_FALSE(run_policy(5s));
}

TEST_F(PolicyTest, RestartBelowTheFloorWaits) {
  restart_target(primary);
  get_report(backup).role = get_reports(backup)[1].role = ReplicaRole::waiting;
  request_change(primary, ShardChangeKind::restart_primary);
  get_report(primary).last_position.lsn = 99;
  EXPECT_FALSE(run_policy(5s));
  EXPECT_NE(describe_shard_wait(view, evidence, ShardId{0}).find("stale"), std::string::npos);
  get_report(primary).last_position = log_end;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().epoch, ShardEpoch{2});
  EXPECT_EQ(get_entry().in_sync.size(), 2U);
}

TEST_F(PolicyTest, SoleCopyIsComparedWithTheFinalFloorAndWaitsForNoHost) {
  view.shards[0].in_sync = view.shards[1].in_sync = {primary};
  restart_target(primary);
  request_change(primary, ShardChangeKind::restart_unproven_primary);
  ASSERT_TRUE(run_policy());
  request_change(primary, ShardChangeKind::restart_unproven_primary);
  evidence.are_floors_final = false;
  EXPECT_FALSE(run_policy(5s));

  const View waiting_view = view;
  evidence.are_floors_final = true;
  evidence.floors = {{{log_end.epoch, 101}}};
  ASSERT_TRUE(run_policy());
  EXPECT_FALSE(run_policy(5s));
  EXPECT_EQ(get_entry().primary_incarnation, Incarnation{});
  EXPECT_NE(describe_shard_wait(view, evidence, ShardId{0}).find("saw 1:101"), std::string::npos);

  view = waiting_view;
  evidence.floors = {{log_end}};
  ASSERT_TRUE(run_policy());
  expect_only_replica(primary, 2);
}

TEST_F(PolicyTest, ReportFromBeforeThePrimarysOwnCommitsIsNotCalledStale) {
  constexpr ShardEpoch epoch{2};
  view.shards[0].in_sync = {primary};
  view.shards[0].epoch = epoch;
  get_report(primary).role = ReplicaRole::waiting;
  evidence.floors = {{{epoch, 101}}};
  EXPECT_EQ(describe_shard_wait(view, evidence, ShardId{0}).find("stale"), std::string::npos);
  restart_target(primary);
  EXPECT_NE(describe_shard_wait(view, evidence, ShardId{0}).find("stale"), std::string::npos);
}

TEST_F(PolicyTest, ColdStartChangesNothingUntilEveryTargetHasReported) {
  evidence.cold_start = {1, Incarnation{77}};
  evidence.targets[1].is_recent = false;
  evidence.targets[1].presence.is_disconnected = true;
  request_change(primary, ShardChangeKind::exclude_peer, ExclusionReason::peer_unreachable);
  EXPECT_FALSE(run_policy(20s));
  EXPECT_NE(describe_shard_wait(view, evidence, ShardId{0}).find("target-1 to compare logs"),
            std::string::npos);

  const View cold_view = view;
  evidence.targets[1].is_recent = true;
  ASSERT_TRUE(run_policy());
  EXPECT_FALSE(evidence.is_cold_start(view));
  EXPECT_EQ(get_entry().in_sync.size(), 2U);
  for (const TargetId target : {primary, backup}) {
    EXPECT_NE(view.get_target(target).generation, cold_view.get_target(target).generation);
  }
}

TEST_F(PolicyTest, ColdStartRefusesAViewThatLacksAnEpochOfALogOrAFloor) {
  evidence.cold_start = {1, Incarnation{77}};
  const auto expect_old_state = [this] {
    EXPECT_FALSE(run_policy(20s));
    EXPECT_NE(describe_shard_wait(view, evidence, ShardId{0}).find("state is old"),
              std::string::npos);
  };
  for (const LoggedHost& host :
       {LoggedHost{HostId{0}, HostEpoch{2}}, LoggedHost{HostId{0}, HostEpoch{1}, HostEpoch{1}},
        LoggedHost{HostId{3}, HostEpoch{1}}}) {
    get_report(backup).logged_hosts = {host};
    expect_old_state();
  }
  get_report(backup).logged_hosts = {{HostId{0}, HostEpoch{1}}};
  evidence.floors = {{{ShardEpoch{2}, 101}}};
  expect_old_state();
  evidence.floors = {};
  EXPECT_TRUE(run_policy());
}

TEST_F(PolicyTest, UnprovenPrimaryBesideAnOldCopyWaitsForEveryActiveHost) {
  get_report(backup).role = get_reports(backup)[1].role = ReplicaRole::waiting;
  get_report(backup).is_old_copy = true;
  restart_target(primary);
  request_change(primary, ShardChangeKind::restart_unproven_primary);
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().primary_incarnation, Incarnation{});

  request_change(primary, ShardChangeKind::restart_unproven_primary);
  get_report(backup).revision = get_entry().revision;
  get_host(0).report.shards[0].adopted_epoch = ShardEpoch{2};
  get_host(1).report.shards[0].adopted_epoch = ShardEpoch{2};
  EXPECT_FALSE(run_policy(5s));
  EXPECT_NE(describe_shard_wait(view, evidence, ShardId{0}).find("host-2"), std::string::npos);

  get_host(2).report.shards[0].adopted_epoch = ShardEpoch{2};
  const View waiting_view = view;
  for (LogPosition* witness :
       {&get_host(2).report.shards[0].committed_position,
        &get_host(2).report.shards[1].committed_position, &get_report(backup).committed_position}) {
    get_reports(primary)[1].role = ReplicaRole::waiting;
    witness->lsn = 101;
    ASSERT_TRUE(run_policy());
    *witness = log_end;  // The witness restarts.
    EXPECT_FALSE(run_policy(5s));
    EXPECT_EQ(get_entry().primary_incarnation, Incarnation{});
    EXPECT_NE(describe_shard_wait(view, evidence, ShardId{0}).find("saw 1:101"), std::string::npos);
    view = waiting_view;
  }
  ASSERT_TRUE(run_policy());
  expect_only_replica(primary, 2);
}

// The backup of shard 0 is excluded, and the primary has not yet adopted that view.
class UnconfirmedExclusionTest : public PolicyTest {
 protected:
  UnconfirmedExclusionTest() {
    evidence.targets[1].is_recent = false;
    evidence.targets[1].presence.is_disconnected = true;
    request_change(primary, ShardChangeKind::exclude_peer, ExclusionReason::peer_unreachable);
    EXPECT_TRUE(run_policy());
    EXPECT_EQ(get_entry().unconfirmed_exclusions, std::vector{backup});
  }

  void request_proof() {
    restart_target(primary);
    request_change(primary, ShardChangeKind::restart_unproven_primary);
    ASSERT_TRUE(run_policy());
    request_change(primary, ShardChangeKind::restart_unproven_primary);
  }

  void start_backup(Lsn last_lsn) {
    evidence.targets[1].is_recent = true;
    get_report(backup).role = get_reports(backup)[1].role = ReplicaRole::waiting;
    get_report(backup).revision = get_entry().revision;
    get_report(backup).last_position.lsn = last_lsn;
  }
};

TEST_F(UnconfirmedExclusionTest, ProofNeedsThePeersReportOfTheCurrentRevision) {
  request_proof();
  EXPECT_FALSE(run_policy(5s));
  EXPECT_NE(describe_shard_wait(view, evidence, ShardId{0}).find("target-1 to compare logs"),
            std::string::npos);
  start_backup(log_end.lsn);
  --get_report(backup).revision;
  EXPECT_FALSE(run_policy(5s));
  ++get_report(backup).revision;
  ASSERT_TRUE(run_policy());
  expect_only_replica(primary, 2);
}

TEST_F(UnconfirmedExclusionTest, PeerWithALongerLogIsInSyncAgain) {
  request_proof();
  start_backup(log_end.lsn + 1);
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().in_sync, (std::vector{primary, backup}));
  EXPECT_EQ(get_entry().primary_incarnation, Incarnation{});
  EXPECT_TRUE(get_entry().unconfirmed_exclusions.empty());
}

TEST_F(UnconfirmedExclusionTest, ConfirmationRaisesTheFloorAndEndsTheWaitForThePeer) {
  const uint64_t revision = get_entry().revision;
  get_report(primary).revision = revision;
  get_report(primary).last_position.lsn = get_report(primary).committed_position.lsn = 120;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().committed_floor.lsn, 120U);
  EXPECT_EQ(get_entry().revision, revision);
  request_proof();
  ASSERT_TRUE(run_policy());
  expect_only_replica(primary, 2);
}

TEST_F(PolicyTest, HostsRaiseTheFloorOnlyWhileNoCopyIsProven) {
  get_host(1).report.shards[0].committed_position.lsn = 200;
  evidence.targets[0].is_recent = false;
  EXPECT_FALSE(run_policy());
  evidence.targets[1].is_recent = false;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().committed_floor.lsn, 200U);
}

TEST_F(PolicyTest, CommitsThatAnOverrideDiscardedDoNotRaiseTheFloor) {
  view.shards[0].in_sync = {primary};
  get_report(primary).role = get_report(backup).role = ReplicaRole::waiting;
  get_report(backup).last_position.lsn = get_report(backup).committed_position.lsn = 50;
  view = decide_forced_primary(view, evidence, backup).value().view;
  EXPECT_FALSE(run_policy(1s));
  EXPECT_EQ(get_entry().committed_floor.lsn, 50U);
}

TEST_F(PolicyTest, BackupWaitsOneArbitrationWindowForAPrimaryThatIsHeard) {
  request_change(backup, ShardChangeKind::exclude_peer);
  EXPECT_FALSE(run_policy(200ms));
  ASSERT_TRUE(run_policy(50ms));
  expect_only_replica(backup, 2);
}

TEST_F(PolicyTest, OneSilentLinkBetweenTargetsThatHearEachOtherHasALongerTimeout) {
  for (const TargetId target : {primary, backup}) {
    request_change(target, ShardChangeKind::exclude_peer);
    get_reports(target)[1].change.reset();
  }
  EXPECT_FALSE(run_policy(6s));
  ASSERT_TRUE(run_policy(1s));
  expect_only_replica(primary, 1);
  EXPECT_EQ(view.shards[1].in_sync.size(), 2U);
}

TEST_F(PolicyTest, LinksThatAreAllSilentInOneDirectionHaveTheNormalTimeout) {
  request_change(primary, ShardChangeKind::exclude_peer);
  request_change(backup, ShardChangeKind::exclude_peer);
  get_reports(backup)[1].change.reset();
  ASSERT_TRUE(run_policy(250ms));
  expect_only_replica(primary, 1);
}

TEST_F(PolicyTest, RequesterWithAStalledDiskLosesTheArbitration) {
  request_change(primary, ShardChangeKind::exclude_peer);
  get_report(primary).disk_stall = 400ms;
  ASSERT_TRUE(run_policy(250ms));
  expect_only_replica(backup, 2);
}

TEST_F(PolicyTest, PeerThatHasFallenSilentDoesNotWinTheArbitration) {
  request_change(primary, ShardChangeKind::exclude_peer);
  get_report(primary).disk_stall = 400ms;
  TargetEvidence& peer = evidence.targets[to_integer(backup)];
  peer.presence.silence = 250ms;
  EXPECT_FALSE(run_policy(350ms));
  peer.is_recent = false;
  ASSERT_TRUE(run_policy(1s));
  expect_only_replica(primary, 1);
}

TEST_F(PolicyTest, RequesterThatHasFallenSilentDoesNotWinTheArbitration) {
  request_change(primary, ShardChangeKind::exclude_peer);
  TargetEvidence& requester = evidence.targets[to_integer(primary)];
  requester.presence.silence = 250ms;
  EXPECT_FALSE(run_policy(350ms));
  request_change(backup, ShardChangeKind::exclude_peer);
  EXPECT_FALSE(run_policy(50ms));
  requester.is_recent = false;
  ASSERT_TRUE(run_policy(1s));
  expect_only_replica(backup, 2);
}

TEST_F(PolicyTest, TargetThatReceivesNothingLosesTheArbitration) {
  request_change(primary, ShardChangeKind::exclude_peer);
  request_change(backup, ShardChangeKind::exclude_peer);
  evidence.targets[to_integer(primary)].is_unanswered = true;
  ASSERT_TRUE(run_policy(250ms));
  expect_only_replica(backup, 2);
}

TEST_F(PolicyTest, TargetThatHasJustLostItsHostsLosesTheArbitration) {
  request_change(primary, ShardChangeKind::exclude_peer);
  request_change(backup, ShardChangeKind::exclude_peer);
  get_host(0).report.shards[0].is_answering = false;
  get_host(1).report.shards[0].is_answering = false;
  ASSERT_TRUE(run_policy(250ms));
  expect_only_replica(backup, 2);
}

TEST_F(PolicyTest, DivergedHostIsFencedAlthoughMostHostsAreRefused) {
  for (size_t index = 0; index < view.hosts.size(); ++index) {
    get_host(index).report.shards[0].is_reachable = false;
  }
  get_report(primary).fencing.diverged_hosts = {first_host};
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(view.hosts[0].state, HostState::fencing);
  EXPECT_EQ(view.hosts[1].state, HostState::fencing) << "it may have read the discarded commit";
}

TEST_F(PolicyTest, TwoStalledDisksExcludeNobody) {
  for (const TargetId target : {primary, backup}) {
    request_change(target, ShardChangeKind::exclude_peer);
    get_report(target).disk_stall = 5s;
  }
  EXPECT_FALSE(run_policy(60s));
  get_report(backup).disk_stall = {};
  EXPECT_FALSE(run_policy(500ms)) << "the two reports of the stall's end are out of phase";
  ASSERT_TRUE(run_policy(500ms));
  expect_only_replica(backup, 2);
}

TEST_F(PolicyTest, MutualExclusionKeepsTheTargetThatIsAhead) {
  request_change(primary, ShardChangeKind::exclude_peer);
  request_change(backup, ShardChangeKind::exclude_peer, ExclusionReason::peer_behind);
  ASSERT_TRUE(run_policy());
  expect_only_replica(backup, 2);
}

TEST_F(PolicyTest, ExclusionOfTheBackupKeepsTheEpoch) {
  evidence.targets[1].presence.is_disconnected = true;
  request_change(primary, ShardChangeKind::exclude_peer);
  ASSERT_TRUE(run_policy());
  expect_only_replica(primary, 1);
}

TEST_F(PolicyTest, OnlyTheServingProcessAddsAPeer) {
  view.shards[0].in_sync = view.shards[1].in_sync = {primary};
  request_change(primary, ShardChangeKind::add_peer);
  const Incarnation incarnation = std::exchange(heartbeats[0].incarnation, Incarnation{1000});
  EXPECT_FALSE(run_policy(1s));
  heartbeats[0].incarnation = incarnation;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().in_sync, (std::vector{primary, backup}));
}

TEST_F(PolicyTest, HandOverIsRefusedWhileAHostHasNoLease) {
  evidence.hosts[1].is_recent = false;
  request_change(primary, ShardChangeKind::hand_over);
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().primary, primary);
  EXPECT_EQ(get_entry().revision, 1U);

  evidence.hosts[1].is_recent = true;
  request_change(primary, ShardChangeKind::hand_over);
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().primary, backup);
  EXPECT_EQ(get_entry().in_sync.size(), 2U);
}

// Host 1 is silent, and no primary waits for it. Shard 0 prefers `backup`.
class RefusedHandOverTest : public PolicyTest {
 protected:
  RefusedHandOverTest() {
    view.shards[0].replicas = {backup, primary};
    evidence.hosts[1].is_recent = false;
  }

  void expect_refusal() {
    request_change(primary, ShardChangeKind::hand_over);
    ASSERT_TRUE(run_policy());
    ASSERT_EQ(get_entry().primary, primary);
    get_report(primary).change.reset();
    get_report(primary).revision = get_entry().revision;
  }

  bool is_silent_host_fenced() {
    evidence.hosts[1].presence.silence = settings.fence_timeout;
    run_policy(2 * settings.fence_timeout);
    return view.hosts[1].state == HostState::fencing;
  }
};

TEST_F(RefusedHandOverTest, OfADrainedTargetWaitsForTheHost) {
  view.targets[to_integer(primary)].is_drained = true;
  expect_refusal();
  EXPECT_TRUE(is_silent_host_fenced());
}

TEST_F(RefusedHandOverTest, OfAJoinerWaitsForTheHost) {
  view.shards[1].primary = backup;
  view.shards[1].primary_incarnation = evidence.get_target(backup).get_incarnation();
  view.shards[1].in_sync = {backup};
  get_reports(backup)[1].role = ReplicaRole::primary;
  get_reports(primary)[1].role = ReplicaRole::waiting;
  expect_refusal();
  EXPECT_TRUE(is_silent_host_fenced());
}

TEST_F(RefusedHandOverTest, OfAFailBackGetsNoHostFenced) {
  expect_refusal();
  EXPECT_FALSE(is_silent_host_fenced());
}

TEST_F(RefusedHandOverTest, CountsOnlyUntilTheHostHasALease) {
  view.targets[to_integer(primary)].is_drained = true;
  expect_refusal();
  evidence.hosts[1].is_recent = true;
  EXPECT_FALSE(run_policy());
  evidence.hosts[1].is_recent = false;
  EXPECT_FALSE(is_silent_host_fenced());
}

TEST_F(PolicyTest, HandOverOfADrainedTargetIsGrantedWhileNoHostHasALease) {
  view.targets[to_integer(primary)].is_drained = true;
  for (HostEvidence& host : evidence.hosts) {
    host.is_recent = false;
  }
  request_change(primary, ShardChangeKind::hand_over);
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().primary, backup);
}

TEST_F(PolicyTest, HandOverOfALostStoreDoesNotWaitForAFenceThatNeedsIt) {
  view.min_copies = 2;
  view.targets[to_integer(primary)].store_condition = StoreCondition::lost;
  view.hosts[1].state = HostState::fencing;
  request_change(primary, ShardChangeKind::hand_over);
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().primary, backup);
}

TEST_F(PolicyTest, PrimaryWithAStalledDiskIsReplaced) {
  get_report(primary).disk_stall = 700ms;
  ASSERT_TRUE(run_policy(250ms));
  expect_only_replica(backup, 2);
}

TEST_F(PolicyTest, PrimaryThatMostHostsCannotReachIsReplacedAndDoesNotReturnAtOnce) {
  get_host(0).report.shards[0].is_reachable = false;
  EXPECT_FALSE(run_policy(5s));
  get_host(1).report.shards[0].is_reachable = false;
  get_report(primary).fencing.unresponsive_hosts = {first_host};
  ASSERT_TRUE(run_policy(1s));
  expect_only_replica(backup, 2);
  EXPECT_EQ(view.hosts[0].state, HostState::active);

  view.shards[0].in_sync = {backup, primary};
  request_change(backup, ShardChangeKind::hand_over);
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().primary, backup);
}

TEST_F(PolicyTest, BackupWhoseReportLagsUnderLoadIsPromoted) {
  get_host(0).report.shards[0].is_reachable = false;
  get_host(1).report.shards[0].is_reachable = false;
  for (size_t step = 0; step < 20 && get_entry().primary == primary; ++step) {
    get_report(backup).last_position = get_report(primary).committed_position;
    ++get_report(primary).committed_position.lsn;
    run_policy(100ms);
  }
  expect_only_replica(backup, 2);
}

TEST_F(PolicyTest, LastReportOfALostPrimaryRaisesTheFloorAtOnce) {
  get_report(primary).committed_position.lsn = 200;
  ASSERT_TRUE(run_policy());
  get_report(primary).committed_position.lsn = 300;
  evidence.targets[0].is_recent = false;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().committed_floor.lsn, 300U);
}

TEST_F(PolicyTest, BackupThatHasJustRegainedItsLeaseIsNotPromoted) {
  evidence.targets[0].presence.silence = 10s;
  heartbeats[1].lease_held_duration = 200ms;
  EXPECT_FALSE(run_policy());
}

TEST_F(PolicyTest, FloorFollowsTheCommittedPositionPeriodically) {
  get_report(primary).committed_position.lsn = 200;
  ASSERT_TRUE(run_policy());
  EXPECT_EQ(get_entry().revision, 0U);
  get_report(primary).committed_position.lsn = 300;
  EXPECT_FALSE(run_policy(4s));
  ASSERT_TRUE(run_policy(1s));
  EXPECT_EQ(get_entry().committed_floor.lsn, 300U);
}

TEST_F(PolicyTest, OverrideAppliesOnlyToShardsThatDoNotServe) {
  EXPECT_FALSE(decide_forced_primary(view, evidence, backup));
  view.shards[0].in_sync = {primary};
  get_report(primary).role = ReplicaRole::waiting;
  get_report(backup).last_position.lsn = 50;
  view = decide_forced_primary(view, evidence, backup).value().view;
  expect_only_replica(backup, 2);
  EXPECT_EQ(get_entry().override_epoch, ShardEpoch{2});
  EXPECT_EQ(get_entry().committed_floor.lsn, 50U);
  EXPECT_EQ(view.shards[1].primary, primary);
}

TEST_F(PolicyTest, OverrideSparesANewerCopyWhileAnotherShardIsStale) {
  for (const size_t shard : {0, 1}) {
    view.shards[shard].in_sync = {primary};
    get_reports(primary)[shard].role = ReplicaRole::waiting;
    get_reports(backup)[shard].last_position.lsn = 50;
  }
  get_reports(primary)[1].last_position.lsn = 10;
  view = decide_forced_primary(view, evidence, backup).value().view;
  EXPECT_EQ(view.shards[0].primary, primary);
  EXPECT_EQ(view.shards[1].primary, backup);
}

TEST_F(PolicyTest, ServingPrimaryOvertakesAnAbandonedLog) {
  constexpr LogPosition abandoned{ShardEpoch{5'000'000}, 300};
  view.shards[0].in_sync = {primary};
  get_report(backup).role = get_report(primary).role = ReplicaRole::waiting;
  get_report(backup).last_position = get_report(backup).committed_position = abandoned;
  EXPECT_FALSE(run_policy(1s));
  EXPECT_EQ(describe_shard_wait(view, evidence, ShardId{0}).find("old"), std::string::npos);

  get_report(primary).role = ReplicaRole::primary;
  ASSERT_TRUE(run_policy());
  EXPECT_GT(get_entry().epoch, abandoned.epoch);
  EXPECT_EQ(get_entry().in_sync, std::vector{primary});
  EXPECT_EQ(get_entry().committed_floor, log_end);
}

}  // namespace
}  // namespace fencevol
