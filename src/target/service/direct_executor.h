// Carries out direct reads, byte-range writes and atomic operations on the primary of a data shard.
//
// The writes of one loop iteration form one record, with one image per block however many hosts
// wrote it. The executor keeps the images of blocks in direct mode, and of uncommitted blocks, so
// an operation builds on its predecessor without waiting for that to commit.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "target/locks/lock_master.h"
#include "target/space/space_account.h"

namespace fencevol {

// Returns whether the range and the operands of `request` fit one another.
bool is_valid_request(const DirectRequest& request);

class DirectExecutor {
 public:
  DirectExecutor(EventLoop& loop, PrimaryLog& log, LockMaster& locks, SpaceAccount& space,
                 HostSender& sender);

  void submit_request(HostIdentity host, DirectRequest request);
  // No reply to an earlier request of `host` is sent afterwards.
  void cancel_requests(HostId host) { ++session_numbers_[host]; }

  // Appends the open record now, so that the log reflects every executed operation.
  void append_batch();
  // While paused, the open record is not appended.
  void set_paused(bool is_paused);
  void on_commit();

  // `writes` are a host's unanswered ones, which an earlier primary may have logged.
  void reclaim_writes(std::span<const BlockSet> writes);
  // The blocks whose newest version, written directly, no host may cache yet.
  BlockMask get_withheld_blocks(ExtentIndex extent) const;
  // Forgets the images of committed blocks, because a host may now write them.
  void drop_images(const BlockSet& blocks);
  // Forgets the images of committed blocks that have left direct mode.
  void drop_cold_images();

 private:
  using Image = std::array<uint8_t, block_size>;
  using ImagePointer = std::shared_ptr<Image>;

  struct ImagePair {
    ImagePointer committed;  // Null if only the store has it.
    ImagePointer newest;
  };

  struct ExtentImages {
    BlockMask uncommitted;
    std::map<uint32_t, ImagePair> blocks;
  };

  struct ReplyAddress {
    HostId host{};
    uint64_t session_number = 0;
    uint32_t slot = 0;
    ExtentIndex extent = 0;
  };

  struct Operation {
    RequestId id;
    ReplyAddress address;
    DirectRequest request;
    uint64_t refusal_count = 0;  // SpaceAccount::get_refusal_count() at its arrival.
    // The committed contents of partly written blocks that have no image. They stay current,
    // because the operation keeps its position in the lock queue.
    std::map<uint32_t, ImagePointer> loaded_images;
    std::optional<Error> load_error;
    bool is_waiting = false;
    bool is_store_full = false;
    bool was_dequeued = false;  // From `waiting_reservations_`.
  };
  using OperationPointer = std::shared_ptr<Operation>;

  // The operations that are answered when `lsn` commits.
  struct Batch {
    Lsn lsn = 0;
    std::map<BlockIndex, ImagePointer> images;
    std::vector<AppliedRequest> requests;
    std::vector<std::pair<ReplyAddress, uint64_t>> replies;
    uint64_t allocated_blocks = 0;
    std::optional<ReserveBlocks> reservation;  // Replaces the write of `images`, which are zeros.
  };

  BlockMask get_uncommitted_blocks(ExtentIndex extent) const;
  bool overlaps_withheld_write(const BlockSet& blocks) const;
  void execute_read(const Operation& operation);
  bool execute_write(const OperationPointer& operation);
  bool load_partial_blocks(const OperationPointer& operation);
  uint64_t count_new_blocks(const BlockSet& blocks) const;
  void apply_write(Operation& operation);
  // Returns false if the reservation waits for the commit of earlier ones.
  bool try_admit_reservation(const OperationPointer& operation);
  void retry_waiting_reservations();
  void append_reservation(const Operation& operation, const BlockSet& blocks);
  void set_newest_image(ExtentIndex extent, uint32_t offset, ImagePointer image);
  const ImagePair* find_images(ExtentIndex extent, uint32_t offset) const;
  const Image* find_newest_image(const Operation& operation, uint32_t offset) const;
  Image& get_writable_image(const Operation& operation, uint32_t offset);
  void reply_after_commit(const ReplyAddress& address, uint64_t value);
  void send_reply(const ReplyAddress& address, Result<DirectResult> result);

  PrimaryLog& log_;
  LockMaster& locks_;
  SpaceAccount& space_;
  HostSender& sender_;
  bool is_paused_ = false;
  std::map<HostId, uint64_t> session_numbers_;
  std::map<ExtentIndex, ExtentImages> extents_;
  std::map<ExtentIndex, BlockMask> reclaimed_writes_;  // Until the first commit of the shard epoch.
  Batch open_batch_;
  std::deque<Batch> uncommitted_batches_;
  size_t uncommitted_reservation_count_ = 0;
  std::deque<std::weak_ptr<Operation>> waiting_reservations_;  // A cancelled one has expired.
  std::unique_ptr<Timer> batch_timer_;
};

}  // namespace fencevol
