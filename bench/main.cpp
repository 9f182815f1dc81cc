// The command line of fencevol-bench.
#include <CLI/CLI.hpp>

#include "base/units.h"
#include "bench/metadata/metadata_load.h"
#include "bench/scenarios/fault_table.h"
#include "bench/scenarios/scenarios.h"
#include "bench/tool/disk_roofline.h"
#include "bench/tool/flood.h"
#include "bench/tool/relay.h"
#include "bench/tool/session.h"

namespace fencevol::bench {
namespace {

constexpr int check_failure_status = 1;
constexpr int setup_failure_status = 2;

const CLI::Range fraction_range(0.0, 1.0);
const CLI::Range count_range(1, 1'000'000);

template <class Integer>
void add_size_option(CLI::App& app, const char* name, Integer& size, const char* description) {
  const auto convert_to_bytes = [](std::string& text) -> std::string {
    const Result<uint64_t> bytes = parse_size(text);
    if (!bytes) {
      return bytes.error().message;
    }
    text = std::to_string(*bytes);
    return "";
  };
  app.add_option(name, size, description)
      ->transform(CLI::Validator(convert_to_bytes, ""))
      ->type_name("SIZE")
      ->default_str(format_size(size));
}

void add_seconds_option(CLI::App& app, const char* name, Duration& duration,
                        const char* description, double minimum = 0) {
  app.add_option_function<double>(
         name, [&duration](double seconds) { duration = Duration(std::llround(seconds * 1e9)); },
         description)
      ->check(CLI::Range(minimum, 1e7).description(""))
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", to_seconds(duration)));
}

void add_connection_options(CLI::App& app, SessionOptions& options) {
  // A later value replaces an earlier one, so that a script's defaults can be overridden.
  app.option_defaults()->always_capture_default()->take_last();
  app.add_option("--dir", options.directory, "Directory of a local cluster");
  app.add_option("--hosts", options.host_count, "Use only this many hosts (0: all)");
  app.add_option("--disk-prefix", options.disk_prefix,
                 "The disks are named bench-PREFIX.N; existing ones are overwritten")
      ->check([](const std::string& prefix) {
        return prefix.find_first_of("./") == std::string::npos ? "" : "contains '.' or '/'";
      });
  app.add_option("--state", options.state_path,
                 "File with the expected content (default: DIR/bench-PREFIX.state)");
  app.add_option("--threads", options.thread_count, "Load threads (0: automatic)")
      ->check(CLI::Range(0, 1024));
  add_seconds_option(app, "--stall-timeout", options.stall_timeout,
                     "A request that takes longer fails the run", 0.001);
  add_seconds_option(app, "--interval", options.interval, "Step of progress and timeline", 0.01);
}

void add_socket_option(CLI::App& app, SessionOptions& options) {
  app.add_option("--socket", options.socket_paths, "NBD sockets, one for each host")
      ->take_all()
      ->default_str("");
}

void add_machine_options(CLI::App& app, SessionOptions& options) {
  const auto add_list = [&app](const char* name, auto& values, const char* description) {
    return app.add_option(name, values, description)->take_all()->default_str("");
  };
  CLI::Option* steps = app.add_flag("--steps", options.reads_steps,
                                    "Read the steps of the load from the standard input");
  add_list("--remote-socket", options.remote_socket_paths,
           "Relayed sockets of another machine, to which the disks migrate");
  add_list("--lost-hosts", options.lost_host_indexes,
           "Indexes of the sockets whose hosts will fail")
      ->needs(steps);
  add_list("--pairs", options.pair_indexes, "The pair of each new disk, repeated as needed");
}

void add_measurement_options(CLI::App& app, SessionOptions& options) {
  add_seconds_option(app, "--warmup", options.warmup, "Load before the measurement");
  add_seconds_option(app, "--duration", options.duration, "Length of the measurement");
  app.add_option("--seed", options.seed, "Determines data, layout and arrivals (default: random)");
  app.add_option("--json", options.json_path, "Write the result and the timeline to this file");
}

void add_private_disk_options(CLI::App& app, Workload& workload) {
  app.add_option("--disks", workload.disk_count, "Private disks")->check(CLI::Range(0, 1'000'000));
  add_size_option(app, "--disk-size", workload.disk_size, "Size of each private disk");
  add_size_option(app, "--working-set", workload.working_set_size, "Prefilled data of all disks");
  add_size_option(app, "--region-size", workload.region_size, "Contiguous unit of the working set");
  add_size_option(app, "--min-size", workload.min_request_size, "Smallest request, and alignment");
  add_size_option(app, "--max-size", workload.max_request_size, "Largest request (log-uniform)");
  app.add_option("--busy-disks", workload.busy_disk_fraction, "Fraction of disks that are busy")
      ->check(fraction_range);
  app.add_option("--busy-traffic", workload.busy_traffic_fraction, "Their fraction of the traffic")
      ->check(fraction_range);
  app.add_option("--zipf", workload.zipf_exponent, "Skew over the regions of a disk")
      ->check(CLI::Range(0.0, 10.0));
  app.add_flag("--sequential", workload.is_sequential, "Read and write each disk in order");
  add_size_option(app, "--misalignment", workload.misalignment, "Added to each request's offset");
  app.add_option("--append-fraction", workload.append_fraction,
                 "Writes that append a record of 1 to 7 sectors to a circular log")
      ->check(fraction_range);
}

void add_traffic_options(CLI::App& app, Workload& workload) {
  const CLI::Range rate_range(0.0, 1e8);
  app.add_option("--rate", workload.rate, "Offered load in 4 KiB per second (0: closed loop)")
      ->check(rate_range);
  add_seconds_option(app, "--poll-time", workload.poll_time,
                     "A thread polls instead of sleeping if its next arrival is this near");
  app.add_option("--max-queued", workload.max_queued_count,
                 "Arrivals that wait in one thread; further ones are dropped and counted");
  app.add_option("--depth", workload.depth, "Queue depth of each client in a closed loop")
      ->check(CLI::Range(1, 4096));
  app.add_option("--write-fraction", workload.write_fraction, "Of reads and writes")
      ->check(fraction_range);
  app.add_option("--writes-per-flush", workload.writes_per_flush, "For each client (0: no flush)");
  app.add_option("--fua-fraction", workload.fua_fraction, "Private writes with FUA and no flush")
      ->check(fraction_range);
  app.add_flag("--only-first-writes", workload.has_only_first_writes,
               "In a closed loop, each write goes to an unallocated extent");
  app.add_option("--first-write-rate", workload.first_write_rate,
                 "Writes to unallocated extents per second")
      ->check(rate_range);
  app.add_option("--migration-rate", workload.migration_rate, "Live migrations per second")
      ->check(rate_range);
  add_seconds_option(app, "--evacuate-after", workload.evacuate_after,
                     "Migrate all private disks of the first host at once (0: never)");
  add_size_option(app, "--evacuation-dirty-size", workload.evacuation_dirty_size,
                  "Each of them first writes this much without a flush");
  app.add_option("--burst-factor", workload.burst_factor, "Multiplies the rates during a burst")
      ->check(CLI::Range(0.01, 100.0));
  add_seconds_option(app, "--burst-period", workload.burst_period, "From burst to burst");
  add_seconds_option(app, "--burst-length", workload.burst_length, "Length of a burst");
}

void add_shared_disk_options(CLI::App& app, Workload& workload) {
  app.add_option("--shared-fraction", workload.shared_fraction, "Traffic to the shared disk")
      ->check(fraction_range);
  app.add_option("--shared-clients", workload.shared_client_count,
                 "Its clients, distributed over the hosts (0: one on each)")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--shared-blocks", workload.shared_block_count, "Its adjacent hot blocks")
      ->check(count_range);
  add_size_option(app, "--shared-block-size", workload.shared_block_size, "4K, or 512 for sectors");
  app.add_flag("--partitioned", workload.is_partitioned, "Client N uses only hot block N");
  add_seconds_option(app, "--hot-spot-period", workload.hot_spot_period,
                     "Move the hot blocks this often (0: never)");
  add_seconds_option(app, "--quiet-after", workload.quiet_after,
                     "From then on only its first client continues (0: never)");
}

void add_workload_options(CLI::App& app, Workload& workload) {
  add_private_disk_options(app, workload);
  add_traffic_options(app, workload);
  add_shared_disk_options(app, workload);
}

Workload check_workload(const Workload& workload) {
  if (const Status status = validate_workload(workload); !status) {
    throw SetupError("{}", status.error().message);
  }
  return workload;
}

// The values that one subcommand parses. Its callback owns them.
struct Arguments {
  SessionOptions session;
  Workload workload;
  ScenarioOptions scenario;
  FloodOptions flood;
  uint32_t share_count = 1;
  uint32_t share_index = 0;
  uint32_t scale_divisor = 1;
};

void add_run_command(CLI::App& parent, const std::string& name, const WorkloadPreset& preset) {
  auto arguments = std::make_shared<Arguments>(
      Arguments{.session = {.name = name, .disk_prefix = name}, .workload = preset.workload});
  SessionOptions& options = arguments->session;
  CLI::App& app = *parent.add_subcommand(name, preset.description);
  add_connection_options(app, options);
  add_socket_option(app, options);
  add_machine_options(app, options);
  app.add_option("--config", options.config_path,
                 "With --socket: create and attach the disks in this fencevol cluster");
  app.add_option("--probe-dir", options.probe_directory,
                 "Measure the disk under this directory (default: DIR)");
  app.add_option("--shares", arguments->share_count, "Divide disks and rates by this number")
      ->check(count_range);
  app.add_option("--scale", arguments->scale_divisor, "The same, but under the usual disk names")
      ->check(count_range);
  app.add_option("--share-index", arguments->share_index, "The share that this generator runs");
  app.add_flag("--reboot", arguments->workload.should_reboot,
               "After the warm-up, restart all private clients at once on other hosts");
  app.add_flag("--plain-names", options.uses_plain_names, "Do not attach the private disks");
  app.add_flag("--read-back", options.should_read_back, "Read every written block at the end");
  add_measurement_options(app, options);
  add_workload_options(app, arguments->workload);
  app.callback([arguments] {
    if (arguments->share_index >= arguments->share_count) {
      throw SetupError("--share-index {} is not below --shares {}", arguments->share_index,
                       arguments->share_count);
    }
    if (arguments->share_count > 1) {
      arguments->session.disk_prefix += fmt::format("-{}", arguments->share_index);
    }
    const Workload scaled = divide_workload(arguments->workload, arguments->scale_divisor);
    run_workload(arguments->session,
                 check_workload(divide_workload(scaled, arguments->share_count)));
  });
}

void add_verify_command(CLI::App& parent) {
  auto options = std::make_shared<SessionOptions>(SessionOptions{.disk_prefix = "fleet"});
  CLI::App& app = *parent.add_subcommand("verify", "Read back everything that a run has written");
  add_connection_options(app, *options);
  add_socket_option(app, *options);
  app.add_option("--disk", options->verified_disk_names, "Only these disks")
      ->take_all()
      ->default_str("");
  app.callback([options] { verify_saved_state(*options); });
}

void add_scenario_command(CLI::App& parent, const ScenarioDefinition& definition) {
  auto arguments = std::make_shared<Arguments>(Arguments{
      .session = {.name = definition.name, .disk_prefix = definition.workload_name, .duration = 5s},
      .workload = get_workload_presets().at(definition.workload_name).workload});
  ScenarioOptions& options = arguments->scenario;
  CLI::App& app = *parent.add_subcommand(definition.name, definition.description);
  add_connection_options(app, arguments->session);
  app.get_option("--dir")->required()->description(
      "A running local cluster; if there is none, one is created, and stopped at the end");
  add_measurement_options(app, arguments->session);
  app.get_option("--duration")->description("Load before the fault, and after the recovery");
  add_size_option(app, "--store-size", options.store_size, "Of a new cluster");
  app.add_option("--set", options.settings, "[NODE:]KEY=VALUE for a new cluster")
      ->take_all()
      ->default_str("");
  app.add_option("--locks", options.lock_count, "Lock records of the lost host")
      ->check(count_range);
  app.add_option("--transactions", options.transaction_count,
                 "Its journal transactions that are not written in place");
  add_size_option(app, "--dirty-size", options.dirty_size, "Dirty data of the paused host");
  add_seconds_option(app, "--pause", options.pause_length, "Length of the host's pause");
  add_size_option(app, "--backlog", options.backlog_size, "Writes that one target lacks");
  add_seconds_option(app, "--outage", options.outage_length, "Until a failed node returns");
  add_seconds_option(app, "--timeout", options.timeout, "For each expected change of state");
  app.add_option("--faults", options.fault_names, "Of fault-table: only these (default: all)")
      ->take_all()
      ->delimiter(',')
      ->check(CLI::IsMember(list_fault_names()))
      ->default_str("");
  app.add_option("--scale", arguments->scale_divisor, "Divide disks, rates and locks by this")
      ->check(count_range);
  add_workload_options(app, arguments->workload);
  app.callback([arguments, &definition] {
    arguments->scenario.lock_count =
        divide_round_up(arguments->scenario.lock_count, arguments->scale_divisor);
    run_scenario(definition, arguments->session,
                 check_workload(divide_workload(arguments->workload, arguments->scale_divisor)),
                 arguments->scenario);
  });
}

void add_flood_command(CLI::App& parent) {
  auto arguments = std::make_shared<Arguments>(Arguments{
      .session = {.name = "flood", .host_count = 1, .disk_prefix = "flood", .duration = 10s},
      .workload = make_neighbour_workload()});
  FloodOptions& options = arguments->flood;
  CLI::App& app = *parent.add_subcommand(
      "flood", "Measure a host's disks while another of its disks writes as fast as it can");
  add_connection_options(app, arguments->session);
  app.get_option("--dir")->required();
  add_measurement_options(app, arguments->session);
  app.get_option("--duration")->description("Load before the flood, and during it");
  add_size_option(app, "--flood-disk-size", options.disk_size, "The flood overwrites all of it");
  add_size_option(app, "--flood-request-size", options.request_size, "A multiple of 4K");
  app.add_option("--flood-depth", options.depth, "The flood's queue depth")
      ->check(CLI::Range(1, 4096));
  app.add_option("--flood-writes-per-flush", options.writes_per_flush, "0: no flush");
  add_workload_options(app, arguments->workload);
  app.callback([arguments, &options] {
    if (options.request_size == 0 || options.request_size % bytes_per_block != 0 ||
        options.request_size > std::min(options.disk_size, 32 * mebibyte)) {
      throw SetupError(
          "--flood-request-size {} must be a positive multiple of 4096, and at most 32M and "
          "--flood-disk-size {}",
          options.request_size, options.disk_size);
    }
    run_flood(arguments->session, check_workload(arguments->workload),
              make_flood_workload(options));
  });
}

void add_metadata_command(CLI::App& parent) {
  auto options = std::make_shared<MetadataOptions>();
  CLI::App& app = *parent.add_subcommand(
      "metadata", "All hosts allocate, discard, and create and delete disks at once");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", options->directory, "Directory of a local cluster")->required();
  app.add_option("--hosts", options->host_count, "Use only this many hosts (0: all)");
  app.add_option("--fill", options->fill_fraction, "Fraction of the volume to allocate first")
      ->check(fraction_range);
  app.add_option("--extents", options->extent_count, "Extents that each host allocates")
      ->check(count_range);
  app.add_option("--disks", options->disk_count, "Disks that each host creates and deletes")
      ->check(count_range);
  app.add_option("--json", options->json_path, "Write the result to this file");
  app.callback([options] { run_metadata_load(*options); });
}

void add_disk_command(CLI::App& parent) {
  auto options = std::make_shared<DiskRooflineOptions>();
  CLI::App& app = *parent.add_subcommand(
      "disk", "Measure the sustained rate of a disk, and the least latency of logs on it");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", options->directory, "A directory on the disk")->required();
  add_size_option(app, "--size", options->file_size, "Of the test file; that of all stores");
  app.add_option("--logs", options->log_count, "Concurrent logs")->check(CLI::Range(1, 64));
  app.add_option("--rates", options->rates, "Offered MB/s of all logs together")
      ->delimiter(',')
      ->check(CLI::Range(1, 1000000));
  add_seconds_option(app, "--duration", options->duration, "Of each measurement", 1);
  app.callback([options] { measure_disk_roofline(*options); });
}

void add_relay_command(CLI::App& parent) {
  auto options = std::make_shared<RelayOptions>();
  CLI::App& app = *parent.add_subcommand("relay", "Relay NBD sockets between machines");
  app.add_option("--key-file", options->key_file, "The cluster key")->required();
  CLI::Option* address = app.add_option("--address", options->address, "HOST:PORT of this relay");
  app.add_option("--socket", options->socket_paths, "Sockets that other relays can reach")
      ->needs(address);
  app.add_option("--forward", options->forwards,
                 "A new socket, the address of another relay, and the index of its --socket");
  app.callback([options] { run_relay(*options); });
}

int run_command_line(int argument_count, char** argument_values) {
  CLI::App app("An NBD load generator that verifies every read", "fencevol-bench");
  app.require_subcommand(1);
  CLI::App& run = *app.add_subcommand("run", "Run a workload")->require_subcommand(1);
  for (const auto& [name, preset] : get_workload_presets()) {
    add_run_command(run, name, preset);
  }
  add_verify_command(app);
  add_flood_command(app);
  add_metadata_command(app);
  add_disk_command(app);
  add_relay_command(app);
  CLI::App& scenario =
      *app.add_subcommand("scenario", "Inject a fault under fleet load")->require_subcommand(1);
  for (const ScenarioDefinition& definition : get_scenarios()) {
    add_scenario_command(scenario, definition);
  }
  try {
    app.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : setup_failure_status;
  }
  fmt::print("PASSED: no wrong answer, no I/O error\n");
  return 0;
}

int report_error(const char* prefix, const std::exception& error, int exit_status) {
  std::fflush(stdout);
  std::fprintf(stderr, "%s: %s\n", prefix, error.what());
  return exit_status;
}

}  // namespace
}  // namespace fencevol::bench

int main(int argument_count, char** argument_values) {
  using namespace fencevol::bench;
  try {
    fencevol::raise_resource_limits();
    install_interrupt_handlers();
    return run_command_line(argument_count, argument_values);
  } catch (const CheckError& error) {
    return report_error("FAILED", error, check_failure_status);
  } catch (const std::exception& error) {
    return report_error("error", error, setup_failure_status);
  }
}
