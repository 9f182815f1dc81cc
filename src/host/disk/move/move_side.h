// One pair's part of a disk's move, or of its settlement. It holds the locks in that pair, and ends
// with the epoch. MoveTable runs its tasks, and MoveService orders those of the two sides.
#pragma once

#include "host/disk/access/client_summary_store.h"
#include "host/disk/catalog/disk_maintenance.h"

namespace fencevol {

class ChangeTracker;

struct MoveContext {
  const LayerContext& layers;
  DiskMaintenance& maintenance;
  LayerCollector& collector;
  ForeignData& foreign_data;
  ClientSummaryStore& summaries;
};

// The mover holds it, so that an open on another host can ask for an abort. No disk has this id.
constexpr AdvisoryResource get_move_resource(uint64_t disk_id) {
  return {AdvisoryNamespace::disk_maintenance, disk_id | uint64_t{1} << 61};
}

// A range within one extent, or a hole of any length.
struct MoveChunk {
  DiskRange range;
  bool is_hole = false;
  uint64_t stored_bytes = 0;  // The most that its copy adds to the destination's stores.
};

struct ChunkContent {
  Bytes data;
  BlockMask allocated_blocks;  // Of the chunk's extent. Only the bits of zero blocks are valid.
};

class MoveSide {
 public:
  MoveSide(const MoveContext& context, Condition& exclusion_ended)
      : context_(context),
        volume_(context.layers.store.get_volume()),
        catalog_(context.layers.catalog),
        exclusion_ended_(exclusion_ended) {}

  // Its id is zero while the side has none.
  const CatalogEntry& get_entry() const { return entry_; }
  const Volume& get_volume() const { return volume_; }
  bool is_excluding_clients(uint64_t disk_id) const { return reference_ && entry_.id == disk_id; }
  void request_abort() { is_abort_requested_ = true; }
  // The tasks have no caller any more, so their waits for locks fail.
  void cancel_waits() { is_closing_ = true; }
  bool is_abort_requested() const { return is_abort_requested_; }

  // For the source.
  // Marks the disk as `leaving` with `record`, excludes new clients, and starts to track changes.
  Task<Status> open_source(std::string name, MoveRecord record);
  // The other members for the source require that it has succeeded.
  ChangeTracker& get_tracker() const { return *tracker_; }
  // The handles of the disk on this host, including those of the attachments themselves.
  size_t count_handles() const { return reference_->get_client_count() - 1; }
  DiskPolicy get_policy() const { return policy_; }
  Task<Result<std::vector<MoveChunk>>> list_chunks(std::vector<DiskRange> ranges);
  // Lowers the `stored_bytes` of each chunk from its length to the blocks that it has.
  Task<Result<std::vector<MoveChunk>>> measure_chunks(std::vector<MoveChunk> chunks);
  Task<Result<ChunkContent>> read_range(DiskRange range);
  // The result stays current only while the clients are paused.
  Task<Result<DiskHeader>> read_header();
  Task<Status> commit_move();

  // For the destination.
  Task<Status> create_destination(CatalogEntry source, bool moves_clients,
                                  Cancellation cancellation);
  Task<Result<uint64_t>> measure_space() { return measure_background_space(context_.layers.store); }
  // Zero blocks become reservations if they have space in the source, and otherwise holes. With
  // `is_first_pass`, the range is known to be a hole.
  Task<Status> write_range(uint64_t offset, ChunkContent content, bool is_first_pass);
  Task<Status> discard_range(DiskRange range) { return zero_range(range, /*deallocate=*/true); }
  Task<Status> flush_writes();
  // `header` is in the terms of this pair. `tokens` and the plain clients may then reopen the disk.
  Task<Status> write_header(DiskHeader header, std::vector<ClientToken> tokens);
  bool is_moved_client(std::optional<uint64_t> reopened_id, std::optional<ClientToken> token) const;

  // As confirm_redundancy().
  Task<Status> confirm_copies();
  // The positions of the result cover this host's commits, and every commit of the metadata shard.
  Task<Result<HostReport>> read_commit_positions();

  // For a settlement. Returns the committed entry of `name`, whose id is zero if there is none.
  Task<Result<CatalogEntry>> read_entry(std::string name);
  // Tries to take the maintenance lock of `disk_id`, after a probe that gets a silent holder
  // fenced. Then sets get_entry(), if the entry of `name` is unsettled and belongs to the move
  // `move_id`.
  Task<Result<bool>> try_lock_entry(uint64_t disk_id, std::string name, uint64_t move_id);

  // These three require get_entry(). The first two make it an ordinary disk.
  Task<Status> activate_entry();
  Task<Status> activate_renamed_entry(std::string new_name);
  Task<Status> delete_entry();
  // Admits new clients again.
  Task<Status> close_disk();
  Task<Status> release_locks();

 private:
  Status check_owner_host(const DiskHeader& header) const;
  Task<Status> check_no_snapshots();
  // Returns the blocks of `range`, which is within one extent, that have space in the head layer.
  Task<BlockMask> find_allocated_blocks(DiskRange range);
  Task<Status> measure_chunk(MoveChunk& chunk);
  Task<Status> zero_range(DiskRange range, bool deallocate);
  Task<Status> open_disk();
  Task<Status> acquire_lock(AdvisoryLockGuard& guard, AdvisoryLock lock) {
    return context_.layers.store.acquire_lock(guard, lock, cancellation_);
  }
  DiskInfo get_info() const { return {entry_.id, entry_.name, entry_.size}; }

  const MoveContext context_;
  Volume& volume_;
  Catalog& catalog_;
  Condition& exclusion_ended_;
  CatalogEntry entry_;
  DiskPolicy policy_{};
  bool is_abort_requested_ = false;
  bool is_closing_ = false;
  const Cancellation cancellation_{[this] { return is_closing_; }};
  std::optional<std::vector<ClientToken>> moved_tokens_;
  std::set<uint64_t> deleted_owner_ids_;
  AdvisoryLockGuard maintenance_lock_;
  AdvisoryLockGuard move_lock_;
  std::unique_ptr<OpenDiskTable::Reference> reference_;
  std::array<AdvisoryLockGuard, 2> exclusion_locks_;
  std::shared_ptr<ChangeTracker> tracker_;
};

// Returns `header` of the pair of `source` in the terms of the pair of `destination`. An owner
// stays attached only if it is among `tokens`.
DiskHeader translate_header(DiskHeader header, const Volume& source, const Volume& destination,
                            const std::vector<ClientToken>& tokens);

}  // namespace fencevol
