// The two metadata blocks of each host that describe its clients (I6).
#pragma once

#include "host/disk/access/client_summary.h"
#include "host/disk/metadata_store.h"

namespace fencevol {

// Only its own host locks this block.
struct ClientSummaryBlock {
  // A host's name can move to another machine and back, so other boots may still have processes.
  static constexpr size_t max_summary_count = 16;

  static constexpr ShardEpoch lost_epoch{UINT64_MAX};

  static ClientSummaryBlock make_substitute(uint64_t /*version*/) {
    return {.override_epoch = lost_epoch};
  }

  ShardEpoch override_epoch{};  // That of the metadata shard, at the last write.
  std::vector<ClientSummary>
      summaries;  // Of different boots, newest first. Only the first can be empty.
  // View::volume_epoch at the last write. It is inverted, because a block of an earlier version has
  // zeros here, or the rest of a longer list.
  uint64_t inverted_volume_epoch = 0;
};

// The disks whose clients wait for the host to restart. They take the role of the open locks from
// before a clean stop releases those until the next epoch has acquired them again. No host keeps
// the lock of this block, so reading it does not wait for a silent host.
struct ReservedDiskBlock {
  static constexpr size_t max_disk_count = 500;

  // A lost block may have named any disk.
  static ReservedDiskBlock make_substitute(uint64_t /*version*/) {
    return {.epoch = HostEpoch{UINT64_MAX}, .reserves_all_disks = true};
  }
  bool operator==(const ReservedDiskBlock&) const = default;
  bool has_key(uint64_t key) const { return std::ranges::count(disk_ids, key) != 0; }

  HostEpoch epoch{};                // Of the last write; may be zero if no disk is reserved.
  bool reserves_all_disks = false;  // There are more than max_disk_count.
  std::vector<uint64_t> disk_ids;   // Or the keys of attachment_record.h.
};

inline constexpr BlockIndex client_region_begin = BlockIndex{1} << 20;
inline constexpr BlockIndex client_region_end =
    client_region_begin + BlockIndex{2} * max_host_count;
static_assert(slot_pool_region_begin + slot_pool_count <= client_region_begin &&
              client_region_end <= journal_region_begin);

constexpr BlockIndex get_client_summary_block(HostId host) {
  return client_region_begin + BlockIndex{2} * to_integer(host);
}

constexpr BlockIndex get_reserved_disk_block(HostId host) {
  return get_client_summary_block(host) + 1;
}

struct ReservingHost {
  std::string name;
  bool is_active = false;  // It is about to stop, or to replace the reservation by an open lock.
};

class ClientSummaryStore {
 public:
  explicit ClientSummaryStore(MetadataStore& store)
      : store_(store), transient_locks_(store.get_context().loop, store.get_volume()) {}

  Task<Result<ClientEvidence>> load_evidence(BootId boot_id);
  // Completes when these values, or those of a later call, are committed.
  Task<Status> save_summary(ClientSummary summary, std::vector<uint64_t> reserved_disk_ids);
  // Replaces this host's ReservedDiskBlock, if it is lost, by the last saved value.
  Task<Status> restore_reserved_disks();
  // Returns the hosts that have reserved the disk for a client that is not revoked.
  Task<Result<std::vector<ReservingHost>>> list_reserving_hosts(uint64_t disk_id);
  // Returns an empty block if the host's clients are revoked. It is valid only for `disk_id`.
  Task<Result<ReservedDiskBlock>> read_valid_reservations(HostId host, uint64_t disk_id);
  // One host's part of list_reserving_hosts().
  Task<Status> append_if_reserving(HostId host, uint64_t disk_id,
                                   std::vector<ReservingHost>& hosts);

 private:
  // Calls `update` with the exclusively pinned value of `block`. Completes at commit.
  template <class Value>
  Task<Status> update_block(BlockIndex block, void (ClientSummaryStore::*update)(Value&) const);
  void update_summaries(ClientSummaryBlock& block) const;
  void update_reserved_disks(ReservedDiskBlock& block) const { block = reserved_disks_; }
  // The result is valid only for `disk_id`.
  Task<Result<ReservedDiskBlock>> read_reserved_disks(HostId host, uint64_t disk_id);
  // Also true if the disk's header cannot be read.
  Task<bool> may_have_opened_disk(HostId host, uint64_t disk_id);
  bool was_stopped_at_upgrade(HostId host) const;
  ShardEpoch get_override_epoch() const;
  bool may_be_rolled_back(const ClientSummaryBlock& block) const;

  MetadataStore& store_;
  TransientLocks transient_locks_;
  // Those of the last save_summary(). Concurrent calls all write these, so their order is free.
  ClientSummary summary_;
  ReservedDiskBlock reserved_disks_;
  // The block's content is unknown at first, which counts as a change.
  uint64_t reservation_change_count_ = 1;
  uint64_t committed_change_count_ = 0;
};

}  // namespace fencevol
