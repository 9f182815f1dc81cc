#include "host/disk/disk_manager.h"

#include "base/log.h"
#include "host/disk/access/client_handle.h"
#include "host/disk/allocation/extent_search.h"
#include "host/disk/allocation/recovery_cleanup.h"
#include "host/disk/attachment/disk_attachment.h"
#include "host/disk/catalog/layer_usage.h"
#include "host/disk/catalog/snapshot_maintenance.h"
#include "host/disk/move/move_table.h"
#include "host/disk/repair/foreign_data.h"
#include "host/disk/repair/metadata_check.h"
#include "host/disk/repair/metadata_repair.h"
#include "runtime/loop/concurrency.h"
#include "runtime/loop/work_scheduler.h"

namespace fencevol {
namespace {

constexpr Duration background_interval = 1s;

DiskInfo get_disk_info(const CatalogEntry& entry) {
  return {.id = entry.id,
          .name = entry.name,
          .size = entry.size,
          .is_incoming = entry.get_move_state() == MoveState::incoming};
}

DiskInfo get_export_info(const CatalogEntry& entry, const std::string& name) {
  return {entry.id, name, entry.size, entry.is_snapshot()};
}

struct ProbedDisk {
  DiskInfo info;
  std::unique_ptr<OpenDiskTable::Reference> reference;
};

// The readers of the commands that change nothing, on a passive store.
struct Inspection {
  MetadataStore store;
  ExtentAllocator& allocator;
  Catalog catalog{store};
  ExtentStamps stamps{store};
  Reservations reservations{store, stamps};
  ExtentMap map{store, allocator};
  ForeignData foreign_data{store, stamps, catalog, map};
  ClientSummaryStore summaries{store};
};

class DiskManagerImpl final : public DiskManager {
 public:
  DiskManagerImpl(const NodeContext& context, Volume& volume, OtherPairsChecker check_other_pairs)
      : volume_(volume),
        store_(context, volume),
        names_(store_, catalog_, std::move(check_other_pairs)) {
    volume_.set_probe_handler([this](const AdvisoryResource& resource, Callback<> answer) {
      handle_probe(resource, std::move(answer));
    });
    tasks_.spawn(run_background_work());
  }

  void create_disks(std::vector<std::string> names, uint64_t size, DiskPolicy policy,
                    Callback<Status> done, Cancellation cancellation) override {
    start_request(
        maintenance_.create_disks(std::move(names), size, policy, std::move(cancellation)),
        std::move(done));
  }

  void delete_disks(std::vector<std::string> names, Callback<Status> done,
                    Cancellation cancellation) override {
    start_request(maintenance_.delete_disks(std::move(names), std::move(cancellation)),
                  std::move(done));
  }

  void resize_disk(std::string name, uint64_t size, bool may_shrink, Callback<Status> done,
                   Cancellation cancellation) override {
    start_request(
        maintenance_.resize_disk(std::move(name), size, may_shrink, std::move(cancellation)),
        std::move(done));
  }

  void rename_disk(std::string name, std::string new_name, Callback<Status> done,
                   Cancellation cancellation) override {
    start_request(maintenance_.rename_disk(std::move(name), std::move(new_name),
                                           /*is_recovery=*/false, std::move(cancellation)),
                  std::move(done));
  }

  void rename_restored_disk(std::string name, std::string new_name,
                            Callback<Status> done) override {
    start_request(
        maintenance_.rename_disk(std::move(name), std::move(new_name), /*is_recovery=*/true, {}),
        std::move(done));
  }

  void set_policy(std::string name, DiskSettings settings, Callback<Status> done,
                  Cancellation cancellation) override {
    start_request(maintenance_.set_policy(std::move(name), settings, std::move(cancellation)),
                  std::move(done));
  }

  void set_limits(std::string name, DiskLimitsChange change, Callback<Status> done,
                  Cancellation cancellation) override {
    start_request(set_limits(std::move(name), change, std::move(cancellation)), std::move(done));
  }

  void describe_disk(std::string name, Callback<Result<DiskDescription>> done,
                     Cancellation cancellation) override {
    start_request(describe_disk(std::move(name), std::move(cancellation)), std::move(done));
  }

  void list_disks(Callback<Result<std::vector<DiskInfo>>> done,
                  Cancellation cancellation) override {
    start_request(list_disks(std::move(cancellation)), std::move(done));
  }

  void scan_disks(Callback<Result<DiskScan>> done) override {
    start_request(scan_disks(), std::move(done));
  }

  void find_disk(std::string name, Callback<Result<DiskInfo>> done) override {
    start_request(find_disk(std::move(name)), std::move(done));
  }

  void read_name_entry(std::string name, bool is_passive,
                       Callback<Result<NameEntry>> done) override {
    start_request((is_passive ? inspection_.catalog : catalog_).read_name_entry(std::move(name)),
                  std::move(done));
  }

  void check_names_are_free(std::vector<std::string> names, bool may_wait,
                            Callback<Status> done) override {
    start_request(names_.check_names_are_free(std::move(names), may_wait), std::move(done));
  }

  void create_snapshots(CreateSnapshotsRequest request, Callback<Result<SnapshotCreation>> done,
                        Cancellation cancellation) override {
    start_request(snapshots_.create_snapshots(std::move(request), std::move(cancellation)),
                  std::move(done));
  }

  void delete_snapshots(DeleteSnapshotsRequest request, Callback<Status> done,
                        Cancellation cancellation) override {
    start_request(snapshots_.delete_snapshots(std::move(request), std::move(cancellation)),
                  std::move(done));
  }

  void roll_back_disks(RollBackRequest request, Callback<Status> done,
                       Cancellation cancellation) override {
    start_request(snapshots_.roll_back_disks(std::move(request), std::move(cancellation)),
                  std::move(done));
  }

  void clone_snapshot(CloneRequest request, Callback<Status> done,
                      Cancellation cancellation) override {
    start_request(snapshots_.clone_snapshot(std::move(request), std::move(cancellation)),
                  std::move(done));
  }

  void import_difference(ImportDifferenceRequest request, Callback<Status> done,
                         Cancellation cancellation) override {
    start_request(snapshots_.import_difference(std::move(request), std::move(cancellation)),
                  std::move(done));
  }

  void list_dirty_bitmaps(std::string name,
                          Callback<Result<std::vector<std::string>>> done) override {
    start_request(
        list_older_snapshots(inspection_.catalog, volume_.get_view().volume_epoch, std::move(name)),
        std::move(done));
  }

  void list_disk_usage(ListDiskUsageRequest request, Callback<Result<std::vector<DiskUsage>>> done,
                       Cancellation cancellation) override {
    start_request(describe_disk_usage(inspection_.store, inspection_.catalog, std::move(request),
                                      std::move(cancellation)),
                  std::move(done));
  }

  void list_snapshots(ListSnapshotsRequest request,
                      Callback<Result<std::vector<SnapshotInfo>>> done,
                      Cancellation cancellation) override {
    start_request(describe_snapshots(inspection_.store, inspection_.catalog, std::move(request),
                                     std::move(cancellation)),
                  std::move(done));
  }

  void open_disk(std::string name, Function<bool()> is_client_closed,
                 Callback<Result<std::unique_ptr<DiskHandle>>> done) override {
    start_request(open_disk(std::move(name), std::nullopt, std::move(is_client_closed)),
                  std::move(done));
  }

  void reopen_disk(DiskInfo disk, Function<bool()> is_client_closed,
                   Callback<Result<std::unique_ptr<DiskHandle>>> done) override {
    start_request(open_disk(std::move(disk.name), disk.id, std::move(is_client_closed)),
                  std::move(done));
  }

  void open_attachment(std::string name, ClientToken token, Function<bool()> is_cancelled,
                       Callback<Result<std::shared_ptr<Attachment>>> done) override {
    start_request(open_attachment(std::move(name), token, std::move(is_cancelled)),
                  std::move(done));
  }

  void probe_disk(uint64_t disk_id, Function<bool()> is_client_closed,
                  Callback<Status> done) override {
    start_request(probe_disk(disk_id, std::move(is_client_closed)), std::move(done));
  }

  void get_open_history(uint64_t disk_id, Callback<Result<OpenHistory>> done) override {
    start_request(catalog_.get_open_history(disk_id), std::move(done));
  }

  void get_write_revision(uint64_t disk_id, Callback<Result<uint64_t>> done) override {
    start_request(get_write_revision(disk_id), std::move(done));
  }

  void load_client_evidence(Callback<Result<ClientEvidence>> done) override {
    start_request(summaries_.load_evidence(store_.get_context().runtime.get_boot_id()),
                  std::move(done));
  }

  void save_client_summary(ClientSummary summary, std::vector<uint64_t> reserved_disk_ids,
                           Callback<Status> done) override {
    start_request(summaries_.save_summary(std::move(summary), std::move(reserved_disk_ids)),
                  std::move(done));
  }

  void check_metadata(Callback<Result<DiskCheckReport>> done, Cancellation cancellation) override {
    start_request(run_check(std::move(cancellation)), std::move(done));
  }

  void locate_data_blocks(std::vector<DataBlocks> blocks,
                          Callback<Result<std::vector<LostData>>> done,
                          Cancellation cancellation) override {
    start_request(
        find_block_ranges(inspection_.store, inspection_.catalog, inspection_.reservations,
                          std::move(blocks), std::move(cancellation)),
        std::move(done));
  }

  void repair_metadata(RepairOptions options, Callback<Result<RepairReport>> done,
                       Cancellation cancellation) override {
    if (options.is_cache_only && !open_status_) {
      done(RepairReport{});  // It caches nothing yet, and its start may wait for this repair.
      return;
    }
    start_request(run_repair(std::move(options), std::move(cancellation)), std::move(done));
  }

  void locate_extents(std::vector<ExtentAddress> extents,
                      Callback<Result<ExtentSearchResult>> done) override {
    start_request(search_cached_maps(store_, open_disks_.list_disks(), std::move(extents)),
                  std::move(done));
  }

  uint64_t get_journal_transaction_count() const override {
    return store_.get_journal().get_transaction_count();
  }

  bool is_volume_full() const override { return allocator_.is_volume_full(); }

  MoveTable* get_moves() override { return &moves_; }

  void cancel_cleanups() override { store_.cancel_cleanups(); }

  void shut_down(Callback<> done) override {
    is_shutting_down_ = true;
    cancel_cleanups();
    tasks_.spawn(shut_down(), [done = std::move(done)](std::monostate) mutable { done(); });
  }

 private:
  template <class Value>
  void start_request(Task<Result<Value>> task, Callback<Result<Value>> done) {
    tasks_.spawn(run_request(std::move(task)), std::move(done));
  }

  template <class Value>
  Task<Result<Value>> run_request(Task<Result<Value>> task) {
    while (!open_status_) {
      co_await state_changed_.wait();
    }
    Result<Value> result = make_error(ErrorCode::unavailable, "the host is shutting down");
    if (!*open_status_) {
      result = forward_error(*open_status_);
    } else if (!is_shutting_down_) {
      ++running_count_;
      result = co_await task;
      finish_running_task();
    }
    co_await wait_for_lease();
    co_return result;
  }

  void handle_probe(const AdvisoryResource& resource, Callback<> answer) {
    if (resource.lock_namespace == AdvisoryNamespace::open_disk) {
      open_disks_.wait_for_closed_clients(resource.disk_id, std::move(answer));
    } else if (resource.lock_namespace == AdvisoryNamespace::writable_disk) {
      open_disks_.handle_writer_probe(resource.disk_id, std::move(answer));
    } else if (resource.lock_namespace == AdvisoryNamespace::disk_writer ||
               resource.lock_namespace == AdvisoryNamespace::read_barrier) {
      writers_.handle_probe(resource.disk_id, std::move(answer));
    } else if (resource.lock_namespace == AdvisoryNamespace::client_claim) {
      tasks_.spawn(writers_.wait_for_takeovers(resource.disk_id),
                   [answer = std::move(answer)](std::monostate) mutable { answer(); });
    } else if (resource.lock_namespace == AdvisoryNamespace::attachment) {
      open_disks_.commit_writes(resource.disk_id, std::move(answer));
    } else if (resource.lock_namespace == AdvisoryNamespace::application) {
      open_disks_.wait_for_lock_releases(resource.disk_id, nullptr, std::move(answer));
    } else if (!moves_.handle_probe(resource) &&
               resource.lock_namespace == AdvisoryNamespace::disk_maintenance) {
      // Only the probe of get_nesting_resource() needs this wait.
      open_disks_.wait_for_ending_clients(std::move(answer));
    } else {
      answer();
    }
  }

  Task<> wait_for_lease() {
    while (!volume_.is_lease_held()) {
      co_await await_callback([this](auto done) { volume_.wait_for_lease(std::move(done)); });
    }
  }

  void finish_running_task() {
    if (--running_count_ == 0 && is_shutting_down_) {
      state_changed_.notify_all();
    }
  }

  Task<> run_background_work() {
    const Status status = co_await store_.open(is_shutting_down_);
    if (status) {
      allocator_.start();
    } else {
      log_error("cannot open the volume's metadata: {}", status.error().message);
    }
    open_status_ = status;
    state_changed_.notify_all();
    while (status) {
      co_await sleep_for(store_.get_context().loop, background_interval);
      if (is_shutting_down_) {
        break;
      }
      ++running_count_;
      allocator_.shrink_idle_pools();
      co_await recovery_.run_cleanup();
      co_await collector_.resume_deferred_merges();
      finish_running_task();
    }
  }

  Task<std::monostate> shut_down() {
    while (!open_status_ || running_count_ != 0) {
      co_await state_changed_.wait();
    }
    if (*open_status_) {
      if (const Status status = co_await allocator_.stop(); !status) {
        log_error("cannot return the host's reservations: {}", status.error().message);
      }
      co_await store_.get_journal().write_in_place();
    }
    co_await wait_for_lease();
    co_return {};
  }

  Task<Result<std::vector<DiskInfo>>> list_disks(Cancellation cancellation) {
    const Result<std::vector<CatalogEntry>> entries =
        co_await inspection_.catalog.list_entries_with_other_pairs(std::move(cancellation));
    if (!entries) {
      co_return forward_error(entries);
    }
    std::vector<DiskInfo> disks;
    for (const CatalogEntry& entry : *entries) {
      if (entry.is_disk()) {
        disks.push_back(get_disk_info(entry));
      }
    }
    std::sort(disks.begin(), disks.end(),
              [](const DiskInfo& left, const DiskInfo& right) { return left.name < right.name; });
    co_return disks;
  }

  Task<Result<DiskScan>> scan_disks() {
    Result<std::vector<uint64_t>> versions = co_await inspection_.catalog.read_bucket_versions();
    if (!versions) {
      co_return forward_error(versions);
    }
    Result<std::vector<DiskInfo>> disks = co_await list_disks(Cancellation{});
    co_return disks.map([&](std::vector<DiskInfo>& list) {
      return DiskScan{std::move(*versions), std::move(list)};
    });
  }

  Task<Result<DiskCheckReport>> run_check(Cancellation cancellation) {
    if (const Status status = co_await foreign_data_.recover_volume(); !status) {
      co_return forward_error(status);
    }
    Result<DiskCheckReport> report = co_await check_disk_metadata(
        inspection_.store, inspection_.catalog, inspection_.reservations, cancellation);
    if (!report) {
      co_return report;
    }
    const Result<std::vector<std::string>> problems =
        co_await inspection_.foreign_data.list_problems(std::move(cancellation));
    if (!problems) {
      co_return forward_error(problems);
    }
    report->problems.insert(report->problems.end(), problems->begin(), problems->end());
    co_return report;
  }

  Task<Result<RepairReport>> run_repair(RepairOptions options, Cancellation cancellation) {
    Result<RepairReport> report = co_await repair_.run_repair(options, std::move(cancellation));
    if (report && options.is_cache_only) {
      report->open_disk_ids = open_disks_.list_used_ids();
    }
    co_return report;
  }

  Task<Result<DiskInfo>> find_disk(std::string name) {
    const Result<CatalogEntry> entry = co_await catalog_.find_export(name);
    co_return entry.map([&](const CatalogEntry& found) { return get_export_info(found, name); });
  }

  Task<Result<uint64_t>> get_write_revision(uint64_t disk_id) {
    const Result<WriterRecord> record = co_await writers_.commit_read_barrier(disk_id);
    co_return record.map([](const WriterRecord& value) { return value.grant_revision; });
  }

  Task<Status> set_limits(std::string name, DiskLimitsChange change, Cancellation cancellation) {
    const Result<uint64_t> disk_id =
        co_await maintenance_.set_limits(std::move(name), change, std::move(cancellation));
    if (!disk_id) {
      co_return forward_error(disk_id);
    }
    co_await writers_.announce_change(*disk_id);
    co_return {};
  }

  Task<Result<DiskDescription>> describe_disk(std::string name, Cancellation cancellation) {
    const Result<CatalogEntry> disk = co_await inspection_.catalog.find_export(name);
    if (!disk) {
      co_return forward_error(disk);
    }
    const Result<LayerChain> chain = co_await inspection_.catalog.read_chain(*disk);
    if (!chain) {
      co_return forward_error(chain);
    }
    const Result<uint64_t> allocated_size = co_await count_allocated_bytes(
        inspection_.store, chain->layer_ids, disk->size, std::move(cancellation));
    if (!allocated_size) {
      co_return forward_error(allocated_size);
    }
    const auto reserving_hosts = co_await inspection_.summaries.list_reserving_hosts(disk->id);
    if (!reserving_hosts) {
      co_return forward_error(reserving_hosts);
    }
    std::vector<std::string> suspended_hosts;
    std::ranges::transform(*reserving_hosts, std::back_inserter(suspended_hosts),
                           &ReservingHost::name);
    // Read last: it fails if the map blocks may have belonged to the slot's next disk.
    const Result<DiskHeader> last_header = co_await store_.run_with_transient_lock(
        get_header_block(disk->id), inspection_.catalog.read_header(disk->id));
    co_return last_header.map([&](const DiskHeader& header) {
      const HostEntry* host = volume_.get_view().find_host(header.writer.host);
      const HostEntry* owner_host = header.find_owner_host(volume_.get_view());
      DiskInfo info = get_export_info(*disk, name);
      info.is_write_through = header.is_write_through;
      return DiskDescription{
          info,
          header.writer.policy,
          *allocated_size,
          header.writer.open_number != 0 && host != nullptr ? host->name : "",
          suspended_hosts,
          static_cast<uint32_t>(chain->layer_ids.size()),
          header.limits,
          owner_host != nullptr && owner_host->state == HostState::active ? owner_host->name : ""};
    });
  }

  Task<Status> probe_disk(uint64_t disk_id, Function<bool()> is_client_closed) {
    Task<Status> probe =
        open_disks_.run_unless_closed(open_disks_.probe_disk(disk_id), is_client_closed);
    co_return co_await probe;
  }

  // A snapshot that this host takes meanwhile has set the chain first.
  Task<Status> load_chain(OpenDiskTable::Reference& reference, CatalogEntry entry) {
    if (reference.get_chain().has_chain()) {
      co_return {};
    }
    Result<LayerChain> chain = co_await catalog_.read_chain(std::move(entry));
    if (!chain) {
      co_return forward_error(chain);
    }
    reference.get_chain().set_initial_chain(std::move(*chain));
    reference.keep_cache_locks();
    co_return {};
  }

  // The open lock precedes the probe, so of two concurrent opens at least one sees the other.
  Task<Result<ProbedDisk>> lock_and_probe_disk(std::string name, DiskOpener opener,
                                               Function<bool()>& is_client_closed) {
    // I23: no client reads an extent before the foreign data is gone.
    if (const Status status = co_await foreign_data_.recover_volume(); !status) {
      co_return forward_error(status);
    }
    Result<CatalogEntry> entry = co_await catalog_.find_export(name);
    if (!entry) {
      co_return forward_error(entry);
    }
    const CatalogEntry listed = *entry;
    co_await moves_.interrupt_move(listed, opener);
    auto reference =
        std::make_unique<OpenDiskTable::Reference>(open_disks_, get_export_info(listed, name));
    co_await reference->wait_for_open_lock();
    entry = co_await catalog_.reload_entry(listed);
    if (has_left_pair(listed, entry)) {
      co_return make_moved_disk_error(name);
    }
    if (!entry) {
      co_return forward_error(entry);
    }
    if (entry->is_deleted) {
      co_return make_error(ErrorCode::not_found, "disk '{}' does not exist", name);
    }
    if (!reference->get_chain().has_chain()) {
      Task<Status> load = reference->get_chain_loader().run_task(load_chain(*reference, *entry));
      if (const Status status = co_await load; !status) {
        co_return forward_error(status);
      }
    }
    if (entry->is_disk()) {
      allocator_.request_extents(map_.get_home_shard(entry->get_head_id(), 0));
    }
    Task<Status> probe =
        open_disks_.run_unless_closed(open_disks_.probe_writers(entry->id), is_client_closed);
    if (Status status = co_await probe; !status) {
      co_return forward_error(status);
    }
    co_return ProbedDisk{get_export_info(*entry, name), std::move(reference)};
  }

  Task<Result<std::unique_ptr<DiskHandle>>> open_disk(std::string name,
                                                      std::optional<uint64_t> reopened_id,
                                                      Function<bool()> is_client_closed) {
    Result<ProbedDisk> disk = co_await lock_and_probe_disk(
        std::move(name), {.reopened_id = reopened_id}, is_client_closed);
    if (!disk) {
      co_return forward_error(disk);
    }
    co_return co_await create_handle(*disk, disk->info.id == reopened_id,
                                     std::move(is_client_closed));
  }

  Task<Result<std::shared_ptr<Attachment>>> open_attachment(std::string name, ClientToken token,
                                                            Function<bool()> is_cancelled) {
    Result<ProbedDisk> disk =
        co_await lock_and_probe_disk(std::move(name), {.token = token}, is_cancelled);
    if (!disk) {
      co_return forward_error(disk);
    }
    auto handle = co_await create_handle(*disk, /*is_reopened=*/true, [] { return false; });
    if (!handle) {
      co_return forward_error(handle);
    }
    const AttachmentContext context{
        store_.get_context().loop, volume_, catalog_, io_, open_disks_, writers_,
        attachment_claims_};
    co_return std::make_shared<DiskAttachment>(context, token, std::move(*handle));
  }

  Task<Result<std::unique_ptr<ClientHandle>>> create_handle(ProbedDisk& disk, bool is_reopened,
                                                            Function<bool()> is_client_closed) {
    co_await wait_for_step(store_.get_context().loop, {WorkFlow::Kind::disk, disk.info.id});
    std::shared_ptr<WriterGate> gate = writers_.get_gate(disk.info.id);
    Task<Result<DiskHeader>> header_task =
        is_reopened ? catalog_.read_header(disk.info.id) : catalog_.record_open(disk.info.id);
    const Result<DiskHeader> header = co_await header_task;
    if (!header) {
      co_return forward_error(header);
    }
    gate->apply_record(*header);
    disk.info.is_write_through = header->is_write_through;
    disk.info.former_pairs = header->former_pairs;
    if (is_shutting_down_) {
      co_return make_error(ErrorCode::unavailable, "the host is shutting down");
    }
    co_return std::make_unique<ClientHandle>(volume_, io_, disk.info, std::move(disk.reference),
                                             std::move(gate), is_reopened ? 0 : header->open_count,
                                             std::move(is_client_closed));
  }

  Volume& volume_;
  MetadataStore store_;
  Catalog catalog_{store_};
  NameClaims names_;
  ExtentStamps stamps_{store_};
  Reservations reservations_{store_, stamps_};
  ExtentAllocator allocator_{store_, reservations_};
  ExtentMap map_{store_, allocator_};
  ForeignData foreign_data_{store_, stamps_, catalog_, map_};
  DiskIo io_{store_, catalog_, map_};
  OpenDiskTable open_disks_{store_, io_};
  ClientSummaryStore summaries_{store_};
  AttachmentClaims attachment_claims_{volume_, summaries_};
  WriterTable writers_{store_.get_context().loop, volume_,   catalog_, io_,
                       attachment_claims_,        summaries_};
  const LayerContext layer_context_{store_, catalog_,    map_,
                                    io_,    open_disks_, store_.get_stop_cancellation()};
  LayerCollector collector_{layer_context_, foreign_data_};
  DiskMaintenance maintenance_{layer_context_, summaries_, collector_, names_};
  SnapshotMaintenance snapshots_{layer_context_, maintenance_, collector_, foreign_data_};
  MetadataRepair repair_{store_,        catalog_,   reservations_, stamps_,
                         foreign_data_, summaries_, maintenance_,  writers_};
  RecoveryCleanup recovery_{volume_, reservations_, maintenance_};
  MoveTable moves_{{layer_context_, maintenance_, collector_, foreign_data_, summaries_},
                   [this](Task<Status> task, Callback<Status> done) {
                     start_request(std::move(task), std::move(done));
                   },
                   [this] { return running_count_ != 0 || writers_.has_retained_debt(); }};
  Inspection inspection_{store_.make_passive_store(), allocator_};

  std::optional<Status> open_status_;
  bool is_shutting_down_ = false;
  uint64_t running_count_ = 0;  // Tasks that may still write metadata.
  Condition state_changed_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<DiskManager> create_disk_manager(const NodeContext& context, Volume& volume,
                                                 OtherPairsChecker check_other_pairs) {
  return std::make_unique<DiskManagerImpl>(context, volume, std::move(check_other_pairs));
}

}  // namespace fencevol
