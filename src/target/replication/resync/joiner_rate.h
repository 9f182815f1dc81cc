// The rate at which a joiner can follow, from the time that it takes to make a message durable
// (journal/resync-under-load.md).
//
// No commit waits for a joiner, so the commit delay does not show that its link or its disk is
// full. This delay does. The copy yields to a short queue. Only a long one that lasts, and that the
// writes therefore cause, makes the busiest disks wait.
#pragma once

#include <deque>

#include "runtime/loop/backlog_controller.h"
#include "runtime/loop/recent_maximum.h"

namespace fencevol {

class JoinerRate {
 public:
  explicit JoinerRate(const EventLoop& loop);

  // Both take the bytes since the start of the session.
  void record_sent_bytes(uint64_t byte_count);
  void record_durable_bytes(uint64_t byte_count);

  BlockInterval get_block_interval() const;
  uint64_t get_window_bytes() const;

 private:
  struct Send {
    TimePoint time;
    uint64_t end_byte_count = 0;
    uint64_t durable_byte_count = 0;  // At that time.
  };

  const EventLoop& loop_;
  RateController copy_controller_;
  BacklogController writer_controller_;
  std::deque<Send> sends_;
  uint64_t durable_byte_count_ = 0;
  // In blocks per second, during a message's way to the joiner. A pause lowers only a few samples.
  BasicRecentMaximum<double> delivery_rate_;
};

}  // namespace fencevol
