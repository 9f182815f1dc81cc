// The content of a node's fault file, which fault_shim.cpp maps.
#pragma once

#include <atomic>
#include <cstdint>

struct ShimFaults {
  std::atomic<int64_t> disk_delay_ms;
  std::atomic<int64_t> fails_writes;
  std::atomic<int64_t> fails_reads;
  std::atomic<int64_t> wall_clock_offset_seconds;
  // A defect that the tests must detect: no write is synced.
  std::atomic<int64_t> drops_syncs;
  // For a power loss that keeps direct writes, but drops dirty pages.
  std::atomic<int64_t> uses_page_cache;
  std::atomic<int64_t> unreadable_offset;  // Reads that include this byte fail. Negative for none.
  std::atomic<int64_t> disk_bytes_per_second;  // For reads and writes together. Zero for no limit.
  // After the write of a block that starts with these bytes, the writes that overlap the rest of
  // that write never complete. Its batch thus stays the last one of its log. Zero for none.
  std::atomic<int64_t> last_batch_tag;
  std::atomic<int64_t> stopped_boot_time_ns;  // CLOCK_BOOTTIME stays at this value unless it is 0.
};
