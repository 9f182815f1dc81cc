#include "host/disk/access/client_summary_store.h"

#include "host/disk/attachment/reader_key.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {

Task<Result<ClientEvidence>> ClientSummaryStore::load_evidence(BootId boot_id) {
  const HostIdentity identity = store_.get_volume().get_identity();
  const auto block = co_await store_.pin_value<ClientSummaryBlock>(
      get_client_summary_block(identity.host), LockMode::exclusive);
  if (!block) {
    co_return forward_error(block);
  }
  const std::vector<ClientSummary>& summaries = block->value.summaries;
  const auto summary = std::ranges::find(summaries, boot_id, &ClientSummary::boot_id);
  co_return ClientEvidence{
      .epoch = identity.epoch,
      .revoked_epoch = store_.get_volume().get_view().find_host(identity.host)->revoked_epoch,
      .summary = summary == summaries.end() ? ClientSummary{} : *summary,
      .is_initialized = get_block_version(block->pin.get_bytes()) != 0,
      .is_overridden = may_be_rolled_back(block->value) && identity.epoch > HostEpoch{1},
      .is_lost = block->value.override_epoch == ClientSummaryBlock::lost_epoch};
}

Task<Status> ClientSummaryStore::save_summary(ClientSummary summary,
                                              std::vector<uint64_t> reserved_disk_ids) {
  const HostIdentity identity = store_.get_volume().get_identity();
  ReservedDiskBlock reserved_disks;
  if (!reserved_disk_ids.empty() || was_stopped_at_upgrade(identity.host)) {
    const bool reserves_all_disks =
        reserved_disk_ids.size() > ReservedDiskBlock::max_disk_count &&
        !is_reader_key(reserved_disk_ids[ReservedDiskBlock::max_disk_count]);
    reserved_disk_ids.resize(std::min(reserved_disk_ids.size(), ReservedDiskBlock::max_disk_count));
    reserved_disks = {identity.epoch, reserves_all_disks, std::move(reserved_disk_ids)};
  }
  summary_ = std::move(summary);
  if (std::exchange(reserved_disks_, reserved_disks) != reserved_disks) {
    ++reservation_change_count_;
  }
  if (const uint64_t count = reservation_change_count_; count > committed_change_count_) {
    const BlockIndex block = get_reserved_disk_block(identity.host);
    const Status status = co_await update_block(block, &ClientSummaryStore::update_reserved_disks);
    transient_locks_.release_lock(block);
    if (!status) {
      co_return status;
    }
    committed_change_count_ = std::max(committed_change_count_, count);
  }
  co_return co_await update_block(get_client_summary_block(identity.host),
                                  &ClientSummaryStore::update_summaries);
}

Task<Status> ClientSummaryStore::restore_reserved_disks() {
  if (committed_change_count_ == 0) {
    co_return {};  // The first save_summary() writes the block.
  }
  const BlockIndex block = get_reserved_disk_block(store_.get_volume().get_identity().host);
  co_return co_await store_.run_with_transient_lock<void>(
      block, update_block(block, &ClientSummaryStore::update_reserved_disks));
}

Task<Result<std::vector<ReservingHost>>> ClientSummaryStore::list_reserving_hosts(
    uint64_t disk_id) {
  // Unlike this host's view, the superblock includes every host that has opened a disk.
  const auto superblock = co_await store_.read_value<VolumeSuperblock>(superblock_index);
  if (!superblock) {
    co_return forward_error(superblock);
  }
  std::vector<ReservingHost> hosts;
  const Status status =
      co_await for_each_index(superblock->host_count, scan_concurrency, [&](uint64_t index) {
        return append_if_reserving(static_cast<HostId>(index), disk_id, hosts);
      });
  std::ranges::sort(hosts, {}, &ReservingHost::name);
  co_return status.map([&hosts] { return std::move(hosts); });
}

template <class Value>
Task<Status> ClientSummaryStore::update_block(BlockIndex block,
                                              void (ClientSummaryStore::*update)(Value&) const) {
  Transaction transaction = co_await store_.get_journal().start_transaction(
      get_transaction_size(1, metadata_payload_size));
  auto pinned = co_await store_.pin_value<Value>(block, LockMode::exclusive);
  if (!pinned) {
    co_return forward_error(pinned);
  }
  (this->*update)(pinned->value);
  transaction.write_padded_value(pinned->pin, pinned->value);
  const JournalPosition position = transaction.finish();
  pinned->pin.unpin();
  co_await store_.get_journal().commit(position);
  co_return {};
}

void ClientSummaryStore::update_summaries(ClientSummaryBlock& block) const {
  // Without any process, its revision still shows whether a registry's attachments are current.
  std::vector<ClientSummary> summaries{summary_};
  for (ClientSummary& other : block.summaries) {
    if (other.boot_id != summary_.boot_id && !other.clients.is_empty() &&
        summaries.size() < ClientSummaryBlock::max_summary_count) {
      other.clients.limit_listed_count(0);
      summaries.push_back(std::move(other));
    }
  }
  block = {get_override_epoch(), std::move(summaries),
           ~store_.get_volume().get_view().volume_epoch};
}

// Release 0.1.0 writes neither block, so only the host's own registry names its clients' disks.
// Commit 3321fdc writes the summary, and leaves the other block unwritten if it reserves nothing.
Task<Result<ReservedDiskBlock>> ClientSummaryStore::read_reserved_disks(HostId host,
                                                                        uint64_t disk_id) {
  const BlockIndex index = get_reserved_disk_block(host);
  Result<ReservedDiskBlock> block = co_await store_.read_value<ReservedDiskBlock>(index);
  if (!block || block->epoch != HostEpoch{} || !was_stopped_at_upgrade(host)) {
    co_return block;
  }
  auto summary = co_await store_.pin_value<ClientSummaryBlock>(get_client_summary_block(host),
                                                               LockMode::shared);
  if (!summary) {
    co_return forward_error(summary);
  }
  const bool is_summary_written = get_block_version(summary->pin.get_bytes()) != 0 &&
                                  summary->value.override_epoch != ClientSummaryBlock::lost_epoch;
  summary->pin.unpin();
  transient_locks_.schedule_release(get_client_summary_block(host));
  if (!is_summary_written && co_await may_have_opened_disk(host, disk_id)) {
    co_return ReservedDiskBlock::make_substitute(0);
  }
  // The host may have written both blocks since the first read.
  co_return co_await store_.read_value<ReservedDiskBlock>(index);
}

Task<bool> ClientSummaryStore::may_have_opened_disk(HostId host, uint64_t disk_id) {
  const BlockIndex index = get_header_block(disk_id);
  const Result<DiskHeader> header = co_await store_.read_value<DiskHeader>(index);
  transient_locks_.schedule_release(index);
  co_return !header || header->id != disk_id || header->get_early_openers().may_include(host);
}

Task<Result<ReservedDiskBlock>> ClientSummaryStore::read_valid_reservations(HostId host,
                                                                            uint64_t disk_id) {
  Result<ReservedDiskBlock> block = co_await read_reserved_disks(host, disk_id);
  transient_locks_.schedule_release(get_reserved_disk_block(host));
  // The block's epoch exceeds the entry's if an override has restored an old view.
  const HostEntry* entry = store_.get_volume().get_view().find_host(host);
  if (block && entry != nullptr &&
      entry->revoked_epoch >= std::min(block->epoch, entry->get_last_started_epoch())) {
    co_return ReservedDiskBlock{};
  }
  co_return block;
}

Task<Status> ClientSummaryStore::append_if_reserving(HostId host, uint64_t disk_id,
                                                     std::vector<ReservingHost>& hosts) {
  const Result<ReservedDiskBlock> block = co_await read_valid_reservations(host, disk_id);
  if (!block) {
    co_return forward_error(block);
  }
  if (!block->reserves_all_disks && !block->has_key(disk_id) &&
      !block->has_key(get_attached_disk_key(disk_id))) {
    co_return {};
  }
  if (const HostEntry* entry = store_.get_volume().get_view().find_host(host); entry == nullptr) {
    hosts.push_back({.name = fmt::format("host {}", host)});
  } else {
    hosts.push_back({entry->name, entry->state == HostState::active});
  }
  co_return {};
}

bool ClientSummaryStore::was_stopped_at_upgrade(HostId host) const {
  const View& view = store_.get_volume().get_view();
  return std::ranges::count(view.hosts_stopped_at_upgrade, host) != 0 &&
         !view.find_host(host)->is_removed;
}

// An override that is verified without a new volume epoch has discarded no commit.
bool ClientSummaryStore::may_be_rolled_back(const ClientSummaryBlock& block) const {
  const View& view = store_.get_volume().get_view();
  return block.override_epoch != get_override_epoch() &&
         (block.inverted_volume_epoch != ~view.volume_epoch || view.is_unverified(metadata_shard));
}

ShardEpoch ClientSummaryStore::get_override_epoch() const {
  return store_.get_volume().get_view().get_shard(metadata_shard).override_epoch;
}

}  // namespace fencevol
