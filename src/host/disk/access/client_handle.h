// The DiskHandle implementation. A read or write takes the first of three paths that applies:
// try_read() or try_write() if everything is cached and locked; a pooled Request if it lies in one
// extent whose map block is cached; or else a task of OpenChain.
#pragma once

#include <deque>

#include "host/disk/access/flush_predictor.h"
#include "host/disk/access/open_disk_table.h"
#include "host/disk/access/range_locks.h"
#include "host/disk/access/stream_detector.h"
#include "host/disk/access/writer_gate.h"
#include "host/disk/layers/dirty_bitmaps.h"

namespace fencevol {

class ClientHandle final : public DiskHandle {
 public:
  ClientHandle(Volume& volume, DiskIo& io, DiskInfo info,
               std::unique_ptr<OpenDiskTable::Reference> reference,
               std::shared_ptr<WriterGate> gate, uint64_t open_number,
               Function<bool()> is_client_closed);
  ~ClientHandle() override;

  const DiskInfo& get_info() const override { return info_; }
  void wait_for_closed_handles(const WriterState& state, Callback<> done) override;
  void track_writer(WriterState& state) override {
    reference_->set_owner(state);
    permit_.track_writer(state);
  }
  // Replaces track_writer(). admit_client() then only announces a copy of a shared disk.
  void track_attachment(std::shared_ptr<DiskAttachment> attachment, WriterState& state) {
    reference_->set_owner(state);
    permit_.track_attachment(std::move(attachment), state);
  }
  // For the handle of an attachment that is not read-only. As WriterPermit::register_writer().
  Task<Status> register_writer(bool probes_readers) {
    return permit_.register_writer(probes_readers);
  }
  void admit_client(ClientTraits traits, Callback<Status> done) override;
  void record_dropped_reply() override { permit_.record_dropped_reply(); }
  bool is_shared() const override { return permit_.is_disk_shared(); }
  Status check_staleness() const override {
    return permit_.is_stale() ? permit_.make_superseded_error() : Status{};
  }
  bool check_writes_committed() override;

  bool try_admit_request(uint64_t byte_count) override {
    DiskThrottle* throttle = permit_.find_throttle();
    return throttle == nullptr || throttle->try_admit_request(throttle_client_, byte_count);
  }
  void set_admission_handler(Callback<> handler) override {
    throttle_client_.set_admission_handler(std::move(handler));
  }

  void read(uint64_t offset, MutableByteView output, Callback<Status> done) override;
  void verify_stored_range(uint64_t offset, uint64_t length, Callback<Status> done) override;
  void write(uint64_t offset, ByteView data, Callback<Status> done) override;
  std::span<const ByteView> try_read(uint64_t offset, size_t length) override;
  bool try_write(uint64_t offset, ByteView data) override;
  std::optional<ContentMark> get_content_mark(DiskRange range) override;
  bool is_unchanged_since(DiskRange range, const ContentMark& mark) override;
  void set_wait_cancellation(Function<bool()> is_cancelled) override {
    permit_.set_wait_cancellation(std::move(is_cancelled));
  }
  void set_submission_barrier(SubmissionBarrier barrier) override {
    reference_->set_submission_barrier(std::move(barrier));
  }
  void set_exit_predicate(Function<bool()> is_exited_holder) override {
    reference_->set_exit_predicate(std::move(is_exited_holder));
  }
  void track_nested_locks(uint64_t process_key,
                          const std::vector<uint64_t>& ancestor_keys) override;
  void zero(uint64_t offset, uint64_t length, bool deallocate, Callback<Status> done) override;
  void trim(uint64_t offset, uint64_t length, Callback<Status> done) override;
  void cancel_modifications() override;
  void flush(Callback<Status> done) override;
  void get_allocation(uint64_t offset, uint64_t length,
                      Callback<Result<std::vector<AllocationRun>>> done) override;
  void get_changed_ranges(std::string older_name, uint64_t offset, uint64_t length,
                          Callback<Result<std::vector<AllocationRun>>> done) override;
  void execute_atomic(uint64_t offset, AtomicOperation operation,
                      Callback<Result<uint64_t>> done) override;
  RangeLockId acquire_lock(const RangeLock& lock, bool wait, Callback<bool> done) override {
    reference_->request_writable_lock();
    return locks_.acquire_lock(lock, wait, std::move(done));
  }
  void cancel_lock(RangeLockId id) override { locks_.cancel_lock(id); }
  void release_lock(RangeLockId id, Callback<Status> done) override;
  TimePoint promise_locks() override { return volume_.promise_lease_expiry(); }
  void close(Callback<> done) override;

 private:
  // Pooled, so that the volume's callback is two pointers, which a Callback stores inline.
  struct Request {
    BlockPin map_pin;
    Callback<Status> done;
    // Of a write.
    bool is_flush_expected = false;
    uint64_t generation = 0;
    uint64_t chain_generation = 0;
  };

  // Returns nothing unless the range lies in one mapped extent, and an operation may complete now.
  bool may_complete_at_once(uint64_t offset, size_t length) const;
  std::optional<ExtentAddress> find_ready_extent(uint64_t offset, size_t length) const;
  void start_early_write_back();
  bool prefetch_range(uint64_t offset, size_t length);
  void prefetch_for_read(uint64_t offset, size_t length);
  void prefetch_for_write(uint64_t offset, size_t length);
  Request& start_request(BlockPin map_pin, Callback<Status> done);
  void finish_request(Request& request, Status status);
  template <class Value>
  void run_task(Task<Result<Value>> task, Callback<Result<Value>> done);
  // As run_task(), also for a stale client.
  template <class Value>
  void start_task(Task<Result<Value>> task, Callback<Result<Value>> done);
  // As run_task(), for a task that modifies the disk.
  template <class Value>
  void run_modification(Task<Result<Value>> task, Callback<Result<Value>> done);
  template <class Value>
  Task<Result<Value>> run_with_permit(Task<Result<Value>> task);
  template <class Value>
  void complete_operation(Callback<Result<Value>> done, Result<Value> result);
  Task<Result<std::vector<AllocationRun>>> read_allocation(uint64_t offset, uint64_t length);
  Task<Status> release_after_modifications(RangeLockId id);
  void wait_for_protected_writes(Callback<> done);
  void finish_close();
  void flush_and_release();

  Volume& volume_;
  DiskIo& io_;
  DiskInfo info_;
  std::unique_ptr<OpenDiskTable::Reference> reference_;
  DiskWriteState& write_state_;
  OpenChain& chain_ = reference_->get_chain();
  WriterPermit permit_;
  RangeLocks locks_{volume_, io_, write_state_, reference_->get_table()};
  std::optional<AdvisoryResource> nesting_resource_;
  std::vector<AdvisoryLockId> ancestor_lock_ids_;
  std::unique_ptr<DirtyBitmaps> bitmaps_;  // Created at the first use.
  FlushPredictor flush_predictor_;
  StreamDetector stream_detector_;
  size_t last_misaligned_length_ = 0;  // Of a write of more than two blocks.
  Cancellation cancellation_;
  uint64_t operation_count_ = 0;
  bool is_closing_ = false;
  Callback<> on_closed_;
  DiskThrottle::Client throttle_client_;
  std::deque<Request> requests_;
  std::vector<Request*> free_requests_;
  TaskScope tasks_;
};

}  // namespace fencevol
