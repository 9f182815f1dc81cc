// A disk moves from pair to pair while a VM writes and verifies it, with and without random faults.
// FENCEVOL_MOVE_SEED_COUNT sets the number of seeds.
#include <fmt/ranges.h>

#include "host/host_admin.h"
#include "monitor/monitor_admin.h"
#include "runtime/loop/concurrency.h"
#include "simulation/application_client.h"
#include "simulation/client_call.h"
#include "simulation/faults.h"
#include "simulation/simulator/environment.h"
#include "simulation/tests/pair_scenario.h"

namespace fencevol {
namespace {

using Fault = Task<> (*)(FaultContext&);

constexpr size_t queue_depth = 4;
constexpr size_t slot_count = 32;
constexpr uint32_t slot_size = 48 * kibibyte;  // Some slots cross an extent's end.
constexpr uint64_t slot_spacing = 250 * kibibyte;
const std::string disk_name = "vm";

// Each 8 bytes of a slot have the value of its last write. A trim writes zero.
struct Slot {
  std::set<uint64_t> current_values{0};  // For the running VM. Several after an unanswered write.
  std::set<uint64_t> saved_values{0};    // For the next VM.
};

class MoveScenario : public testing::WithParamInterface<uint64_t>, public PairScenario {
 protected:
  MoveScenario() : PairScenario(GetParam()) {}

  ~MoveScenario() override {
    tasks.cancel_all();
    for (ClusterNode& node : cluster.get_all_nodes()) {
      node.machine.destroy_process_objects();
    }
  }

  void SetUp() override {
    create_disk();
    tasks.spawn(run_vms());
    tasks.spawn(run_moves());
  }

  void create_disk() {
    PairScenario::SetUp();
    const CreateDisksRequest creation{
        {disk_name}, slot_count * slot_spacing, DiskPolicy::single_writer};
    ASSERT_TRUE(simulator.run_task(send_request(0, creation)));
  }

  template <class Request>
  Task<Result<typename Request::Response>> send_request(size_t host, Request request,
                                                        std::optional<PairIndex> pair = {}) {
    return call_host(cluster.get_controller_loop(), cluster.get_config().hosts[host].address,
                     std::move(request), 15s, pair);
  }

  Task<NbdReply> call_client(Callback<NbdClient&, Callback<NbdReply>> start) {
    return run_in_client_process(cluster, *process, *client, std::move(start));
  }

  // The last fault can take minutes, which would be slow to simulate at the full rate.
  Duration get_max_interval() const { return cluster.get_time() < 20s ? 20ms : 1s; }

  Task<bool> start_vm() {
    workload.vm_host = random.draw_index(host_count);
    SimulatedMachine& machine = cluster.get_node(Role::host, *workload.vm_host).machine;
    if (!machine.has_power()) {
      co_return false;
    }
    ++vm_count;
    process = &machine.start_process("vm");
    client = &process->create_object<NbdClient>(process->get_main_loop(), [] {});
    socket_path = cluster.get_config().hosts[*workload.vm_host].nbd_socket;
    export_name = disk_name;
    for (Slot& slot : slots) {
      slot.current_values = slot.saved_values;
    }
    if (!has_token) {
      co_return true;
    }
    const Bytes request = encode(AttachmentRequest{AttachRequest{{disk_name}, AttachMode::force}});
    const auto attach = [this, request](NbdClient& nbd, auto done) {
      nbd.send_attachment_request(socket_path, request, std::move(done));
    };
    const NbdReply reply = co_await call_client(attach);
    if (reply.outcome != Outcome::success) {
      co_return false;
    }
    const AttachmentReply tokens = decode<AttachmentReply>(reply.data).value();
    if (!tokens) {
      EXPECT_NE(tokens.error().code, ErrorCode::not_found) << tokens.error().message;
      co_return false;
    }
    export_name = format_export_name({format_client_token(tokens->at(0).token), disk_name});
    co_return true;
  }

  Task<Outcome> access_slot(size_t index, bool is_read) {
    Slot& slot = slots[index];
    nbd::RequestHeader header{
        .command = nbd::command_read, .offset = index * slot_spacing, .length = slot_size};
    const uint64_t value = random.draw_chance(0.1) ? 0 : ++last_value;
    const bool is_saved = random.draw_chance(0.2);
    Bytes payload;
    if (!is_read) {
      header.command = value == 0 ? nbd::command_write_zeroes : nbd::command_write;
      header.flags = is_saved ? nbd::command_flag_fua : 0;
      for (const Bytes word = encode(value); value != 0 && payload.size() < slot_size;) {
        payload.insert(payload.end(), word.begin(), word.end());
      }
      slot.current_values.insert(value);
      slot.saved_values.insert(value);
    }
    const auto send = [header, payload](NbdClient& nbd, auto done) {
      nbd.is_open() ? nbd.send_request(header, payload, std::move(done)) : done(NbdReply{});
    };
    const NbdReply reply = co_await call_client(send);
    if (reply.outcome == Outcome::success && !is_read) {
      slot.current_values = {value};
      slot.saved_values = is_saved ? slot.current_values : slot.saved_values;
    }
    for (size_t offset = 0; reply.outcome == Outcome::success && is_read && offset < slot_size;
         offset += kibibyte) {
      const auto actual = decode<uint64_t>(ByteView(reply.data).subspan(offset, sizeof(uint64_t)));
      if (!slot.current_values.contains(*actual)) {
        ADD_FAILURE() << fmt::format("at {} ms, slot {} has {} at offset {}; expected one of {}",
                                     cluster.get_time() / 1ms, index, *actual, offset,
                                     slot.current_values);
        break;
      }
    }
    co_return reply.outcome;
  }

  // Each queue has its own slots. Once the test is stopping, it reads all of them.
  Task<Status> run_queue(size_t queue, Outcome& outcome) {
    for (size_t read_count = 0;
         outcome == Outcome::success && read_count < slot_count / queue_depth;) {
      const size_t row = is_stopping ? read_count++ : random.draw_index(slot_count / queue_depth);
      const Outcome result =
          co_await access_slot(row * queue_depth + queue, is_stopping || random.draw_chance(0.5));
      outcome = outcome == Outcome::success ? result : outcome;
      co_await cluster.sleep(random.draw_duration(10us, get_max_interval()));
    }
    co_return Status();
  }

  Task<Outcome> run_connection() {
    const auto connect = [this](NbdClient& nbd, auto done) {
      nbd.close_socket();
      nbd.open_export(socket_path, export_name, /*use_structured_replies=*/true, std::move(done));
    };
    Outcome outcome = (co_await call_client(connect)).outcome;
    if (outcome != Outcome::success) {
      EXPECT_TRUE(!process->is_alive() ||
                  client->get_open_message().find("does not exist") == std::string::npos);
      co_return outcome;
    }
    ++connection_count;
    std::ignore = co_await for_each_index(
        queue_depth, queue_depth, [&](uint64_t queue) { return run_queue(queue, outcome); });
    co_return outcome;
  }

  // A VM reconnects for as long as it gets no error.
  Task<> run_vms() {
    for (Outcome outcome = Outcome::unanswered; outcome != Outcome::success;) {
      const bool is_started = co_await start_vm();
      outcome = Outcome::unanswered;
      while (is_started && outcome == Outcome::unanswered && process->is_alive()) {
        outcome = co_await run_connection();
        co_await cluster.sleep(100ms);
      }
      if (process != nullptr && process->is_alive()) {
        process->kill_process();
      }
      co_await cluster.sleep(random.draw_duration(1ms, 500ms));
    }
  }

  Task<> run_moves() {
    while (!is_stopping) {
      const MoveDiskRequest request{disk_name,
                                    static_cast<PairIndex>(random.draw_index(pair_count))};
      const Result<MoveProgress> result = co_await send_request(*workload.vm_host, request);
      if (result && result->source != request.destination) {
        ++move_count;
        longest_pause = std::max(longest_pause, result->longest_pause);
      }
      EXPECT_TRUE(result || result.error().code != ErrorCode::not_found) << result.error().message;
      co_await cluster.sleep(random.draw_duration(1ms, 2 * get_max_interval()));
    }
  }

  Task<> inject_faults(Duration deadline) {
    while (cluster.get_time() < deadline) {
      co_await cluster.sleep(random.draw_duration(100ms, 2s));
      const auto fault = random.draw_one_of<Fault>(
          {kill_node, cut_node_power, crash_many_nodes, restart_node_cleanly, pause_node,
           partition_randomly, isolate_node, reset_connections, crash_vm_host, crash_vm_host,
           pause_vm_host});
      co_await fault(faults);
    }
  }

  // One pair has the disk, and no other has an entry or an extent.
  void stop_and_check() {
    is_stopping = true;
    ASSERT_TRUE(simulator.run_until([&] { return tasks.is_empty(); }, 120s));
    simulator.run_for(20s);
    uint64_t entry_count = 0;
    for (uint32_t index = 0; index < pair_count; ++index) {
      const auto report =
          simulator.run_task(send_request(0, CheckMetadataRequest{}, PairIndex{index}));
      ASSERT_TRUE(report) << report.error().message;
      EXPECT_EQ(report->problems, std::vector<std::string>());
      EXPECT_TRUE(report->disk_count != 0 || report->mapped_extent_count == 0);
      entry_count += report->disk_count;
    }
    EXPECT_EQ(entry_count, 1);
  }

  Random& random = cluster.get_random();
  const bool has_token = seed % 3 != 0;
  Workload workload{cluster, false};  // It starts no client.
  FaultContext faults{cluster, workload};
  std::array<Slot, slot_count> slots;
  SimulatedProcess* process = nullptr;
  NbdClient* client = nullptr;
  std::string socket_path;
  std::string export_name;
  uint64_t last_value = 0;
  size_t vm_count = 0;
  size_t connection_count = 0;
  size_t move_count = 0;
  Duration longest_pause{};
  bool is_stopping = false;
  TaskScope tasks;
};

class FaultlessMoves : public MoveScenario {};
class FaultyMoves : public MoveScenario {};
class InterruptedCommits : public MoveScenario {};
class InterruptedPlainCommits : public MoveScenario {};

// The disk is in pair 0 and has an attached VM. Each test starts its own move.
class SingleMove : public MoveScenario {
 protected:
  static constexpr PairIndex destination{1};

  void SetUp() override {
    create_disk();
    ASSERT_TRUE(simulator.run_task(send_request(0, MoveDiskRequest{disk_name, PairIndex{}})));
    tasks.spawn(run_vms());
    ASSERT_TRUE(simulator.run_until([&] { return connection_count == 1; }, 10s));
  }

  ClusterNode& get_vm_host() { return cluster.get_node(Role::host, *workload.vm_host); }

  HostEntry fetch_vm_host_entry() {
    const std::vector<HostEntry> hosts = simulator.run_task(cluster.fetch_status())->view.hosts;
    return *std::ranges::find(hosts, cluster.get_config().hosts[*workload.vm_host].name,
                              &HostEntry::name);
  }

  void crash_and_restart_vm_host() {
    faults.record_disruption(get_vm_host(), 5s);
    get_vm_host().process->kill_process();
    cluster.start_node(get_vm_host());
  }
};

// All machines lose power during a move, and the operator then rolls back one pair or both.
class RolledBackMove : public SingleMove {
 protected:
  void SetUp() override {
    SingleMove::SetUp();
    simulator.run_for(1s);
    is_stopping = true;
    ASSERT_TRUE(simulator.run_until([&] { return tasks.is_empty(); }, 10s));
    tasks.spawn(send_request(*workload.vm_host, MoveDiskRequest{disk_name, destination}),
                [](const Result<MoveProgress>&) {});
  }

  std::vector<DiskInfo> list_disks(PairIndex pair) {
    const size_t host = (*workload.vm_host + 1) % host_count;
    const auto disks = simulator.run_task(send_request(host, ListDisksRequest{}, pair));
    EXPECT_TRUE(disks) << disks.error().message;
    return disks.value_or(std::vector<DiskInfo>());
  }

  void cut_power(const std::vector<ClusterNode*>& nodes) {
    for (ClusterNode* node : nodes) {
      faults.record_disruption(*node, 120s);
      node->machine.cut_power();
    }
  }

  void start_nodes(const std::vector<ClusterNode*>& nodes) {
    for (ClusterNode* node : nodes) {
      cluster.start_node(*node);
    }
    simulator.run_for(5s);
  }

  std::vector<ClusterNode*> get_targets(size_t pair) {
    return {&cluster.get_node(Role::target, pair * targets_per_pair),
            &cluster.get_node(Role::target, pair * targets_per_pair + 1)};
  }

  void cut_all_power() {
    cut_power(cluster.get_nodes(Role::host));
    cut_power(get_targets(0));
    cut_power(get_targets(1));
  }

  void interrupt_copy() {
    ASSERT_TRUE(
        simulator.run_until([&] { return named_counter<"move.copy_started"> > copy_count; }, 10s));
    cut_all_power();
  }

  void interrupt_activation() {
    ASSERT_TRUE(simulator.run_until(
        [&] { return named_counter<"move.commit_started"> > commit_count; }, 10s));
    cut_power(get_targets(1));
    simulator.run_for(100ms);
    cut_all_power();
  }

  void force_first_target(size_t index, VolumeId new_volume_id = {}) {
    SimulatedCluster& pair = cluster.get_pair(index);
    pair.get_observer().allow_rollback(never);
    const auto shards = simulator.run_task(
        force_primary(pair.get_controller_loop(), pair.get_config(),
                      pair.get_config().targets.front().name, nullptr, {}, new_volume_id));
    ASSERT_TRUE(shards) << shards.error().message;
  }

  void reset_source() {
    for (ClusterNode* target : get_targets(0)) {
      target->machine.get_disk().restore_snapshot({});
    }
    start_nodes(get_targets(0));
    force_first_target(0, VolumeId{7});
  }

  void force_destination() {
    start_nodes({get_targets(1).front()});
    force_first_target(1);
  }

  // Returns the names in the destination after the settlement.
  std::vector<std::string> restart_and_list_copies() {
    start_nodes(get_targets(0));
    start_nodes(get_targets(1));
    start_nodes(cluster.get_nodes(Role::host));
    std::ignore = list_disks(destination);
    simulator.run_for(20s);
    std::vector<std::string> names;
    for (const DiskInfo& disk : list_disks(destination)) {
      EXPECT_FALSE(disk.is_incoming);
      names.push_back(disk.name);
    }
    return names;
  }

  // Returns the name of the copy.
  std::string expect_unverified_copy() {
    const std::vector<std::string> names = restart_and_list_copies();
    EXPECT_EQ(names.size(), 1);
    const std::string name = names.empty() ? "" : names.front();
    EXPECT_TRUE(name.starts_with("vm.unverified-1-")) << name;
    EXPECT_TRUE(list_disks(PairIndex{}).empty());
    return name;
  }

  // A new VM reads every slot.
  void verify_disk() {
    tasks.spawn(run_vms());
    stop_and_check();
  }

  const uint64_t copy_count = named_counter<"move.copy_started">;
  const uint64_t commit_count = named_counter<"move.commit_started">;
};

// K790.
TEST_P(RolledBackMove, UnfinishedCopyDoesNotBecomeTheDisk) {
  ASSERT_NO_FATAL_FAILURE(interrupt_copy());
  reset_source();
  force_destination();
  expect_unverified_copy();
}

TEST_P(RolledBackMove, CompleteCopySurvivesAResetOfTheSource) {
  ASSERT_NO_FATAL_FAILURE(interrupt_activation());
  reset_source();
  const RenameDiskRequest request{expect_unverified_copy(), disk_name};
  ASSERT_TRUE(simulator.run_task(send_request(0, request)));
  verify_disk();
}

TEST_P(RolledBackMove, IntactSourceStaysTheDisk) {
  ASSERT_NO_FATAL_FAILURE(seed % 2 == 0 ? interrupt_copy() : interrupt_activation());
  force_destination();
  EXPECT_EQ(restart_and_list_copies(), std::vector<std::string>());
  verify_disk();
}

// K908: all machines lose power, and both stores of the destination return as old copies.
class OldDestination : public RolledBackMove {
 protected:
  void copy_stores() {
    stores_.clear();
    for (ClusterNode* target : get_targets(1)) {
      stores_.push_back(target->machine.get_disk().take_snapshot());
    }
  }

  void wait_for_commit() {
    ASSERT_TRUE(simulator.run_until(
        [&] { return named_counter<"move.commit_started"> > commit_count; }, 10s));
  }

  void restart_with_old_stores() {
    cut_power(cluster.get_nodes(Role::monitor));
    cut_all_power();
    for (size_t index = 0; index < stores_.size(); ++index) {
      get_targets(1)[index]->machine.get_disk().restore_snapshot(stores_[index]);
    }
    for (const auto& nodes : {cluster.get_nodes(Role::monitor), get_targets(0), get_targets(1),
                              cluster.get_nodes(Role::host)}) {
      start_nodes(nodes);
    }
  }

  bool is_destination_serving() {
    const auto status = simulator.run_task(cluster.get_pair(1).fetch_status());
    return std::ranges::all_of(status.value().shards, &ShardStatus::is_serving);
  }

 private:
  std::vector<DiskSnapshot> stores_;
};

TEST_P(OldDestination, StoresWithoutTheCopyAreRefused) {
  copy_stores();
  ASSERT_NO_FATAL_FAILURE(wait_for_commit());
  simulator.run_for(20ms);
  restart_with_old_stores();
  EXPECT_FALSE(is_destination_serving());
}

TEST_P(OldDestination, StoresWithoutTheActivationAreRefusedOnceTheSourceIsGone) {
  ASSERT_NO_FATAL_FAILURE(wait_for_commit());
  copy_stores();
  ASSERT_TRUE(simulator.run_until([&] { return tasks.is_empty(); }, 10s));
  ASSERT_TRUE(list_disks(PairIndex{}).empty());
  restart_with_old_stores();
  EXPECT_FALSE(is_destination_serving());
}

TEST_P(OldDestination, CopyWithoutItsHeaderDoesNotBecomeTheDisk) {
  const uint64_t pause_count = named_counter<"move.pause_started">;
  ASSERT_TRUE(
      simulator.run_until([&] { return named_counter<"move.pause_started"> > pause_count; }, 10s));
  copy_stores();
  // The source has committed, and the settlement has not yet waited for the floors.
  const uint64_t settled_count = named_counter<"move.settled">;
  ASSERT_TRUE(
      simulator.run_until([&] { return named_counter<"move.settled"> > settled_count; }, 10s));
  restart_with_old_stores();
  std::ignore = list_disks(destination);
  simulator.run_for(20s);
  EXPECT_TRUE(list_disks(destination).empty());
  verify_disk();
}

// K1267: each of a move's two waits for the floors took until the primaries' next heartbeats.
TEST_P(SingleMove, WaitsForNoPeriodicHeartbeat) {
  constexpr int move_count = 10;
  const CreateDisksRequest creation{{"idle"}, mebibyte, DiskPolicy::single_writer};
  ASSERT_TRUE(simulator.run_task(send_request(0, creation, PairIndex{})));
  const Duration start_time = cluster.get_time();
  for (int index = 0; index < move_count; ++index) {
    const MoveDiskRequest request{"idle", index % 2 == 0 ? destination : PairIndex{}};
    ASSERT_TRUE(simulator.run_task(send_request(0, request)));
  }
  EXPECT_LT((cluster.get_time() - start_time) / move_count / 1us,
            Settings{}.heartbeat_interval / 1us);
}

// K1300: a target of the destination fails between the commit and the activation.
class DegradedDestination : public OldDestination {
 protected:
  void SetUp() override {
    OldDestination::SetUp();
    ASSERT_NO_FATAL_FAILURE(wait_for_commit());
    cut_power({get_targets(1).front()});
    ASSERT_TRUE(simulator.run_until([&] { return tasks.is_empty(); }, 20s));
  }
};

TEST_P(DegradedDestination, SourceDoesNotKeepTheName) {
  EXPECT_TRUE(list_disks(PairIndex{}).empty());
  ASSERT_TRUE(simulator.run_task(send_request(0, RenameDiskRequest{disk_name, "former"})));
  const CreateDisksRequest creation{{disk_name}, mebibyte, DiskPolicy::single_writer};
  const auto result = simulator.run_task(send_request(0, creation));
  EXPECT_TRUE(result) << result.error().message;
}

TEST_P(DegradedDestination, DiskCanMoveBack) {
  const auto result =
      simulator.run_task(send_request(*workload.vm_host, MoveDiskRequest{disk_name, PairIndex{}}));
  ASSERT_TRUE(result) << result.error().message;
  start_nodes({get_targets(1).front()});
  verify_disk();
}

TEST_P(DegradedDestination, ForcedStoreWithoutTheActivationHasAllData) {
  cut_all_power();
  force_destination();
  const RenameDiskRequest request{expect_unverified_copy(), disk_name};
  ASSERT_TRUE(simulator.run_task(send_request(0, request)));
  verify_disk();
}

TEST_P(SingleMove, DiskStaysForAnOwnerWhoseHostHasJustJoined) {
  const HostEpoch epoch = fetch_vm_host_entry().epoch;
  crash_and_restart_vm_host();
  for (HostEntry host; host.epoch <= epoch || host.state != HostState::active;) {
    ASSERT_LT(cluster.get_time(), 60s);
    host = fetch_vm_host_entry();
  }
  get_vm_host().process->pause_process();
  simulator.run_for(200ms);  // The other hosts learn of the join.
  const MoveDiskRequest request{disk_name, destination};
  EXPECT_FALSE(simulator.run_task(send_request((*workload.vm_host + 1) % host_count, request)));
  get_vm_host().process->resume_process();
  ASSERT_TRUE(simulator.run_until([&] { return connection_count == 2; }, 60s));
  EXPECT_TRUE(simulator.run_task(send_request(*workload.vm_host, request)));
  stop_and_check();
  EXPECT_EQ(vm_count, 1);
}

// K1260.
TEST_P(SingleMove, PendingSnapshotOfACrashedHostDoesNotPreventAMove) {
  const size_t creator_index = (*workload.vm_host + 1) % host_count;
  const CreateDisksRequest creation{{"closed"}, mebibyte, DiskPolicy::single_writer};
  ASSERT_TRUE(simulator.run_task(send_request(creator_index, creation, PairIndex{})));
  simulator.run_for(8s);  // The cleanups after the hosts' joins would delete the entry.
  const uint64_t snapshot_count = named_counter<"snapshot.created">;
  tasks.spawn(send_request(creator_index, CreateSnapshotsRequest{{"closed@pending"}}),
              [](const auto&) {});
  ASSERT_TRUE(
      simulator.run_until([&] { return named_counter<"snapshot.created"> > snapshot_count; }, 10s));
  ClusterNode& creator = cluster.get_node(Role::host, creator_index);
  faults.record_disruption(creator, 120s);
  creator.machine.cut_power();
  const auto result =
      simulator.run_task(send_request(*workload.vm_host, MoveDiskRequest{"closed", destination}));
  // With some seeds, the snapshot's last commit has left the host before the power cut.
  const auto snapshots =
      simulator.run_task(send_request(*workload.vm_host, ListSnapshotsRequest{"closed"}));
  ASSERT_TRUE(snapshots) << snapshots.error().message;
  EXPECT_EQ(result.has_value(), snapshots->empty());
}

// K1260.
TEST_P(SingleMove, CopyOfACrashedMoverDoesNotKeepTheName) {
  const size_t mover_index = (*workload.vm_host + 1) % host_count;
  const CreateDisksRequest creation{{"closed"}, mebibyte, DiskPolicy::single_writer};
  ASSERT_TRUE(simulator.run_task(send_request(mover_index, creation, PairIndex{})));
  const uint64_t copy_count = named_counter<"move.copy_started">;
  tasks.spawn(send_request(mover_index, MoveDiskRequest{"closed", destination}),
              [](const auto&) {});
  ASSERT_TRUE(
      simulator.run_until([&] { return named_counter<"move.copy_started"> > copy_count; }, 10s));
  ClusterNode& mover = cluster.get_node(Role::host, mover_index);
  faults.record_disruption(mover, 120s);
  mover.machine.cut_power();
  const size_t host = *workload.vm_host;
  ASSERT_TRUE(simulator.run_task(send_request(host, DeleteDisksRequest{{"closed"}}, PairIndex{})));
  const auto result = simulator.run_task(send_request(host, creation, PairIndex{}));
  EXPECT_TRUE(result) << result.error().message;
}

// K960.
TEST_P(SingleMove, SettlementSurvivesAFenceInTheSourcePair) {
  const size_t mover_index = (*workload.vm_host + 1) % host_count;
  const NodeConfig& mover = cluster.get_config().hosts[mover_index];
  const CreateDisksRequest creation{{"closed"}, mebibyte, DiskPolicy::single_writer};
  ASSERT_TRUE(simulator.run_task(send_request(mover_index, creation, PairIndex{})));
  const uint64_t commit_count = named_counter<"move.commit_started">;
  const uint64_t settled_count = named_counter<"move.settled">;
  tasks.spawn(call_host(cluster.get_controller_loop(), mover.address,
                        MoveDiskRequest{"closed", destination}, 500ms),
              [](const Result<MoveProgress>&) {});
  ASSERT_TRUE(simulator.run_until(
      [&] { return named_counter<"move.commit_started"> > commit_count; }, 10s));
  const std::array targets{&cluster.get_node(Role::target, targets_per_pair),
                           &cluster.get_node(Role::target, targets_per_pair + 1)};
  for (ClusterNode* target : targets) {
    target->process->pause_process();
  }
  simulator.run_for(1s);  // The move is abandoned, and its settlement waits for the destination.
  faults.record_disruption(cluster.get_node(Role::host, mover_index), 60s);
  SimulatedCluster& source = cluster.get_pair(0);
  ASSERT_TRUE(simulator.run_task(
      fence_host(source.get_controller_loop(), source.get_config(), mover.name)));
  simulator.run_for(1s);
  for (ClusterNode* target : targets) {
    target->process->resume_process();
  }
  EXPECT_TRUE(
      simulator.run_until([&] { return named_counter<"move.settled"> > settled_count; }, 60s));
  EXPECT_TRUE(simulator.run_task(send_request(mover_index, DeleteDisksRequest{{"closed"}})));
  stop_and_check();
}

TEST_P(SingleMove, LockThatIsRequestedDuringTheCommitPreventsAResumption) {
  const CreateDisksRequest creation{{"locks"}, mebibyte, DiskPolicy::shared};
  ASSERT_TRUE(simulator.run_task(send_request(0, creation, destination)));
  auto& application = process->create_object<ApplicationClient>(*process);
  bool is_open = false;
  application.get_tasks().spawn(application.open_disk("locks"),
                                [&](bool result) { is_open = result; });
  ASSERT_TRUE(simulator.run_until([&] { return is_open; }, 10s));

  const uint64_t commit_count = named_counter<"move.commit_started">;
  bool has_moved = false;
  tasks.spawn(send_request(*workload.vm_host, MoveDiskRequest{disk_name, destination}),
              [&](const Result<MoveProgress>& result) { has_moved = result.has_value(); });
  ASSERT_TRUE(simulator.run_until(
      [&] { return named_counter<"move.commit_started"> > commit_count; }, 10s));
  const nbd::Big64 lock_length{1};
  application.send_request({.command = nbd::command_lock}, nbd::get_wire_bytes(lock_length));
  ASSERT_TRUE(simulator.run_until([&] { return has_moved && application.has_promise(); }, 10s));

  crash_and_restart_vm_host();
  ASSERT_TRUE(simulator.run_until([&] { return connection_count == 2; }, 60s));
  EXPECT_GT(vm_count, 1) << "the VM has resumed without its lock";
}

TEST_P(FaultlessMoves, VmKeepsItsConnection) {
  ASSERT_TRUE(simulator.run_until([&] { return connection_count == 1; }, 10s));
  ASSERT_TRUE(simulator.run_until([&] { return move_count >= 20; }, 20s));
  stop_and_check();
  EXPECT_EQ(connection_count, 1);
  EXPECT_GT(longest_pause, 0ms);
  EXPECT_LT(longest_pause, 100ms);
}

TEST_P(FaultyMoves, OneCurrentDiskRemains) {
  TaskScope sequences;
  for (int count = 0; count < 2; ++count) {
    sequences.spawn(inject_faults(cluster.get_time() + 10s));
  }
  ASSERT_TRUE(simulator.run_until([&] { return sequences.is_empty(); }, 300s));
  SCOPED_TRACE(fmt::format("faults:\n{}", fmt::join(faults.fault_log, "\n")));
  const size_t earlier_count = move_count;
  EXPECT_TRUE(simulator.run_until([&] { return move_count >= earlier_count + 2; }, 120s));
  stop_and_check();
}

// The host crashes or stops at instants from the commit until after the clients have resumed.
TEST_P(InterruptedCommits, AttachmentResumesInThePairOfItsDisk) {
  const std::atomic<uint64_t>& commit_count = named_counter<"move.commit_started">;
  const uint64_t followed_count = named_counter<"move.attachment_followed">;
  ASSERT_TRUE(simulator.run_until([&] { return connection_count == 1; }, 10s));
  for (Duration delay = 1us; delay < 20ms; delay = delay * 3 / 2 + 50us) {
    const uint64_t earlier_count = commit_count;
    const size_t earlier_connection_count = connection_count;
    ASSERT_TRUE(simulator.run_until([&] { return commit_count > earlier_count; }, 60s));
    simulator.run_for(delay);
    ClusterNode& host = cluster.get_node(Role::host, *workload.vm_host);
    faults.record_disruption(host, 5s);
    seed % 3 == 1 ? host.process->kill_process() : cluster.request_stop(host);
    ASSERT_TRUE(simulator.run_until([&] { return !host.is_running(); }, 10s));
    // K1009.
    if (seed % 3 != 1) {
      const size_t other_host = (*workload.vm_host + 1) % host_count;
      ASSERT_FALSE(simulator.run_task(send_request(other_host, DeleteDisksRequest{{disk_name}})))
          << "at a delay of " << delay / 1us << " us";
    }
    cluster.start_node(host);
    ASSERT_TRUE(
        simulator.run_until([&] { return connection_count > earlier_connection_count; }, 60s));
    ASSERT_EQ(vm_count, 1) << "at a delay of " << delay / 1us << " us";
  }
  stop_and_check();
  EXPECT_EQ(vm_count, 1);
  EXPECT_TRUE(seed % 3 != 1 || named_counter<"move.attachment_followed"> > followed_count);
}

// K1260: a client that has outlasted the crash also has a record in the other pair.
TEST_P(InterruptedPlainCommits, DiskKeepsMovingAfterACrash) {
  const std::atomic<uint64_t>& commit_count = named_counter<"move.commit_started">;
  for (Duration delay = 1us; delay < 10ms; delay = delay * 3 / 2 + 100us) {
    const uint64_t earlier_count = commit_count;
    ASSERT_TRUE(simulator.run_until([&] { return commit_count > earlier_count; }, 60s));
    simulator.run_for(delay);
    ClusterNode& host = cluster.get_node(Role::host, *workload.vm_host);
    faults.record_disruption(host, 5s);
    host.process->kill_process();
    cluster.start_node(host);
    simulator.run_for(2s);
    for (uint32_t index = 0; index < pair_count; ++index) {
      const auto result = simulator.run_task(
          send_request(*workload.vm_host, MoveDiskRequest{disk_name, PairIndex{index}}));
      ASSERT_TRUE(result || result.error().message.find("is stale in pair") == std::string::npos)
          << result.error().message;
    }
  }
  stop_and_check();
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedPlainCommits, testing::Values(3));
INSTANTIATE_TEST_SUITE_P(Seeds, SingleMove, testing::Values(1, 2));
INSTANTIATE_TEST_SUITE_P(Seeds, RolledBackMove, testing::Values(2, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, OldDestination, testing::Values(2, 3));
// These seeds use no token, whose attachment would refuse the rename.
INSTANTIATE_TEST_SUITE_P(Seeds, DegradedDestination, testing::Values(3, 6));
INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedCommits, testing::Values(1, 2, 4));
INSTANTIATE_TEST_SUITE_P(Seeds, FaultlessMoves, testing::Range<uint64_t>(0, 2));
INSTANTIATE_TEST_SUITE_P(Seeds, FaultyMoves,
                         testing::Range<uint64_t>(0,
                                                  read_environment("FENCEVOL_MOVE_SEED_COUNT", 9)));

}  // namespace
}  // namespace fencevol
