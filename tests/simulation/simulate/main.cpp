// Runs one seed with a full report, or a range of seeds with a line for each failure.
#include <CLI/CLI.hpp>

#include <malloc.h>

#include <thread>

#include "simulation/seed_run.h"
#include "simulation/simulate/worker_pool.h"
#include "simulation/simulator/log_sink.h"

namespace fencevol {
namespace {

struct Arguments {
  PoolOptions pool{.worker_count = std::thread::hardware_concurrency()};
  RunOptions run;
  uint64_t max_failure_count = 50;
  std::string log_level = "off";
  bool checks_determinism = false;
  bool prints_coverage = false;
};

struct Coverage {
  uint64_t total = 0;
  uint64_t seed_count = 0;
};

RunResult run_checked_seed(uint64_t seed, const Arguments& arguments) {
  RunResult result = run_seed(seed, arguments.run);
  if (arguments.checks_determinism &&
      run_seed(seed, arguments.run).trace_hash != result.trace_hash) {
    result.violation = {"determinism", "a second run has a different trace hash"};
  }
  return result;
}

void add_coverage(std::map<std::string, Coverage>& coverage,
                  const std::map<std::string, uint64_t>& counters) {
  for (const auto& [name, value] : counters) {
    coverage[name].total += value;
    coverage[name].seed_count += value > 0 ? 1 : 0;
  }
}

void print_coverage(const std::map<std::string, Coverage>& coverage) {
  fmt::print("{:<56} {:>14} {:>8}\n", "counter", "total", "seeds");
  for (const auto& [name, entry] : coverage) {
    fmt::print("{:<56} {:>14} {:>8}\n", name, entry.total, entry.seed_count);
  }
}

// Both return whether every seed passed.

bool run_single_seed(const Arguments& arguments, std::map<std::string, Coverage>& coverage) {
  const RunResult result = run_checked_seed(arguments.pool.first_seed, arguments);
  fmt::print("{}", format_report(arguments.pool.first_seed, result));
  add_coverage(coverage, result.counters);
  return !result.violation;
}

bool run_seed_range(const Arguments& arguments, std::map<std::string, Coverage>& coverage) {
  const auto start_time = std::chrono::steady_clock::now();
  uint64_t finished_count = 0;
  uint64_t failure_count = 0;
  const auto run_one = [&](uint64_t seed) {
    RunResult result = run_checked_seed(seed, arguments);
    const std::optional<Violation>& violation = result.violation;
    return SeedOutcome{seed, violation ? violation->promise + ": " + violation->message : "",
                       std::move(result.counters)};
  };
  run_worker_pool(arguments.pool, run_one, [&](const SeedOutcome& outcome) {
    add_coverage(coverage, outcome.counters);
    if (!outcome.failure.empty()) {
      ++failure_count;
      fmt::print("seed {} FAILED {}\n", outcome.seed, outcome.failure);
    }
    if (++finished_count % 10'000 == 0) {
      fmt::print("{} seeds finished\n", finished_count);
    }
    std::fflush(stdout);
    return failure_count < arguments.max_failure_count;
  });
  fmt::print("{} seeds, {} failed, {:.1f} s\n", finished_count, failure_count,
             (std::chrono::steady_clock::now() - start_time) / 1.0s);
  return failure_count == 0;
}

int run_program(int argument_count, char** argument_values) {
  Arguments arguments;
  unsigned fault_seconds = 30;
  const std::map<std::string, FaultProfile> profiles{{"none", FaultProfile::none},
                                                     {"sequential", FaultProfile::sequential},
                                                     {"concurrent", FaultProfile::concurrent},
                                                     {"old-disks", FaultProfile::old_disks},
                                                     {"overrides", FaultProfile::overrides}};
  std::string profile;
  CLI::App app("Runs fencevol clusters with random faults in the simulator.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", arguments.pool.first_seed, "The seed, or the first seed of a range");
  app.add_option("--count", arguments.pool.seed_count, "Number of seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", arguments.pool.worker_count, "Worker processes")
      ->check(CLI::PositiveNumber);
  app.add_option("--faults", profile, "Fault profile; by default the seed chooses it")
      ->check(CLI::IsMember(profiles));
  app.add_flag("--operator", arguments.run.has_operator,
               "Run the random operator on several pairs instead of the workload");
  app.add_option("--duration", fault_seconds, "Simulated seconds of faults");
  app.add_option("--max-failures", arguments.max_failure_count, "Stop a range after this many");
  app.add_option("--seed-timeout", arguments.pool.seed_timeout_seconds,
                 "CPU seconds after which a seed of a range fails");
  app.add_option("--log", arguments.log_level, "Log level for a single seed")
      ->check(CLI::IsMember({"debug", "info", "warning", "error", "off"}));
  app.add_flag("--check-determinism", arguments.checks_determinism,
               "Run each seed twice and compare the trace hashes");
  app.add_flag("--coverage", arguments.prints_coverage, "Print how often each counted path ran");
  CLI11_PARSE(app, argument_count, argument_values);
  arguments.run.fault_duration = fault_seconds * 1s;
  if (!profile.empty()) {
    arguments.run.profile = profiles.at(profile);
  }

  // Page faults are expensive, so each seed reuses the memory of the previous one.
  mallopt(M_MMAP_THRESHOLD, 32 * mebibyte);
  mallopt(M_TRIM_THRESHOLD, 1 * gibibyte);
  set_simulator_log_level(arguments.pool.seed_count == 1 ? arguments.log_level : "off");
  std::map<std::string, Coverage> coverage;
  const bool has_passed = arguments.pool.seed_count == 1 ? run_single_seed(arguments, coverage)
                                                         : run_seed_range(arguments, coverage);
  if (arguments.prints_coverage) {
    print_coverage(coverage);
  }
  return has_passed ? 0 : 1;
}

}  // namespace
}  // namespace fencevol

int main(int argument_count, char** argument_values) {
  try {
    return fencevol::run_program(argument_count, argument_values);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "simulate: %s\n", error.what());
    return 2;
  }
}
