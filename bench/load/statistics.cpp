#include "bench/load/statistics.h"

#include <algorithm>

namespace fencevol::bench {

void Statistics::merge_from(const Statistics& other) {
  for (size_t index = 0; index < histograms.size(); ++index) {
    histograms[index].merge_from(other.histograms[index]);
  }
  offered_count += other.offered_count;
  completed_count += other.completed_count;
  dropped_count += other.dropped_count;
  completed_count_by_host.resize(
      std::max(completed_count_by_host.size(), other.completed_count_by_host.size()));
  for (size_t index = 0; index < other.completed_count_by_host.size(); ++index) {
    completed_count_by_host[index] += other.completed_count_by_host[index];
  }
  skipped_first_write_count += other.skipped_first_write_count;
  flush_count += other.flush_count;
  read_bytes += other.read_bytes;
  written_bytes += other.written_bytes;
  batch_bytes += other.batch_bytes;
  oldest_request_age = std::max(oldest_request_age, other.oldest_request_age);
}

Histogram Statistics::merge_classes(std::initializer_list<LatencyClass> classes) const {
  Histogram merged;
  for (const LatencyClass latency_class : classes) {
    merged.merge_from(get_histogram(latency_class));
  }
  return merged;
}

Histogram Statistics::merge_saved_writes() const {
  return merge_classes({LatencyClass::private_saved_write, LatencyClass::shared_saved_write});
}

Duration Statistics::find_longest_stall() const {
  using enum LatencyClass;
  return std::max({find_longest_private_stall(), oldest_request_age,
                   merge_classes({shared_read, shared_write, shared_saved_write, restarted_client,
                                  interrupted_client})
                       .get_max()});
}

Duration Statistics::find_longest_private_stall() const {
  using enum LatencyClass;
  return merge_classes({read, cold_read, write, first_write, private_saved_write}).get_max();
}

}  // namespace fencevol::bench
