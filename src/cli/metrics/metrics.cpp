#include "cli/metrics/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>

#include "base/config_loader.h"
#include "base/counters.h"
#include "base/pair_config.h"
#include "cli/commands/status_command.h"
#include "host/host_admin.h"
#include "monitor/monitor_admin.h"
#include "monitor/upgrade.h"
#include "protocol/geometry.h"
#include "target/target_admin.h"

namespace fencevol {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;
using prometheus::MetricType;

template <class Value>
double convert_value(Value value) {
  if constexpr (std::is_same_v<Value, Duration>) {
    return std::chrono::duration<double>(value).count();
  } else {
    return static_cast<double>(value);
  }
}

class MetricSet {
 public:
  explicit MetricSet(Labels common_labels) : common_labels_(std::move(common_labels)) {}

  template <class Value>
  void add_gauge(const char* name, const char* help, Value value, const Labels& labels = {}) {
    add_metric(name, help, MetricType::Gauge, labels).gauge.value = convert_value(value);
  }

  template <class Value>
  void add_counter(const char* name, const char* help, Value value, const Labels& labels = {}) {
    add_metric(name, help, MetricType::Counter, labels).counter.value = convert_value(value);
  }

  void add_histogram(const char* name, const char* help, const RequestStatistics& statistics,
                     const Labels& labels) {
    auto& histogram = add_metric(name, help, MetricType::Histogram, labels).histogram;
    histogram.sample_count = statistics.count;
    histogram.sample_sum = convert_value(statistics.total_latency);
    uint64_t count = 0;
    for (size_t bucket = 0; bucket < latency_bucket_count; ++bucket) {
      count += statistics.latency_counts[bucket];
      histogram.bucket.push_back({count, bucket + 1 < latency_bucket_count
                                             ? convert_value(get_latency_bound(bucket))
                                             : std::numeric_limits<double>::infinity()});
    }
  }

  void remove_pair_label() {
    std::erase_if(common_labels_, [](const auto& label) { return label.name == "pair"; });
  }

  // Applies to the metrics that are added afterwards.
  void set_pair_label(PairIndex pair) {
    remove_pair_label();
    common_labels_.push_back({"pair", std::to_string(to_integer(pair))});
  }

  std::string format_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& add_metric(const char* name, const char* help, MetricType type,
                                       const Labels& labels) {
    auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
    if (family == families_.end()) {
      family = families_.insert(family, {name, help, type});
    }
    prometheus::ClientMetric& metric = family->metric.emplace_back();
    metric.label = common_labels_;
    metric.label.insert(metric.label.end(), labels.begin(), labels.end());
    return metric;
  }

  Labels common_labels_;
  std::vector<prometheus::MetricFamily> families_;
};

void add_cluster_nodes(MetricSet& metrics, const ClusterStatus& status) {
  for (const MonitorStatus& monitor : status.monitors) {
    metrics.add_gauge(
        "fencevol_cluster_monitor_voting", "1 if the monitor is up and votes.",
        monitor.state == MonitorState::leader || monitor.state == MonitorState::follower,
        {{"monitor", monitor.name}});
  }
  for (const TargetStatus& target : status.targets) {
    const Labels labels{{"target", target.name}};
    metrics.add_gauge("fencevol_cluster_target_up", "1 if the target sends heartbeats.",
                      target.is_up, labels);
    metrics.add_gauge("fencevol_cluster_target_in_sync", "1 if it has every shard's current data.",
                      target.state == TargetState::in_sync, labels);
  }
  for (const TargetEntry& target : status.view.targets) {
    metrics.add_gauge("fencevol_cluster_target_replacements", "Predecessors of the target.",
                      target.replacement_count, {{"target", target.name}});
    metrics.add_gauge("fencevol_cluster_target_replacement_due",
                      "1 if a spare waits for the peer to verify its copy.",
                      target.replacement_state == ReplacementState::due, {{"target", target.name}});
    for (const SlowPart part : {SlowPart::disk, SlowPart::link, SlowPart::reads}) {
      metrics.add_gauge("fencevol_cluster_target_slow",
                        "1 for the part that is far worse than the peer's.",
                        target.slow_part == part,
                        {{"target", target.name}, {"part", std::string(get_part_name(part))}});
    }
  }
  metrics.add_gauge("fencevol_cluster_spares_ready", "Running spares that can replace a target.",
                    std::ranges::count(status.spares, "", &SpareOffer::problem));
  for (const HostEntry& host : status.view.hosts) {
    if (host.is_removed && host.state != HostState::active) {
      continue;
    }
    metrics.add_gauge("fencevol_cluster_host_held", "1 if the host cannot rejoin until `unfence`.",
                      host.is_held, {{"host", host.name}});
    for (const HostState state :
         {HostState::active, HostState::fencing, HostState::fenced, HostState::stopped}) {
      metrics.add_gauge("fencevol_cluster_host_state", "1 for the state that the host is in.",
                        host.state == state,
                        {{"host", host.name}, {"state", std::string(get_state_name(state))}});
    }
  }
}

void add_role_metrics(MetricSet& metrics, const ClusterStatus& status) {
  const auto self = std::ranges::find(status.monitors, status.monitor_name, &MonitorStatus::name);
  const bool is_leader =
      status.has_quorum && self != status.monitors.end() && self->state == MonitorState::leader;
  metrics.add_gauge("fencevol_monitor_leader", "1 if this monitor leads a quorum.", is_leader);
  metrics.add_gauge("fencevol_monitor_view_version", "Version of this monitor's view.",
                    status.view.version);
  if (!is_leader) {
    return;
  }
  metrics.add_gauge("fencevol_cluster_warnings", "Number of warnings that `status` shows.",
                    list_cluster_warnings(status).size());
  metrics.add_gauge("fencevol_cluster_upgrade_pending",
                    "1 if a node supports a wire version that is not finalized.",
                    find_newest_wire_version(status) > status.view.wire_level);
  add_cluster_nodes(metrics, status);
  const auto has_store = [&](TargetId target) {
    return status.view.get_target(target).store_condition == StoreCondition::present;
  };
  for (size_t shard = 0; shard < status.shards.size(); ++shard) {
    const Labels labels{{"shard", std::to_string(shard)}};
    metrics.add_gauge("fencevol_cluster_shard_serving", "1 if a primary serves the shard.",
                      status.shards[shard].is_serving, labels);
    metrics.add_gauge("fencevol_cluster_shard_copies", "Number of in-sync copies of the shard.",
                      std::ranges::count_if(status.view.shards[shard].in_sync, has_store), labels);
  }
}

void add_role_metrics(MetricSet& metrics, const std::vector<ClusterStatus>& statuses) {
  for (uint32_t index = 0; index < statuses.size(); ++index) {
    if (statuses.size() > 1) {
      metrics.set_pair_label(PairIndex{index});
    }
    add_role_metrics(metrics, statuses[index]);
  }
  metrics.remove_pair_label();
}

void add_replica(MetricSet& metrics, const ReplicaStatistics& replica) {
  const ShardReport& report = replica.report;
  const Labels labels{{"shard", std::to_string(to_integer(report.shard))}};
  metrics.add_gauge("fencevol_target_primary", "1 if this target serves the shard.",
                    report.role == ReplicaRole::primary, labels);
  metrics.add_gauge("fencevol_target_live_bytes", "Data that the shard stores.", report.live_bytes,
                    labels);
  metrics.add_gauge("fencevol_target_uncommitted_bytes", "Data that waits for its commit.",
                    report.uncommitted_bytes, labels);
  metrics.add_gauge("fencevol_target_resync_remaining_bytes", "Data that a resync has yet to copy.",
                    report.resync_remaining_bytes, labels);
  metrics.add_gauge("fencevol_target_disk_stall_seconds", "Time since a pending write's progress.",
                    report.disk_stall, labels);
  metrics.add_gauge("fencevol_target_longest_turn_seconds",
                    "Longest recent iteration of the event loop of the shard's thread.",
                    replica.longest_turn, labels);
  metrics.add_counter("fencevol_target_appended_bytes_total", "Data appended to the shard's log.",
                      replica.appended_bytes, labels);
  metrics.add_counter("fencevol_target_read_bytes_total", "Data read for hosts.",
                      replica.read_bytes, labels);
  metrics.add_counter("fencevol_target_repaired_blocks_total", "Blocks repaired from the peer.",
                      replica.repaired_block_count, labels);
  metrics.add_counter("fencevol_target_unrepaired_blocks_total", "Failed repairs of blocks.",
                      replica.unrepaired_block_count, labels);
}

void add_role_metrics(MetricSet& metrics, const TargetStatisticsResponse& target) {
  for (const ReplicaStatistics& replica : target.shards) {
    add_replica(metrics, replica);
  }
  const StoreStatistics& store = target.store;
  metrics.add_gauge("fencevol_store_capacity_bytes", "Data that the store can hold.",
                    store.capacity_block_count * block_size);
  for (const auto& [cause, bytes] :
       {std::pair("log", store.log_bytes), std::pair("compaction", store.compaction_bytes),
        std::pair("checkpoint", store.checkpoint_bytes),
        std::pair("prewrite", store.prewrite_bytes)}) {
    metrics.add_counter("fencevol_store_written_bytes_total", "Bytes written to the disk.", bytes,
                        {{"cause", cause}});
  }
  for (const auto& [cause, bytes] : {std::pair("compaction", store.compaction_read_bytes),
                                     std::pair("prewrite", store.prewrite_read_bytes)}) {
    metrics.add_counter("fencevol_store_background_read_bytes_total",
                        "Bytes that the store has read for its own use.", bytes,
                        {{"cause", cause}});
  }
  metrics.add_counter("fencevol_store_log_writes_total", "Durable writes of the log.",
                      store.log_write_count);
  metrics.add_counter("fencevol_store_log_write_seconds_total", "Duration of those writes.",
                      store.total_log_write_time);
}

void add_role_metrics(MetricSet& /*metrics*/, const SpareState& /*spare*/) {}

void add_disk(MetricSet& metrics, const DiskTraffic& disk) {
  metrics.add_gauge("fencevol_disk_connections", "Connections that have the disk open.",
                    disk.connection_count, {{"disk", disk.disk.name}});
  for (size_t kind = 0; kind < disk.traffic.size(); ++kind) {
    const RequestStatistics& statistics = disk.traffic[kind];
    const Labels labels{{"disk", disk.disk.name}, {"kind", request_kind_names[kind]}};
    metrics.add_counter("fencevol_disk_requests_total", "Finished requests.", statistics.count,
                        labels);
    metrics.add_counter("fencevol_disk_request_errors_total", "Requests that failed.",
                        statistics.error_count, labels);
    metrics.add_counter("fencevol_disk_request_bytes_total", "Bytes of successful requests.",
                        statistics.bytes, labels);
    metrics.add_counter("fencevol_disk_request_seconds_total", "Sum of the requests' latencies.",
                        statistics.total_latency, labels);
  }
}

void add_role_metrics(MetricSet& metrics, const HostMetrics& values) {
  const HostStatistics& host = values.total;
  metrics.add_gauge("fencevol_host_ready", "1 if the host has an epoch and a lease.",
                    host.readiness.is_ready);
  for (uint32_t index = 0; index < values.pair_reports.size(); ++index) {
    if (values.pair_reports.size() > 1) {
      metrics.set_pair_label(PairIndex{index});
    }
    const std::vector<HostShardReport>& shards = values.pair_reports[index].shards;
    for (size_t shard = 0; shard < shards.size(); ++shard) {
      metrics.add_gauge("fencevol_host_shard_reachable",
                        "1 if the shard's primary answers the host.", shards[shard].is_reachable,
                        {{"shard", std::to_string(shard)}});
    }
  }
  metrics.remove_pair_label();
  metrics.add_gauge("fencevol_host_connections", "NBD connections.",
                    host.readiness.connection_count);
  metrics.add_gauge("fencevol_host_stale_clients", "Stale pairs of a running process and a disk.",
                    host.readiness.stale_client_count);
  for (const auto& [token, attachment] : host.attachments) {
    if (attachment.state == AttachmentState::stale) {
      metrics.add_gauge("fencevol_host_stale_attachment", "1 for each stale attachment.", 1,
                        {{"token", format_client_token(token)}, {"disk", attachment.disk_name}});
    }
  }
  metrics.add_gauge("fencevol_host_dirty_bytes", "Cached data that is not committed.",
                    host.report.dirty_bytes);
  metrics.add_gauge("fencevol_host_cached_bytes", "Cached data.", host.report.cached_bytes);
  metrics.add_gauge("fencevol_host_locks", "Cache lock records.", host.report.lock_count);
  for (size_t kind = 0; kind < host.traffic.total.size(); ++kind) {
    const RequestStatistics& statistics = host.traffic.total[kind];
    const Labels labels{{"kind", request_kind_names[kind]}};
    metrics.add_histogram("fencevol_host_request_seconds", "Latency of clients' requests.",
                          statistics, labels);
    metrics.add_counter("fencevol_host_request_errors_total", "Requests that failed.",
                        statistics.error_count, labels);
    metrics.add_counter("fencevol_host_request_bytes_total", "Bytes of successful requests.",
                        statistics.bytes, labels);
  }
  for (const auto& [id, disk] : host.traffic.disks) {
    add_disk(metrics, disk);
  }
}

}  // namespace

std::string format_metrics(const ClusterConfig& cluster, const NodeConfig& node, size_t key_count,
                           const NodeStatistics& statistics) {
  MetricSet metrics({{"cluster_id", format_cluster_id(cluster.cluster_id)}, {"node", node.name}});
  if (get_pair_count(cluster) > 1 && find_node(cluster, NodeRole::target, node.name)) {
    metrics.set_pair_label(find_node_pair(cluster, node.name));
  }
  metrics.add_gauge("fencevol_node_keys", "Cluster keys that the process accepts.", key_count);
  const auto add_role = [&metrics](NodeRole role, const auto* values) {
    if (values != nullptr) {
      metrics.add_gauge("fencevol_node_info", "Always 1.", 1,
                        {{"role", get_node_role_name(role)}, {"release", get_own_release().name}});
      add_role_metrics(metrics, *values);
    }
  };
  add_role(NodeRole::monitor, std::any_cast<std::vector<ClusterStatus>>(&statistics.by_role));
  add_role(NodeRole::target, std::any_cast<TargetStatisticsResponse>(&statistics.by_role));
  add_role(NodeRole::spare, std::any_cast<SpareState>(&statistics.by_role));
  add_role(NodeRole::host, std::any_cast<HostMetrics>(&statistics.by_role));
  for (const auto& [path, count] : get_counters()) {
    if (count != 0) {
      metrics.add_counter("fencevol_code_path_total", "Executions of a rare or recovery path.",
                          count, {{"path", path}});
    }
  }
  return metrics.format_text();
}

}  // namespace fencevol
