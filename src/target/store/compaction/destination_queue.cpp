#include "target/store/compaction/destination_queue.h"

#include <numeric>

#include "base/check.h"
#include "base/counters.h"

namespace fencevol {

std::vector<Location> select_longest_runs(std::span<const Location> locations,
                                          uint32_t min_block_count) {
  TransferPlan plan;
  for (const Location location : locations) {
    plan.add_block(location);
  }
  std::map<uint32_t, uint32_t, std::greater<>> block_counts_by_length;
  for (const TransferPlan::Range& run : plan.get_ranges()) {
    block_counts_by_length[run.block_count] += run.block_count;
  }
  uint32_t min_length = 0;
  uint32_t selected_count = 0;
  for (const auto& [length, block_count] : block_counts_by_length) {
    if (selected_count < min_block_count) {
      min_length = length;
      selected_count += block_count;
    }
  }
  std::vector<Location> selected;
  selected.reserve(selected_count);
  for (const TransferPlan::Range& run : plan.get_ranges()) {
    if (run.block_count >= min_length) {
      std::ranges::copy(locations.first(run.block_count), std::back_inserter(selected));
    }
    locations = locations.subspan(run.block_count);
  }
  return selected;
}

Location DestinationQueue::get_resume_location() const {
  if (destinations_.empty() || destinations_.front().required_generation != 0) {
    return no_location;
  }
  return destinations_.front().locations[destinations_.front().written_count];
}

void DestinationQueue::resume_segment(Location location) {
  // Format version 1 also filled the blocks of the summary.
  if (location != no_location && context_.layout.count_blocks_before_summary(location) > 0) {
    add_unused_blocks(location);
  }
}

void DestinationQueue::add_unused_blocks(Location start) {
  Destination destination{
      {context_.layout.get_segment(start)},
      std::vector<Location>(context_.layout.count_blocks_before_summary(start))};
  std::iota(destination.locations.begin(), destination.locations.end(), start);
  context_.segments.open_segment(destination.segment.index, SegmentGeneration::old);
  context_.summaries.set_writable(destination.segment.index, true);
  const auto is_waiting = [this](const Destination& other) {
    return other.required_generation > context_.durable_generation;
  };
  destinations_.insert(std::ranges::find_if(destinations_, is_waiting), std::move(destination));
}

void DestinationQueue::add_dead_runs(SegmentIndex segment, std::vector<Location> dead_locations) {
  if (dead_locations.empty()) {
    return;
  }
  for (const Location location : dead_locations) {
    context_.cache.drop_block(location);  // The blocks of truncated records are still cached.
  }
  destinations_.push_back({.segment = context_.segments.identify_segment(segment),
                           .locations = std::move(dead_locations),
                           .required_generation = context_.started_generation + 1});
  context_.segments.open_segment(segment, SegmentGeneration::old);
}

bool DestinationQueue::cancel_dead_runs() {
  return std::erase_if(destinations_, [this](const Destination& destination) {
           const bool is_unused =
               destination.required_generation != 0 && destination.written_count == 0;
           if (is_unused) {
             increment_counter<"store.dead_runs_cancelled">();
             context_.segments.close_segment(destination.segment.index,
                                             destination.segment.close_clock);
             context_.summaries.evict_summary(destination.segment.index);
           }
           return is_unused;
         }) > 0;
}

uint32_t DestinationQueue::count_queued_blocks() const {
  uint32_t count = 0;
  for (const Destination& destination : destinations_) {
    count += destination.locations.size() - destination.written_count;
  }
  return count;
}

uint32_t DestinationQueue::count_writable_blocks() const {
  uint32_t count = 0;
  for (const Destination& destination : destinations_) {
    if (destination.required_generation <= context_.durable_generation) {
      count += destination.locations.size() - destination.written_count;
    }
  }
  return count;
}

uint32_t DestinationQueue::count_reservable_blocks() const {
  const bool has_free_segment = context_.pool.can_allocate_segment(SegmentUse::compaction);
  return count_writable_blocks() +
         (has_free_segment ? context_.layout.count_blocks_before_summary(0) : 0);
}

bool DestinationQueue::reserve_blocks(uint32_t block_count) {
  if (block_count <= count_writable_blocks()) {
    return true;
  }
  const auto segments = context_.pool.allocate_segments(SegmentUse::compaction, 1);
  if (!segments.empty()) {
    add_unused_blocks(context_.layout.get_start(segments.front()));
  }
  return !segments.empty();
}

DestinationQueue::Allocation DestinationQueue::get_next_blocks(uint32_t max_block_count,
                                                               uint32_t max_request_count) const {
  FENCEVOL_CHECK(count_writable_blocks() > 0);
  const Destination& destination = destinations_.front();
  TransferPlan plan;
  for (const Location location :
       std::span(destination.locations).subspan(destination.written_count)) {
    if (plan.get_block_count() == max_block_count ||
        plan.get_ranges().size() == max_request_count) {
      break;
    }
    plan.add_block(location);
  }
  return {destination.segment.index, std::move(plan)};
}

bool DestinationQueue::consume_blocks(uint32_t block_count) {
  Destination& destination = destinations_.front();
  destination.written_count += block_count;
  if (destination.written_count < destination.locations.size()) {
    return false;
  }
  if (destination.required_generation != 0) {
    increment_counter<"store.dead_runs_filled">();
  }
  context_.segments.close_segment(destination.segment.index, context_.pool.get_clock());
  destinations_.pop_front();
  return true;
}

}  // namespace fencevol
