// Decides how much of the disk and of the group's thread compaction may use. Both serve the log
// too, so compaction works in short steps while it keeps up, and takes more as free space falls.
#pragma once

#include "runtime/task.h"
#include "store/group_context.h"

namespace fencevol {

class CompactionPacer {
 public:
  static constexpr uint32_t max_io_block_count = 512;

  explicit CompactionPacer(const GroupContext& context) : context_(context) {}

  // The limits of one read, with its gaps, and of one write.
  uint32_t get_read_block_count() const;
  uint32_t get_write_block_count() const;
  Task<> pause_after_io(TimePoint start_time) const;

  // Called after each slice of computation, which takes about 20 us.
  Task<> finish_slice();

 private:
  // Falls from 1, when compaction starts, to 0 when half of the margin is used.
  double get_slack() const;

  const GroupContext& context_;
  int64_t remaining_slice_count_ = 0;  // Until the next yield.
};

}  // namespace fencevol
