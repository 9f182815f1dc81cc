// What the load generator measures during some interval.
#pragma once

#include <array>
#include <initializer_list>
#include <string_view>

#include "bench/load/histogram.h"

namespace fencevol::bench {

// docs/reference/benchmarks.md defines each class.
enum class LatencyClass : uint8_t {
  read,
  cold_read,
  write,
  first_write,
  private_saved_write,
  non_busy_saved_write,  // A subset of private_saved_write.
  shared_read,
  shared_write,
  shared_saved_write,
  flush,
  restarted_client,
  interrupted_client,
  migration_pause,
  evacuation_pause,
  boot_open,
  scheduling_lag,
};

inline constexpr auto latency_class_names = std::to_array<std::string_view>(
    {"read", "cold_read", "write", "first_write", "private_saved_write", "non_busy_saved_write",
     "shared_read", "shared_write", "shared_saved_write", "flush", "restarted_client",
     "interrupted_client", "migration_pause", "evacuation_pause", "boot_open", "scheduling_lag"});

struct Statistics {
  Histogram& get_histogram(LatencyClass latency_class) {
    return histograms[static_cast<size_t>(latency_class)];
  }
  const Histogram& get_histogram(LatencyClass latency_class) const {
    return histograms[static_cast<size_t>(latency_class)];
  }

  void merge_from(const Statistics& other);
  Histogram merge_classes(std::initializer_list<LatencyClass> classes) const;

  // Private and shared.
  Histogram merge_saved_writes() const;
  // The longest latency of any request or saved write, unanswered requests included.
  Duration find_longest_stall() const;
  // The same for the private disks of clients that kept their host, without unanswered requests.
  Duration find_longest_private_stall() const;

  std::array<Histogram, latency_class_names.size()> histograms;
  // The first four count reads and writes, and no flushes.
  uint64_t offered_count = 0;
  uint64_t completed_count = 0;
  uint64_t dropped_count = 0;  // Arrivals that found the generator's queue full.
  std::vector<uint64_t> completed_count_by_host;
  uint64_t skipped_first_write_count = 0;  // The disk had no unallocated extent left.
  uint64_t flush_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t batch_bytes = 0;       // Prefill, read-back and recovery.
  Duration oldest_request_age{};  // Of the unanswered requests at the end of the interval.
};

}  // namespace fencevol::bench
