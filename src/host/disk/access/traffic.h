// Counts the requests of a host's clients, in total and for each open disk.
#pragma once

#include <array>
#include <bit>
#include <map>

#include "host/disk/disk_manager.h"

namespace fencevol {

// `zero` includes trims.
enum class RequestKind : uint8_t { read, write, zero, flush };
inline constexpr std::array<const char*, 4> request_kind_names{"read", "write", "zero", "flush"};

// Bucket i counts the latencies below get_latency_bound(i) that no earlier bucket counts. The last
// bucket has no bound.
inline constexpr size_t latency_bucket_count = 27;

constexpr Duration get_latency_bound(size_t bucket) {
  return std::chrono::microseconds(int64_t{1} << bucket);
}

struct RequestStatistics {
  uint64_t count = 0;
  uint64_t error_count = 0;
  uint64_t bytes = 0;  // Of the requests that succeeded.
  Duration total_latency{};
  std::array<uint64_t, latency_bucket_count> latency_counts{};
};

// Indexed by RequestKind.
using Traffic = std::array<RequestStatistics, request_kind_names.size()>;

struct DiskTraffic {
  DiskInfo disk;
  uint64_t connection_count = 0;
  Traffic traffic;  // Since `connection_count` was last zero.
};

struct TrafficTable {
  Traffic total;                          // Since the start of the process.
  std::map<uint64_t, DiskTraffic> disks;  // The open disks, by id.
};

// One connection's access to a TrafficTable, which outlives it.
class TrafficRecorder {
 public:
  TrafficRecorder(const EventLoop& loop, TrafficTable& table) : loop_(loop), table_(table) {}
  TrafficRecorder(const TrafficRecorder&) = delete;
  TrafficRecorder& operator=(const TrafficRecorder&) = delete;
  ~TrafficRecorder() { detach_disk(); }

  // The table lists the disk as open between these two calls.
  void attach_disk(const DiskInfo& disk) {
    disk_ = &table_.disks[disk.id];
    disk_->disk = disk;
    ++disk_->connection_count;
  }
  void detach_disk() {
    if (disk_ != nullptr && --disk_->connection_count == 0) {
      table_.disks.erase(uint64_t{disk_->disk.id});
    }
    disk_ = nullptr;
  }

  TimePoint get_time() const { return loop_.get_time(); }

  void record_request(RequestKind kind, uint64_t length, TimePoint start_time, bool has_failed) {
    const Duration latency = get_time() - start_time;
    const size_t bucket = std::min<size_t>(std::bit_width(static_cast<uint64_t>(latency / 1us)),
                                           latency_bucket_count - 1);
    const auto update = [&](Traffic& traffic) {
      RequestStatistics& statistics = traffic[to_integer(kind)];
      ++statistics.count;
      statistics.error_count += has_failed ? 1 : 0;
      statistics.bytes += has_failed ? 0 : length;
      statistics.total_latency += latency;
      ++statistics.latency_counts[bucket];
    };
    update(table_.total);
    if (disk_ != nullptr) {
      update(disk_->traffic);
    }
  }

 private:
  const EventLoop& loop_;
  TrafficTable& table_;
  DiskTraffic* disk_ = nullptr;
};

}  // namespace fencevol
