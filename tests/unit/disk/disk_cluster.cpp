#include "unit/disk/disk_cluster.h"

#include "runtime/loop/concurrency.h"

namespace fencevol {

DiskCluster::DiskCluster(const DiskClusterOptions& options) : simulator(options.seed) {
  ClusterConfig& config = simulator.get_cluster_config();
  config = make_cluster_config(1, 1, options.host_count);
  view.cluster_id = config.cluster_id;
  view.volume_size = options.volume_size;
  view.targets = {{"target-0", config.targets[0].address}};
  view.shards.resize(1 + options.data_shard_count, {.primary_incarnation = Incarnation{1}});
  for (NodeConfig& host : config.hosts) {
    host.settings.host = options.settings;
    view.hosts.push_back({host.name, host.address, HostState::stopped, HostEpoch{1}});
    processes_.push_back(&simulator.start_process(host.name));
  }
  hosts.resize(options.host_count);
  target_ = &simulator.start_process("target-0");
  for (uint32_t shard = 0; shard < view.shards.size(); ++shard) {
    logs.push_back(std::make_unique<MemoryLog>(target_->get_context().loop));
    restart_primary(ShardId{shard}, true);
  }
  for (size_t host = 0; host < hosts.size(); ++host) {
    start_host(host);
  }
}

DiskCluster::~DiskCluster() {
  for (size_t host = 0; host < hosts.size(); ++host) {
    crash_host(host);
  }
  logs.clear();
}

void DiskCluster::start_host(size_t host) {
  view.hosts[host].state = HostState::active;
  publish_view();
  const NodeContext context = processes_[host]->get_context();
  auto started = std::make_unique<Host>();
  started->volume = create_volume(context, {static_cast<HostId>(host), view.hosts[host].epoch},
                                  started->lease, std::make_shared<View>(view));
  started->manager = create_disk_manager(context, *started->volume);
  hosts[host] = std::move(started);
}

void DiskCluster::crash_host(size_t host) {
  if (hosts[host]) {
    hosts[host]->volume->close();
    hosts[host].reset();
  }
}

void DiskCluster::fence_host(size_t host) {
  start_fence(host);
  finish_fence(host);
}

void DiskCluster::start_fence(size_t host) {
  crash_host(host);
  view.hosts[host].state = HostState::fencing;
  publish_view();
}

bool DiskCluster::is_fence_reported(size_t host) const {
  const HostIdentity identity{static_cast<HostId>(host), view.hosts[host].epoch};
  return std::ranges::all_of(logs, [&](const auto& log) {
    return std::ranges::count(log->report.fenced_hosts, identity) != 0;
  });
}

void DiskCluster::finish_fence(size_t host) {
  ASSERT_TRUE(simulator.run_until([&] {
    static_cast<void>(logs[0]->service->abandon_corrupt_blocks());
    return is_fence_reported(host);
  }));
  HostEntry& entry = view.hosts[host];
  entry.state = HostState::fenced;
  entry.epoch = get_next(entry.epoch);
  publish_view();
}

void DiskCluster::stop_host(size_t host) {
  run_operation([&](auto done) { get_manager(host).shut_down(done); });
  crash_host(host);
  view.hosts[host].state = HostState::stopped;
  view.hosts[host].epoch = get_next(view.hosts[host].epoch);
  publish_view();
}

void DiskCluster::restart_primary(ShardId shard, bool keeps_tail) {
  MemoryLog& log = *logs[to_integer(shard)];
  log.start_epoch(keeps_tail);
  view.shards[to_integer(shard)].epoch = log.get_state().position.epoch;
  log.start_service(target_->get_context(), shard, target_lease_, view);
  publish_view();
}

void DiskCluster::publish_view() {
  ++view.version;
  const auto copy = std::make_shared<const View>(view);
  for (const auto& log : logs) {
    log->service->on_view(copy);
  }
  for (const auto& host : hosts) {
    if (host) {
      host->volume->set_view(copy);
    }
  }
}

Status DiskCluster::create_disks(size_t host, std::vector<std::string> names, uint64_t size) {
  return run_operation<Status>(
      [&](auto done) { get_manager(host).create_disks(names, size, DiskPolicy::shared, done); });
}

Status DiskCluster::delete_disk(size_t host, const std::string& name) {
  return run_operation<Status>([&](auto done) { get_manager(host).delete_disks({name}, done); });
}

Status DiskCluster::resize_disk(size_t host, const std::string& name, uint64_t size) {
  return run_operation<Status>(
      [&](auto done) { get_manager(host).resize_disk(name, size, true, done); });
}

std::vector<DiskInfo> DiskCluster::list_disks(size_t host) {
  return run_operation<Result<std::vector<DiskInfo>>>(
             [&](auto done) { get_manager(host).list_disks(done); })
      .value();
}

DiskCheckReport DiskCluster::check_metadata(size_t host) {
  return run_operation<Result<DiskCheckReport>>(
             [&](auto done) { get_manager(host).check_metadata(done); })
      .value();
}

DiskHandle& DiskCluster::open_disk(size_t host, const std::string& name) {
  auto handle = run_operation<Result<std::unique_ptr<DiskHandle>>>([&](auto done) {
    get_manager(host).open_disk(
        name, [] { return false; }, done);
  });
  return *hosts[host]->handles.emplace_back(std::move(handle).value());
}

DiskHandle& DiskCluster::create_and_open_disk(size_t host, const std::string& name, uint64_t size) {
  EXPECT_TRUE(create_disks(host, {name}, size));
  return open_disk(host, name);
}

void DiskCluster::close_disk(DiskHandle& handle) {
  run_operation([&](auto done) { handle.close(done); });
}

Status DiskCluster::write_bytes(DiskHandle& handle, uint64_t offset, const Bytes& data) {
  return run_operation<Status>([&](auto done) { handle.write(offset, data, done); });
}

Status DiskCluster::write_extents(DiskHandle& handle, uint64_t begin, uint64_t end, uint8_t value) {
  return simulator.run_task(for_each_index(end - begin, 32, [&](uint64_t index) {
    return write_block(handle, (begin + index) * extent_size, value);
  }));
}

Bytes DiskCluster::read_bytes(DiskHandle& handle, uint64_t offset, size_t length) {
  Bytes data(length, 0xEE);
  EXPECT_TRUE(run_operation<Status>([&](auto done) { handle.read(offset, data, done); }));
  return data;
}

Status DiskCluster::zero_range(DiskHandle& handle, uint64_t offset, uint64_t length,
                               bool deallocate) {
  return run_operation<Status>([&](auto done) { handle.zero(offset, length, deallocate, done); });
}

void DiskCluster::flush_disk(DiskHandle& handle) {
  EXPECT_TRUE(run_operation<Status>([&](auto done) { handle.flush(done); }));
}

uint64_t DiskCluster::count_data_blocks() const {
  uint64_t block_count = 0;
  for (size_t shard = 1; shard < logs.size(); ++shard) {
    block_count += logs[shard]->count_data_blocks();
  }
  return block_count;
}

Task<Status> write_block(DiskHandle& handle, uint64_t offset, uint8_t value) {
  const Bytes data(block_size, value);
  co_return co_await await_callback<Status>([&](auto done) { handle.write(offset, data, done); });
}

}  // namespace fencevol
