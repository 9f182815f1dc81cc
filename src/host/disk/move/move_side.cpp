#include "host/disk/move/move_side.h"

#include "base/counters.h"
#include "host/disk/attachment/reader_key.h"
#include "host/disk/catalog/disk_name.h"
#include "host/disk/layers/layer_lookup.h"
#include "host/disk/move/change_tracker.h"
#include "host/disk/redundancy.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

void append_data_chunks(std::vector<MoveChunk>& chunks, DiskRange range) {
  for (const uint64_t end = range.offset + range.length; range.offset < end;) {
    const uint64_t length = std::min(end - range.offset, extent_size - range.offset % extent_size);
    chunks.push_back({.range = {range.offset, length}, .stored_bytes = length});
    range.offset += length;
  }
}

bool is_zero_block(ByteView data, size_t offset) {
  static constexpr std::array<uint8_t, block_size> zeros{};
  return std::memcmp(&data[offset], zeros.data(), std::min(zeros.size(), data.size() - offset)) ==
         0;
}

tl::unexpected<Error> make_waiting_client_error(const std::string& disk_name,
                                                const std::string& host_name) {
  return make_error(ErrorCode::busy,
                    "a client of disk '{0}' waits for the restart of {1}; start {1}, or run "
                    "`fencevol host fence {1}` if it is gone permanently",
                    disk_name, host_name);
}

bool may_resume_after_fence(const HostEntry& host) {
  return (host.state == HostState::fencing || host.state == HostState::fenced) &&
         !host.is_removed && host.revoked_epoch < host.get_last_started_epoch();
}

// Fails if `host` is another one, and has a reader of the disk that may resume.
Task<Status> check_no_reader(ClientSummaryStore& summaries, Volume& volume, HostId host,
                             const CatalogEntry& disk) {
  if (host == volume.get_identity().host) {
    co_return {};
  }
  const Result<ReservedDiskBlock> block = co_await summaries.read_valid_reservations(host, disk.id);
  if (!block) {
    co_return forward_error(block);
  }
  const HostEntry* entry = volume.get_view().find_host(host);
  if (entry != nullptr && block->has_key(get_reader_key(disk.id))) {
    co_return make_waiting_client_error(disk.name, entry->name);
  }
  co_return {};
}

}  // namespace

Task<Status> MoveSide::open_source(std::string name, MoveRecord record) {
  // I23: no extent is read before the foreign data is gone.
  if (Status status = co_await context_.foreign_data.recover_volume(); !status) {
    co_return status;
  }
  Result<CatalogEntry> entry =
      co_await context_.maintenance.lock_disk(maintenance_lock_, name, cancellation_);
  if (!entry) {
    co_return forward_error(entry);
  }
  entry_ = *entry;
  if (Status status = co_await check_no_snapshots(); !status) {
    co_return status;
  }
  co_await move_lock_.acquire(volume_, get_move_resource(entry_.id), LockMode::exclusive, true);
  record.source_disk_id = entry_.id;
  record.source_volume_epoch = volume_.get_view().volume_epoch;
  entry->move = record;
  AdvisoryLockGuard creation_lock;
  const AdvisoryLock bucket_lock = make_creation_lock({name});
  if (Status status = co_await acquire_lock(creation_lock, bucket_lock); !status) {
    co_return status;
  }
  if (Status status = co_await catalog_.grow_entry(*entry); !status) {
    co_return status;
  }
  creation_lock.release();
  entry_ = *entry;
  // The probe closes the handles of clients that have just exited, and fences silent hosts.
  co_await context_.layers.open_disks.probe_disk(entry_.id);
  if (Status status = co_await open_disk(); !status) {
    co_return status;
  }
  // As in DiskMaintenance::exclude_clients(), the reservations are read under the exclusion.
  const auto hosts = co_await context_.summaries.list_reserving_hosts(entry_.id);
  if (!hosts || !hosts->empty()) {
    co_return hosts ? make_waiting_client_error(name, hosts->front().name) : forward_error(hosts);
  }
  Task<Status> reader_check =
      for_each_index(volume_.get_view().hosts.size(), scan_concurrency, [this](uint64_t index) {
        return check_no_reader(context_.summaries, volume_, static_cast<HostId>(index), entry_);
      });
  if (Status status = co_await reader_check; !status) {
    co_return status;
  }
  const Result<DiskHeader> header = co_await catalog_.read_header(entry_.id);
  if (!header) {
    co_return forward_error(header);
  }
  if (Status status = check_owner_host(*header); !status) {
    co_return status;
  }
  policy_ = header->writer.policy;
  tracker_ = std::make_shared<ChangeTracker>(context_.layers.store.get_context().loop, entry_.size);
  reference_->get_chain().set_change_tracker(tracker_);
  co_return co_await flush_writes();  // The first pass covers the untracked modifications.
}

// An owner resumes after a fence or a crash only in this pair. From its host's join until then, it
// has neither a claim nor a reservation, so only that host knows of it.
Status MoveSide::check_owner_host(const DiskHeader& header) const {
  const HostEntry* host = header.find_owner_host(volume_.get_view());
  if (host == nullptr || header.attachments.owner.host == volume_.get_identity().host) {
    return {};
  }
  if (host->state == HostState::active) {
    return make_error(ErrorCode::busy, "disk '{}' is attached on {}, so only that host can move it",
                      entry_.name, host->name);
  }
  return may_resume_after_fence(*host) ? make_waiting_client_error(entry_.name, host->name)
                                       : Status();
}

Task<Status> MoveSide::check_no_snapshots() {
  Result<std::vector<CatalogEntry>> snapshots = co_await catalog_.list_snapshots(entry_.id);
  // The creator of a snapshot that is pending under the maintenance lock has failed.
  if (snapshots) {
    std::erase_if(*snapshots, [](const CatalogEntry& entry) { return entry.layer->is_pending; });
  }
  if (!snapshots || snapshots->empty()) {
    co_return snapshots ? Status{} : forward_error(snapshots);
  }
  co_return make_error(ErrorCode::busy,
                       "disk '{0}' has snapshots, such as '{0}@{1}', which cannot move; delete "
                       "them first",
                       entry_.name, get_snapshot_name(snapshots->front().name));
}

Task<Status> MoveSide::open_disk() {
  const Result<LayerChain> chain = co_await catalog_.read_chain(entry_);
  if (!chain) {
    co_return forward_error(chain);
  }
  reference_ = std::make_unique<OpenDiskTable::Reference>(context_.layers.open_disks, get_info());
  reference_->get_chain().set_initial_chain(*chain);
  co_await reference_->wait_for_open_lock();
  reference_->keep_cache_locks();
  if (!co_await reference_->exclude_other_hosts(exclusion_locks_)) {
    co_return make_error(ErrorCode::busy,
                         "disk '{}' is open on another host; a move needs all its clients on one",
                         entry_.name);
  }
  co_return {};
}

Task<Result<std::vector<MoveChunk>>> MoveSide::list_chunks(std::vector<DiskRange> ranges) {
  std::vector<MoveChunk> chunks;
  for (DiskRange range : ranges) {
    for (const uint64_t end = range.offset + range.length; end - range.offset > extent_size;) {
      const auto runs = co_await reference_->get_chain().get_allocation(range.offset, range.length);
      if (!runs) {
        co_return forward_error(runs);
      }
      for (const AllocationRun& run : *runs) {
        if (run.is_allocated) {
          append_data_chunks(chunks, {range.offset, run.length});  // The read of lost data fails.
        } else {
          chunks.push_back({{range.offset, run.length}, /*is_hole=*/true});
        }
        range = {range.offset + run.length, range.length - run.length};
      }
    }
    append_data_chunks(chunks, range);
  }
  co_return chunks;
}

Task<Result<std::vector<MoveChunk>>> MoveSide::measure_chunks(std::vector<MoveChunk> chunks) {
  const Status status =
      co_await for_each_index(chunks.size(), scan_concurrency, [&](uint64_t index) {
        return run_unless_cancelled(measure_chunk(chunks[index]), cancellation_);
      });
  co_return status.map([&] { return std::move(chunks); });
}

Task<Status> MoveSide::measure_chunk(MoveChunk& chunk) {
  const LayerChain chain = reference_->get_chain().get_chain();
  const DiskRange range = chunk.range;
  const BlockMask covered = BlockMask::make_covering(range.offset % extent_size, range.length);
  BlockMask blocks = covered & co_await find_allocated_blocks(range);
  if (chain.layer_ids.size() > 1) {
    LayerLookup lookup(context_.layers.store);
    co_await lookup.find_blocks(chain.layer_ids, range.offset / extent_size, covered,
                                LayerLookup::Precision::exact);
    blocks |= lookup.get_occupied_blocks();
  }
  chunk.stored_bytes = uint64_t{blocks.count_blocks()} * block_size;
  co_return {};
}

Task<Result<ChunkContent>> MoveSide::read_range(DiskRange range) {
  Bytes data(range.length);
  if (const Status status = co_await reference_->get_chain().read(range.offset, data); !status) {
    co_return forward_error(add_error_context(
        fmt::format("cannot read disk '{}' at offset {}", entry_.name, range.offset), status));
  }
  for (size_t offset = 0; offset < data.size(); offset += block_size) {
    if (is_zero_block(data, offset)) {
      const BlockMask allocated_blocks = co_await find_allocated_blocks(range);
      co_return ChunkContent{std::move(data), allocated_blocks};
    }
  }
  co_return ChunkContent{std::move(data)};
}

// The cache may count a reserved block as unmapped, and the primary lacks the uncommitted writes.
Task<BlockMask> MoveSide::find_allocated_blocks(DiskRange range) {
  const std::array head_id{reference_->get_chain().get_chain().layer_ids.front()};
  LayerLookup lookup(context_.layers.store);
  co_await lookup.find_blocks(head_id, range.offset / extent_size,
                              BlockMask::make_covering(range.offset % extent_size, range.length),
                              LayerLookup::Precision::exact);
  if (lookup.get_layers().empty() || !lookup.get_layers().front().address) {
    co_return lookup.get_unknown_blocks();
  }
  const BlockMask stored =
      co_await read_stored_blocks(volume_, *lookup.get_layers().front().address);
  co_return stored | lookup.get_occupied_blocks();
}

Task<Result<DiskHeader>> MoveSide::read_header() {
  return catalog_.read_header(entry_.id);
}

Task<Status> MoveSide::commit_move() {
  CatalogEntry entry = entry_;
  entry.move->state = MoveState::moved;
  const Status status = co_await catalog_.update_entry(entry);
  co_return status.map([&] { entry_ = entry; });
}

Task<Status> MoveSide::create_destination(CatalogEntry source, bool moves_clients,
                                          Cancellation cancellation) {
  if (Status status = co_await context_.foreign_data.recover_volume(); !status) {
    co_return status;
  }
  if (const uint64_t size = volume_.get_view().volume_size; source.size > size) {
    co_return make_error(ErrorCode::no_space, "disk '{}' has {} bytes, but the volume only {}",
                         source.name, source.size, size);
  }
  CatalogEntry prototype{.size = source.size, .move = source.move};
  prototype.move->state = MoveState::incoming;
  NameClaim claim{.source = source.move->source, .moves_clients = moves_clients};
  claim.disk_names.push_back(source.name);
  if (Status status = co_await context_.maintenance.insert_disks(
          claim, prototype, DiskPolicy::single_writer, std::move(cancellation));
      !status) {
    co_return status;
  }
  const Result<CatalogEntry> entry = co_await catalog_.find_name_owner(source.name);
  if (!entry) {
    co_return forward_error(entry);
  }
  // The source's lock keeps a settlement away, unless the source's epoch has ended.
  if (Status status = co_await acquire_lock(maintenance_lock_, make_maintenance_lock(entry->id));
      !status) {
    co_return status;
  }
  const Result<CatalogEntry> locked_entry = co_await catalog_.reload_entry(*entry);
  if (!locked_entry || !locked_entry->is_unsettled() || locked_entry->move != prototype.move) {
    co_return make_error(ErrorCode::unavailable, "another host has deleted the unfinished copy");
  }
  entry_ = *locked_entry;
  if (Status status = co_await open_disk(); !status) {
    co_return status;
  }
  co_return co_await reference_->wait_for_writable_lock();
}

Task<Status> MoveSide::write_range(uint64_t offset, ChunkContent content, bool is_first_pass) {
  enum class BlockClass : uint8_t { data, reservation, hole };
  const ByteView data = content.data;
  const auto classify_block = [&](size_t begin) {
    if (!is_zero_block(data, begin)) {
      return BlockClass::data;
    }
    const bool is_allocated =
        content.allocated_blocks.test((offset + begin) % extent_size / block_size);
    return is_allocated ? BlockClass::reservation : BlockClass::hole;
  };
  const DiskInfo info = get_info();
  std::vector<Task<Status>> tasks;
  for (size_t begin = 0, end = 0; begin < data.size(); begin = end) {
    const BlockClass block_class = classify_block(begin);
    do {
      end = std::min<size_t>(end + block_size, data.size());
    } while (end < data.size() && classify_block(end) == block_class);
    if (block_class == BlockClass::data) {
      tasks.push_back(
          reference_->get_chain().write(info, offset + begin, data.subspan(begin, end - begin)));
    } else if (block_class == BlockClass::reservation || !is_first_pass) {
      tasks.push_back(zero_range({offset + begin, end - begin}, block_class == BlockClass::hole));
    }
  }
  co_return co_await run_concurrently(std::move(tasks));
}

Task<Status> MoveSide::zero_range(DiskRange range, bool deallocate) {
  const DiskInfo info = get_info();
  const ZeroMode mode = deallocate ? ZeroMode::trim : ZeroMode::allocate;
  co_return co_await reference_->get_chain().zero(info, range.offset, range.length, mode,
                                                  no_cancellation);
}

Task<Status> MoveSide::flush_writes() {
  co_await reference_->get_chain().drain_modifications();
  co_return {};
}

Task<Status> MoveSide::write_header(DiskHeader header, std::vector<ClientToken> tokens) {
  moved_tokens_ = std::move(tokens);
  header.id = entry_.id;
  header.former_pairs.add_pair(entry_.move->source);
  const Result<DiskHeader> written =
      co_await catalog_.update_header(entry_.id, [&header](DiskHeader& value) { value = header; });
  co_return written.map([](const DiskHeader&) {});
}

bool MoveSide::is_moved_client(std::optional<uint64_t> reopened_id,
                               std::optional<ClientToken> token) const {
  return moved_tokens_ &&
         (token ? std::ranges::count(*moved_tokens_, *token) != 0 : reopened_id == entry_.id);
}

Task<Status> MoveSide::confirm_copies() {
  const NodeContext& node = context_.layers.store.get_context();
  return confirm_redundancy(node, volume_, node.node.settings.stall_timeout);
}

// Only a commit of its own tells a host how far the other hosts have advanced the log.
Task<Result<HostReport>> MoveSide::read_commit_positions() {
  const Status status = co_await context_.layers.store.get_journal().rewrite_ring_block(
      get_ring_begin(volume_.get_identity().host));
  co_return status.map([this] { return volume_.get_report(); });
}

Task<Result<CatalogEntry>> MoveSide::read_entry(std::string name) {
  Result<CatalogEntry> entry = co_await catalog_.find_name_owner(std::move(name));
  // A crash could otherwise undo a change that this host has seen in its cache.
  Journal& journal = context_.layers.store.get_journal();
  co_await journal.commit(journal.get_end_position());
  co_return !entry && entry.error().code == ErrorCode::not_found ? CatalogEntry{} : entry;
}

Task<Result<bool>> MoveSide::try_lock_entry(uint64_t disk_id, std::string name, uint64_t move_id) {
  const AdvisoryResource resource = get_maintenance_resource(disk_id);
  co_await await_callback([&](auto done) { volume_.probe_holders(resource, std::move(done)); });
  if (!co_await maintenance_lock_.acquire(volume_, resource, LockMode::exclusive, false)) {
    co_return false;
  }
  const Result<CatalogEntry> entry = co_await read_entry(std::move(name));
  if (entry && entry->id == disk_id && entry->is_unsettled() && entry->move->id == move_id) {
    entry_ = *entry;
  }
  co_return entry.map([](const CatalogEntry&) { return true; });
}

Task<Status> MoveSide::activate_entry() {
  CatalogEntry entry = entry_;
  entry.move.reset();
  const Status status = co_await catalog_.update_entry(entry);
  co_return status.map([&] { entry_ = entry; });
}

Task<Status> MoveSide::activate_renamed_entry(std::string new_name) {
  CatalogEntry entry = std::exchange(entry_, {});
  entry.move.reset();
  return context_.maintenance.assign_name(std::move(entry), std::move(new_name),
                                          /*is_recovery=*/true, {});
}

Task<Status> MoveSide::delete_entry() {
  std::ignore = co_await close_disk();
  // It waits for the close of the handles that the moved clients have had.
  AdvisoryLockGuard open_lock;
  const AdvisoryLock all_hosts{.resource = get_open_resource(entry_.id),
                               .mode = LockMode::exclusive};
  if (Status status = co_await acquire_lock(open_lock, all_hosts); !status) {
    co_return status;
  }
  open_lock.release();
  if (entry_.layer) {
    deleted_owner_ids_.insert(entry_.id);
  }
  co_return co_await context_.maintenance.delete_unsettled_entry(std::exchange(entry_, {}));
}

Task<Status> MoveSide::close_disk() {
  if (!reference_) {
    co_return {};
  }
  if (tracker_) {
    tracker_->set_rate_limit(0);
    reference_->get_chain().set_change_tracker(nullptr);
  }
  // The last share destroys the write group, so it must be clean.
  if (reference_->get_client_count() == 1) {
    std::ignore = co_await flush_writes();
  }
  std::ranges::for_each(exclusion_locks_, &AdvisoryLockGuard::release);
  std::exchange(reference_, nullptr)->release();
  exclusion_ended_.notify_all();
  co_return {};
}

Task<Status> MoveSide::release_locks() {
  std::ignore = co_await close_disk();
  if (entry_.get_move_state() == MoveState::leaving) {
    std::ignore = co_await activate_entry();  // The mark only costs each open a probe.
  }
  move_lock_.release();
  maintenance_lock_.release();
  co_return co_await context_.collector.collect_layers(deleted_owner_ids_);
}

DiskHeader translate_header(DiskHeader header, const Volume& source, const Volume& destination,
                            const std::vector<ClientToken>& tokens) {
  const HostId own_id = destination.get_identity().host;
  const std::vector<HostEntry>& hosts = destination.get_view().hosts;
  const auto translate_host = [&](HostId& id) {
    const HostEntry* entry = source.get_view().find_host(id);
    const auto found =
        entry != nullptr ? std::ranges::find(hosts, entry->name, &HostEntry::name) : hosts.end();
    id = found != hosts.end() ? static_cast<HostId>(found - hosts.begin()) : own_id;
  };
  if (std::exchange(header.last_opener, own_id) != source.get_identity().host) {
    header.last_foreign_open = header.open_count;
  }
  header.early_openers = {EarlyOpeners::Count::none};
  translate_host(header.writer.host);
  header.plain_hosts = {.has_stale_client = true};  // Its epochs are those of the source.

  const AttachmentRecord record = std::exchange(header.attachments, {});
  header.attachments.reset_count = record.reset_count;
  if (!record.is_attached || std::ranges::count(tokens, record.owner.token) != 0) {
    header.attachments.owner = record.owner;
    header.attachments.is_attached = record.is_attached;
    if (record.owner.is_set()) {
      translate_host(header.attachments.owner.host);
    }
    if (record.restore_point.volume_epoch == source.get_view().volume_epoch) {
      header.attachments.restore_point = {record.restore_point.tokens,
                                          destination.get_view().volume_epoch};
    }
  }
  return header;
}

}  // namespace fencevol
