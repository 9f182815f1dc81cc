// A DiskCluster with the requests for snapshots.
#pragma once

#include <fmt/ranges.h>

#include "unit/disk/repair_fixture.h"

namespace fencevol {

template <class Cluster>
class WithSnapshots : public Cluster {
 public:
  using Cluster::Cluster;
  using Names = std::vector<std::string>;

  template <class Value, class Request>
  Value run_request(size_t host, void (DiskManager::*start)(Request, Callback<Value>, Cancellation),
                    Request request) {
    return this->template run_operation<Value>(
        [&](auto done) { (this->get_manager(host).*start)(request, done, {}); });
  }

  // A request that must go to other hosts fails with their names.
  Status create_snapshots(size_t host, Names names) {
    return run_request(host, &DiskManager::create_snapshots, {names})
        .and_then([](const SnapshotCreation& creation) {
          return creation.open_hosts.empty()
                     ? Status{}
                     : make_error(ErrorCode::busy, "{}", fmt::join(creation.open_hosts, " "));
        });
  }
  Status delete_snapshots(size_t host, Names names) {
    return run_request(host, &DiskManager::delete_snapshots, {names});
  }
  Status roll_back_disks(size_t host, Names names) {
    return run_request(host, &DiskManager::roll_back_disks, {names});
  }
  Status clone_snapshot(size_t host, std::string snapshot, Names names) {
    return run_request(host, &DiskManager::clone_snapshot, {snapshot, names, DiskPolicy::shared});
  }
  std::vector<SnapshotInfo> list_snapshots(size_t host) {
    return run_request(host, &DiskManager::list_snapshots, {.measures_usage = true}).value();
  }
  DiskDescription describe_disk(std::string name) {
    return run_request(0, &DiskManager::describe_disk, name).value();
  }

  // Returns the first byte of the block at each of `offsets`, or -1 if its read fails.
  std::vector<int> read_values(size_t host, const std::string& name,
                               const std::vector<uint64_t>& offsets) {
    DiskHandle& handle = this->open_disk(host, name);
    std::vector<int> values;
    for (const uint64_t offset : offsets) {
      Bytes data(block_size);
      const auto status =
          this->template run_operation<Status>([&](auto done) { handle.read(offset, data, done); });
      EXPECT_TRUE(!status || data == Bytes(block_size, data[0])) << name << " at " << offset;
      values.push_back(status ? data[0] : -1);
    }
    destroy_handle(host, handle);
    return values;
  }

  void write_values(size_t host, const std::string& name, const std::vector<uint64_t>& offsets,
                    uint8_t value) {
    DiskHandle& handle = this->open_disk(host, name);
    for (const uint64_t offset : offsets) {
      EXPECT_TRUE(this->write_bytes(handle, offset, Bytes(block_size, value)));
    }
    destroy_handle(host, handle);
  }

  void set_second_target_in_sync(bool is_in_sync) {
    this->view.targets.resize(2, {"target-1"});
    ShardEntry& entry = this->view.shards.back();
    entry.replicas = {TargetId{0}, TargetId{1}};
    entry.in_sync = is_in_sync ? entry.replicas : std::vector{TargetId{0}};
    this->publish_view();
  }

  void destroy_handle(size_t host, DiskHandle& handle) {
    this->close_disk(handle);
    this->hosts[host]->handles.remove_if([&](const auto& other) { return other.get() == &handle; });
  }

  void expect_deletion_of_all_frees_everything() {
    for (const SnapshotInfo& snapshot : list_snapshots(0)) {
      EXPECT_TRUE(delete_snapshots(0, {snapshot.disk + "@" + snapshot.name}));
    }
    for (const DiskInfo& disk : this->list_disks(0)) {
      EXPECT_TRUE(this->delete_disk(0, disk.name));
    }
    this->simulator.run_for(3s);
    const DiskCheckReport report = this->check_metadata(1);
    EXPECT_EQ(report.problems, Names{});
    EXPECT_EQ(report.mapped_extent_count, 0);
    EXPECT_EQ(this->count_data_blocks(), 0);
  }
};

using SnapshotCluster = WithSnapshots<DiskCluster>;

}  // namespace fencevol
