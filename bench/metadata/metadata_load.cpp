#include "bench/metadata/metadata_load.h"

#include <deque>
#include <fstream>
#include <random>

#include "base/config_loader.h"
#include "bench/metadata/sequential_client.h"
#include "bench/tool/report.h"
#include "host/host_admin.h"
#include "runtime/system_runtime.h"

namespace fencevol::bench {
namespace {

constexpr std::string_view disk_prefix = "bench-metadata.";
constexpr Duration request_timeout = 120s;
constexpr uint32_t sectors_per_extent = extent_size / sector_size;
constexpr uint32_t extents_per_life_cycle = 8;
constexpr Version first_version = 1;
constexpr Version second_version = 2;

SectorRange get_extent_range(uint64_t extent, uint32_t extent_count = 1) {
  return {extent * sectors_per_extent, extent_count * sectors_per_extent};
}

SectorRange get_first_blocks(uint64_t extent, uint32_t block_count = 1) {
  return {extent * sectors_per_extent, block_count * sectors_per_block};
}

// The operations of one host. Each takes its index within the phase.
class HostClient {
 public:
  HostClient(EventLoop& loop, NodeConfig host, const DiskContent& content,
             const MetadataOptions& options, uint64_t fill_extent_count)
      : loop_(loop),
        host_(std::move(host)),
        options_(options),
        fill_extent_count_(fill_extent_count),
        client_(loop, content) {}

  Task<Status> open_filler_disk(uint32_t /*index*/) {
    return open_new_disk("filler", fill_extent_count_);
  }
  Task<Status> fill_disk(uint32_t index) {
    // The trim releases the block's store space, and leaves its extent mapped.
    const SectorRange block = get_first_blocks(index);
    if (const Status status = co_await client_.save_allocation(block); !status) {
      co_return status;
    }
    co_return co_await client_.save_trim(block);
  }
  Task<Status> delete_filler_disk(uint32_t /*index*/) { return delete_named_disk("filler"); }

  Task<Status> open_data_disk(uint32_t /*index*/) {
    return open_new_disk("data", options_.extent_count);
  }
  Task<Status> write_first(uint32_t index) {
    return client_.save_write(get_first_blocks(index), first_version);
  }
  Task<Status> overwrite(uint32_t index) {
    return client_.save_write(get_first_blocks(index), second_version);
  }
  Task<Status> verify_first_write(uint32_t index) {
    return client_.verify_range(get_first_blocks(index), first_version);
  }
  Task<Status> verify_overwrite(uint32_t index) {
    return client_.verify_range(get_first_blocks(index), second_version);
  }
  Task<Status> discard(uint32_t index) { return client_.save_trim(get_extent_range(index)); }
  Task<Status> verify_discard(uint32_t index) {
    return client_.verify_range(get_first_blocks(index), 0);
  }
  Task<Status> delete_data_disk(uint32_t /*index*/) { return delete_named_disk("data"); }

  Task<Status> create_disk(uint32_t index) {
    return create_named_disk(std::to_string(index), extents_per_life_cycle);
  }
  Task<Status> delete_disk(uint32_t index) { return delete_named_disk(std::to_string(index)); }

  Task<Status> run_life_cycle(uint32_t index) {
    Status status = co_await open_new_disk(std::to_string(index), extents_per_life_cycle);
    for (uint32_t extent = 0; status && extent < extents_per_life_cycle; ++extent) {
      status = co_await use_extent(extent);
    }
    co_return status ? co_await delete_disk(index) : status;
  }

 private:
  // Even and odd extents use different blocks, so that the data of a previous owner would show.
  Task<Status> use_extent(uint32_t extent) {
    const auto get_block = [extent](uint32_t block) {
      return SectorRange{get_extent_range(extent).first + uint64_t{block} * sectors_per_block,
                         sectors_per_block};
    };
    const uint32_t written_block = extent % 2;
    Status status = co_await client_.save_write(get_block(written_block), first_version);
    if (status) {
      status = co_await client_.verify_range(get_block(written_block), first_version);
    }
    if (status) {
      status = co_await client_.verify_range(get_block(1 - written_block), 0);
    }
    co_return status&& written_block == 0 ? co_await discard(extent) : status;
  }

  std::string get_disk_name(const std::string& suffix) const {
    return fmt::format("{}{}.{}", disk_prefix, host_.name, suffix);
  }

  template <class Request>
  Task<Status> send_admin_request(Request request) {
    const auto response =
        co_await call_host(loop_, host_.address, std::move(request), request_timeout);
    co_return response.map([](std::monostate) {});
  }

  Task<Status> create_named_disk(const std::string& suffix, uint64_t extent_count) {
    return send_admin_request(CreateDisksRequest{
        {get_disk_name(suffix)}, extent_count * extent_size, DiskPolicy::single_writer});
  }

  Task<Status> delete_named_disk(const std::string& suffix) {
    client_.close_disk();
    return send_admin_request(DeleteDisksRequest{{get_disk_name(suffix)}});
  }

  Task<Status> open_new_disk(std::string suffix, uint64_t extent_count) {
    const Status status = co_await create_named_disk(suffix, extent_count);
    co_return status ? co_await client_.open_disk(host_.nbd_socket, get_disk_name(suffix)) : status;
  }

  EventLoop& loop_;
  NodeConfig host_;
  const MetadataOptions& options_;
  uint64_t fill_extent_count_;
  SequentialClient client_;
};

template <class Value>
Value get_or_throw(Result<Value> result) {
  if (!result) {
    throw SetupError("{}", result.error().message);
  }
  return std::move(*result);
}

class MetadataLoad {
 public:
  MetadataLoad(const MetadataOptions& options, const ClusterConfig& config)
      : options_(options),
        cluster_(options.directory),
        runtime_(get_or_throw(create_system_runtime({.key_file = config.key_file}))) {
    const size_t host_count = options.host_count == 0 ? config.hosts.size() : options.host_count;
    if (host_count > config.hosts.size()) {
      throw SetupError("--hosts {} exceeds the {} available hosts", host_count,
                       config.hosts.size());
    }
    const uint64_t extents_per_host = config.volume_size / extent_size / host_count;
    fill_extent_count_ =
        static_cast<uint64_t>(options.fill_fraction * static_cast<double>(extents_per_host));
    const uint64_t seed = std::random_device()();
    for (uint32_t index = 0; index < host_count; ++index) {
      clients_.emplace_back(runtime_->get_main_loop(), config.hosts[index],
                            DiskContent(seed, index), options, fill_extent_count_);
    }
  }

  Json run_phases() {
    cluster_.delete_disks(list_own_disks());
    fmt::print("{:<14}{:>9}{:>10}{:>10}{:>10}{:>10}{:>14}\n", "operation", "count", "ops/s",
               "p50 ms", "p99 ms", "max ms", "callbacks/op");
    if (fill_extent_count_ > 0) {
      run_phase(&HostClient::open_filler_disk, 1);
      measure_phase("fill", &HostClient::fill_disk, fill_extent_count_);
    }
    run_extent_phases();
    run_disk_phases();
    cluster_.check_consistency();
    if (fill_extent_count_ > 0) {
      measure_phase("delete_filler", &HostClient::delete_filler_disk, 1);
    }
    check_disk_count(0);
    return report_;
  }

 private:
  using HostOperation = Task<Status> (HostClient::*)(uint32_t);

  void run_extent_phases() {
    const uint32_t count = options_.extent_count;
    run_phase(&HostClient::open_data_disk, 1);
    measure_phase("first_write", &HostClient::write_first, count);
    run_phase(&HostClient::verify_first_write, count);
    measure_phase("overwrite", &HostClient::overwrite, count);
    run_phase(&HostClient::verify_overwrite, count);
    measure_phase("discard", &HostClient::discard, count);
    run_phase(&HostClient::verify_discard, count);
    run_phase(&HostClient::delete_data_disk, 1);
  }

  void run_disk_phases() {
    const uint32_t count = options_.disk_count;
    const size_t initial_count = list_own_disks().size();
    measure_phase("create", &HostClient::create_disk, count);
    check_disk_count(initial_count + clients_.size() * count);
    measure_phase("delete", &HostClient::delete_disk, count);
    check_disk_count(initial_count);
    measure_phase("life_cycle", &HostClient::run_life_cycle, count);
  }

  Task<Status> repeat_operation(HostClient& client, HostOperation operation, uint32_t count,
                                Histogram& latencies) {
    const EventLoop& loop = runtime_->get_main_loop();
    Status status;
    for (uint32_t index = 0; status && index < count; ++index) {
      const TimePoint start_time = loop.get_time();
      status = co_await (client.*operation)(index);
      latencies.record_value(loop.get_time() - start_time);
    }
    co_return status;
  }

  Histogram run_phase(HostOperation operation, uint32_t count) {
    Histogram latencies;
    std::vector<Task<Status>> tasks;
    tasks.reserve(clients_.size());
    for (HostClient& client : clients_) {
      tasks.push_back(repeat_operation(client, operation, count, latencies));
    }
    if (const Status status = runtime_->run_task(run_concurrently(std::move(tasks))); !status) {
      throw CheckError("{}", status.error().message);
    }
    return latencies;
  }

  void measure_phase(const char* name, HostOperation operation, uint32_t count) {
    const uint64_t initial_recall_count = cluster_.fetch_counter("lock.recall");
    const TimePoint start_time = runtime_->get_main_loop().get_time();
    const Histogram latencies = run_phase(operation, count);
    const double seconds = to_seconds(runtime_->get_main_loop().get_time() - start_time);
    const auto total = static_cast<double>(latencies.get_count());
    const double callbacks_per_operation =
        static_cast<double>(cluster_.fetch_counter("lock.recall") - initial_recall_count) / total;
    const double median_ms = to_milliseconds(latencies.compute_percentile(50));
    const double p99_ms = to_milliseconds(latencies.compute_percentile(99));
    const double max_ms = to_milliseconds(latencies.get_max());
    fmt::print("{:<14}{:>9}{:>10.0f}{:>10.2f}{:>10.2f}{:>10.1f}{:>14.2f}\n", name,
               latencies.get_count(), total / seconds, median_ms, p99_ms, max_ms,
               callbacks_per_operation);
    report_[name] = {{"count", latencies.get_count()},
                     {"rate", total / seconds},
                     {"latency_ms", {{"p50", median_ms}, {"p99", p99_ms}, {"max", max_ms}}},
                     {"callbacks_per_operation", callbacks_per_operation}};
  }

  std::vector<std::string> list_own_disks() const {
    std::set<std::string> names = cluster_.list_disks();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with(disk_prefix); });
    return {names.begin(), names.end()};
  }

  void check_disk_count(size_t expected_count) const {
    if (const size_t count = list_own_disks().size(); count != expected_count) {
      throw CheckError("{} disks are named {}*, expected {}", count, disk_prefix, expected_count);
    }
  }

  const MetadataOptions& options_;
  LocalCluster cluster_;
  std::unique_ptr<SystemRuntime> runtime_;
  uint64_t fill_extent_count_ = 0;  // For each host.
  std::deque<HostClient> clients_;
  Json report_;
};

}  // namespace

void run_metadata_load(const MetadataOptions& options) {
  const ClusterConfig config = get_or_throw(load_config(options.directory / "cluster.toml"));
  const Json report = MetadataLoad(options, config).run_phases();
  if (!options.json_path.empty()) {
    std::ofstream file(options.json_path);
    if (!(file << report.dump(1) << '\n' << std::flush)) {
      throw SetupError("cannot write --json {}", options.json_path.string());
    }
  }
}

}  // namespace fencevol::bench
