// Lets a caller wait for the modifications of a disk that have started, but not for later ones.
#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "base/callback.h"

namespace fencevol {

class ModificationTracker {
 public:
  // Returns the generation to pass to finish_modification().
  uint64_t start_modification() {
    ++current_count_;
    return first_generation_ + awaited_.size();
  }

  void finish_modification(uint64_t generation) {
    const uint64_t index = generation - first_generation_;
    --(index < awaited_.size() ? awaited_[index].running_count : current_count_);
    while (!awaited_.empty() && awaited_.front().running_count == 0) {
      Callback<> done = std::move(awaited_.front().done);
      awaited_.pop_front();
      ++first_generation_;
      done();
    }
  }

  void wait_for_modifications(Callback<> done) {
    if (awaited_.empty() && current_count_ == 0) {
      done();
    } else {
      awaited_.push_back({std::exchange(current_count_, 0), std::move(done)});
    }
  }

  bool has_waiters() const { return !awaited_.empty(); }

 private:
  struct Generation {
    uint64_t running_count = 0;
    Callback<> done;
  };

  std::deque<Generation> awaited_;
  uint64_t first_generation_ = 0;
  uint64_t current_count_ = 0;  // Of the generation after `awaited_`.
};

}  // namespace fencevol
