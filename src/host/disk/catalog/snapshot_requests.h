// The requests for snapshots and clones, as DiskManager and host/host_admin.h take them.
// Each name of a snapshot is DISK@SNAPSHOT. docs/reference/snapshots.md has the rules.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace fencevol {

enum class DiskPolicy : uint8_t;

struct SnapshotCreation {
  // If it is not empty, nothing was created, because a disk is open on another host. It then has
  // every host that has one of the disks open.
  std::vector<std::string> open_hosts;
};

// All snapshots are of one instant, so they are of different disks.
struct CreateSnapshotsRequest {
  using Response = SnapshotCreation;
  std::vector<std::string> snapshots;
  bool may_exist = false;              // It succeeds, and changes nothing, if all of them exist.
  std::optional<uint64_t> content_id;  // For an import; see LayerRecord.
};

// Deletes none unless all exist and are closed.
struct DeleteSnapshotsRequest {
  using Response = std::monostate;
  std::vector<std::string> snapshots;
  bool may_be_missing = false;
};

// Changes no disk unless all snapshots exist and all disks are closed.
struct RollBackRequest {
  using Response = std::monostate;
  std::vector<std::string> snapshots;
};

struct CloneRequest {
  using Response = std::monostate;
  std::string snapshot;
  std::vector<std::string> names;
  DiskPolicy policy{};
  bool may_exist = false;  // It skips the names that are already clones of `snapshot`.
};

// It is sent twice. The first request creates the disk `temporary_name` as a clone of the base. The
// second turns that disk into the snapshot, and gives its content to the snapshot's disk. Both
// fail unless that disk is closed, and has not changed since the base.
struct ImportDifferenceRequest {
  using Response = std::monostate;
  std::string snapshot;
  uint64_t content_id = 0;
  uint64_t size = 0;
  std::string base_name;  // Without the disk's name.
  uint64_t base_content_id = 0;
  std::string temporary_name;
  bool is_commit = false;
};

struct SnapshotUsage {
  uint64_t written_bytes = 0;    // The blocks that were written since the previous snapshot.
  uint64_t exclusive_bytes = 0;  // The part of them that no other disk or snapshot reads.
};

struct SnapshotInfo {
  std::string disk;
  std::string name;
  uint64_t size = 0;
  uint64_t creation_time = 0;  // In nanoseconds since 1970.
  bool is_verified = false;    // No `fencevol force` has run since its creation.
  std::vector<std::string> clones;
  std::optional<SnapshotUsage> usage;
  uint64_t content_id = 0;
};

struct ListSnapshotsRequest {
  using Response = std::vector<SnapshotInfo>;
  std::string name;  // Of one disk; empty for all.
  bool measures_usage = false;
};

}  // namespace fencevol
