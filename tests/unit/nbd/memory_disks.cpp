#include "unit/nbd/memory_disks.h"

#include <algorithm>

#include "base/check.h"

namespace fencevol::nbd {

class MemoryDiskManager::Handle final : public DiskHandle {
 public:
  Handle(MemoryDiskManager& manager, MemoryDisk& disk, Function<bool()> is_client_closed)
      : manager_(manager),
        disk_(disk),
        probe_(manager.probes_.insert(manager.probes_.end(), std::move(is_client_closed))) {}
  ~Handle() override { manager_.probes_.erase(probe_); }

  const DiskInfo& get_info() const override { return disk_.info; }
  void track_writer(WriterState&) override {}
  void admit_client(ClientTraits, Callback<Status> done) override { done({}); }

  void read(uint64_t offset, MutableByteView output, Callback<Status> done) override {
    access_range(offset, output.size(), std::move(done), [=, this] {
      std::copy_n(disk_.data.data() + offset, output.size(), output.data());
    });
  }

  void write(uint64_t offset, ByteView data, Callback<Status> done) override {
    access_range(offset, data.size(), std::move(done), [=, this] {
      std::ranges::copy(data, disk_.data.data() + offset);
      update_extents(offset, data.size(), false);
    });
  }

  void zero(uint64_t offset, uint64_t length, bool deallocate, Callback<Status> done) override {
    disk_.started_zeroing_size += length;
    access_range(offset, length, std::move(done), [=, this] {
      std::fill_n(disk_.data.data() + offset, length, 0);
      update_extents(offset, length, deallocate);
    });
  }

  void cancel_modifications() override { disk_.has_cancelled_modifications = true; }

  // tests/simulation tests application locks, with real lock masters.
  RangeLockId acquire_lock(const RangeLock&, bool, Callback<bool>) override { abort(); }
  void cancel_lock(RangeLockId) override { abort(); }
  void release_lock(RangeLockId, Callback<Status>) override { abort(); }
  TimePoint promise_locks() override { abort(); }

  void flush(Callback<Status> done) override {
    start_operation([this, done = std::move(done)]() mutable {
      disk_.has_unflushed_writes = false;
      done({});
    });
  }

  // Every second block has changed.
  void get_changed_ranges(std::string /*older_name*/, uint64_t /*offset*/, uint64_t length,
                          Callback<Result<std::vector<AllocationRun>>> done) override {
    start_operation([length, done = std::move(done)]() mutable {
      std::vector<AllocationRun> runs;
      while (runs.size() < length / block_size) {
        runs.push_back({block_size, runs.size() % 2 == 0});
      }
      done(std::move(runs));
    });
  }

  // Returns one run for each extent, so that the server has to merge them.
  void get_allocation(uint64_t offset, uint64_t length,
                      Callback<Result<std::vector<AllocationRun>>> done) override {
    start_operation([=, this, done = std::move(done)]() mutable {
      std::vector<AllocationRun> runs;
      for (uint64_t start = offset; start < offset + length; start += runs.back().length) {
        runs.push_back({std::min(extent_size - start % extent_size, offset + length - start),
                        disk_.allocated_extents.contains(start / extent_size)});
      }
      done(std::move(runs));
    });
  }

  void execute_atomic(uint64_t, AtomicOperation, Callback<Result<uint64_t>> done) override {
    start_operation([done = std::move(done)]() mutable {
      done(make_error(ErrorCode::unavailable, "MemoryDisk has no atomic operations"));
    });
  }

  void close(Callback<> done) override {
    FENCEVOL_CHECK(operation_count_ == 0, "operation_count={}", operation_count_);
    is_closed_ = true;
    manager_.run_operation([this, done = std::move(done)]() mutable {
      disk_.has_unflushed_writes = false;
      done();
    });
  }

 private:
  void start_operation(Callback<> operation) {
    FENCEVOL_CHECK(!is_closed_);
    ++operation_count_;
    manager_.run_operation([this, operation = std::move(operation)]() mutable {
      --operation_count_;
      operation();
    });
  }

  void access_range(uint64_t offset, uint64_t length, Callback<Status> done, Callback<> access) {
    FENCEVOL_CHECK(length > 0 && offset + length <= disk_.info.size, "offset={} length={}", offset,
                   length);
    start_operation([=, this, done = std::move(done), access = std::move(access)]() mutable {
      if (disk_.failing_offset >= offset && disk_.failing_offset < offset + length) {
        done(make_error(disk_.failure_code, "injected failure"));
        return;
      }
      access();
      done({});
    });
  }

  void update_extents(uint64_t offset, uint64_t length, bool deallocate) {
    disk_.has_unflushed_writes = true;
    for (uint64_t extent = offset / extent_size; extent * extent_size < offset + length; ++extent) {
      if (!deallocate) {
        disk_.allocated_extents.insert(extent);
      } else if (extent * extent_size >= offset && (extent + 1) * extent_size <= offset + length) {
        disk_.allocated_extents.erase(extent);
      }
    }
  }

  MemoryDiskManager& manager_;
  MemoryDisk& disk_;
  std::list<Function<bool()>>::iterator probe_;
  size_t operation_count_ = 0;
  bool is_closed_ = false;
};

void MemoryDiskManager::release_operations() {
  is_holding_ = false;
  release_held_operations();
}

void MemoryDiskManager::release_held_operations() {
  for (Callback<>& operation : std::exchange(held_operations_, {})) {
    tasks_.spawn(run_delayed(std::move(operation)));
  }
}

void MemoryDiskManager::drop_operations() {
  tasks_.cancel_all();
  held_operations_.clear();
}

size_t MemoryDiskManager::probe_handles() {
  return std::ranges::count_if(probes_, [](Function<bool()>& probe) { return probe(); });
}

void MemoryDiskManager::list_disks(Callback<Result<std::vector<DiskInfo>>> done,
                                   Cancellation /*cancellation*/) {
  run_operation([this, done = std::move(done)]() mutable {
    std::vector<DiskInfo> disks;
    for (const auto& [name, disk] : volume_) {
      disks.push_back(disk.info);
    }
    done(std::move(disks));
  });
}

void MemoryDiskManager::find_disk(std::string name, Callback<Result<DiskInfo>> done) {
  run_operation([this, name, done = std::move(done)]() mutable {
    if (const auto disk = volume_.find(name); disk != volume_.end()) {
      done(disk->second.info);
    } else {
      done(make_error(ErrorCode::not_found, "disk '{}' does not exist", name));
    }
  });
}

void MemoryDiskManager::open_disk(std::string name, Function<bool()> is_client_closed,
                                  Callback<Result<std::unique_ptr<DiskHandle>>> done) {
  run_operation(
      [this, name, probe = std::move(is_client_closed), done = std::move(done)]() mutable {
        MemoryDisk& disk = volume_.at(name);
        ++disk.history.open_count;
        done(std::make_unique<Handle>(*this, disk, std::move(probe)));
      });
}

void MemoryDiskManager::reopen_disk(DiskInfo disk, Function<bool()> is_client_closed,
                                    Callback<Result<std::unique_ptr<DiskHandle>>> done) {
  run_operation(
      [this, disk, probe = std::move(is_client_closed), done = std::move(done)]() mutable {
        done(std::make_unique<Handle>(*this, volume_.at(disk.name), std::move(probe)));
      });
}

void MemoryDiskManager::get_open_history(uint64_t disk_id, Callback<Result<OpenHistory>> done) {
  run_operation([this, disk_id, done = std::move(done)]() mutable {
    if (volume_.are_headers_unavailable) {
      done(make_error(ErrorCode::unavailable, "injected failure"));
      return;
    }
    done(std::ranges::find(volume_, disk_id, [](const auto& entry) {
           return entry.second.info.id;
         })->second.history);
  });
}

void MemoryDiskManager::load_client_evidence(Callback<Result<ClientEvidence>> done) {
  if (volume_.is_summary_unavailable) {
    done(make_error(ErrorCode::unavailable, "injected failure"));
    return;
  }
  volume_.evidence.epoch = get_next(volume_.evidence.epoch);
  run_operation([this, done = std::move(done)]() mutable { done(volume_.evidence); });
}

void MemoryDiskManager::save_client_summary(ClientSummary summary,
                                            std::vector<uint64_t> reserved_disk_ids,
                                            Callback<Status> done) {
  if (volume_.is_summary_unavailable) {
    done(make_error(ErrorCode::unavailable, "injected failure"));
    return;
  }
  volume_.evidence.summary = std::move(summary);
  volume_.evidence.is_initialized = true;
  volume_.reserved_disk_ids = std::move(reserved_disk_ids);
  tasks_.spawn(run_delayed([done = std::move(done)]() mutable { done({}); }));
}

void MemoryDiskManager::run_operation(Callback<> operation) {
  if (is_holding_) {
    held_operations_.push_back(std::move(operation));
  } else if (loop_.get_random() % 2 == 0) {
    operation();
  } else {
    tasks_.spawn(run_delayed(std::move(operation)));
  }
}

Task<> MemoryDiskManager::run_delayed(Callback<> operation) {
  co_await sleep_for(loop_, Duration(loop_.get_random() % Duration(500us).count()));
  operation();
}

}  // namespace fencevol::nbd
