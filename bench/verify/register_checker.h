// An online linearizability check for one register whose writes have unique values.
//
// Group each write with the reads that returned its value. The history is linearizable exactly if
// no read ends before its write starts, and no two groups each have an operation that ends before
// an operation of the other starts. journal/benchmark-verifier.md has the reasoning.
#pragma once

#include <absl/container/btree_set.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>
#include <limits>

#include "bench/verify/sector_content.h"

namespace fencevol::bench {

// The order of the calls is the order of the events: call begin_* before a request is sent, and
// complete_* after its reply has arrived. Not thread-safe.
//
// A tentative write is one that its host may still lose (P5). Newer writes supersede it, but it
// supersedes no older write until it is confirmed.
class RegisterChecker {
 public:
  using Tick = uint64_t;

  explicit RegisterChecker(Version initial_version);

  // Returns the unique version that the write must carry.
  Version begin_write(bool is_tentative);
  void complete_write(Version version);
  // Declares a completed tentative write durable.
  Status confirm_write(Version version);

  Tick begin_read();
  // `start` is the result of begin_read(). A read by any host but the writer's `confirms_write`.
  Status complete_read(Tick start, Version version, bool confirms_write = true);
  void cancel_read(Tick start);

  // Proportional to the number of writes that overlap the oldest unfinished operation.
  size_t count_retained_versions() const { return groups_.size(); }

 private:
  static constexpr Tick never = std::numeric_limits<Tick>::max();

  struct Group {
    Version version = 0;
    bool is_tentative = false;
    Tick first_end = never;
    Tick last_start = 0;
    // An operation of this group that starts after `expiry` violates linearizability.
    Tick expiry = never;
    Version successor = 0;  // The group that determines `expiry`.
  };

  void record_end(Group& group);
  Status expire_predecessors(const Group& group);
  void discard_expired_groups();

  Tick clock_ = 0;
  Version last_version_;
  boost::unordered_flat_map<Version, Group> groups_;
  // The groups that have a completed operation, by ascending `first_end`.
  std::deque<std::pair<Tick, Version>> completion_order_;
  absl::btree_set<Tick> pending_read_starts_;
  // Tentative writes without a position in any linearization. Confirming one is a violation.
  absl::btree_set<Version> lost_versions_;
};

}  // namespace fencevol::bench
