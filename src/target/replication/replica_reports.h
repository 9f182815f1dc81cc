// What a replica reports to an administrator.
#pragma once

#include <string>

#include "cluster/reports.h"

namespace fencevol {

enum class ComparisonOutcome : uint8_t {
  equal,        // Same blocks, fence table and resend results at `position`.
  different,    // Never expected: one replica is damaged.
  unavailable,  // No in-sync peer answered.
  converting,   // A replica is still converting the checksums of an earlier store format.
};

struct ReplicaComparison {
  ShardId shard{};
  ComparisonOutcome outcome{};
  LogPosition position;
  std::string detail;  // Empty if the replicas are equal.
};

struct ScrubReport {
  ShardId shard{};
  bool is_complete = false;  // False if the replica was not in sync throughout.
  uint64_t verified_block_count = 0;
  uint64_t repaired_block_count = 0;
  uint64_t unrepaired_block_count = 0;  // Corrupt, and the peer provided no copy.
};

// Counts are since the start of the process.
struct ReplicaStatistics {
  ShardReport report;
  uint64_t appended_record_count = 0;
  uint64_t appended_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t resync_sent_bytes = 0;
  uint64_t repaired_block_count = 0;
  uint64_t unrepaired_block_count = 0;
  Duration longest_turn{};  // See EventLoop::get_longest_turn().
};

}  // namespace fencevol
