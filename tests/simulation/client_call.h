// Lets a task of the controller use an NbdClient of another process.
#pragma once

#include "simulation/cluster.h"

namespace fencevol {

// Calls `start` in `process`, which owns `client`. The result is unanswered if that process ends,
// or at the timeout.
inline Task<NbdReply> run_in_client_process(SimulatedCluster& cluster, SimulatedProcess& process,
                                            NbdClient& client,
                                            Callback<NbdClient&, Callback<NbdReply>> start,
                                            Duration timeout = Duration::max(),
                                            Duration max_poll_interval = 50ms) {
  const auto result = std::make_shared<std::optional<NbdReply>>();
  if (process.is_alive()) {
    process.get_main_loop().post([&client, result, start = std::move(start)]() mutable {
      start(client, [result](NbdReply reply) { *result = std::move(reply); });
    });
  }
  const Duration start_time = cluster.get_time();
  for (Duration interval = 100us;
       !*result && process.is_alive() && cluster.get_time() - start_time < timeout;
       interval = std::min(2 * interval, max_poll_interval)) {
    co_await cluster.sleep(interval);
  }
  co_return result->value_or(NbdReply{});
}

}  // namespace fencevol
