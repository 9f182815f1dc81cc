#include "bench/tool/flood.h"

namespace fencevol::bench {
namespace {

// The flood has a session, and so a thread, of its own: generating its data must not delay the
// neighbours' arrivals.
SessionOptions make_flood_session_options(const SessionOptions& options) {
  return {.socket_paths = {options.socket_paths.front()},
          .config_path = options.config_path,
          .disk_prefix = options.disk_prefix + "-writer",
          .seed = options.seed,
          .thread_count = 1,
          .stall_timeout = options.stall_timeout};
}

void add_latency_findings(Session& session, const Phase& phase) {
  const auto add_p99 = [&](std::string_view name, const Histogram& histogram) {
    session.add_finding({fmt::format("{}_{}_p99_ms", phase.name, name),
                         to_milliseconds(histogram.compute_percentile(99))});
  };
  add_p99("saved_write", phase.statistics.merge_saved_writes());
  add_p99("read", phase.statistics.get_histogram(LatencyClass::read));
}

}  // namespace

Workload make_neighbour_workload() {
  constexpr uint32_t fleet_host_count = 64;
  return divide_workload({.shared_fraction = 0, .migration_rate = 0}, fleet_host_count);
}

Workload make_flood_workload(const FloodOptions& options) {
  return {.disk_count = 1,
          .disk_size = options.disk_size,
          .working_set_size = options.disk_size,
          .region_size = options.request_size,
          .min_request_size = options.request_size,
          .max_request_size = options.request_size,
          .zipf_exponent = 0,
          .rate = 0,
          .depth = options.depth,
          .write_fraction = 1,
          .writes_per_flush = options.writes_per_flush,
          .shared_fraction = 0,
          .first_write_rate = 0,
          .migration_rate = 0};
}

void run_flood(const SessionOptions& options, const Workload& neighbours, const Workload& flood) {
  Session session(resolve_options(options, neighbours), neighbours);
  Session flood_session(make_flood_session_options(session.get_options()), flood);
  Fleet& flood_fleet = flood_session.get_fleet();
  Recorder& recorder = session.get_recorder();
  session.run_script([&] {
    flood_fleet.open_disks();
    session.start_load_and_warm_up();
    recorder.begin_phase("alone", true);
    session.get_fleet().wait_for_duration(options.duration);
    add_latency_findings(session, recorder.end_phase());

    recorder.begin_phase("flood", true);
    flood_fleet.start_load();
    session.get_fleet().wait_for_duration(options.duration);
    const uint64_t written_bytes = flood_fleet.take_statistics().written_bytes;
    const Phase phase = recorder.end_phase();
    add_latency_findings(session, phase);
    session.add_finding({"flood_megabytes_per_second",
                         static_cast<double>(written_bytes) / 1e6 / to_seconds(phase.length)});

    recorder.begin_phase("read-back", false);
    flood_fleet.stop_load();
    flood_fleet.flush_disks();
    flood_fleet.read_back_disks();
    session.finish_load();
  });
}

}  // namespace fencevol::bench
