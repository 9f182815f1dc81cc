// The result of a run as JSON, and its rendering as text; see docs/reference/benchmarks.md.
#pragma once

#include "bench/tool/disk_probe.h"
#include "bench/tool/recorder.h"

namespace fencevol::bench {

// One measurement of a scenario. A missed target is reported, and does not fail the run.
struct Finding {
  std::string name;
  double value = 0;
  std::optional<double> target;  // An upper limit.
};

inline double to_milliseconds(Duration duration) {
  return to_seconds(duration) * 1e3;
}

Json describe_interval(const std::string& phase_name, Duration end_time, Duration length,
                       const Statistics& statistics);
Json describe_phase(const Phase& phase);
Json describe_disk(const DiskMeasurement& measurement);
Json describe_finding(const Finding& finding);

// Prints one line for a result of describe_interval() to standard error.
void print_progress(const Json& interval);
// Prints the "phases", "disk" and "findings" of `report` to standard output.
void print_report(const Json& report);

}  // namespace fencevol::bench
