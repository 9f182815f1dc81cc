// Faults of a monitor's disk (I16).
#include "monitor/recovery/old_state_formats.h"
#include "unit/membership/test_cluster.h"

namespace fencevol {
namespace {

constexpr uint64_t slot_size = 2 * mebibyte;
constexpr uint64_t floor_offset = slot_size - file_alignment;

class StateFileTest : public testing::TestWithParam<uint64_t>, protected TestCluster {
 protected:
  // Saves the terms from 1 to `last_term`, and returns the file of the running process.
  StateFile& save_terms(uint64_t last_term) {
    SimulatedProcess& writer = machine.start_process("monitor-0");
    auto& file = writer.create_object<StateFile>(writer.get_context());
    EXPECT_TRUE(simulator.run_task(file.format({})));
    for (uint64_t term = 1; term <= last_term; ++term) {
      EXPECT_TRUE(simulator.run_task(file.save({.term = term})));
    }
    return file;
  }

  LoadedState load_state() {
    SimulatedProcess& reader = machine.start_process("monitor-0");
    return simulator.run_task(reader.create_object<StateFile>(reader.get_context()).load()).value();
  }

  FileImage& get_image() { return machine.get_disk().get_file("/data/monitor-0/monitor.state"); }

  SimulatedMachine& machine = get_machine("monitor-0");
  const uint64_t slot_offset = GetParam() * slot_size;
};

TEST_P(StateFileTest, TornWriteLeavesThePreviousOrTheNewState) {
  StateFile& file = save_terms(3);
  const uint64_t write_count = get_image().get_write_count();
  const FileImage before = get_image();
  TaskScope tasks;
  tasks.spawn(file.save({.term = 4}), [](const Status&) {});
  // The parameter is the number of slots that were written before the torn one.
  ASSERT_TRUE(simulator.run_until([&] { return get_image().get_write_count() > write_count; }));
  const auto read_first_page = [](const FileImage& image) {
    Bytes page(file_alignment);
    image.read_bytes(0, page);
    return page;
  };
  const uint64_t first_offset =
      read_first_page(before) != read_first_page(get_image()) ? 0 : slot_size;
  machine.cut_power();
  get_image().flip_bit((first_offset + slot_offset) % (2 * slot_size) + 60, 0);

  const LoadedState loaded = load_state();
  EXPECT_EQ(loaded.state.condition, DiskCondition::unproven);
  EXPECT_EQ(loaded.state.term, 3 + GetParam());
}

TEST_P(StateFileTest, UnreadableSlotLosesNoDurableState) {
  save_terms(3);
  machine.cut_power();
  get_image().make_unreadable(slot_offset);
  const LoadedState loaded = load_state();
  EXPECT_EQ(loaded.state.condition, DiskCondition::unproven);
  EXPECT_EQ(loaded.state.term, 3U);
}

TEST_P(StateFileTest, CorruptSlotLosesNoDurableState) {
  save_terms(3);
  machine.cut_power();
  get_image().flip_bit(slot_offset + 60, 0);
  EXPECT_EQ(load_state().state.term, 3U);
}

TEST_P(StateFileTest, DiskWithUnreadableFloorsIsNotIntact) {
  save_terms(3);
  machine.cut_power();
  get_image().make_unreadable(slot_offset + floor_offset);
  EXPECT_EQ(load_state().state.condition, DiskCondition::lost);
}

// A failed write can leave its data in a cache, where no later sync reaches it.
TEST_P(StateFileTest, ProvenStateIsWrittenAgainBeforeItIsUsed) {
  ASSERT_TRUE(simulator.run_task(save_terms(3 + GetParam()).save_floors({{{ShardEpoch{1}, 7}}})));
  const uint64_t write_count = get_image().get_write_count();
  const LoadedState loaded = load_state();
  EXPECT_EQ(loaded.state.condition, DiskCondition::current);
  EXPECT_EQ(loaded.state.term, 3 + GetParam());
  EXPECT_EQ(get_image().get_write_count(), write_count + 3);
}

TEST_P(StateFileTest, RecoveryReplacesAnUnreadableSlotOfTheFloors) {
  start_cluster();
  machine.cut_power();
  get_image().make_unreadable(slot_offset + floor_offset);
  start_node("monitor-0");
  ASSERT_TRUE(wait_until([this] { return is_current("monitor-0"); }));
  EXPECT_TRUE(get_image().is_readable(slot_offset + floor_offset, file_alignment));
}

INSTANTIATE_TEST_SUITE_P(EachSlot, StateFileTest, testing::Values(0, 1));

TEST(UnreadableDiskTest, MonitorsRepeatTheReadsOfTheirStart) {
  for (const size_t monitor_count : {1, 3}) {
    TestCluster cluster(monitor_count);
    cluster.start_cluster();
    const uint64_t version = cluster.get_view().version;
    for (const NodeConfig& monitor : cluster.config.monitors) {
      SimulatedMachine& machine = cluster.get_machine(monitor.name);
      machine.cut_power();
      machine.get_disk().set_conditions({.read_failure_probability = 1});
      cluster.start_node(monitor.name);
    }
    cluster.simulator.run_for(5s);
    EXPECT_EQ(cluster.find_leader(), "");
    EXPECT_TRUE(
        cluster.find_monitor("monitor-0")->describe_wait().starts_with("its disk is unreadable"));

    for (const NodeConfig& monitor : cluster.config.monitors) {
      cluster.get_machine(monitor.name).get_disk().set_conditions({});
    }
    EXPECT_TRUE(cluster.wait_until(
        [&] { return cluster.get_view().version > version && cluster.is_healthy(); }));
  }
}

TEST(UnreadableDiskTest, MonitorsRepeatReadsThatReturnedWrongBytes) {
  TestCluster cluster;
  cluster.start_cluster();
  const uint64_t version = cluster.get_view().version;
  const auto flip_bits = [&cluster](const NodeConfig& monitor) {
    SimulatedDisk& disk = cluster.get_machine(monitor.name).get_disk();
    for (const uint64_t slot_offset : {uint64_t{0}, slot_size}) {
      disk.get_file(monitor.data_directory + "/monitor.state").flip_bit(slot_offset + 60, 0);
    }
  };
  for (const NodeConfig& monitor : cluster.config.monitors) {
    cluster.get_machine(monitor.name).cut_power();
    flip_bits(monitor);
    cluster.start_node(monitor.name);
  }
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.find_leader(), "");

  std::ranges::for_each(cluster.config.monitors, flip_bits);
  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.get_view().version > version && cluster.is_healthy(); }));
}

TEST(StateFormatTest, OverrideOfVersion2IsNotRepeated) {
  Bytes payload;
  const auto append_fields = [&payload](const auto&... fields) {
    (std::ranges::copy(encode(fields), std::back_inserter(payload)), ...);
  };
  const std::vector<Generation> generations{{override_generation_step + 3, Incarnation{1}}};
  const std::vector<uint8_t> empty;
  append_fields(ClusterId{1}, std::string("monitor-0"), uint32_t{1}, uint64_t{1}, uint64_t{1},
                generations, uint64_t{1}, std::optional<MonitorId>{}, uint64_t{1});
  // A view without nodes, shards and events.
  append_fields(ClusterId{1}, uint64_t{9}, gibibyte, empty, empty, empty, Duration(1s), uint32_t{1},
                empty, uint64_t{0}, empty);
  const std::optional<StoredState> state = decode_old_state(2, payload);
  ASSERT_TRUE(state);
  EXPECT_EQ(state->view.version, 9U);
  EXPECT_EQ(state->view.epoch_floor, override_generation_step);
}

}  // namespace
}  // namespace fencevol
