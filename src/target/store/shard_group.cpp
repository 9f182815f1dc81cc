#include "target/store/shard_group.h"

#include "base/check.h"
#include "target/store/checkpoint/checkpoint_reader.h"
#include "target/store/index/checksum_converter.h"
#include "target/store/recovery_validation.h"

namespace fencevol {
namespace {

// Each start skips this many sequence numbers, so that nothing that an earlier process wrote after
// the recovered end of the log can be taken for a later batch.
constexpr uint64_t restart_sequence_gap = uint64_t{1} << 32;

}  // namespace

ShardGroup::ShardGroup(const NodeContext& node, SharedStoreState& shared, uint32_t group)
    : node_(node),
      context_(node.loop, shared, group, node.node.settings.target.cache_size),
      log_(context_, *this),
      checkpoints_(context_, contents_,
                   [this] {
                     return WritePositions{log_.get_cursor(),
                                           compactor_.get_destinations().get_resume_location()};
                   }),
      compactor_(context_, contents_, checkpoints_) {
  const std::vector<uint32_t>& shard_groups = shared.superblock.parameters.shard_groups;
  for (uint32_t shard = 0; shard < shard_groups.size(); ++shard) {
    if (shard_groups[shard] == group) {
      contents_.emplace_back(ShardId{shard}, context_.segments,
                             [this](const CheckpointOperation& operation) {
                               checkpoints_.record_operation(operation);
                             });
    }
  }
}

// Writes in flight use the buffers of the other members.
ShardGroup::~ShardGroup() {
  context_.file.reset();
}

void ShardGroup::recover(LogSegments log_segments, StoreRecoveryOptions options,
                         Callback<Status> done) {
  tasks_.spawn(run_recovery(std::move(log_segments), std::move(options)), std::move(done));
}

void ShardGroup::start(Callback<Status> done) {
  tasks_.spawn(run_start(), std::move(done));
}

Task<Status> ShardGroup::run_recovery(LogSegments log_segments, StoreRecoveryOptions options) {
  auto file = StoreFile::open(node_, options.read_counter);
  if (!file) {
    co_return forward_error(file);
  }
  context_.file = std::move(*file);
  context_.file->enable_zero_pattern(context_.nonce, context_.layout);
  context_.file->set_writes_zeros(context_.has_old_format);
  context_.file->set_discards_writes(options.discards_writes);
  const Result<CheckpointRoot> root = co_await load_checkpoint(context_, contents_);
  if (!root) {
    co_return context_.file->get_unreadable_block_count() > 0 ? context_.file->make_read_error()
                                                              : forward_error(root);
  }
  for (const ShardContents& contents : contents_) {
    for (const uint64_t key : contents.get_checksum_keys().keys) {
      context_.checksums.set_current_key(key);
    }
  }
  // A restored superblock has no key.
  apply_checksum_key(context_.initial_checksum_key != 0 ? context_.initial_checksum_key
                                                        : context_.checksums.get_keys().back());
  // What the checkpoint refers to is needed until the next one, even if the log supersedes it.
  close_referenced_segments();
  checkpoints_.resume_stream(*root);
  const Result<uint64_t> sequence = co_await replay_log(
      context_, contents_, root->log, std::move(log_segments), std::move(options));
  if (!sequence) {
    co_return forward_error(sequence);
  }
  first_sequence_ = *sequence + restart_sequence_gap;
  compactor_.get_destinations().resume_segment(root->compaction_location);
  for (ShardContents& contents : contents_) {
    if (!can_commit(contents, contents.get_last_lsn())) {
      co_return make_error(ErrorCode::corruption,
                           "the uncommitted records of shard {} are not consecutive",
                           contents.get_shard());
    }
    if (contents.get_index().get_block_count() + contents.get_tail_block_count() == 0) {
      contents.set_first_unconverted_extent(std::nullopt);
    }
    contents.initialize_crc_bound();
    shards_.emplace_back(context_, contents, log_, compactor_, checkpoints_);
  }
  co_return claim_segments(*root);
}

void ShardGroup::commit_in_memory(ShardId shard, Lsn lsn) {
  find_shard_contents(contents_, shard)->commit(lsn);
}

void ShardGroup::close_referenced_segments() {
  for (SegmentIndex segment = context_.layout.get_first_segment();
       segment < context_.layout.segment_count; ++segment) {
    if (context_.segments.get_reference_count(segment) > 0) {
      context_.segments.close_segment(segment, 0);
    }
  }
}

Status ShardGroup::claim_segments(const CheckpointRoot& root) {
  const auto make_conflict_error = [this](SegmentIndex segment) {
    return make_error(ErrorCode::corruption, "segment {} of group {} has another owner", segment,
                      context_.group);
  };
  for (const SegmentIndex segment : root.segments) {
    if (!context_.pool.claim_segment(segment, SegmentUse::checkpoint)) {
      return make_conflict_error(segment);
    }
  }
  for (SegmentIndex segment = 0; segment < context_.layout.segment_count; ++segment) {
    if (context_.segments.get_state(segment) != SegmentState::unowned &&
        !context_.pool.claim_segment(segment, SegmentUse::log)) {
      return make_conflict_error(segment);
    }
  }
  return {};
}

Task<Status> ShardGroup::run_start() {
  context_.file->set_writes_zeros(false);
  co_await log_.start(first_sequence_);
  // This checkpoint fixes the recovered end of the log, and records the new sequence number.
  co_await checkpoints_.start();
  if (log_.get_cursor().location != no_location) {
    log_.enable_writes();
  } else {
    tasks_.spawn(start_log_of_full_store());
  }
  compactor_.start();
  start_conversions();
  co_return Status{};
}

void ShardGroup::set_checksum_key(uint64_t key, Callback<Status> done) {
  tasks_.spawn(change_checksum_key(key), std::move(done));
}

void ShardGroup::apply_checksum_key(uint64_t key) {
  const bool is_change = context_.checksums.set_current_key(key);
  for (ShardContents& contents : contents_) {
    contents.set_checksum_keys({context_.checksums.get_keys()});
    if (is_change) {
      contents.restart_conversion();
    }
  }
}

Task<Status> ShardGroup::change_checksum_key(uint64_t key) {
  apply_checksum_key(key);
  start_conversions();
  co_await checkpoints_.write_checkpoint();
  co_return Status{};
}

void ShardGroup::start_conversions() {
  for (ShardContents& contents : contents_) {
    if (contents.get_flags().first_unconverted_extent && !contents.get_conversion().is_running) {
      tasks_.spawn(convert_checksums(context_.loop, find_shard(contents.get_shard()), contents,
                                     checkpoints_));
    }
  }
}

void ShardGroup::rewrite_structures(Callback<Status> done) {
  shards_.front().rewrite_structures([done = std::move(done)]() mutable { done({}); });
}

Task<> ShardGroup::start_log_of_full_store() {
  co_await log_.mark_end();
  co_await checkpoints_.write_checkpoint();
  log_.enable_writes();
}

void ShardGroup::on_pool_change() {
  checkpoints_.on_pool_change();
  compactor_.on_pool_change();
  log_.on_pool_change();
}

void ShardGroup::add_statistics(StoreStatistics& total) const {
  const GroupStatistics& own = context_.statistics;
  total.appended_bytes += own.appended_bytes;
  total.log_bytes += own.log_bytes;
  total.compaction_bytes += own.compaction_bytes;
  total.compaction_read_bytes += own.compaction_read_bytes;
  total.checkpoint_bytes += own.checkpoint_bytes;
  total.checkpoint_count += own.checkpoint_count;
  total.log_write_count += own.log_write_count;
  total.total_log_write_time += Duration(own.total_log_write_ticks.load());
  total.max_log_write_time =
      std::max(total.max_log_write_time, Duration(own.max_log_write_ticks.load()));
  total.corrupt_block_count += own.corrupt_block_count;
  total.unreadable_block_count += context_.file->get_unreadable_block_count();
}

GroupShard& ShardGroup::find_shard(ShardId shard) {
  const auto found = std::ranges::find(shards_, shard, &GroupShard::get_shard);
  FENCEVOL_CHECK(found != shards_.end(), "shard={} group={}", shard, context_.group);
  return *found;
}

void ShardGroup::fill_commit_marks(std::vector<CommitMark>& marks) const {
  marks.clear();
  for (const ShardContents& shard : contents_) {
    marks.push_back(
        {shard.get_shard(), shard.get_committed_state().position.lsn, shard.get_change_floor()});
  }
}

void ShardGroup::on_entry_durable(LogEntry entry, std::vector<StoredBlock> blocks) {
  auto stored = blocks.begin();
  for_each_entry_block(entry.body, [&](BlockIndex block) {
    context_.summaries.record_block(stored++->location, entry.shard, block);
  });
  find_shard(entry.shard).on_entry_durable(std::move(entry.body), std::move(blocks));
}

void ShardGroup::on_batch_durable(uint32_t block_count) {
  checkpoints_.on_log_growth(block_count);
  compactor_.on_references_dropped();
  for (GroupShard& shard : shards_) {
    shard.on_batch_durable();
  }
}

}  // namespace fencevol
