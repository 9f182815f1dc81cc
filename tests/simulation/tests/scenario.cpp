#include "simulation/tests/scenario.h"

#include "simulation/final_checks.h"
#include "simulation/seed_run.h"

namespace fencevol {
namespace {

constexpr uint64_t seed = 1;

ClusterConfig make_scenario_config(uint64_t store_size, size_t host_count) {
  ClusterConfig config = make_cluster_config(3, 2, host_count);
  for (NodeConfig& target : config.targets) {
    target.settings.target.store_size = store_size;
  }
  for (NodeConfig& host : config.hosts) {
    host.settings.host = {
        .cache_size = 16 * mebibyte, .dirty_limit = 8 * mebibyte, .dirty_timeout = 1h};
  }
  return config;
}

}  // namespace

Scenario::Scenario(uint64_t store_size, size_t host_count)
    : cluster(seed, make_scenario_config(store_size, host_count)) {}

void Scenario::SetUp() {
  wait_until_healthy();
  disk = simulator.run_task(cluster.create_disk(0, 4 * gibibyte, 10s));
  ASSERT_TRUE(history.disks[disk].is_created());
}

void Scenario::TearDown() {
  if (!HasFailure()) {
    wait_until_healthy();
    for (const auto check : {check_metadata, compare_replicas}) {
      const Status status = simulator.run_task(check(cluster));
      EXPECT_TRUE(status) << status.error().message;
    }
  }
  const std::optional<Violation> violation = cluster.find_violation();
  EXPECT_FALSE(violation) << format_report(seed, {violation});
}

size_t Scenario::get_host_id(size_t host) {
  const std::vector<HostEntry>& hosts = cluster.get_observer().get_view().hosts;
  return std::ranges::find(hosts, get_host(host).get_name(), &HostEntry::name) - hosts.begin();
}

void Scenario::wait_until_healthy() {
  const Status status = simulator.run_task(cluster.wait_until_healthy(30s));
  ASSERT_TRUE(status) << status.error().message;
}

void Scenario::allow_fence(size_t host) {
  history.hosts[host].disruptions.push_back({simulator.get_time(), simulator.get_time()});
}

size_t Scenario::count_fences() const {
  return std::ranges::count_if(history.epochs, &EpochRecord::is_fenced);
}

Client& Scenario::open_client(size_t host) {
  Client& client = cluster.start_client(host, disk);
  EXPECT_EQ(simulator.run_task(client.open_disk()), Outcome::success);
  return client;
}

Scenario::PendingRequest Scenario::send_request(Client& client, OperationKind kind, CellRange cells,
                                                bool is_fua) {
  auto request = std::make_shared<std::optional<Outcome>>();
  client.get_tasks().spawn(client.execute_request(kind, cells, is_fua),
                           [request](Outcome outcome) { *request = outcome; });
  return request;
}

Outcome Scenario::wait_for_answer(const PendingRequest& request) {
  return simulator.run_until([&] { return request->has_value(); }) ? **request
                                                                   : Outcome::unanswered;
}

Outcome Scenario::run_request(Client& client, OperationKind kind, CellRange cells) {
  return wait_for_answer(send_request(client, kind, cells));
}

CellValue Scenario::write_blocks(Client& client, uint64_t first_block, uint64_t block_count) {
  EXPECT_EQ(
      run_request(client, OperationKind::write, CellRange::make_blocks(first_block, block_count)),
      Outcome::success);
  return get_last_value();
}

CellValue Scenario::save_blocks(Client& client, uint64_t first_block, uint64_t block_count) {
  const CellValue value = write_blocks(client, first_block, block_count);
  EXPECT_EQ(run_request(client, OperationKind::flush), Outcome::success);
  return value;
}

CellValue Scenario::read_block(Client& client, uint64_t block) {
  EXPECT_EQ(run_request(client, OperationKind::read, CellRange::make_blocks(block)),
            Outcome::success);
  const std::vector<CellValue>& values = history.operations.back().values;
  return values.empty() ? corrupt_value : values.front();
}

}  // namespace fencevol
