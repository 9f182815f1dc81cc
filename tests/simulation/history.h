// What the clients sent and received, and what the monitors announced, in true simulated time. The
// checkers see nothing else. Records refer to one another by index.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/time.h"
#include "simulation/cells.h"

namespace fencevol {

inline constexpr Duration never = Duration::max();

struct Interval {
  bool overlaps(const Interval& other) const { return start <= other.end && other.start <= end; }

  Duration start{};
  Duration end = never;
};

struct HostHistory {
  std::string name;
  // The times at which a majority of the monitors had a recent enough grant for the host to
  // hold a lease, ascending. Outside them it cannot have held one.
  std::vector<Interval> possible_leases;
  // Crashes and commands, which justify a fence without a timeout.
  std::vector<Interval> disruptions;
  // Pauses and cuts, ordered by start. They justify a fence only if they make a timeout expire.
  std::vector<Interval> silences;
};

// What a later process of a host has reported about the crash log of an epoch. A fence or a primary
// that commits nothing prevents a drain. No simulated fault explains any other failure.
enum class DrainResult : uint8_t { none, drained, prevented, failed };

// One epoch of one host. Each time is when a monitor first sent a view that shows the change.
struct EpochRecord {
  size_t host = 0;
  HostEpoch epoch{};
  Duration start_time{};
  Duration fencing_time = never;
  Duration end_time = never;  // The epoch bump.
  bool is_fenced = false;     // Unsaved writes of the epoch may be lost.
  bool is_stop_requested = false;
  bool is_known_to_host = false;     // A monitor has answered a heartbeat of this epoch.
  Duration revocation_time = never;  // See HostEntry::revoked_epoch.
  DrainResult drain_result = DrainResult::none;
};

// An operator's override that ended every host epoch, and may have discarded committed data. The
// host epochs that start between two rollbacks form one volume epoch.
struct RollbackRecord {
  Duration time{};       // When a monitor first sent a view that shows it.
  Duration copy_time{};  // The forced copy has everything that was committed before this time.
};

// A shrink or a deletion that was not refused.
struct TruncationRecord {
  bool is_deletion() const { return cell_count == 0; }
  Interval get_interval() const { return {start_time, end_time}; }

  CellIndex cell_count = 0;  // The new size.
  Duration start_time{};
  Duration end_time = never;       // Without an acknowledgement it can take effect at any time.
  Duration regrowth_time = never;  // When a later growth to DiskRecord::size was acknowledged.
};

// A disk that reuses the name of a deleted one has a record of its own.
struct DiskRecord {
  bool is_created() const { return creation.end != never; }
  bool is_deletion_requested() const;

  std::string name;
  uint64_t size = 0;
  Interval creation;  // From the request to the acknowledgement.
  std::vector<TruncationRecord> truncations;
  bool has_cells = true;  // False if its writers are not in History::clients.
  // When the single-writer policy was requested, and when that was acknowledged.
  Duration policy_request_time = never;
  Duration policy_start_time = never;
};

// One client process. It uses one disk through one host.
struct ClientRecord {
  size_t host = 0;
  size_t disk = 0;
  Duration start_time{};
};

enum class Outcome : uint8_t { unanswered, success, no_space, not_found, failure };

struct ConnectionRecord {
  size_t client = 0;
  Duration connect_time{};
  Duration answer_time = never;  // Of the handshake.
  Duration close_time = never;
  Outcome outcome = Outcome::unanswered;
  size_t epoch = 0;  // The host's newest epoch at a successful handshake.
  bool is_closed_by_client = false;
  CellIndex cell_count = 0;             // The disk size in a successful handshake.
  bool has_read_error_message = false;  // The refusal names a block without a readable copy.
};

enum class OperationKind : uint8_t { read, write, zero, trim, flush };

struct OperationRecord {
  OperationKind kind{};
  size_t connection = 0;
  CellRange cells;
  bool is_fua = false;
  Duration start_time{};
  Duration end_time = never;
  Outcome outcome = Outcome::unanswered;
  std::vector<CellValue> values;  // What a successful read returned for each cell.
};

// What the client of a token on single-writer disks has done, up to its first error.
struct TokenRecord {
  size_t host = 0;
  Duration attach_time{};  // When the command was sent.
  // From the start of a write until the reply to its disk's next flush or open.
  std::vector<Interval> unsaved_periods;
  std::vector<Interval> unanswered_opens;
  // When a command was first sent that can end the attachments of a healthy host, and one that can
  // end only those of a fenced host.
  Duration displacement_time = never;
  Duration second_start_time = never;
  // Of a successor: the host of its predecessor, from the last successful request there until the
  // handover's reply.
  std::optional<size_t> predecessor_host;
  Interval migration;
  // From the start of the last successful request for the failed disk until the error.
  Interval error_period;
  std::string error_description;
};

struct Violation {
  std::string promise;  // P1 to P8, an invariant, or "liveness", "fencing" or "error".
  std::string message;
  std::vector<std::string> details;  // The part of the history that shows it.
};

struct History {
  const ClientRecord& get_client(const OperationRecord& operation) const {
    return clients[connections[operation.connection].client];
  }
  size_t get_epoch_index(const OperationRecord& operation) const {
    return connections[operation.connection].epoch;
  }
  const EpochRecord& get_epoch(const OperationRecord& operation) const {
    return epochs[get_epoch_index(operation)];
  }
  // Returns the number of rollbacks before the start of the host epoch at `epoch_index`.
  size_t get_volume_epoch(size_t epoch_index) const;
  // Returns whether a rollback up to `time` can have undone a command that ran during `command`.
  bool may_be_discarded(const Interval& command, Duration time = never) const;
  // Whether the acknowledged commands imply that `disk` exists at `time`, and that it no longer
  // does.
  bool must_exist(size_t disk, Duration time = never) const;
  bool must_be_deleted(size_t disk) const;
  // Returns whether the name of `disk` cannot belong to another disk now.
  bool is_identified_by_name(size_t disk) const;
  // No write takes effect after its answer, the epoch bump (P3) or the next open (I7).
  Duration compute_latest_effect_time(const OperationRecord& write) const;

  std::string describe_operation(size_t index) const;
  std::string describe_connection(size_t index) const;
  std::string describe_epoch(size_t index) const;

  std::vector<HostHistory> hosts;
  std::vector<EpochRecord> epochs;        // Ordered by start_time.
  std::vector<RollbackRecord> rollbacks;  // Ordered by time.
  // When a leader proposed the fence of any host after a timeout. The commit can be much later.
  std::vector<Duration> fence_timeout_times;
  // The reads of both targets failed at random, so a block can have had no readable copy.
  std::vector<Interval> read_error_periods;
  // Those in which a target reported that of a metadata block, which any write can need.
  std::vector<Interval> metadata_error_periods;
  std::vector<DiskRecord> disks;
  std::vector<ClientRecord> clients;
  std::vector<ConnectionRecord> connections;  // Ordered by connect_time.
  std::vector<OperationRecord> operations;    // Ordered by start_time.
  std::vector<TokenRecord> failed_tokens;
  // The store or the volume is smaller than what the workload can write.
  bool is_space_limited = false;
};

const char* get_outcome_name(Outcome outcome);
std::string format_time(Duration time);
std::string format_cell(CellIndex cell);
std::string format_value(CellValue value);

}  // namespace fencevol
