#include "bench/tool/stepped_load.h"

#include <iostream>
#include <sstream>

namespace fencevol::bench {
namespace {

void print_answer(const Json& answer) {
  fmt::print("{}\n", answer.dump());
  std::fflush(stdout);
}

// Returns the answer to `line`.
Json run_step(Session& session, const std::string& line) {
  Fleet& fleet = session.get_fleet();
  std::istringstream words(line);
  std::string verb;
  double rate_factor = 0;
  double seconds = 0;
  words >> verb;
  if (verb == "load" && words >> rate_factor >> seconds && rate_factor > 0) {
    session.get_recorder().begin_phase("measure", true);
    fleet.set_rate_factor(rate_factor);
    fleet.wait_for_duration(Duration(std::llround(seconds * 1e9)));
    const Phase phase = session.get_recorder().end_phase();
    session.get_recorder().begin_phase("wait", false);
    return describe_phase(phase);
  }
  const TimePoint start_time = fleet.get_time();
  if (verb == "drain") {
    fleet.stop_load();
  } else if (verb == "expect-loss") {
    fleet.begin_host_loss();
  } else if (verb == "restart-clients") {
    std::vector<Fleet::PendingCount> restarts;
    for (const uint32_t host_index : session.get_options().lost_host_indexes) {
      restarts.push_back(fleet.restart_clients(host_index));
    }
    for (const Fleet::PendingCount& pending : restarts) {
      fleet.wait_for_clients(pending);
    }
  } else {
    throw SetupError(
        "input line `{}` is none of `load FACTOR SECONDS`, `drain`, `expect-loss` and "
        "`restart-clients`",
        line);
  }
  return {{"seconds", to_seconds(fleet.get_time() - start_time)}};
}

}  // namespace

void run_input_steps(Session& session) {
  for (const uint32_t host_index : session.get_options().lost_host_indexes) {
    session.get_fleet().expect_host_loss(host_index);
  }
  session.get_recorder().begin_phase("wait", false);
  print_answer({{"seconds", to_seconds(session.get_recorder().get_elapsed_time())}});
  for (std::string line; std::getline(std::cin, line);) {
    print_answer(run_step(session, line));
  }
  session.finish_load();
}

}  // namespace fencevol::bench
