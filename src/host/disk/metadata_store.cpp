#include "host/disk/metadata_store.h"

#include "base/counters.h"
#include "base/log.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr uint64_t superblock_magic = 0x4b5349444c4f5646;  // "FVOLDISK"
constexpr uint32_t metadata_format_version = 1;
constexpr uint64_t mirror_feature = 1;  // A write that ignores a mirror would leave it out of date.
// Release 0.3.0. A host that ignores the headers' attachments would write beside their owners, and
// one that ignores layers would take their entries for deleted disks.
constexpr uint64_t attachment_feature = 2;
constexpr uint64_t known_required_features = mirror_feature | attachment_feature;
constexpr Duration superblock_retry_interval = 200ms;
// It exceeds the wait for a free lock, so a clean stop lets a command finish that nothing blocks.
constexpr Duration cancellation_poll_interval = 250ms;

Task<Status> wait_for_grant(AdvisoryLockGuard& guard, Volume& volume, AdvisoryLock lock) {
  co_await guard.acquire(volume, lock, /*wait=*/true);
  co_return {};
}

}  // namespace

Task<bool> AdvisoryLockGuard::acquire(Volume& volume, AdvisoryLock lock, bool wait) {
  const bool is_granted = co_await await_callback<bool>([&](auto done) {
    volume_ = &volume;
    id_ = volume.acquire_advisory_lock(lock, wait, std::move(done));
  });
  if (!is_granted) {
    volume_ = nullptr;
  }
  co_return is_granted;
}

void AdvisoryLockGuard::release() {
  if (volume_ != nullptr) {
    std::exchange(volume_, nullptr)->release_advisory_lock(id_);
  }
}

Task<Status> MetadataStore::acquire_lock(AdvisoryLockGuard& guard, AdvisoryLock lock,
                                         Cancellation cancellation) {
  std::vector<Task<Status>> tasks;
  tasks.push_back(wait_for_grant(guard, volume_, lock));
  tasks.push_back(wait_for_cancellation(std::move(cancellation)));
  Status status = co_await race_tasks(std::move(tasks));
  if (!status) {
    increment_counter<"disk.lock_wait_cancelled">();
    guard.release();
  }
  co_return status;
}

Task<Status> MetadataStore::wait_for_cancellation(Cancellation cancellation) const {
  Status status;
  while (status) {
    co_await sleep_for(context_.loop, cancellation_poll_interval);
    status =
        stop_cancellation_->check_caller()
            ? cancellation.check_caller()
            : make_error(ErrorCode::unavailable,
                         "{} is stopping, and another request holds a lock that this one needs",
                         context_.node.name);
  }
  co_return status;
}

VolumeGeometry MetadataStore::get_geometry() const {
  const View& view = volume_.get_view();
  return {static_cast<uint32_t>(view.shards.size() - 1),
          static_cast<uint32_t>(std::min(view.volume_size / extent_size, max_volume_extent_count))};
}

Task<Status> MetadataStore::open(const bool& is_cancelled) {
  const uint32_t shard_count = get_geometry().shard_count;
  if (shard_count == 0 || shard_count > max_data_shard_count) {
    co_return make_error(ErrorCode::invalid_argument, "data shard count is {}, expected 1 to {}",
                         shard_count, max_data_shard_count);
  }
  if (Status status = co_await journal_->open(); !status) {
    co_return status;
  }
  Result<Status> status = co_await open_superblock();
  if (is_unavailable(status)) {
    log_warning("waiting for the volume's superblock: {}", status.error().message);
  }
  while (is_unavailable(status) && !is_cancelled) {
    co_await sleep_for(context_.loop, superblock_retry_interval);
    status = co_await open_superblock();
  }
  co_return status ? *status : forward_error(status);
}

VolumeSuperblock MetadataStore::make_superblock() const {
  const View& view = volume_.get_view();
  return {.magic = superblock_magic,
          .format_version = metadata_format_version,
          .cluster_id = view.cluster_id,
          .required_features = known_required_features,
          .data_shard_count = get_geometry().shard_count,
          .host_count = std::min<uint32_t>(view.hosts.size(), max_host_count)};
}

Task<Result<Status>> MetadataStore::open_superblock() {
  for (const LockMode mode : {LockMode::shared, LockMode::exclusive}) {
    Transaction transaction =
        co_await journal_->start_transaction(get_transaction_size(1, sizeof(VolumeSuperblock)));
    Result<Pinned<VolumeSuperblock>> pinned =
        co_await pin_value<VolumeSuperblock>(superblock_index, mode);
    if (!pinned) {
      co_return forward_error(pinned);
    }
    VolumeSuperblock& superblock = pinned->value;
    // This host is registered only by a stored superblock.
    const ByteView block = pinned->pin.get_bytes();
    const bool is_stored = get_block_version(block) != 0 && !is_block_damaged(block);
    if (!is_stored) {
      superblock = make_superblock();
    }
    const Status status = validate_superblock(superblock);
    if (!status || (is_stored && to_integer(volume_.get_identity().host) < superblock.host_count &&
                    superblock.required_features == known_required_features)) {
      co_return Result<Status>(tl::in_place, status);
    }
    if (mode == LockMode::exclusive) {
      superblock.host_count = std::max(superblock.host_count, make_superblock().host_count);
      superblock.required_features = known_required_features;
      transaction.write_value(pinned->pin, superblock);
      transaction.finish();
    }
  }
  co_return Result<Status>(tl::in_place);
}

Status MetadataStore::validate_superblock(const VolumeSuperblock& superblock) const {
  const ClusterId cluster_id = volume_.get_view().cluster_id;
  if (superblock.magic != superblock_magic || superblock.host_count > max_host_count) {
    return make_error(ErrorCode::corruption, "superblock has magic {:#x} and host count {}",
                      superblock.magic, superblock.host_count);
  }
  if (superblock.format_version != metadata_format_version ||
      (superblock.required_features & ~known_required_features) != 0) {
    return make_error(ErrorCode::unavailable,
                      "volume has format version {} and required features {:#x}; this host "
                      "supports version {} and features {:#x}",
                      superblock.format_version, superblock.required_features,
                      metadata_format_version, known_required_features);
  }
  if (superblock.cluster_id != cluster_id ||
      superblock.data_shard_count != get_geometry().shard_count) {
    return make_error(ErrorCode::corruption,
                      "superblock has cluster id {} and {} data shards, expected {} and {}",
                      superblock.cluster_id, superblock.data_shard_count, cluster_id,
                      get_geometry().shard_count);
  }
  return {};
}

// The image of a lost block does not stay cached, because a target can return with an intact copy.
Task<Result<BlockPin>> MetadataStore::pin_block(BlockIndex block, LockMode mode,
                                                PinOptions options) {
  options.is_passive |= is_passive_;
  Result<BlockPin> pin = co_await pin_metadata_block(volume_, block, mode, options);
  if (pin && get_block_state(pin->get_bytes()) == BlockState::lost) {
    transient_locks_->release_lock(block);
  } else if (const BlockKind kind = get_block_kind(block); kind == BlockKind::map) {
    transient_locks_->record_map_block(block);
  } else if (kind == BlockKind::catalog_page || kind == BlockKind::slot_pool ||
             kind == BlockKind::superblock || kind == BlockKind::header) {
    // I24: commands for unrelated disks would have this host fenced during a short pause.
    transient_locks_->schedule_release(block);
  }
  co_return pin;
}

Task<Result<BlockPin>> MetadataStore::pin_intact_block(BlockIndex block, LockMode mode,
                                                       PinOptions options) {
  Result<BlockPin> pin = co_await pin_block(block, mode, options);
  if (const Status status = pin.and_then(check_is_intact); !status) {
    co_return forward_error(status);
  }
  co_return pin;
}

Task<Result<BlockPin>> MetadataStore::freeze_damaged_block(BlockIndex block) {
  Result<BlockPin> pin = co_await pin_block(block, LockMode::exclusive);
  if (pin && is_block_damaged(pin->get_bytes())) {
    journal_->replace_block(*pin, get_block_payload(pin->get_bytes()),
                            get_block_state(pin->get_bytes()));
  }
  co_return pin;
}

Status MetadataStore::check_is_intact(const BlockPin& pin) {
  if (is_block_damaged(pin.get_bytes())) {
    return make_error(ErrorCode::corruption, "{} is damaged; run `fencevol check --repair`",
                      describe_metadata_block(pin.get_block()));
  }
  return {};
}

Task<Result<Pinned<GroupBitmap>>> MetadataStore::pin_bitmap(GroupIndex group, LockMode mode) {
  const BlockIndex block = get_bitmap_block(group);
  // Before the wait too, because the lock is also granted if this task is cancelled.
  const bool is_first_use = transient_locks_->schedule_release(block);
  auto bitmap = co_await pin_value<GroupBitmap>(block, mode);
  if (is_first_use && mode == LockMode::shared && bitmap && bitmap->value.is_full()) {
    transient_locks_->cancel_release(block);
  } else {
    transient_locks_->schedule_release(block);
  }
  co_return bitmap;
}

Task<Status> MetadataStore::ensure_block_space(const BlockPin& pin) {
  if (get_block_version(pin.get_bytes()) != 0 || co_await await_callback<bool>([&](auto done) {
        volume_.request_block_space(pin, std::move(done));
      })) {
    co_return {};
  }
  co_return make_error(ErrorCode::no_space, "the store has no space for metadata block {}",
                       pin.get_block());
}

Task<> MetadataStore::zero_extents(std::vector<VolumeExtent> extents,
                                   const Cancellation& cancellation) {
  const VolumeGeometry geometry = get_geometry();
  std::vector<Task<Status>> tasks;
  tasks.reserve(extents.size());
  for (const VolumeExtent extent : extents) {
    tasks.push_back(
        zero_blocks(geometry.get_address(extent), BlockMask::make_full(), cancellation));
  }
  co_await run_concurrently(std::move(tasks));
}

Task<Status> MetadataStore::zero_blocks(ExtentAddress extent, BlockMask blocks,
                                        const Cancellation& cancellation) {
  co_await await_callback(
      [&](auto done) { volume_.zero(extent, blocks, std::move(done), &cancellation); });
  co_return cancellation.check_caller();
}

void MetadataStore::release_extent_locks(std::span<const VolumeExtent> extents) {
  const VolumeGeometry geometry = get_geometry();
  for (const VolumeExtent extent : extents) {
    volume_.try_release_lock(geometry.get_address(extent), BlockMask::make_full());
  }
}

}  // namespace fencevol
