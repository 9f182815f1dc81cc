#include "shard_fixture.h"

namespace fencevol {
namespace {

using ProbeFailover = ShardFixture;

// I7. Both primaries number their probes from the same value.
TEST_F(ProbeFailover, AnAnswerToAnEarlierPrimaryCompletesNoProbe) {
  start_cluster();
  const AdvisoryResource resource{.lock_namespace = AdvisoryNamespace::open_disk, .disk_id = 1};
  ASSERT_TRUE(wait_for_result(start_operation<bool>([&](auto done) {
    hosts[0].volume->acquire_advisory_lock({.resource = resource, .mode = LockMode::shared}, true,
                                           done);
  })));
  std::vector<Callback<>> answers;
  hosts[0].volume->set_probe_handler(
      [&](const AdvisoryResource&, Callback<> answer) { answers.push_back(std::move(answer)); });
  const auto probe =
      start_operation([&](auto done) { hosts[1].volume->probe_holders(resource, done); });
  ASSERT_TRUE(simulator.run_until([&] { return answers.size() == 1; }));
  restart_primary(metadata_shard, true);
  ASSERT_TRUE(simulator.run_until([&] { return answers.size() == 2; }));

  answers[0]();
  simulator.run_for(1s);
  EXPECT_FALSE(*probe);
  answers[1]();
  wait_for_result(probe);
}

using SlowProbe = ShardFixture;

TEST_F(SlowProbe, MakesItsHostAwaitedButNotUnresponsive) {
  start_cluster();
  const AdvisoryResource resource{.lock_namespace = AdvisoryNamespace::open_disk, .disk_id = 1};
  ASSERT_TRUE(wait_for_result(start_operation<bool>([&](auto done) {
    hosts[0].volume->acquire_advisory_lock({.resource = resource, .mode = LockMode::shared}, true,
                                           done);
  })));
  Callback<> answer;
  hosts[0].volume->set_probe_handler(
      [&](const AdvisoryResource&, Callback<> done) { answer = std::move(done); });
  const auto probe =
      start_operation([&](auto done) { hosts[1].volume->probe_holders(resource, done); });
  simulator.run_for(5s);
  const FencingReport& report = logs[to_integer(metadata_shard)]->report;
  EXPECT_EQ(report.awaited_hosts.size(), 1U);
  EXPECT_TRUE(report.unresponsive_hosts.empty());
  answer();
  wait_for_result(probe);
}

}  // namespace
}  // namespace fencevol
