// Real disk managers, volumes and shard servers, on logs in memory and a view that the test
// controls.
#pragma once

#include "host/disk/disk_manager.h"
#include "host/disk/layout.h"
#include "unit/shard/shard_fixture.h"

namespace fencevol {

struct DiskClusterOptions {
  uint64_t seed = 1;
  size_t host_count = 3;
  uint64_t volume_size = 64 * gibibyte;
  uint32_t data_shard_count = 4;
  HostSettings settings;
};

class SwitchedLease final : public Lease {
 public:
  TimePoint promise_expiry() const override { return TimePoint::max(); }
  bool is_held(TimePoint) const override { return is_on; }
  Duration get_held_duration(TimePoint) const override { return is_on ? 1h : 0h; }
  bool is_view_confirmed(uint64_t version, TimePoint) const override {
    return version >= newest_version;
  }
  void request_heartbeat() const override {}

  bool is_on = true;
  uint64_t newest_version = 0;  // Of a view that the monitors have, and the host may lack.
};

class DiskCluster {
 public:
  struct Host {
    std::shared_ptr<SwitchedLease> lease = std::make_shared<SwitchedLease>();
    std::unique_ptr<Volume> volume;
    std::unique_ptr<DiskManager> manager;
    std::list<std::unique_ptr<DiskHandle>> handles;
    TaskScope tasks;  // Cancelled by a crash.
  };

  explicit DiskCluster(const DiskClusterOptions& options = {});
  ~DiskCluster();

  void start_host(size_t host);
  void crash_host(size_t host);
  // Its sessions stay open on the primaries, as those of a paused host do.
  void isolate_host(size_t host) {
    simulator.get_network().isolate_machine(processes_[host]->get_machine());
  }
  // Crashes the host, and completes its fencing with the journal replay. Like `check --repair`,
  // it gives up the corrupt blocks that the replay waits for.
  void fence_host(size_t host);
  // The two halves of fence_host().
  void start_fence(size_t host);
  void finish_fence(size_t host);
  bool is_fence_reported(size_t host) const;
  void stop_host(size_t host);
  void restart_primary(ShardId shard, bool keeps_tail);
  void publish_view();

  // Runs a callback-style operation to completion.
  template <class Value = std::monostate, class Starter>
  Value run_operation(Starter starter) {
    return simulator.run_task(await_operation<Value>(std::move(starter)));
  }

  EventLoop& get_loop(size_t host) { return processes_[host]->get_context().loop; }
  DiskManager& get_manager(size_t host) { return *hosts[host]->manager; }
  Status create_disks(size_t host, std::vector<std::string> names, uint64_t size);
  Status delete_disk(size_t host, const std::string& name);
  Status resize_disk(size_t host, const std::string& name, uint64_t size);
  std::vector<DiskInfo> list_disks(size_t host);
  DiskCheckReport check_metadata(size_t host);
  DiskHandle& open_disk(size_t host, const std::string& name);
  DiskHandle& create_and_open_disk(size_t host, const std::string& name, uint64_t size);
  void close_disk(DiskHandle& handle);

  Status write_bytes(DiskHandle& handle, uint64_t offset, const Bytes& data);
  // Writes one block of `value` to each extent in [begin, end), concurrently.
  Status write_extents(DiskHandle& handle, uint64_t begin, uint64_t end, uint8_t value);
  Bytes read_bytes(DiskHandle& handle, uint64_t offset, size_t length);
  Status zero_range(DiskHandle& handle, uint64_t offset, uint64_t length, bool deallocate);
  void flush_disk(DiskHandle& handle);
  uint64_t count_data_blocks() const;

  Simulator simulator;
  View view;
  std::vector<std::unique_ptr<MemoryLog>> logs;
  std::vector<std::unique_ptr<Host>> hosts;  // Null while a host is down.

 private:
  template <class Value, class Starter>
  static Task<Value> await_operation(Starter starter) {
    co_return co_await await_callback<Value>(std::move(starter));
  }

  SimulatedProcess* target_ = nullptr;
  std::vector<SimulatedProcess*> processes_;
  HeldLease target_lease_;
};

Task<Status> write_block(DiskHandle& handle, uint64_t offset, uint8_t value);

template <class Value>
std::optional<ErrorCode> get_error_code(const Result<Value>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

}  // namespace fencevol
