#include "host/cache/flood_detector.h"

namespace fencevol {

void FloodDetector::Disk::record_request(uint64_t written_block_count) {
  const TimePoint now = host_.loop_.get_time();
  write_rate_.record_blocks(written_block_count, now);
  if (!write_rate_.is_rate_exceeded(now)) {
    if (std::exchange(host_.latest_disk_id_, id_) != id_) {
      host_.other_disks_ = host_.latest_disk_;
    }
    host_.latest_disk_.record_activity(now);
  } else if (has_active_neighbour(now)) {
    host_.contention_.record_activity(now);
  }
}

bool FloodDetector::Disk::is_flooding() const {
  return write_rate_.is_rate_exceeded(host_.loop_.get_time());
}

bool FloodDetector::Disk::has_active_neighbour() const {
  return has_active_neighbour(host_.loop_.get_time());
}

bool FloodDetector::Disk::has_active_neighbour(TimePoint now) const {
  return !(host_.latest_disk_id_ == id_ ? host_.other_disks_ : host_.latest_disk_).is_idle(now);
}

}  // namespace fencevol
