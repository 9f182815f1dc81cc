// The stored structures of the metadata shard and their addresses; see docs/internals/formats.md.
// Each structure is the encoded payload of one block, and all zeros is its empty state.
// Zeros follow each encoding, so an appended field reads as zero in an older block. The exceptions
// are the catalog pages, entry copies and client blocks that a release before 0.3.0 wrote last.
// make_substitute() returns a value that is safe to use in place of a damaged block of `version`.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "base/codec.h"
#include "cluster/journal_format.h"
#include "cluster/metadata_block.h"
#include "cluster/metadata_mirror.h"
#include "host/disk/attachment/attachment_record.h"
#include "host/disk/catalog/catalog_entry.h"
#include "host/disk/disk_limits.h"
#include "host/disk/disk_manager.h"
#include "host/disk/pair_mask.h"
#include "protocol/stamp_table.h"

namespace fencevol {

// An index in the volume. Extent g is extent g / N of data shard 1 + g % N.
using VolumeExtent = uint32_t;
// An index among the N data shards: the ShardId minus one.
using DataShardIndex = uint32_t;
// The extents of one data shard that one bitmap block describes. Group i is in data shard i % N.
using GroupIndex = uint32_t;

inline constexpr uint64_t max_volume_extent_count = (uint64_t{1} << 30) - 1;
inline constexpr uint32_t max_data_shard_count = 1024;
inline constexpr uint32_t batches_per_shard = 2;
inline constexpr uint32_t max_batch_size = 256;
inline constexpr uint32_t catalog_bucket_count = 256;

// A disk id is a slot, which deletion frees, below a generation count of that slot.
inline constexpr uint64_t disk_slot_count = uint64_t{1} << 24;
// The bits from here up distinguish the advisory resources that belong to one disk.
inline constexpr uint64_t disk_id_limit = uint64_t{1} << 61;

constexpr uint32_t get_disk_slot(uint64_t disk_id) {
  return disk_id % disk_slot_count;
}

struct VolumeSuperblock {
  uint64_t magic = 0;
  uint32_t format_version = 0;
  ClusterId cluster_id{};
  uint64_t required_features = 0;  // A host refuses a volume with a bit that it does not know.
  uint64_t optional_features = 0;
  uint32_t data_shard_count = 0;
  uint32_t host_count = 0;              // Exceeds the id of every host that may have a reservation.
  uint64_t recovered_volume_epoch = 0;  // The last View::volume_epoch without foreign data (I23).
};

// A second copy of VolumeSuperblock::recovered_volume_epoch: a repeated recovery can destroy data.
struct RecoveryRecord {
  static RecoveryRecord make_substitute(uint64_t /*version*/) { return {}; }

  uint64_t recovered_volume_epoch = 0;
};

// The slots are interleaved over this many pools, so that hosts create disks without sharing a
// block. It is prime, so the successive slots of a pool cycle through the home shards.
inline constexpr uint32_t slot_pool_count = 67;
inline constexpr uint32_t slots_per_pool = (disk_slot_count - 1) / slot_pool_count;

// Slot 0 is not used.
constexpr uint32_t get_pool_slot(uint32_t pool, uint32_t index) {
  return 1 + index * slot_pool_count + pool;
}

constexpr uint32_t get_slot_pool(uint32_t slot) {
  return (slot - 1) % slot_pool_count;
}

struct SlotPool {
  static SlotPool make_substitute(uint64_t /*version*/) { return {.used_count = slots_per_pool}; }
  bool is_valid() const {
    return used_count <= slots_per_pool && first_free_slot < disk_slot_count;
  }
  bool is_full() const { return used_count == slots_per_pool && first_free_slot == 0; }

  uint32_t used_count = 0;  // The slots that have ever belonged to a disk.
  uint32_t first_free_slot = 0;
};

// One block of a hash bucket. A rename or a first snapshot can move an entry to another page.
struct CatalogPage {
  bool is_valid() const {
    return std::all_of(entries.begin(), entries.end(), [](const CatalogEntry& entry) {
      return std::max({entry.size, entry.cleanup_limit, entry.get_layer_size()}) <=
                 max_volume_extent_count * extent_size &&
             std::max({entry.id, entry.get_head_id(), entry.get_parent_id(),
                       entry.get_owner_id()}) < disk_id_limit;
    });
  }
  bool has_space_for(const CatalogEntry& entry) const {
    return get_encoded_size(*this) + get_encoded_size(entry) <= metadata_payload_size;
  }

  bool has_next_page = false;
  std::vector<CatalogEntry> entries;
};

// The policy of a disk and, under DiskPolicy::single_writer, its writers. Clients are ordered by
// WriterState::open_number.
struct WriterRecord {
  // Returns whether a newer client has written.
  bool supersedes(uint64_t client_open_number) const { return open_number > client_open_number; }
  // Returns whether a third client has written since the open of a migration's destination, which
  // release 0.3.0 has admitted through a plain name.
  bool has_displaced_source(const WriterState& destination) const {
    return destination.source_open_number != 0 && destination.has_written == 0 &&
           open_number != destination.source_open_number &&
           open_number != destination.open_number && grant_revision > destination.open_revision;
  }
  // Returns the last revision that let another client write; zero if none did.
  uint64_t get_foreign_revision(uint64_t client_open_number) const {
    return client_open_number == open_number ? older_grant_revision : grant_revision;
  }
  // Returns whether another client may have written since the client's read barrier.
  bool has_passed_barrier(uint64_t client_open_number, uint64_t barrier_revision) const {
    return barrier_revision != 0 && get_foreign_revision(client_open_number) > barrier_revision;
  }

  // Under the shared policy, the first write after a barrier or a change of the policy is recorded.
  bool needs_shared_grant() const {
    return revocation_revision > 1 && grant_revision <= revocation_revision;
  }

  void record_grant(uint64_t client_open_number, HostId client_host) {
    if (std::exchange(open_number, client_open_number) != client_open_number) {
      older_grant_revision = grant_revision;
    }
    grant_revision = ++revision;
    host = client_host;
  }

  uint64_t revision = 0;  // Incremented by every change.
  // Of the last change of `policy` or read barrier. Both revoke all permissions to write.
  uint64_t revocation_revision = 0;
  DiskPolicy policy{};
  HostId host{};                      // Of the newest writer.
  uint64_t open_number = 0;           // Of the newest writer; zero if there is none.
  uint64_t grant_revision = 0;        // The last revision that let the newest writer write.
  uint64_t older_grant_revision = 0;  // The same for the older clients.
};

// The hosts that may have opened a disk under release 0.1.0, which records no reservations.
struct EarlyOpeners {
  enum class Count : uint8_t { unrecorded, none, one, several };

  bool may_include(HostId other) const {
    return count != Count::none && (count != Count::one || host == other);
  }

  Count count{};
  HostId host{};  // If `count` is `one`.
};

// What release 0.3.0 stores about the hosts of plain clients, for its `attach --from plain`.
struct PlainHostRecord {
  static constexpr size_t max_entry_count = 64;
  static constexpr size_t max_encoded_size =
      max_entry_count * (sizeof(uint16_t) + sizeof(HostEpoch));

  struct Entry {
    uint16_t host_index = 0;
    HostEpoch epoch{};
  };

  std::vector<Entry> entries;
  bool has_stale_client = false;  // That release then refuses the command.
  bool is_incomplete = false;
};

struct DiskHeader {
  // A VM that is started twice damages a shared disk, so the operator must ask for that policy.
  void apply_default_policy() {
    if (!std::exchange(is_policy_declared, true) && writer.policy == DiskPolicy::shared) {
      writer.policy = DiskPolicy::single_writer;
      writer.revocation_revision = ++writer.revision;
    }
  }
  bool is_valid() const { return id < disk_id_limit && writer.policy <= DiskPolicy::single_writer; }
  // The counters show who has opened the disk only as long as at most one host has.
  EarlyOpeners get_early_openers() const {
    using enum EarlyOpeners::Count;
    if (early_openers.count != unrecorded) {
      return early_openers;
    }
    return {last_foreign_open != 0 ? several : (open_count != 0 ? one : none), last_opener};
  }
  // Returns null unless an owner is attached.
  const HostEntry* find_owner_host(const View& view) const {
    return attachments.is_attached ? view.find_host(attachments.owner.host) : nullptr;
  }
  // Returns whether the header has changed.
  bool clear_restore_point() {
    if (attachments.restore_point.tokens.empty()) {
      return false;
    }
    attachments.restore_point = {};
    ++writer.revision;
    return true;
  }
  void count_open(HostId host) {
    if (std::exchange(last_opener, host) != host) {
      last_foreign_open = open_count;
    }
    ++open_count;
    plain_hosts.has_stale_client = true;  // This release records no entries.
  }

  uint64_t id = 0;  // Of the slot's current or last disk.
  bool is_in_use = false;
  uint32_t next_free_slot = 0;
  uint64_t open_count = 0;
  HostId last_opener{};
  uint64_t last_foreign_open = 0;  // As OpenHistory::last_foreign_open of `last_opener`.
  WriterRecord writer;
  std::array<uint64_t, 2> unused{};  // Release 0.2.0 may have left any values.
  EarlyOpeners early_openers;        // Recorded before the first change of the counters.
  AttachmentRecord attachments;
  // Releases before 0.3.0 do not record whether DiskPolicy::shared was only the default of 0.1.0.
  bool is_policy_declared = false;
  PlainHostRecord plain_hosts;
  bool is_write_through = false;
  DiskLimits limits;
  uint64_t limits_revision = 0;
  PairMask former_pairs;  // The sources of its moves.
};

// A header block also holds a copy of the disk's CatalogEntry, from which a lost page is rebuilt.
inline constexpr size_t entry_copy_offset = 2048;
inline constexpr size_t max_disk_header_size =
    sizeof(DiskHeader) + SharedMigration::max_encoded_size + PlainHostRecord::max_encoded_size +
    RestorePoint::max_token_count * sizeof(ClientToken);
static_assert(max_disk_header_size <= entry_copy_offset);

// The bitmap of one group. A set bit is an extent that is reserved or mapped.
struct GroupBitmap {
  static GroupBitmap make_substitute(uint64_t version) {
    GroupBitmap bitmap{.free_count = version};
    bitmap.words.fill(UINT64_MAX);
    return bitmap;
  }
  bool test(uint32_t bit) const { return ((words[bit / 64] >> bit % 64) & 1) != 0; }
  void set(uint32_t bit) { words[bit / 64] |= uint64_t{1} << bit % 64; }
  void free(uint32_t bit) {
    words[bit / 64] &= ~(uint64_t{1} << bit % 64);
    marks[bit / 64] &= words[bit / 64];
    ++free_count;
  }
  void mark_if_allocated(uint32_t bit) {
    marks[bit / 64] |= words[bit / 64] & (uint64_t{1} << bit % 64);
  }
  bool is_marked(uint32_t bit) const { return ((marks[bit / 64] >> bit % 64) & 1) != 0; }
  bool is_full() const {
    return std::ranges::all_of(words, [](uint64_t word) { return word == UINT64_MAX; });
  }

  uint64_t free_count = 0;  // Of all time. Tells a check whether its scan overlapped a free.
  std::array<uint64_t, extents_per_group / 64> words{};
  // Extents that a repair has suspected of being leaked, and that were not freed since.
  std::array<uint64_t, extents_per_group / 64> marks{};
};

// Extents of one group that a host has reserved: the first `count` elements of `bits`.
struct ReservationBatch {
  // I21: the extents of a damaged batch may be mapped, so they stay allocated until a repair.
  static ReservationBatch make_substitute(uint64_t /*version*/) { return {}; }
  bool is_valid() const {
    return count <= bits.size() && group <= 2 * max_volume_extent_count / extents_per_group &&
           std::all_of(bits.begin(), bits.begin() + count,
                       [](uint16_t bit) { return bit < extents_per_group; });
  }
  std::span<const uint16_t> get_bits() const { return {bits.data(), count}; }

  uint32_t count = 0;
  HostEpoch epoch{};
  GroupIndex group = 0;
  std::array<uint16_t, max_batch_size> bits{};
};

// The stamps of stamps_per_block consecutive extents of a group, as an array of ExtentStamp.
struct StampBlock {
  GroupIndex group = 0;
  uint32_t index = 0;  // Below stamp_blocks_per_group.
};

// A map block is an array of entries: 0 for a hole, otherwise the VolumeExtent plus one, either
// with or without one flag. A lost entry ends a lookup in a chain of layers as an opaque one does.
using MapEntry = uint32_t;
// The blocks that this layer lacks in the extent read as zeros, whatever its parent holds.
inline constexpr MapEntry opaque_entry_flag = MapEntry{1} << 30;
inline constexpr MapEntry lost_entry_flag = MapEntry{1} << 31;  // See host/disk/repair/lost_data.h.
inline constexpr uint32_t entries_per_map_block = metadata_payload_size / sizeof(MapEntry);
inline constexpr uint64_t map_block_span = uint64_t{entries_per_map_block} * extent_size;
using MapEntries = std::array<MapEntry, entries_per_map_block>;

constexpr bool is_entry_lost(MapEntry entry) {
  return (entry & lost_entry_flag) != 0;
}

constexpr bool is_entry_opaque(MapEntry entry) {
  return (entry & opaque_entry_flag) != 0;
}

constexpr bool is_entry_valid(MapEntry entry) {
  return !is_entry_lost(entry) || !is_entry_opaque(entry);
}

constexpr MapEntry get_mapping(MapEntry entry) {
  return entry & ~(lost_entry_flag | opaque_entry_flag);
}

constexpr size_t get_map_entry_offset(uint64_t disk_extent) {
  return disk_extent % entries_per_map_block * sizeof(MapEntry);
}

inline MapEntry get_stored_map_entry(ByteView map_block, uint64_t disk_extent) {
  MapEntry entry = 0;
  std::memcpy(&entry, &get_block_payload(map_block)[get_map_entry_offset(disk_extent)],
              sizeof(entry));
  return entry;
}

// P1: a hole of a damaged block may have been mapped, so it must not read as zeros.
inline MapEntry get_map_entry(ByteView map_block, uint64_t disk_extent) {
  const MapEntry entry = get_stored_map_entry(map_block, disk_extent);
  return entry == 0 && is_block_damaged(map_block) ? lost_entry_flag : entry;
}

inline constexpr uint32_t masks_per_block = metadata_payload_size / sizeof(BlockMask);

// For consecutive extents of a disk: if the extent's map entry has lost_entry_flag, the blocks that
// were overwritten since.
struct OverwriteMasks {
  static OverwriteMasks make_substitute(uint64_t /*version*/) { return {}; }

  std::array<BlockMask, masks_per_block> masks{};
};

inline constexpr BlockIndex superblock_index = 0;
inline constexpr BlockIndex slot_pool_region_begin = 1;
inline constexpr BlockIndex recovery_record_index = BlockIndex{1} << 19;
inline constexpr BlockIndex reservation_region_begin = BlockIndex{1} << 25;
inline constexpr BlockIndex catalog_region_begin = BlockIndex{1} << 26;
inline constexpr BlockIndex header_region_begin = BlockIndex{1} << 27;
inline constexpr BlockIndex bitmap_region_begin = BlockIndex{1} << 28;
inline constexpr BlockIndex stamp_region_begin = BlockIndex{1} << 29;
inline constexpr BlockIndex map_region_begin = BlockIndex{1} << 30;
inline constexpr BlockIndex map_blocks_per_slot = BlockIndex{1} << 21;
inline constexpr BlockIndex mask_region_begin = BlockIndex{1} << 46;
inline constexpr BlockIndex mask_blocks_per_slot = max_volume_extent_count / masks_per_block + 1;
inline constexpr BlockIndex batch_blocks_per_host = max_data_shard_count * batches_per_shard;

static_assert(journal_region_end <= reservation_region_begin);
static_assert(reservation_region_begin + max_host_count * batch_blocks_per_host <=
              catalog_region_begin);
static_assert(stamps_per_block * sizeof(ExtentStamp) == metadata_payload_size);
static_assert(stamp_extent_count * extents_per_group >= max_volume_extent_count);
static_assert(map_blocks_per_slot * entries_per_map_block >= max_volume_extent_count);
static_assert(map_region_begin + disk_slot_count * map_blocks_per_slot <= mask_region_begin);
static_assert(mask_region_begin + disk_slot_count * mask_blocks_per_slot <= mirror_offset);
static_assert(mirrored_region_begin == stamp_region_begin &&
              mirrored_region_end == map_region_begin + disk_slot_count * map_blocks_per_slot);

// `batch_index` is below batches_per_shard times the number of data shards.
constexpr BlockIndex get_batch_block(HostId host, uint32_t batch_index) {
  return reservation_region_begin + to_integer(host) * batch_blocks_per_host + batch_index;
}

// The bucket's next page is catalog_bucket_count blocks further.
constexpr BlockIndex get_first_catalog_block(uint32_t bucket) {
  return catalog_region_begin + bucket;
}

constexpr uint32_t get_catalog_bucket(BlockIndex block) {
  return (block - catalog_region_begin) % catalog_bucket_count;
}

constexpr BlockIndex get_header_block(uint64_t disk_id) {
  return header_region_begin + get_disk_slot(disk_id);
}

constexpr BlockIndex get_bitmap_block(GroupIndex group) {
  return bitmap_region_begin + group;
}

constexpr BlockIndex get_stamp_block(StampBlock block) {
  return stamp_region_begin + BlockIndex{block.group} * blocks_per_extent + block.index;
}

constexpr StampBlock get_stamp_position(BlockIndex block) {
  return {static_cast<GroupIndex>((block - stamp_region_begin) / blocks_per_extent),
          static_cast<uint32_t>(block % blocks_per_extent)};
}

constexpr BlockIndex get_map_block(uint64_t disk_id, uint64_t disk_extent) {
  return map_region_begin + get_disk_slot(disk_id) * map_blocks_per_slot +
         disk_extent / entries_per_map_block;
}

struct MapPosition {
  uint32_t slot = 0;
  uint64_t first_extent = 0;  // In the disk.
};

constexpr MapPosition get_map_position(BlockIndex block) {
  return {static_cast<uint32_t>((block - map_region_begin) / map_blocks_per_slot),
          (block - map_region_begin) % map_blocks_per_slot * entries_per_map_block};
}

constexpr BlockIndex get_mask_block(uint64_t disk_id, uint64_t disk_extent) {
  return mask_region_begin + get_disk_slot(disk_id) * mask_blocks_per_slot +
         disk_extent / masks_per_block;
}

// The division of the volume into shards and groups. Growth only appends extents and groups.
struct VolumeGeometry {
  ExtentAddress get_address(VolumeExtent extent) const {
    return {ShardId{1 + extent % shard_count}, extent / shard_count};
  }
  VolumeExtent get_volume_extent(ExtentAddress address) const {
    return address.extent * shard_count + to_integer(address.shard) - 1;
  }
  GroupIndex get_group(VolumeExtent extent) const {
    return extent / shard_count / extents_per_group * shard_count + extent % shard_count;
  }
  uint32_t get_bit(VolumeExtent extent) const { return extent / shard_count % extents_per_group; }
  VolumeExtent get_extent(GroupIndex group, uint32_t bit) const {
    return (group / shard_count * extents_per_group + bit) * shard_count + group % shard_count;
  }
  ExtentAddress get_stamp_extent(GroupIndex group) const {
    return {ShardId{1 + group % shard_count}, first_stamp_extent + group / shard_count};
  }

  uint32_t get_groups_per_shard() const {
    return divide_round_up(extent_count, uint64_t{shard_count} * extents_per_group);
  }
  uint32_t get_group_count() const { return get_groups_per_shard() * shard_count; }
  // Returns how many bits of `group` lie within the volume.
  uint32_t get_group_size(GroupIndex group) const {
    const uint32_t remaining_count = extent_count - std::min(extent_count, get_extent(group, 0));
    return std::min<uint64_t>(divide_round_up(remaining_count, shard_count), extents_per_group);
  }

  uint32_t shard_count = 0;  // Data shards.
  uint32_t extent_count = 0;
};

}  // namespace fencevol
