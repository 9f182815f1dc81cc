// The values of Endpoint::channel. EventLoop::get_pair_loop() adds each pair's offset.
#pragma once

#include "base/identifiers.h"

namespace fencevol {

inline constexpr uint32_t admin_channel = 0;         // Every role: requests of the CLI.
inline constexpr uint32_t heartbeat_channel = 1;     // Monitors: from hosts and targets.
inline constexpr uint32_t consensus_channel = 2;     // Monitors: from monitors.
inline constexpr uint32_t transfer_channel = 3;      // Hosts: imports and exports of the CLI.
inline constexpr uint32_t announcement_channel = 4;  // Every role: from a monitor that has moved.
inline constexpr uint32_t floor_channel = 5;  // Monitors: from primaries without an in-sync peer.
inline constexpr uint32_t name_lookup_channel = 6;  // Monitors: from hosts and the CLI.
inline constexpr uint32_t name_change_channel = 7;  // Monitors: from hosts.
inline constexpr uint32_t spare_channel = 8;        // Monitors: from spares. Spares: from the CLI.
inline constexpr uint32_t link_probe_channel = 9;   // Targets: from the peer.
// Monitors, in pair 0: the hosts' heartbeats for all other pairs.
inline constexpr uint32_t multiplexed_heartbeat_channel = 10;

// Targets: from hosts. Only the shard's serving primary answers.
constexpr uint32_t get_shard_channel(ShardId shard) {
  return 16 + 2 * to_integer(shard);
}

// Targets: from the shard's other replicas.
constexpr uint32_t get_replication_channel(ShardId shard) {
  return 17 + 2 * to_integer(shard);
}

}  // namespace fencevol
