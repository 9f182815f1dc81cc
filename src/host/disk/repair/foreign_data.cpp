#include "host/disk/repair/foreign_data.h"

#include "base/counters.h"
#include "base/log.h"
#include "host/disk/repair/unverified_data.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr Duration fencing_poll_interval = 10ms;
// No disk has this id.
constexpr AdvisoryResource recovery_resource{AdvisoryNamespace::disk_maintenance, UINT64_MAX - 1};

void add_problem(std::vector<std::string>& problems, const std::vector<VolumeExtent>& extents,
                 std::string_view description) {
  if (!extents.empty()) {
    problems.push_back(fmt::format("{} extents, such as {}, {}", extents.size(),
                                   std::ranges::min(extents), description));
  }
}

}  // namespace

// Every host epoch lies within one volume epoch.
Task<Status> ForeignData::recover_volume() {
  const uint64_t volume_epoch = store_.get_volume().get_view().volume_epoch;
  if (recovered_volume_epoch_ == volume_epoch) {
    co_return {};
  }
  const Result<uint32_t> record_count = co_await count_recovery_records(volume_epoch);
  Status status = record_count ? Status{} : forward_error(record_count);
  if (record_count == 0U) {
    status = co_await run_recovery(volume_epoch);
  } else if (record_count == 1U) {
    // The other record is restored if that is possible now, and otherwise by a later host epoch.
    static_cast<void>(co_await record_recovery(volume_epoch));
  }
  if (status) {
    recovered_volume_epoch_ = volume_epoch;
  }
  co_return add_error_context("cannot recover the volume after an override", status);
}

Task<Result<uint32_t>> ForeignData::count_recovery_records(uint64_t volume_epoch) {
  const auto superblock = co_await store_.read_value<VolumeSuperblock>(superblock_index);
  const auto record = co_await store_.scan_value<RecoveryRecord>(recovery_record_index);
  const uint32_t count =
      (superblock && superblock->recovered_volume_epoch == volume_epoch ? 1 : 0) +
      (record && record->recovered_volume_epoch == volume_epoch ? 1 : 0);
  if (count != 0 || (superblock && record)) {
    co_return count;
  }
  co_return superblock ? forward_error(record) : forward_error(superblock);
}

Task<Status> ForeignData::run_recovery(uint64_t volume_epoch) {
  // I23: until it is fenced, a host of the previous volume epoch may serve discarded writes.
  while (std::ranges::count(store_.get_volume().get_view().hosts, HostState::fencing,
                            &HostEntry::state) != 0) {
    co_await sleep_for(store_.get_context().loop, fencing_poll_interval);
  }
  AdvisoryLockGuard lock;
  const AdvisoryLock recovery_lock{.resource = recovery_resource, .mode = LockMode::exclusive};
  if (Status status = co_await store_.acquire_lock(lock, recovery_lock, no_cancellation); !status) {
    co_return status;
  }
  if (const Result<uint32_t> count = co_await count_recovery_records(volume_epoch); count != 0U) {
    co_return count ? Status{} : forward_error(count);
  }
  if (Status status = co_await discard_foreign_data(); !status) {
    co_return status;
  }
  co_return co_await record_recovery(volume_epoch);
}

Task<Status> ForeignData::record_recovery(uint64_t volume_epoch) {
  Transaction transaction = co_await store_.get_journal().start_transaction(
      get_transaction_size(2, sizeof(VolumeSuperblock) + sizeof(RecoveryRecord)));
  auto superblock =
      co_await store_.pin_value<VolumeSuperblock>(superblock_index, LockMode::exclusive);
  if (!superblock) {
    co_return forward_error(superblock);
  }
  auto record =
      co_await store_.pin_value<RecoveryRecord>(recovery_record_index, LockMode::exclusive);
  if (!record) {
    co_return forward_error(record);
  }
  superblock->value.recovered_volume_epoch = volume_epoch;
  transaction.write_value(superblock->pin, superblock->value);
  transaction.write_value(record->pin, RecoveryRecord{volume_epoch});
  const JournalPosition position = transaction.finish();
  // The pins keep every open waiting, so no disk is in use if a crash repeats the recovery.
  co_await store_.get_journal().commit(position);
  store_.schedule_lock_release(recovery_record_index);
  co_return {};
}

Task<Status> ForeignData::restore_recovery_records() {
  const uint64_t volume_epoch = recovered_volume_epoch_;
  const Result<uint32_t> count = co_await count_recovery_records(volume_epoch);
  if (count == 2U) {
    co_return {};
  }
  co_return co_await record_recovery(volume_epoch);
}

// I23: an extent's stamps become equal only after its foreign data is gone.
Task<Status> ForeignData::discard_foreign_data() {
  Scan scan{.action = Action::discard};
  if (Status status = co_await scan_volume(scan); !status) {
    co_return status;
  }
  increment_counter<"disk.foreign_data_discarded">();
  store_.get_context().events.record_event(
      "volume_recovery", store_.get_context().node.name,
      fmt::format("zeroed {} free extents, and {} that held the data of another reservation",
                  scan.free_extents.size(), scan.mismatched_extents.size()));
  if (Status status = co_await discard_unverifiable_data(scan.unverifiable_extents); !status) {
    co_return status;
  }
  if (scan.has_unstamped_data) {
    if (Status status = co_await mark_unverified_disks(); !status) {
      co_return status;
    }
  }
  std::set<VolumeExtent> unstamped_extents;
  const Status status =
      co_await for_each_index(scan.mismatched_blocks.size(), scan_concurrency, [&](uint64_t index) {
        return restore_stamps(scan.mismatched_blocks[index], unstamped_extents);
      });
  if (!status || unstamped_extents.empty()) {
    co_return status;
  }
  // I18: these extents are empty, and no write may reach them under the wrong stamp.
  increment_counter<"disk.unstamped_extents_freed">();
  co_return co_await unmap_extents(store_, catalog_, map_, std::move(unstamped_extents));
}

// The data may be another disk's, or a saved write of this one, so a read may return neither it nor
// zeros. The marks commit first, because a repeated recovery finds only extents that hold data.
Task<Status> ForeignData::discard_unverifiable_data(const std::vector<VolumeExtent>& extents) {
  if (extents.empty()) {
    co_return {};
  }
  Task<Status> marking = mark_extents_lost(store_, catalog_, {extents.begin(), extents.end()});
  if (Status status = co_await marking; !status) {
    co_return status;
  }
  co_await store_.get_journal().write_in_place();
  store_.get_context().events.record_event(
      "corruption", store_.get_context().node.name,
      fmt::format("the data of {} extents is lost, because their stamps are unreadable; run "
                  "`fencevol check --repair`",
                  extents.size()));
  co_await store_.zero_extents(extents);
  store_.release_extent_locks(extents);
  co_return {};
}

Task<Status> ForeignData::mark_unverified_disks() {
  const Result<std::vector<CatalogEntry>> disks = co_await catalog_.list_entries();
  if (!disks) {
    co_return forward_error(disks);
  }
  const Status status = co_await for_each_index(
      disks->size(), scan_concurrency,
      [&](uint64_t index) { return mark_unverified_data(store_, stamps_, (*disks)[index]); });
  co_await store_.get_journal().write_in_place();
  co_return status;
}

Task<Status> ForeignData::restore_stamps(const MismatchedBlock& mismatched,
                                         std::set<VolumeExtent>& unstamped_extents) {
  Status status = co_await stamps_.write_data_copy(mismatched.block);
  if (status || status.error().code != ErrorCode::no_space) {
    co_return status;
  }
  unstamped_extents.insert(mismatched.extents.begin(), mismatched.extents.end());
  co_return {};
}

Task<Result<std::vector<std::string>>> ForeignData::list_problems(Cancellation cancellation) {
  Scan scan{.action = Action::report, .cancellation = std::move(cancellation)};
  if (const Status status = co_await scan_volume(scan); !status) {
    co_return forward_error(status);
  }
  std::vector<std::string> problems;
  add_problem(problems, scan.free_extents, "are free but hold data");
  add_problem(problems, scan.mismatched_extents,
              "hold data whose stamp is unreadable or differs from that of their reservation");
  if (scan.single_copy_count != 0) {
    problems.push_back(
        fmt::format("{} blocks of stamps in the data shards are intact, but one of their two "
                    "copies cannot be read",
                    scan.single_copy_count));
  }
  co_return problems;
}

Task<Status> ForeignData::resolve_problems(Cancellation cancellation, RepairReport& report) {
  Scan scan{.action = Action::report, .is_repair = true, .cancellation = std::move(cancellation)};
  if (Status status = co_await scan_volume(scan); !status) {
    co_return status;
  }
  const VolumeGeometry geometry = store_.get_geometry();
  for (const VolumeExtent extent : scan.free_extents) {
    auto bitmap = co_await store_.pin_bitmap(geometry.get_group(extent), LockMode::exclusive);
    if (!bitmap) {
      co_return forward_error(bitmap);
    }
    bitmap->value.set(geometry.get_bit(extent));
    store_.replace_value(bitmap->pin, bitmap->value);
  }
  if (!scan.mismatched_extents.empty()) {
    report.actions.push_back(
        fmt::format("rewrote the stamps of {} extents", scan.mismatched_extents.size()));
  }
  // I18: a reservation whose stamps a full store has refused is never used.
  std::set<VolumeExtent> unstamped_extents;
  const Status status =
      co_await for_each_index(scan.mismatched_blocks.size(), scan_concurrency, [&](uint64_t index) {
        return restore_stamps(scan.mismatched_blocks[index], unstamped_extents);
      });
  const auto is_unstamped = [&](VolumeExtent extent) { return unstamped_extents.contains(extent); };
  if (status && std::ranges::any_of(scan.mismatched_extents, is_unstamped)) {
    co_return make_error(ErrorCode::no_space, "the store has no space for a block of stamps");
  }
  co_return status;
}

Task<Status> ForeignData::scan_volume(Scan& scan) {
  return for_each_index(store_.get_geometry().get_group_count(), scan_concurrency,
                        [this, &scan](uint64_t group) { return scan_group(group, scan); });
}

// While the bitmap is pinned, no extent of the group is freed or reserved.
Task<Status> ForeignData::scan_group(GroupIndex group, Scan& scan) {
  if (Status status = scan.cancellation.check_caller(); !status) {
    co_return status;
  }
  const auto bitmap = co_await store_.pin_bitmap(group, LockMode::shared);
  if (!bitmap) {
    co_return forward_error(bitmap);
  }
  const Result<GroupBitmap> occupied = co_await list_occupied_extents(group);
  if (!occupied) {
    co_return forward_error(occupied);
  }
  const GroupState state{bitmap->value, *occupied};
  co_return co_await for_each_index(stamp_blocks_per_group, 1, [&](uint64_t index) {
    return scan_stamp_block({group, static_cast<uint32_t>(index)}, state, scan);
  });
}

Task<Status> ForeignData::scan_stamp_block(StampBlock block, const GroupState& group, Scan& scan) {
  const uint32_t begin = block.index * stamps_per_block;
  const uint32_t end = std::min(begin + stamps_per_block, extents_per_group);
  bool is_in_use = false;
  for (uint32_t bit = begin; bit < end && !is_in_use; ++bit) {
    is_in_use = group.allocated.test(bit) || group.occupied.test(bit);
  }
  if (!is_in_use) {
    // A damaged block fails a scrub, and can stop a resync, even if nothing needs its stamps.
    if (scan.is_repair || stamps_.is_in_degraded_repair()) {
      if (const DataStamps copy = co_await stamps_.read_data_copy(block);
          copy.has_unreadable_block && !is_unavailable(copy.stamps)) {
        scan.mismatched_blocks.push_back({block});
      }
    }
    co_return {};
  }
  const Result<BlockPin> pin = co_await stamps_.pin_block(block, LockMode::shared);
  if (!pin) {
    co_return forward_error(pin);
  }
  const ByteView expected = get_block_payload(pin->get_bytes());
  // An unreadable copy proves nothing about the owner of the data.
  const DataStamps data_copy = co_await stamps_.read_data_copy(block);
  const Result<Bytes>& actual = data_copy.stamps;
  if (is_unavailable(actual)) {
    co_return make_error(ErrorCode::unavailable,
                         "{}; `fencevol check --repair --allow-degraded` gives these stamps up",
                         actual.error().message);
  }
  const bool is_unreadable = !actual || is_block_damaged(pin->get_bytes());
  std::vector<VolumeExtent> foreign_extents;
  MismatchedBlock mismatched{block};
  for (uint32_t bit = begin; bit < end; ++bit) {
    const bool is_free = !group.allocated.test(bit);
    const ExtentStamp stamp = get_stamp(expected, bit - begin);
    const ExtentStamp copy = actual ? get_stamp(*actual, bit - begin) : unknown_stamp;
    const bool is_mismatched = is_unreadable || stamp != copy;
    const bool is_unverifiable =
        is_unreadable || (is_mismatched && (stamp == unknown_stamp || copy == unknown_stamp));
    const VolumeExtent extent = store_.get_geometry().get_extent(block.group, bit);
    scan.has_unstamped_data |= group.occupied.test(bit) && !is_free && !is_mismatched && stamp == 0;
    if (is_mismatched) {
      mismatched.extents.push_back(extent);
    }
    if (group.occupied.test(bit) && !is_free && is_unverifiable && scan.action == Action::discard) {
      scan.unverifiable_extents.push_back(extent);
    } else if (group.occupied.test(bit) && (is_free || is_mismatched)) {
      foreign_extents.push_back(extent);
      (is_free ? scan.free_extents : scan.mismatched_extents).push_back(extent);
    }
  }
  scan.single_copy_count += actual && data_copy.has_unreadable_block ? 1 : 0;
  if (!mismatched.extents.empty() || !data_copy.is_mirrored) {
    scan.mismatched_blocks.push_back(std::move(mismatched));
  }
  if (scan.action == Action::discard) {
    co_await store_.zero_extents(foreign_extents);
    store_.release_extent_locks(foreign_extents);
  }
  co_return {};
}

Task<Result<GroupBitmap>> ForeignData::list_occupied_extents(GroupIndex group) {
  const VolumeGeometry geometry = store_.get_geometry();
  const ExtentAddress first_extent = geometry.get_address(geometry.get_extent(group, 0));
  const Result<Bytes> bits = co_await await_callback<Result<Bytes>>([&](auto done) {
    store_.get_volume().execute_direct(first_extent, {0, 1}, ListOccupiedExtents{},
                                       std::move(done));
  });
  co_return bits.map([](const Bytes& bytes) {
    return GroupBitmap{.words = decode<decltype(GroupBitmap::words)>(bytes).value()};
  });
}

}  // namespace fencevol
