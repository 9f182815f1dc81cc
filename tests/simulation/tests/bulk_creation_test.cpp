// K833: the creations in one pair hold one lock in turn, so each must not wait for each disk.
#include "host/host_admin.h"
#include "known_bugs/known_bug.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

using BulkCreation = Scenario;

TEST_F(BulkCreation, TakesLessThanOneRoundTripForEachDisk) {
  constexpr Duration round_trip = 4ms;
  constexpr int disk_count = 320;
  for (const ClusterNode* host : cluster.get_nodes(Role::host)) {
    for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
      network.get_link(host->machine, target->machine).conditions = {round_trip, round_trip};
    }
  }
  CreateDisksRequest request{.size = mebibyte};
  for (int index = 0; index < disk_count; ++index) {
    request.names.push_back(fmt::format("bulk-{}", index));
  }
  const Duration start_time = simulator.get_time();
  ASSERT_TRUE(simulator.run_task(call_host(cluster.get_controller_loop(),
                                           cluster.get_config().hosts[0].address, request, 60s)));
  const auto round_trip_count = (simulator.get_time() - start_time) / round_trip;
  expect_bug("K833", round_trip_count >= disk_count,
             fmt::format("{} disks took {} round trips", disk_count, round_trip_count));
}

}  // namespace
}  // namespace fencevol
