// Finds the disks that flood a host with writes, and whether other disks are in use meanwhile
// (journal/isolation.md). It protects their cached blocks; FairScheduler protects their writes.
#pragma once

#include "runtime/loop/pacing.h"

namespace fencevol {

class FloodDetector {
 public:
  // The requests of one disk.
  class Disk {
   public:
    explicit Disk(FloodDetector& host) : host_(host), id_(++host.last_disk_id_) {}

    // A read has a `written_block_count` of zero.
    void record_request(uint64_t written_block_count);
    bool is_flooding() const;
    // Whether another disk has recently made a request while it was not flooding.
    bool has_active_neighbour() const;

   private:
    bool has_active_neighbour(TimePoint now) const;

    FloodDetector& host_;
    uint64_t id_;
    RateDetector write_rate_{flood_time_per_block, flood_burst_time};
  };

  explicit FloodDetector(EventLoop& loop) : loop_(loop) {}

  // Whether a disk has recently flooded while it had an active neighbour.
  bool is_contended() const { return !contention_.is_idle(loop_.get_time()); }

 private:
  // A disk floods above 16,000 blocks per second, after a burst of 2,000. A busy database stays
  // below that rate, and a throttled disk that falls below it is no longer throttled.
  static constexpr Duration flood_time_per_block = 62'500ns;
  static constexpr Duration flood_burst_time = 125ms;
  static constexpr Duration idle_time = 1s;

  EventLoop& loop_;
  uint64_t last_disk_id_ = 0;
  // Among the disks that do not flood, the one with the latest request, and all others.
  uint64_t latest_disk_id_ = 0;
  IdleDetector latest_disk_{idle_time};
  IdleDetector other_disks_{idle_time};
  IdleDetector contention_{idle_time};
};

}  // namespace fencevol
