// The parsed cluster configuration. docs/reference/configuration.md describes each key.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "base/time.h"

namespace fencevol {

inline constexpr size_t max_monitor_count = 9;
inline constexpr uint32_t max_host_count = 4096;  // The metadata layout has room for this many.
inline constexpr size_t targets_per_pair = 2;
inline constexpr uint32_t max_pair_count = 128;

struct HostSettings {
  // The age at which changed metadata is written in place. Its journal follows `dirty_timeout`.
  Duration get_metadata_timeout() const { return std::max(dirty_timeout, checkpoint_timeout); }

  uint64_t cache_size = 4 * gibibyte;
  uint64_t dirty_limit = 2 * gibibyte;  // Half of cache_size unless it is set.
  // An attachment with an unsaved write cannot resume after a fence (journal/host-recovery.md).
  Duration dirty_timeout = 100ms;
  Duration checkpoint_timeout = 5s;
  // Uncommitted bytes that the busy disks of a host may have sent to one shard.
  uint64_t writeback_window = 1 * mebibyte;
  uint64_t max_locks = 262144;
  // Upper bound of the adaptive time for which a contended lock is kept after its grant. It
  // raises the rate of unflushed writes that a few hosts share without direct mode, so set it if
  // target.direct_mode is false. It is off because it delays every other hand-off, those of
  // metadata included (journal/hot-blocks.md).
  Duration max_hold_time{};
  // See EventLoop::set_poll_time(). Off, because it gained at most 15% of a saved write and doubled
  // the hosts' processor time; try 500us where a host has a core to spare (journal/polling.md).
  Duration poll_time{};
};

struct TargetSettings {
  uint64_t store_size = 12 * gibibyte;
  uint64_t cache_size = 4 * gibibyte;
  bool direct_mode = true;
  Duration poll_time = 500us;    // See EventLoop::set_poll_time().
  Duration scrub_interval = 1h;  // The pause before each pass of the background scrub.
};

// The tunable values of one node: the cluster-wide values with the node's own overrides applied.
struct Settings {
  Duration heartbeat_interval = 100ms;
  Duration lease_timeout = 1s;
  Duration fence_timeout = 1500ms;
  Duration stall_timeout = 15s;
  Duration idle_fence_timeout = 90s;
  Duration target_timeout = 700ms;
  Duration spare_delay = 10min;
  bool has_metrics = true;
  HostSettings host;
  TargetSettings target;
};

struct NodeConfig {
  std::string name;
  std::string address;  // HOST:PORT
  std::string data_directory;
  // On memory-backed storage, outside data_directory: survives the process but not the machine.
  std::string runtime_directory;
  std::string store_path;  // Targets only: a file or a block device.
  std::string nbd_socket;  // Hosts only.
  Settings settings;
  std::string listen_address;  // If it is not empty, the node binds it instead of `address`.
  // By node name: the address through which this node reaches that node, instead of its `address`.
  std::map<std::string, std::string> peer_addresses;
  std::string metrics_address;     // If it is empty, an address on the loopback interface.
  std::string failure_domain;      // Targets only. The targets of a pair cannot share one.
  uint32_t replacement_count = 0;  // A spare sets it when it becomes a target; see TargetEntry.
};

struct NodeAddress {
  std::string name;
  std::string address;
  bool operator==(const NodeAddress&) const = default;
};

struct ClusterConfig {
  ClusterId cluster_id{};
  std::string key_file;
  // The view holds these two, and the addresses of monitors and targets. `format` and
  // `config apply` set them.
  uint64_t volume_size = 8 * tebibyte;
  uint32_t min_copies = 1;
  // These two are read by `format` only.
  uint32_t data_shard_count = 6;
  uint32_t shard_group_count = 3;  // Threads on each target.
  std::vector<NodeConfig> monitors;
  std::vector<NodeConfig> targets;
  std::vector<NodeConfig> hosts;
  // make_pair_config() sets these two.
  PairIndex pair{};
  std::vector<NodeAddress> added_targets;  // In pair 0: the targets of the other pairs.
  std::vector<NodeConfig> spares;          // With the keys of targets.
};

}  // namespace fencevol
