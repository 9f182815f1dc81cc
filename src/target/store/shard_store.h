// One shard's part of a target's store. Used from the thread of the shard's group only.
//
// The log has a committed prefix, which the index reflects and reads return, and an uncommitted
// tail, which can be truncated. After a restart the committed prefix may be shorter than it was;
// the remainder is then part of the tail again. Everything that is recovered is durable.
//
// A failed write or sync ends the process through Runtime::exit_with_error(). Callbacks never run
// inside the call that they were passed to, except where stated.
#pragma once

#include <optional>
#include <vector>

#include "base/callback.h"
#include "base/error.h"
#include "base/time.h"
#include "protocol/record.h"
#include "target/store/read_totals.h"
#include "target/store/staging.h"

namespace fencevol {

struct StoreReadResult {
  BlockData blocks;   // Valid until the callback returns. Excludes corrupt and reserved blocks.
  BlockMask corrupt;  // Unreadable, or different from their checksum.
  // The subset of `corrupt` whose read failed with an I/O error, or whose store was truncated or
  // overwritten. Their stored bytes are unknown, and a later read may return them intact.
  BlockMask unreadable;
  // The subset of `corrupt` that is recorded as lost, and has no stored bytes.
  BlockMask lost;
  // The subset of `corrupt` whose wrong bytes differ from those of the previous read, if any.
  // Damage reads the same each time, so these may be misreads.
  BlockMask unstable;
};

struct ChangedExtents {
  std::vector<ExtentIndex> extents;  // Ascending; may be empty before the end.
  std::optional<ExtentIndex> next;   // Where to continue, unless the listing is complete.
};

// What a recovery has dropped from the end of a shard's log. Ascending by severity.
enum class LogEnd : uint8_t {
  complete,  // Nothing that can have been acknowledged.
  torn,      // A last batch that was torn, or else damaged after it had been acknowledged.
  salvaged,  // Batches that it could not read or restore, by the operator's order.
};

class ShardStore {
 public:
  virtual ~ShardStore() = default;

  virtual const ShardState& get_committed_state() const = 0;
  virtual const ShardState& get_appended_state() const = 0;  // Includes the tail.
  virtual Lsn get_durable_lsn() const = 0;
  // Survives restarts. LogEnd::complete again once a later record or state is durable.
  virtual LogEnd get_log_end() const = 0;
  // For how long appended data has waited while the disk completed no write. Waiting for a
  // compaction that progresses is overload, not a stall.
  virtual Duration get_write_stall() const = 0;
  // The same for the reads of the shard's group.
  virtual Duration get_read_stall() const = 0;
  Duration get_disk_stall() const { return std::max(get_write_stall(), get_read_stall()); }
  // Set while uncommitted records, of any shard, fill the store. A log that waits for their space
  // then counts its wait here instead.
  virtual std::optional<Duration> get_space_stall() const = 0;
  // Whether a restart would find the store now. Blocks for a few system calls.
  virtual bool is_present() const = 0;
  // Grows with each completed write of the log that the shards of the group share.
  virtual uint64_t get_log_sequence() const = 0;
  // The sum of the durations of those writes, since the store was opened.
  virtual Duration get_log_write_time() const = 0;
  // Of the shard's group, since the store was opened.
  virtual ReadTotals get_read_totals() const = 0;
  // Repeats the last read, only to add a sample to get_read_totals(). One runs at a time.
  virtual void probe_read_speed() = 0;
  // Sets the function that is called after get_durable_lsn() has advanced.
  virtual void set_durable_handler(Callback<> on_durable) = 0;

  // Copies the next record to the tail. The appends of all shards of the group are written
  // together. Never fails: if no segment is free, durability waits for compaction.
  virtual void append(const RecordHeader& header, ByteView data) = 0;
  // Moves the records up to `lsn`, at most get_durable_lsn(), to the committed prefix.
  virtual void commit(Lsn lsn) = 0;
  // Removes the tail after `lsn`, at least the committed LSN; `done` runs once that is durable.
  // Nothing is appended until then. In a full store it can wait for commits of the remaining tail.
  virtual void truncate(Lsn lsn, Callback<> done) = 0;

  // Passes whether a block of the durable, uncommitted record `lsn` is corrupt or unreadable on the
  // disk. `done` may run inside the call.
  virtual void verify_tail_record(Lsn lsn, Callback<bool> done) = 0;

  // Reads the versions that are committed at the call. `done` may run inside the call.
  virtual void read(const BlockSet& blocks, Callback<const StoreReadResult&> done) = 0;
  // Makes the next read of `blocks` go to the disk, so that a scrub verifies that copy.
  virtual void drop_cached_blocks(const BlockSet& blocks) = 0;
  virtual BlockMask get_mapped_blocks(ExtentIndex extent) const = 0;
  // Whether `block` is mapped, and not merely reserved.
  virtual bool has_block_data(BlockIndex block) const = 0;
  virtual BlockChecksums get_checksums(ExtentIndex extent) const = 0;
  // The live blocks that hold stamps, and so no disk's data.
  virtual uint64_t get_stamp_block_count() const = 0;
  // Whether the block's committed version has a keyed checksum, and it is that of `data`.
  virtual bool has_keyed_checksum_of(BlockIndex block, ByteView data) const = 0;
  // Whether that version has the CRC32C of `data`, and so is older than the upgrade of the store,
  // which preceded every record after `lsn`.
  virtual bool has_crc_from_before(BlockIndex block, ByteView data, Lsn lsn) const = 0;
  // Rewrites a corrupt block. Returns false, and does nothing, unless the checksum of `data` is
  // that of the block's committed version. A lost block has no checksum, so it takes any data; the
  // caller proves the version. Reads return the new copy once it is durable.
  virtual bool repair_block(BlockIndex block, ByteView data) = 0;
  // Calls `done` once a restart needs only structures that were written after the call, so that
  // earlier damage to the group's checkpoint stream, roots and batch headers has no effect.
  virtual void rewrite_structures(Callback<> done) = 0;
  // Sets the function that is called with each block that the store's own reads find unreadable or
  // corrupt. It must not call the store.
  virtual void set_damage_handler(Callback<BlockIndex> on_damage) = 0;
  // An order-independent hash of the index and checksum of every committed block. Empty until
  // the conversion of the checksums to the current key has tried every block.
  virtual std::optional<uint64_t> get_digest() const = 0;
  // Digests are comparable only if their keys are equal.
  virtual uint64_t get_checksum_key() const = 0;
  // If false, a replica with the same data can have another digest.
  virtual bool is_converted() const = 0;
  // Reads, in the background, the blocks whose conversion has failed.
  virtual void retry_conversion() = 0;

  // Space (I18), in blocks. The store reserves for a shard the largest of its live blocks and of
  // ShardQuota::reserved_count in its committed state and in its tail.
  virtual uint64_t get_live_block_count() const = 0;
  // The highest quota that fits beside the reservations of the other shards.
  virtual uint64_t get_quota_limit() const = 0;
  // The same for a joiner, which must also fit a source whose metadata exceeds the capacity.
  virtual uint64_t get_joiner_quota_limit() const = 0;
  // Reserves `block_count` in place of the committed quota, until a state or a record is durable,
  // and returns 0. If it does not fit, returns what the store lacks for all the refused shards.
  // `metadata_overflow` is that of the source, and extends get_joiner_quota_limit().
  virtual uint64_t reserve_joiner_quota(uint64_t block_count, uint64_t metadata_overflow) = 0;
  // By how much the metadata exceeds its get_joiner_quota_limit(), beside data shards that store or
  // were granted `granted_data_count` blocks. Only blocks that need no admission cause this.
  virtual uint64_t get_metadata_overflow(uint64_t granted_data_count) const = 0;
  // The most blocks that the data shards of the whole store can hold together.
  virtual uint64_t get_data_capacity() const = 0;

  // Resync source (I15). Change tracking survives restarts.
  //
  // Declares that every replica, in sync or not, has the records up to `lsn`.
  virtual void set_change_floor(Lsn lsn) = 0;
  // Discards up to this LSN may have been forgotten, so a replica whose base position is lower
  // must compare its mapped blocks. It rises at install_state(), and when the shard has too many
  // tombstones; check it again at the end of each listing.
  virtual Lsn get_oldest_tracked_lsn() const = 0;
  // Returns a superset of the extents that committed records after `lsn` changed. With `lsn` 0
  // that includes every extent that has a mapped block. One call examines a bounded number of
  // extents, from `start` on.
  virtual ChangedExtents scan_changed_extents(Lsn lsn, ExtentIndex start) const = 0;
  // Returns a superset of the blocks of `extent` that they changed, which is close to exact if
  // `lsn` is at least the change floor.
  virtual BlockMask get_changed_blocks(ExtentIndex extent, Lsn lsn) const = 0;

  // Resync destination. The tail is empty during these calls, and they become durable in order.
  // The states change at once; blocks, digest and change tracking change when the call is durable.
  // The caller keeps the live blocks within reserve_joiner_quota().
  //
  // Replaces `blocks` with `contents`, the source's committed data as of `source_lsn`, without
  // changing the shard's state. Blocks in `lost` have no readable copy and read as corrupt.
  virtual void install_blocks(const BlockSet& blocks, const BlockData& contents,
                              const BlockMask& lost, Lsn source_lsn) = 0;
  // The same for blocks that are reserved on the source.
  virtual void install_reserved_blocks(const BlockSet& blocks, Lsn source_lsn) = 0;
  // Makes `state` the committed state; records may be appended after it at once. The durable LSN
  // advances to it when it and all earlier calls are durable.
  virtual void install_state(const ShardState& state) = 0;
  // The same, in one atomic step with the publication of the staged blocks.
  virtual void publish_staged_blocks(const StagedPublication& publication) = 0;
  // Drops every block and resets the state to that of a newly formatted shard.
  virtual void clear() = 0;
  // The same, but keeps the blocks. They then count as changed by LSN 1, whichever log follows.
  virtual void drop_history() = 0;
  // Calls `done` once everything passed to the store so far is durable.
  virtual void wait_until_durable(Callback<> done) = 0;
};

}  // namespace fencevol
