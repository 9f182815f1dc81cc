// What hosts and targets tell the monitors in every heartbeat. Reports are level-triggered: a node
// repeats a request until a view grants it or makes it obsolete.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "cluster/latency_history.h"
#include "cluster/view.h"
#include "protocol/export_name.h"

namespace fencevol {

enum class ShardChangeKind : uint8_t {
  // From a restarted primary whose log equals that of every in-sync peer, or which is the only
  // in-sync target and has proof that its disk is current: a new epoch for this incarnation.
  restart_primary,
  // From a restarted target without such proof (I16), whose in-sync peer, if any, has lost its
  // copy.
  // The monitors first start a new epoch with no primary_incarnation, which makes the floor final.
  // They name this incarnation once ShardReport::last_position reaches it; see disk_proof.h.
  restart_unproven_primary,
  // From an in-sync target whose disk is proven current and which cannot continue with `peer`
  // (I12): `peer` leaves in_sync, and the requester is, or in a new epoch becomes, the primary.
  // If `peer` is not in sync, only the revision changes, which settles an add_peer request (I15).
  exclude_peer,
  // From the primary, which already waits for the acknowledgements of `peer` (I15).
  add_peer,
  // From a primary that has stopped serving, with everything committed: `peer` becomes the primary
  // of a new epoch. The monitors always answer, if necessary by changing only the revision.
  hand_over,
};

enum class ExclusionReason : uint8_t {
  peer_unreachable,  // Refused or reset connection.
  peer_silent,       // No message for target_timeout.
  peer_stalled,      // It answers, but its disk or its log completes no write.
  peer_behind,       // Its log is shorter than the requester's, so the requester must be kept.
  peer_drained,      // View::is_out_of_service(). Void if that no longer holds.
  peer_full,         // It has no space for a higher quota, or for the uncommitted records.
  peer_slow,         // TargetEntry::slow_part. Void if that no longer holds.
};

struct ShardChange {
  ShardChangeKind kind{};
  uint64_t revision = 0;  // The request is void unless this is the shard's current revision.
  TargetId peer{};
  Incarnation peer_incarnation{};  // For hand_over.
  ExclusionReason reason{};        // For exclude_peer.
  bool operator==(const ShardChange&) const = default;
};

// The serving primary's report about hosts.
struct FencingReport {
  // `fencing` hosts whose fence record, and on the metadata shard whose journal replay, is
  // committed at or before ShardReport::committed_position.
  std::vector<HostIdentity> fenced_hosts;
  // Hosts whose release, probe answer or reclaim another host waits for. A waiter is counted only
  // once it has held its lease for fence_timeout.
  std::vector<HostIdentity> awaited_hosts;
  // The awaited hosts that have shown the primary no progress for fence_timeout.
  std::vector<HostIdentity> unresponsive_hosts;
  // Hosts that have seen a commit which an operator override has discarded. They are refused for
  // the rest of their epoch.
  std::vector<HostIdentity> diverged_hosts;
  // For a shard in View::unverified_shards: its log has every commit that any host has seen.
  bool is_log_verified = false;
  std::string waiting_reason;  // For `status`: why the replay of a `fencing` host does not finish.
  bool operator==(const FencingReport&) const = default;
};

// The epochs in which a host appears in a shard's log.
struct LoggedHost {
  HostEpoch get_newest_epoch() const { return std::max(request_epoch, fenced_epoch); }
  // False only if `view` precedes a view that the log's primaries have acted on.
  bool is_known_to(const View& view) const {
    const HostEntry* entry = view.find_host(host);
    if (entry == nullptr || get_newest_epoch() != entry->epoch) {
      return entry != nullptr && get_newest_epoch() < entry->epoch;
    }
    return entry->state == HostState::fencing ||
           (entry->state == HostState::active && fenced_epoch < entry->epoch);
  }

  HostId host{};
  HostEpoch request_epoch{};
  HostEpoch fenced_epoch{};
};

enum class ReplicaRole : uint8_t { waiting, resyncing, backup, primary };

struct ShardReport {
  bool has_records() const { return last_position.lsn != 0; }

  ShardId shard{};
  uint64_t revision = 0;  // Of the ShardEntry that the target has adopted.
  // `backup`: in sync and proven current, so the monitors may promote it. `primary`: serving.
  ReplicaRole role{};
  bool has_store = true;           // False for StoreState::blank. Such a target adopts no view.
  LogPosition last_position;       // Durable on this target.
  LogPosition committed_position;  // In an unfinished resync, it can be that of the source.
  // A start has dropped a last batch as torn, which may instead have been committed and damaged.
  bool has_dropped_batch = false;
  // A primary has had records without commit progress for this long; zero otherwise.
  Duration commit_stall{};
  // The target's own disk has had a write or a read in flight for this long; zero otherwise.
  Duration disk_stall{};
  std::optional<ShardChange> change;
  FencingReport fencing;
  // For `status`.
  std::string waiting_reason;
  uint64_t uncommitted_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t data_capacity_bytes = 0;  // Of the whole store.
  uint64_t resync_copied_bytes = 0;
  uint64_t resync_remaining_bytes = 0;
  Duration resync_duration{};  // Since the start of the running resync.
  // Evidence of old disks (I22).
  bool is_old_copy = false;  // The log lacks a position that this target has acknowledged.
  RecordedView logged_view;
  std::vector<LoggedHost> logged_hosts;
  // `logged_hosts` is empty to keep the heartbeats small, because no cold start has asked for it.
  bool omits_logged_hosts = false;
  uint64_t settings_revision = 0;                   // Of the committed OperatorSettings.
  std::optional<OperatorSettings> logged_settings;  // The newest. Omitted with `logged_hosts`.
  std::vector<LogPosition> epoch_starts;            // Omitted with `logged_hosts`.
  LatencyRange write_latency;  // Of the log, while both targets write the same records.
  // From a primary.
  bool is_preparing_resync = false;  // It verifies its own copy before the peer's is overwritten.
  bool is_copy_verified = false;     // Since ReplacementState::due of the peer.
};

// `status` and `wait` count a disk as failed once its pending I/O has made no progress for this
// long.
inline constexpr Duration min_reported_disk_stall = 5s;

enum class StoreState : uint8_t {
  unavailable,  // Not open. It may hold the newest log, so the target sends no ShardReport.
  blank,        // It holds nothing.
  open,
  lost,  // Open, but a restart would not find it.
};

struct StoreReport {
  bool is_unusable() const { return !problem.empty() && state != StoreState::lost; }
  // It is being formatted or recovered, and that makes progress.
  bool is_opening() const { return state < StoreState::open && problem.empty(); }
  StoreCondition get_condition() const {
    if (state != StoreState::lost) {
      return is_readable ? StoreCondition::present : StoreCondition::unreadable;
    }
    return is_readable && !is_overwritten ? StoreCondition::lost : StoreCondition::lost_and_damaged;
  }

  StoreState state{};
  std::string problem;      // For `status`. Empty if the store is open, or is being opened.
  std::string mount_point;  // Of an open store.
  // The failed reads of blocks of an open store, until none has failed for some seconds.
  uint64_t recent_read_error_count = 0;
  bool is_overwritten = false;  // A lost store that also lacks data: truncated or overwritten.
  bool is_readable = true;      // See Store::is_readable().
  // Of an open store.
  StoreRegistration registration;
  uint64_t proposed_checksum_key = 0;  // For a view that has none: the store's, or a random one.
  bool has_deleted_store = false;      // Of a blank store: see StoreLink::list_deleted_stores().
};

struct HostShardReport {
  ShardEpoch adopted_epoch{};      // The host ignores every message of older epochs (I10).
  LogPosition committed_position;  // The highest that a primary has acknowledged to the host.
  bool is_reachable = true;        // False after target_timeout without a message of the primary.
  // False after a quarter of that, so the monitors know it when the targets' timeouts expire.
  bool is_answering = true;
  uint32_t recovery_count = 0;  // How often a message has made the primary reachable again.
};

struct StaleAttachment {
  ClientToken token{};
  std::string disk_name;
};

struct HostReport {
  static constexpr size_t max_stale_attachment_count = 64;

  std::vector<HostShardReport> shards;
  uint64_t lock_count = 0;
  uint64_t dirty_bytes = 0;
  uint64_t cached_bytes = 0;
  uint64_t journal_transaction_count = 0;  // Transactions that are not yet written in place.
  bool is_volume_full = false;  // A recent write has found every extent of the volume mapped.
  std::vector<StaleAttachment> stale_attachments;  // At most max_stale_attachment_count.
  uint64_t stale_attachment_count = 0;
  uint64_t request_rate = 0;  // NBD requests per second, averaged over about a minute.
};

}  // namespace fencevol
