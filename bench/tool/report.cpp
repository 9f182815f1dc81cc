#include "bench/tool/report.h"

#include <algorithm>

namespace fencevol::bench {
namespace {

constexpr std::array<std::pair<const char*, double>, 6> percentiles = {
    {{"p50", 50}, {"p90", 90}, {"p99", 99}, {"p99.9", 99.9}, {"p99.99", 99.99}, {"max", 100}}};

Json describe_histogram(const Histogram& histogram) {
  Json result = {{"count", histogram.get_count()},
                 {"mean", to_milliseconds(histogram.compute_mean())}};
  for (const auto& [name, percent] : percentiles) {
    result[name] = to_milliseconds(histogram.compute_percentile(percent));
  }
  return result;
}

Json describe_latencies(const Statistics& statistics) {
  Json result = Json::object();
  const auto add_class = [&result](std::string_view name, const Histogram& histogram) {
    if (histogram.get_count() > 0) {
      result[std::string(name)] = describe_histogram(histogram);
    }
  };
  add_class("saved_write", statistics.merge_saved_writes());
  for (size_t index = 0; index < latency_class_names.size(); ++index) {
    add_class(latency_class_names[index], statistics.histograms[index]);
  }
  return result;
}

double compute_rate(uint64_t count, Duration length) {
  return length > 0s ? static_cast<double>(count) / to_seconds(length) : 0;
}

// Returns the operations of the slowest host, as a fraction of the mean over all hosts.
double compute_fairness(const Statistics& statistics) {
  const std::vector<uint64_t>& counts = statistics.completed_count_by_host;
  return static_cast<double>(std::ranges::min(counts) * counts.size()) /
         static_cast<double>(std::max<uint64_t>(statistics.completed_count, 1));
}

void print_latency_table(const Json& latencies) {
  fmt::print("  {:<21}{:>10}{:>10}", "latency in ms", "count", "mean");
  for (const auto& [name, percent] : percentiles) {
    fmt::print("{:>10}", name);
  }
  for (const auto& [class_name, latency] : latencies.items()) {
    fmt::print("\n  {:<21}{:>10}{:>10.3f}", class_name, latency["count"].get<uint64_t>(),
               latency["mean"].get<double>());
    for (const auto& [name, percent] : percentiles) {
      fmt::print("{:>10.3f}", latency[name].get<double>());
    }
  }
  fmt::print("\n");
}

void print_phase(const Json& phase) {
  const auto get_number = [&phase](const char* key) { return phase[key].get<double>(); };
  fmt::print("\n{}: {:.1f} s\n", phase["name"].get<std::string>(), get_number("seconds"));
  print_latency_table(phase["latency_ms"]);
  fmt::print("  achieved {:.0f} ops/s of {:.0f} offered; {:.0f} MB/s read, {:.0f} MB/s written\n",
             get_number("achieved_rate"), get_number("offered_rate"),
             get_number("read_bytes_per_second") / 1e6,
             get_number("written_bytes_per_second") / 1e6);
  fmt::print("  {:.0f} flushes; longest stall {:.1f} ms; slowest host at {:.2f} of the mean\n",
             get_number("flush_count"), get_number("longest_stall_ms"),
             get_number("host_fairness"));
  for (const auto& [role, usage] : phase["usage"].items()) {
    fmt::print("  {:<10}{:>6.2f} cores; largest process {} MiB\n", role,
               usage["cpu_cores"].get<double>(),
               usage["max_resident_bytes"].get<uint64_t>() / mebibyte);
  }
  if (get_number("dropped_count") > 0) {
    fmt::print("  OVERLOAD: {:.0f} arrivals were dropped; the latencies are lower bounds\n",
               get_number("dropped_count"));
  }
  if (get_number("skipped_first_write_count") > 0) {
    fmt::print("  {:.0f} first writes were skipped: their disks have no unallocated extent\n",
               get_number("skipped_first_write_count"));
  }
}

}  // namespace

Json describe_interval(const std::string& phase_name, Duration end_time, Duration length,
                       const Statistics& statistics) {
  return {{"phase", phase_name},
          {"end_seconds", to_seconds(end_time)},
          {"seconds", to_seconds(length)},
          {"offered_rate", compute_rate(statistics.offered_count, length)},
          {"achieved_rate", compute_rate(statistics.completed_count, length)},
          {"batch_bytes_per_second", compute_rate(statistics.batch_bytes, length)},
          {"longest_stall_ms", to_milliseconds(statistics.find_longest_stall())},
          {"latency_ms", describe_latencies(statistics)}};
}

Json describe_phase(const Phase& phase) {
  const Statistics& statistics = phase.statistics;
  Json usage = Json::object();
  for (const auto& [role, total] : phase.usage) {
    usage[role] = {{"cpu_cores", total.cpu_cores},
                   {"max_resident_bytes", total.max_resident_bytes}};
  }
  return {
      {"name", phase.name},
      {"seconds", to_seconds(phase.length)},
      {"offered_rate", compute_rate(statistics.offered_count, phase.length - phase.drain_length)},
      {"achieved_rate", compute_rate(statistics.completed_count, phase.length)},
      {"read_bytes_per_second", compute_rate(statistics.read_bytes, phase.length)},
      {"written_bytes_per_second", compute_rate(statistics.written_bytes, phase.length)},
      {"completed_count", statistics.completed_count},
      {"flush_count", statistics.flush_count},
      {"dropped_count", statistics.dropped_count},
      {"skipped_first_write_count", statistics.skipped_first_write_count},
      {"longest_stall_ms", to_milliseconds(statistics.find_longest_stall())},
      {"host_fairness", compute_fairness(statistics)},
      {"completed_count_by_host", statistics.completed_count_by_host},
      {"latency_ms", describe_latencies(statistics)},
      {"usage", usage}};
}

Json describe_disk(const DiskMeasurement& measurement) {
  return {{"sync_latency_ms", describe_histogram(measurement.sync_latency)},
          {"bytes_per_second", measurement.bytes_per_second}};
}

Json describe_finding(const Finding& finding) {
  Json result = {{"value", finding.value}};
  if (finding.target) {
    result["target"] = *finding.target;
    result["is_met"] = finding.value <= *finding.target;
  }
  return result;
}

void print_progress(const Json& interval) {
  std::string line = fmt::format("{:6.1f} s  {:<10}", interval["end_seconds"].get<double>(),
                                 interval["phase"].get<std::string>());
  if (interval["offered_rate"] > 0 || interval["achieved_rate"] > 0) {
    const Json& latencies = interval["latency_ms"];
    line += fmt::format("{:9.0f} ops/s", interval["achieved_rate"].get<double>());
    if (latencies.contains("saved_write")) {
      line += fmt::format("  saved write p50 {:6.2f} ms, p99 {:7.2f} ms",
                          latencies["saved_write"]["p50"].get<double>(),
                          latencies["saved_write"]["p99"].get<double>());
    }
  }
  line += fmt::format("  longest stall {:7.1f} ms", interval["longest_stall_ms"].get<double>());
  if (interval["batch_bytes_per_second"] > 0) {
    line += fmt::format("  bulk transfer {:.0f} MB/s",
                        interval["batch_bytes_per_second"].get<double>() / 1e6);
  }
  fmt::print(stderr, "{}\n", line);
}

void print_report(const Json& report) {
  for (const Json& phase : report["phases"]) {
    print_phase(phase);
  }
  if (report.contains("disk")) {
    const Json& disk = report["disk"];
    fmt::print("\ndisk: synced 4 KiB write p50 {:.3f} ms, p99 {:.3f} ms; sequential {:.0f} MB/s\n",
               disk["sync_latency_ms"]["p50"].get<double>(),
               disk["sync_latency_ms"]["p99"].get<double>(),
               disk["bytes_per_second"].get<double>() / 1e6);
  }
  for (const auto& [name, finding] : report["findings"].items()) {
    fmt::print("{:<48}{:>16.1f}", name, finding["value"].get<double>());
    if (finding.contains("target")) {
      fmt::print("  target {:.0f}: {}", finding["target"].get<double>(),
                 finding["is_met"].get<bool>() ? "met" : "MISSED");
    }
    fmt::print("\n");
  }
}

}  // namespace fencevol::bench
