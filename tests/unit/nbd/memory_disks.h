// A DiskManager over memory, whose operations a test can delay, hold and fail.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>

#include "host/disk/disk_manager.h"
#include "runtime/loop/task.h"

namespace fencevol::nbd {

struct MemoryDisk {
  void record_foreign_open() { history.last_foreign_open = ++history.open_count; }

  DiskInfo info;
  Bytes data;
  std::set<uint64_t> allocated_extents;
  OpenHistory history;
  bool has_unflushed_writes = false;
  // An operation whose range includes this offset fails with `failure_code`.
  std::optional<uint64_t> failing_offset;
  ErrorCode failure_code = ErrorCode::corruption;
  uint64_t started_zeroing_size = 0;
  bool has_cancelled_modifications = false;
};

// Outlives host epochs and processes.
struct MemoryVolume : std::map<std::string, MemoryDisk> {
  ClientEvidence evidence;
  std::vector<uint64_t> reserved_disk_ids;
  std::vector<std::string> bitmap_names;  // Of every snapshot.
  // The reads of these blocks fail with ErrorCode::unavailable.
  bool are_headers_unavailable = false;
  bool is_summary_unavailable = false;
};

// An operation takes effect when it completes: inside its call, or after a random delay.
class MemoryDiskManager final : public DiskManager {
 public:
  MemoryDiskManager(EventLoop& loop, MemoryVolume& volume) : loop_(loop), volume_(volume) {}

  // While operations are held, none completes.
  void hold_operations() { is_holding_ = true; }
  void release_operations();
  // Lets the operations that are held now complete, and goes on holding later ones.
  void release_held_operations();
  size_t get_held_count() const { return held_operations_.size(); }
  // The equivalent of Volume::close().
  void drop_operations();
  // Asks each handle whether its client has closed, as a probe does. Returns how many say so.
  size_t probe_handles();
  size_t get_handle_count() const { return probes_.size(); }

  void list_disks(Callback<Result<std::vector<DiskInfo>>> done, Cancellation cancellation) override;
  void scan_disks(Callback<Result<DiskScan>> done) override {
    list_disks(
        [done = std::move(done)](const Result<std::vector<DiskInfo>>& disks) mutable {
          done(DiskScan{.disks = *disks});
        },
        {});
  }
  void find_disk(std::string name, Callback<Result<DiskInfo>> done) override;
  void read_name_entry(std::string /*name*/, bool /*is_passive*/,
                       Callback<Result<NameEntry>> /*done*/) override {}
  void check_names_are_free(std::vector<std::string> /*names*/, bool /*may_wait*/,
                            Callback<Status> /*done*/) override {}
  void open_disk(std::string name, Function<bool()> is_client_closed,
                 Callback<Result<std::unique_ptr<DiskHandle>>> done) override;
  void reopen_disk(DiskInfo disk, Function<bool()> is_client_closed,
                   Callback<Result<std::unique_ptr<DiskHandle>>> done) override;
  void open_attachment(std::string /*name*/, ClientToken /*token*/,
                       Function<bool()> /*is_cancelled*/,
                       Callback<Result<std::shared_ptr<Attachment>>> done) override {
    done(make_error(ErrorCode::unavailable, "memory disks have no headers"));
  }
  void probe_disk(uint64_t /*disk_id*/, Function<bool()> /*is_client_closed*/,
                  Callback<Status> done) override {
    done({});
  }
  void get_open_history(uint64_t disk_id, Callback<Result<OpenHistory>> done) override;
  void load_client_evidence(Callback<Result<ClientEvidence>> done) override;
  // It is never held.
  void save_client_summary(ClientSummary summary, std::vector<uint64_t> reserved_disk_ids,
                           Callback<Status> done) override;

  // The NBD server does not use these.
  void create_disks(std::vector<std::string>, uint64_t, DiskPolicy, Callback<Status>,
                    Cancellation) override {
    abort();
  }
  void create_snapshots(CreateSnapshotsRequest, Callback<Result<SnapshotCreation>>,
                        Cancellation) override {
    abort();
  }
  void delete_snapshots(DeleteSnapshotsRequest, Callback<Status>, Cancellation) override {
    abort();
  }
  void roll_back_disks(RollBackRequest, Callback<Status>, Cancellation) override { abort(); }
  void clone_snapshot(CloneRequest, Callback<Status>, Cancellation) override { abort(); }
  void import_difference(ImportDifferenceRequest, Callback<Status>, Cancellation) override {
    abort();
  }
  void list_dirty_bitmaps(std::string /*name*/,
                          Callback<Result<std::vector<std::string>>> done) override {
    done(volume_.bitmap_names);
  }
  void list_disk_usage(ListDiskUsageRequest, Callback<Result<std::vector<DiskUsage>>>,
                       Cancellation) override {
    abort();
  }
  void list_snapshots(ListSnapshotsRequest, Callback<Result<std::vector<SnapshotInfo>>>,
                      Cancellation) override {
    abort();
  }
  void rename_disk(std::string, std::string, Callback<Status>, Cancellation) override { abort(); }
  void set_policy(std::string, DiskSettings, Callback<Status>, Cancellation) override { abort(); }
  void set_limits(std::string, DiskLimitsChange, Callback<Status>, Cancellation) override {
    abort();
  }
  void get_write_revision(uint64_t, Callback<Result<uint64_t>>) override { abort(); }
  void describe_disk(std::string, Callback<Result<DiskDescription>>, Cancellation) override {
    abort();
  }
  void delete_disks(std::vector<std::string>, Callback<Status>, Cancellation) override { abort(); }
  void resize_disk(std::string, uint64_t, bool, Callback<Status>, Cancellation) override {
    abort();
  }
  void repair_metadata(RepairOptions, Callback<Result<RepairReport>>, Cancellation) override {
    abort();
  }
  void locate_data_blocks(std::vector<DataBlocks>, Callback<Result<std::vector<LostData>>>,
                          Cancellation) override {
    abort();
  }
  void check_metadata(Callback<Result<DiskCheckReport>>, Cancellation) override { abort(); }
  void locate_extents(std::vector<ExtentAddress>, Callback<Result<ExtentSearchResult>>) override {
    abort();
  }
  uint64_t get_journal_transaction_count() const override { abort(); }
  bool is_volume_full() const override { abort(); }
  void shut_down(Callback<>) override { abort(); }

 private:
  class Handle;

  void run_operation(Callback<> operation);
  Task<> run_delayed(Callback<> operation);

  EventLoop& loop_;
  MemoryVolume& volume_;
  bool is_holding_ = false;
  std::vector<Callback<>> held_operations_;
  std::list<Function<bool()>> probes_;
  TaskScope tasks_;
};

}  // namespace fencevol::nbd
