// One simulated machine with an NBD server on a MemoryVolume, and client processes.
#pragma once

#include <gtest/gtest.h>

#include "host/nbd/server.h"
#include "unit/nbd/memory_disks.h"
#include "unit/nbd/test_client.h"

namespace fencevol::nbd {

class ServerFixture : public testing::Test {
 protected:
  static constexpr uint64_t disk_size = 40 * mebibyte;

  // The objects of one host process, in the order of a host node.
  struct Host {
    ~Host() {
      if (disks) {
        disks->drop_operations();
      }
    }

    std::unique_ptr<MemoryDiskManager> disks;
    std::unique_ptr<Server> server;
  };

  ServerFixture() {
    simulator.get_cluster_config() = make_cluster_config(1, 1, 1);
    create_disk("disk", disk_size);
    create_disk("other", mebibyte);
    client_process = &start_client_process();
  }

  void SetUp() override {
    start_host_process();
    start_epoch();
  }

  void create_disk(const std::string& name, uint64_t size) {
    volume[name] = {.info = {++last_disk_id, name, size}, .data = Bytes(size)};
  }
  MemoryDisk& get_disk() { return volume.at("disk"); }
  MemoryDiskManager& get_manager() { return *host->disks; }
  Server& get_server() { return *host->server; }
  PairServer& get_pair() { return get_server().get_router().get_pair(PairIndex{}); }

  void start_host_process() {
    host_process = &simulator.start_process("host-0");
    host = &host_process->create_object<Host>();
    host->server = Server::start_server(host_process->get_context(), limits).value();
  }

  void start_epoch(bool holds_operations = false) {
    host->disks = std::make_unique<MemoryDiskManager>(host_process->get_main_loop(), volume);
    if (holds_operations) {
      get_manager().hold_operations();
    }
    get_pair().on_epoch_start(get_manager());
  }

  void end_epoch() {
    get_manager().drop_operations();
    get_pair().on_epoch_end();
    EXPECT_EQ(get_manager().get_handle_count(), 0);
    host->disks.reset();
  }

  void kill_and_restart_host() {
    host_process->kill_process();
    start_host_process();
    start_epoch();
  }

  void start_shutdown() {
    is_shut_down = false;
    get_server().shut_down([this] { is_shut_down = true; });
  }

  void stop_host_cleanly() {
    start_shutdown();
    wait_until([this] { return is_shut_down; });
    end_epoch();
    host_process->kill_process();
  }

  SimulatedProcess& start_client_process() {
    return simulator.get_machine("host-0").start_process("client");
  }

  // The process owns the client.
  TestClient& connect_client(SimulatedProcess& process) {
    return process.create_object<TestClient>(process,
                                             simulator.get_cluster_config().hosts[0].nbd_socket);
  }
  TestClient& connect_client() { return connect_client(*client_process); }

  TestClient& open_client(const std::string& name = "disk", bool is_structured = true) {
    TestClient& client = connect_client();
    EXPECT_EQ(client.open_export(name, is_structured).type, reply_ack);
    return client;
  }

  TestClient& open_bitmap_client(const std::string& name, size_t bitmap_count) {
    std::vector<std::string> queries;
    for (size_t index = 0; index < bitmap_count; ++index) {
      volume.bitmap_names.push_back(std::to_string(index));
      queries.push_back(dirty_bitmap_context_prefix + std::to_string(index));
    }
    TestClient& client = connect_client();
    client.exchange_greeting();
    client.run_option(option_structured_reply);
    client.run_option(option_set_meta_context, make_context_query(name, queries));
    EXPECT_EQ(client.run_option(option_go, make_export_query(name)).back().type, reply_ack);
    return client;
  }

  void wait_until(Function<bool()> predicate) {
    if (!simulator.run_until(std::move(predicate))) {
      throw std::runtime_error("wait_until timed out");
    }
  }

  void wait_for_connection_count(size_t count) {
    wait_until([&] { return get_server().get_connection_count() == count; });
  }

  void wait_for_held_operations(size_t count) {
    wait_until([&] { return get_manager().get_held_count() == count; });
  }

  Bytes make_random_bytes(size_t size) {
    Bytes bytes(size + sizeof(uint64_t));
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      const uint64_t value = client_process->get_main_loop().get_random();
      std::memcpy(bytes.data() + offset, &value, sizeof(value));
    }
    bytes.resize(size);
    return bytes;
  }

  bool has_disk_data(uint64_t offset, ByteView expected) {
    return std::ranges::equal(ByteView(get_disk().data).subspan(offset, expected.size()), expected);
  }

  MemoryVolume volume;
  uint64_t last_disk_id = 0;
  Limits limits;  // Applies from the next start of the host process.
  bool is_shut_down = false;
  Simulator simulator;
  SimulatedProcess* host_process = nullptr;
  SimulatedProcess* client_process = nullptr;
  Host* host = nullptr;
};

}  // namespace fencevol::nbd
