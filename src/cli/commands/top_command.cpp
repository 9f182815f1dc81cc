#include "cli/commands/top_command.h"

#include <unistd.h>

#include <cmath>

#include "base/posix.h"
#include "base/units.h"

namespace fencevol {
namespace {

using Sample = std::vector<Result<HostStatistics>>;  // Indexed like the configuration's hosts.

// The activity of a host, or of a disk on one host, during one interval.
struct Activity {
  uint64_t get_request_count() const {
    uint64_t count = 0;
    for (const RequestStatistics& statistics : traffic) {
      count += statistics.count;
    }
    return count;
  }
  double get_rate(uint64_t count) const { return static_cast<double>(count) / seconds; }

  std::string disk;  // Empty for a host.
  std::string host;
  std::string state;  // Hosts only.
  uint64_t connection_count = 0;
  double seconds = 1;
  Traffic traffic;
};

// Equally busy rows are ordered by name.
bool is_busier(const Activity& left, const Activity& right) {
  return std::forward_as_tuple(right.get_request_count(), left.disk, left.host) <
         std::forward_as_tuple(left.get_request_count(), right.disk, right.host);
}

struct Report {
  std::vector<Activity> hosts;
  std::vector<Activity> disks;
};

// Counters restart from zero when a host restarts or a disk is reopened.
Traffic subtract_traffic(const Traffic& later, const Traffic& earlier) {
  Traffic difference = later;
  bool has_restarted = false;
  const auto subtract = [&has_restarted](auto& value, auto earlier_value) {
    has_restarted = has_restarted || value < earlier_value;
    value -= earlier_value;
  };
  for (size_t kind = 0; kind < later.size(); ++kind) {
    subtract(difference[kind].count, earlier[kind].count);
    subtract(difference[kind].error_count, earlier[kind].error_count);
    subtract(difference[kind].bytes, earlier[kind].bytes);
    subtract(difference[kind].total_latency, earlier[kind].total_latency);
    for (size_t bucket = 0; bucket < latency_bucket_count; ++bucket) {
      subtract(difference[kind].latency_counts[bucket], earlier[kind].latency_counts[bucket]);
    }
  }
  return has_restarted ? later : difference;
}

void add_host(Report& report, const std::string& name, const HostStatistics& later,
              const HostStatistics& earlier) {
  const double seconds =
      std::chrono::duration<double>(std::max<Duration>(later.uptime - earlier.uptime, 1ms)).count();
  report.hosts.push_back({"", name, later.readiness.is_ready ? "ready" : "waiting",
                          later.readiness.connection_count, seconds,
                          subtract_traffic(later.traffic.total, earlier.traffic.total)});
  for (const auto& [id, disk] : later.traffic.disks) {
    const auto previous = earlier.traffic.disks.find(id);
    report.disks.push_back({disk.disk.name, name, "", disk.connection_count, seconds,
                            previous == earlier.traffic.disks.end()
                                ? disk.traffic
                                : subtract_traffic(disk.traffic, previous->second.traffic)});
  }
}

Report make_report(const ClusterConfig& cluster, const Sample& later, const Sample& earlier) {
  Report report;
  for (size_t index = 0; index < later.size(); ++index) {
    const std::string& name = cluster.hosts[index].name;
    if (!later[index]) {
      report.hosts.push_back({.host = name, .state = "unreachable"});
    } else {
      const bool has_earlier = earlier[index] && earlier[index]->uptime < later[index]->uptime;
      add_host(report, name, *later[index], has_earlier ? *earlier[index] : *later[index]);
    }
  }
  std::ranges::sort(report.disks, is_busier);
  return report;
}

double get_microseconds(Duration duration) {
  return std::chrono::duration<double, std::micro>(duration).count();
}

double compute_mean_latency(const RequestStatistics& statistics) {
  return get_microseconds(statistics.total_latency) /
         static_cast<double>(std::max<uint64_t>(statistics.count, 1));
}

// Interpolates within the bucket. The unit is microseconds.
double estimate_latency(const RequestStatistics& statistics, double quantile) {
  double rank = quantile * static_cast<double>(statistics.count);
  for (size_t bucket = 0; bucket < latency_bucket_count; ++bucket) {
    const auto count = static_cast<double>(statistics.latency_counts[bucket]);
    if (count > 0 && rank <= count) {
      return std::lerp(bucket == 0 ? 0 : get_microseconds(get_latency_bound(bucket - 1)),
                       get_microseconds(get_latency_bound(bucket)), rank / count);
    }
    rank -= count;
  }
  return 0;
}

Json convert_to_json(const std::vector<Activity>& activities) {
  const auto round_value = [](double value) { return std::round(value * 10) / 10; };
  Json entries = Json::array();
  for (const Activity& activity : activities) {
    Json entry = activity.disk.empty() ? Json{{"name", activity.host}, {"state", activity.state}}
                                       : Json{{"name", activity.disk}, {"host", activity.host}};
    entry["connections"] = activity.connection_count;
    for (size_t kind = 0; kind < activity.traffic.size(); ++kind) {
      const RequestStatistics& statistics = activity.traffic[kind];
      entry[request_kind_names[kind]] = {
          {"requests_per_second", round_value(activity.get_rate(statistics.count))},
          {"bytes_per_second", round_value(activity.get_rate(statistics.bytes))},
          {"errors_per_second", round_value(activity.get_rate(statistics.error_count))},
          {"mean_latency_us", round_value(compute_mean_latency(statistics))},
          {"p50_latency_us", round_value(estimate_latency(statistics, 0.5))},
          {"p99_latency_us", round_value(estimate_latency(statistics, 0.99))}};
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

std::vector<std::string> format_row(const Activity& activity) {
  std::vector<std::string> row = activity.disk.empty() ? std::vector{activity.host, activity.state}
                                                       : std::vector{activity.disk, activity.host};
  uint64_t error_count = 0;
  for (size_t kind = 0; kind < activity.traffic.size(); ++kind) {
    const RequestStatistics& statistics = activity.traffic[kind];
    error_count += statistics.error_count;
    row.push_back(fmt::format("{:.0f}", activity.get_rate(statistics.count)));
    if (kind == to_integer(RequestKind::zero)) {
      continue;
    }
    if (kind != to_integer(RequestKind::flush)) {
      row.push_back(fmt::format("{:.1f}", activity.get_rate(statistics.bytes) / mebibyte));
    }
    row.push_back(statistics.count == 0
                      ? "-"
                      : fmt::format("{:.2f}/{:.2f}", compute_mean_latency(statistics) / 1000,
                                    estimate_latency(statistics, 0.99) / 1000));
  }
  row.push_back(std::to_string(error_count));
  return row;
}

void print_activities(std::vector<Activity> activities, const char* first_heading,
                      const char* second_heading, size_t row_limit) {
  Table table{{first_heading, second_heading, "READ/s", "MiB/s", "MEAN/P99 ms", "WRITE/s", "MiB/s",
               "MEAN/P99 ms", "ZERO/s", "FLUSH/s", "MEAN/P99 ms", "ERRORS"}};
  if (activities.size() > row_limit) {
    std::ranges::sort(activities, is_busier);
  }
  for (size_t index = 0; index < std::min(activities.size(), row_limit); ++index) {
    table.push_back(format_row(activities[index]));
  }
  print_table(table);
  if (activities.size() > row_limit) {
    fmt::print("({} rows with fewer requests are omitted; see --rows)\n",
               activities.size() - row_limit);
  }
  fmt::print("\n");
}

Status print_report(const Report& report, const TopOptions& options, OutputFormat format) {
  if (format == OutputFormat::json) {
    const Json value{{"hosts", convert_to_json(report.hosts)},
                     {"disks", convert_to_json(report.disks)}};
    print_json_line(value);
  } else {
    if (options.report_count != 1 && ::isatty(STDOUT_FILENO) != 0) {
      fmt::print("\x1b[H\x1b[2J");
    }
    print_activities(report.hosts, "HOST", "STATE", options.row_limit);
    print_activities(report.disks, "DISK", "HOST", options.row_limit);
  }
  return flush_output();
}

}  // namespace

Task<Status> print_top(AdminContext context, TopOptions options, OutputFormat format) {
  const bool is_interactive = format == OutputFormat::text && ::isatty(STDOUT_FILENO) != 0;
  const uint64_t report_count = options.report_count.value_or(is_interactive ? 0 : 1);
  options.report_count = report_count;
  Sample earlier = co_await fetch_host_statistics(context);
  if (std::ranges::none_of(earlier, [](const auto& host) { return host.has_value(); })) {
    co_return make_error(
        ErrorCode::unavailable, "no host answers: {}",
        earlier.empty() ? "the configuration lists none" : earlier.front().error().message);
  }
  Status status;
  for (uint64_t index = 0; status && (report_count == 0 || index < report_count); ++index) {
    co_await sleep_for(context.loop, options.interval);
    Sample later = co_await fetch_host_statistics(context);
    status = print_report(make_report(context.cluster, later, earlier), options, format);
    earlier = std::move(later);
  }
  co_return status;
}

}  // namespace fencevol
