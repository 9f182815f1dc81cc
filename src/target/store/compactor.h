// Frees a group's segments by copying their live blocks elsewhere.
//
// A pass chooses victims, scans the index for their blocks, and copies those to segments that hold
// no new writes, which separates cold data from hot. The copies bypass the log: they reach the disk
// state through the checkpoint stream, and the next checkpoint frees the victims.
#pragma once

#include <map>

#include "target/store/checkpoint_writer.h"
#include "target/store/compaction_pacer.h"

namespace fencevol {

class Compactor {
 public:
  Compactor(GroupContext& context, GroupContents& contents, CheckpointWriter& checkpoints);

  // Where the next block is copied to, or no_location if that needs a new segment.
  Location get_write_location() const { return write_location_; }
  void set_write_location(Location location) { write_location_ = location; }

  void start() { tasks_.spawn(run_passes()); }
  void on_pool_change() { has_changed_.notify_all(); }
  // Some blocks may have become garbage.
  void on_references_dropped();

 private:
  struct LiveBlock {
    ShardContents* shard = nullptr;
    BlockReference reference;
  };

  // The live blocks of each victim.
  using VictimBlocks = std::map<SegmentIndex, std::vector<LiveBlock>>;

  Task<> run_passes();
  // Returns the segments that are free after the next checkpoint, and requests it if that is due.
  uint32_t reclaim_segments(bool is_pass_running);
  // Returns them best first, or none if the group should not compact now.
  std::vector<SegmentIndex> choose_victims();
  Task<VictimBlocks> find_live_blocks(std::vector<SegmentIndex> victims);
  template <class Visitor>
  Task<> visit_in_slices(std::span<const LiveBlock> blocks, Visitor visit);
  // These two return false, and do nothing, if there is no space for the blocks.
  Task<bool> evacuate_victim(SegmentIndex victim, std::span<const LiveBlock> candidates);
  Task<bool> move_blocks(std::vector<LiveBlock> blocks);
  // Copies a prefix of `blocks` with one write, and returns its length.
  Task<size_t> copy_blocks(std::span<const LiveBlock> blocks);
  // These two copy a prefix of `blocks` into `output`, and return its length.
  size_t copy_cached_blocks(std::span<const LiveBlock> blocks, MutableByteView output) const;
  Task<size_t> read_blocks(std::span<const LiveBlock> blocks, MutableByteView output);
  uint32_t get_writable_block_count() const;

  GroupContext& context_;
  GroupContents& contents_;
  CheckpointWriter& checkpoints_;
  CompactionPacer pacer_;
  Location write_location_ = no_location;
  AlignedBuffer read_buffer_;
  AlignedBuffer write_buffer_;
  Condition has_changed_;
  std::unique_ptr<Timer> garbage_timer_;
  TaskScope tasks_;
};

}  // namespace fencevol
