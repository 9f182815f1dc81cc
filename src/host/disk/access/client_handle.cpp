#include "host/disk/access/client_handle.h"
#include "base/experiment.h"

#include "base/check.h"
#include "base/counters.h"
#include "host/locks/advisory_client.h"

namespace fencevol {
namespace {

bool is_in_one_extent(uint64_t offset, size_t length) {
  return offset % extent_size + length <= extent_size;
}

}  // namespace

ClientHandle::ClientHandle(Volume& volume, DiskIo& io, DiskInfo info,
                           std::unique_ptr<OpenDiskTable::Reference> reference,
                           std::shared_ptr<WriterGate> gate, uint64_t open_number,
                           Function<bool()> is_client_closed)
    : volume_(volume),
      io_(io),
      info_(std::move(info)),
      reference_(std::move(reference)),
      write_state_(reference_->get_write_state()),
      permit_(std::move(gate), *reference_, open_number) {
  reference_->set_closed_predicate(
      [this, is_client_closed = std::move(is_client_closed)]() mutable {
        return is_closing_ || is_client_closed();
      });
}

ClientHandle::~ClientHandle() {
  for (const AdvisoryLockId id : ancestor_lock_ids_) {
    volume_.release_advisory_lock(id);
  }
}

// A handle's close() completes after its release and under the lease. The probe and the wait for
// the lease put `done` behind that.
void ClientHandle::wait_for_closed_handles(const WriterState& state, Callback<> done) {
  OpenDiskTable& table = reference_->get_table();
  table.wait_for_lock_releases(
      info_.id, &state, [&volume = volume_, done = std::move(done)]() mutable {
        volume.probe_holders(unheld_resource, [&volume, done = std::move(done)]() mutable {
          volume.wait_for_lease(std::move(done));
        });
      });
}

void ClientHandle::admit_client(ClientTraits traits, Callback<Status> done) {
  run_task(permit_.admit_client(traits), std::move(done));
}

bool ClientHandle::check_writes_committed() {
  const auto is_committed = std::make_shared<bool>(false);
  reference_->commit_writes([is_committed] { *is_committed = true; });
  return *is_committed;
}

// I1, I6: the operation takes effect in the same call, so no later check is needed.
bool ClientHandle::may_complete_at_once(uint64_t offset, size_t length) const {
  FENCEVOL_CHECK(!is_closing_);
  return is_in_one_extent(offset, length) && !permit_.is_stale() && !permit_.is_awaiting_record() &&
         volume_.is_lease_held();
}

std::optional<ExtentAddress> ClientHandle::find_ready_extent(uint64_t offset, size_t length) const {
  return may_complete_at_once(offset, length) ? chain_.find_address(offset) : std::nullopt;
}

std::span<const ByteView> ClientHandle::try_read(uint64_t offset, size_t length) {
  const std::optional<ExtentAddress> extent = find_ready_extent(offset, length);
  if (!extent || permit_.is_read_tracked()) {
    return {};
  }
  volume_.record_read(*write_state_.group);
  prefetch_for_read(offset, length);
  return volume_.try_read(
      *extent, {static_cast<uint32_t>(offset % extent_size), static_cast<uint32_t>(length)});
}

bool ClientHandle::try_write(uint64_t offset, ByteView data) {
  if (!permit_.may_write() || !may_complete_at_once(offset, data.size())) {
    return false;
  }
  const std::optional<ExtentAddress> extent = chain_.find_or_map_address(offset);
  if (!extent || !volume_.try_write(*write_state_.group, *extent, offset % extent_size, data)) {
    return false;
  }
  write_state_.discarded_ranges.remove_range(offset, offset + data.size());
  prefetch_for_write(offset, data.size());
  if (flush_predictor_.record_write()) {
    start_early_write_back();
  }
  return true;
}

std::optional<ContentMark> ClientHandle::get_content_mark(DiskRange range) {
  const std::optional<ExtentAddress> extent = find_ready_extent(range.offset, range.length);
  return extent ? std::optional(ContentMark{*extent, volume_.get_change_mark(extent->shard)})
                : std::nullopt;
}

bool ClientHandle::is_unchanged_since(DiskRange range, const ContentMark& mark) {
  const BlockMask blocks = BlockMask::make_covering(range.offset % extent_size, range.length);
  return find_ready_extent(range.offset, range.length) == mark.extent &&
         volume_.is_unchanged_since(mark.extent, blocks, mark.change_mark);
}

void ClientHandle::start_early_write_back() {
  increment_counter<"disk.early_write_back">();
  io_.flush(write_state_, [] {});
}

// Other hosts may be writing the next blocks of a shared disk, so their locks stay there.
void ClientHandle::prefetch_for_read(uint64_t offset, size_t length) {
  stream_detector_.record_request(
      offset, length, info_.size, [this](uint64_t begin, uint64_t size) {
        return !permit_.is_stale() &&
               chain_.prefetch(begin, size,
                               {!permit_.is_disk_shared(), stream_detector_.get_run_length()});
      });
}

// A stream of small writes that are not aligned needs the old contents of each block.
void ClientHandle::prefetch_for_write(uint64_t offset, size_t length) {
  if ((offset | length) % block_size != 0 && length <= 2 * size_t{block_size}) {
    prefetch_for_read(offset, length);
  }
}

void ClientHandle::read(uint64_t offset, MutableByteView output, Callback<Status> done) {
  prefetch_for_read(offset, output.size());
  volume_.record_read(*write_state_.group);
  if (permit_.is_read_tracked()) {
    run_task(permit_.read_tracked(offset, output), std::move(done));
    return;
  }
  PinnedExtent extent = !permit_.is_stale() && is_in_one_extent(offset, output.size())
                            ? chain_.try_pin_for_read(offset, output.size())
                            : PinnedExtent{};
  if (!extent.pin) {
    run_task(chain_.read(offset, output), std::move(done));
    return;
  }
  Request& request = start_request(std::move(extent.pin), std::move(done));
  if (!extent.address) {
    std::fill(output.begin(), output.end(), 0);
    finish_request(request, {});
    return;
  }
  volume_.read(*extent.address, offset % extent_size, output,
               [this, &request](Status status) { finish_request(request, std::move(status)); });
}

void ClientHandle::verify_stored_range(uint64_t offset, uint64_t length, Callback<Status> done) {
  run_task(chain_.verify_stored_range(offset, length), std::move(done));
}

void ClientHandle::write(uint64_t offset, ByteView data, Callback<Status> done) {
  prefetch_for_write(offset, data.size());
  const bool is_flush_expected = flush_predictor_.record_write();
  write_state_.discarded_ranges.remove_range(offset, offset + data.size());
  if (DiskIo::covers_partial_last_block(info_, offset, data.size())) {
    run_modification(chain_.write(info_, offset, data, cancellation_), std::move(done));
    return;
  }
  PinnedExtent extent = permit_.may_write() && is_in_one_extent(offset, data.size())
                            ? chain_.try_pin_for_write(offset, data.size())
                            : PinnedExtent{};
  if (!extent.address) {
    run_modification(chain_.write(info_, offset, data, cancellation_), std::move(done));
    return;
  }
  Request& request = start_request(std::move(extent.pin), std::move(done));
  request.is_flush_expected = is_flush_expected;
  request.generation = reference_->get_modifications().start_modification();
  request.chain_generation = chain_.get_modifications().start_modification();
  permit_.start_write();
  volume_.write(
      *write_state_.group, *extent.address, offset % extent_size, data,
      [this, &request](Status status) {
        chain_.get_modifications().finish_modification(request.chain_generation);
        permit_.finish_write();
        reference_->get_modifications().finish_modification(request.generation);
        if (request.is_flush_expected) {
          start_early_write_back();
        }
        finish_request(request, std::move(status));
      },
      &cancellation_);
}

void ClientHandle::zero(uint64_t offset, uint64_t length, bool deallocate, Callback<Status> done) {
  run_modification(chain_.zero(info_, offset, length, deallocate, cancellation_), std::move(done));
}

void ClientHandle::cancel_modifications() {
  if (!std::exchange(cancellation_.is_requested, [] { return true; })) {
    volume_.end_cancelled_waits();
  }
}

void ClientHandle::flush(Callback<Status> done) {
  if (permit_.is_stale()) {
    done(permit_.make_superseded_error());
    return;
  }
  flush_predictor_.record_flush();
  if (permit_.is_successor()) {
    start_task(permit_.commit_predecessor_writes(), std::move(done));
    return;
  }
  Request& request = start_request({}, std::move(done));
  if (get_switch(Switch::trace) != 0) {
    trace_event(TraceKind::flush_begin, 0, info_.name.ends_with("shared") ? 2400 : std::atoi(info_.name.c_str() + info_.name.find_last_not_of("0123456789") + 1), reinterpret_cast<uintptr_t>(&request),
                to_integer(volume_.get_identity().host));
  }
  io_.flush(write_state_, [this, &request] {
    trace_event(TraceKind::flush_end, 0, 0, reinterpret_cast<uintptr_t>(&request));
    finish_request(request, {});
  });
  trace_event(TraceKind::flush_submitted);
}

void ClientHandle::get_allocation(uint64_t offset, uint64_t length,
                                  Callback<Result<std::vector<AllocationRun>>> done) {
  run_task(read_allocation(offset, length), std::move(done));
}

Task<Result<std::vector<AllocationRun>>> ClientHandle::read_allocation(uint64_t offset,
                                                                       uint64_t length) {
  if (const Status status = co_await permit_.ensure_read_barrier(); !status) {
    co_return forward_error(status);
  }
  Result<std::vector<AllocationRun>> runs = co_await chain_.get_allocation(offset, length);
  if (runs && permit_.is_successor()) {
    if (const Status status = co_await permit_.commit_predecessor_writes(); !status) {
      co_return forward_error(status);
    }
  }
  co_return runs;
}

void ClientHandle::get_changed_ranges(std::string older_name, uint64_t offset, uint64_t length,
                                      Callback<Result<std::vector<AllocationRun>>> done) {
  if (!bitmaps_) {
    bitmaps_ = std::make_unique<DirtyBitmaps>(io_, *reference_, info_);
  }
  run_task(bitmaps_->get_changed_ranges(std::move(older_name), offset, length), std::move(done));
}

void ClientHandle::execute_atomic(uint64_t offset, AtomicOperation operation,
                                  Callback<Result<uint64_t>> done) {
  run_modification(chain_.execute_atomic(offset, std::move(operation)), std::move(done));
}

void ClientHandle::release_lock(RangeLockId id, Callback<Status> done) {
  start_task(release_after_modifications(id), std::move(done));
}

// The lock may cover the requests of other connections, such as those of a command under `fencevol
// lock`. The wait does not count as an operation, because a takeover among them waits for those.
Task<Status> ClientHandle::release_after_modifications(RangeLockId id) {
  permit_.finish_operation();
  co_await await_callback([this](auto done) { wait_for_protected_writes(std::move(done)); });
  permit_.start_operation();
  co_return co_await locks_.release_lock(id);
}

// These requests never conflict, so the master answers them before any lock of the client. It
// refuses those for the ancestors that are no `fencevol lock`.
void ClientHandle::track_nested_locks(uint64_t process_key,
                                      const std::vector<uint64_t>& ancestor_keys) {
  nesting_resource_ = get_nesting_resource(process_key);
  ancestor_lock_ids_.push_back(volume_.acquire_advisory_lock(
      {*nesting_resource_, 0, nesting_owner_lock_end, LockMode::shared}, true, [](bool) {}));
  for (const uint64_t key : ancestor_keys) {
    ancestor_lock_ids_.push_back(volume_.acquire_advisory_lock(
        {.resource = get_nesting_resource(key), .mode = LockMode::shared}, false, [](bool) {}));
  }
}

void ClientHandle::wait_for_protected_writes(Callback<> done) {
  if (!nesting_resource_) {
    reference_->wait_for_modifications(std::move(done));
    return;
  }
  volume_.probe_holders(*nesting_resource_, [this, done = std::move(done)]() mutable {
    reference_->wait_for_modifications(std::move(done));
  });
}

void ClientHandle::close(Callback<> done) {
  FENCEVOL_CHECK(!is_closing_);
  is_closing_ = true;
  on_closed_ = std::move(done);
  if (operation_count_ == 0) {
    finish_close();
  }
}

ClientHandle::Request& ClientHandle::start_request(BlockPin map_pin, Callback<Status> done) {
  FENCEVOL_CHECK(!is_closing_);
  ++operation_count_;
  permit_.start_operation();
  if (free_requests_.empty()) {
    free_requests_.push_back(&requests_.emplace_back());
  }
  Request& request = *free_requests_.back();
  free_requests_.pop_back();
  request.map_pin = std::move(map_pin);
  request.done = std::move(done);
  return request;
}

// I21: the map stays pinned until the data is in the cache or committed.
void ClientHandle::finish_request(Request& request, Status status) {
  request.map_pin.unpin();
  free_requests_.push_back(&request);
  complete_operation<void>(std::move(request.done), std::move(status));
}

template <class Value>
void ClientHandle::run_task(Task<Result<Value>> task, Callback<Result<Value>> done) {
  if (permit_.is_stale()) {
    done(permit_.make_superseded_error());
  } else {
    start_task(std::move(task), std::move(done));
  }
}

template <class Value>
void ClientHandle::start_task(Task<Result<Value>> task, Callback<Result<Value>> done) {
  FENCEVOL_CHECK(!is_closing_);
  ++operation_count_;
  permit_.start_operation();
  tasks_.spawn(std::move(task), [this, done = std::move(done)](Result<Value> result) mutable {
    complete_operation<Value>(std::move(done), std::move(result));
  });
}

template <class Value>
void ClientHandle::run_modification(Task<Result<Value>> task, Callback<Result<Value>> done) {
  run_task(run_with_permit(std::move(task)), std::move(done));
}

template <class Value>
Task<Result<Value>> ClientHandle::run_with_permit(Task<Result<Value>> task) {
  ModificationTracker& modifications = reference_->get_modifications();
  const uint64_t generation = modifications.start_modification();
  if (!permit_.may_write()) {
    if (const Status status = co_await permit_.acquire(); !status) {
      modifications.finish_modification(generation);
      co_return forward_error(status);
    }
  }
  permit_.start_write();
  Result<Value> result = co_await task;
  permit_.finish_write();
  modifications.finish_modification(generation);
  co_return result;
}

// I1: the lease is checked after the operation, immediately before the client learns its result.
template <class Value>
void ClientHandle::complete_operation(Callback<Result<Value>> done, Result<Value> result) {
  if (!volume_.is_lease_held()) {
    increment_counter<"disk.completion_waited_for_lease">();
    volume_.wait_for_lease([this, done = std::move(done), result = std::move(result)]() mutable {
      complete_operation<Value>(std::move(done), std::move(result));
    });
    return;
  }
  if (permit_.is_awaiting_record()) {
    permit_.wait_for_record([this, done = std::move(done), result = std::move(result)]() mutable {
      complete_operation<Value>(std::move(done), std::move(result));
    });
    return;
  }
  // I6: nothing is acknowledged to a superseded client, although the operation may have happened.
  if (permit_.is_stale()) {
    result = permit_.make_superseded_error();
  }
  permit_.finish_operation();
  // `done` may close and destroy the handle, unless a close is waiting for this operation.
  const bool is_close_waiting = --operation_count_ == 0 && is_closing_;
  done(std::move(result));
  if (is_close_waiting) {
    finish_close();
  }
}

void ClientHandle::finish_close() {
  if (bitmaps_) {
    bitmaps_->close_older_snapshots();
  }
  if (locks_.has_locks()) {
    io_.flush(write_state_, [this] {
      permit_.close_permit();
      wait_for_protected_writes([this] { flush_and_release(); });
      reference_->start_lock_release();
    });
  } else {
    flush_and_release();
  }
}

void ClientHandle::flush_and_release() {
  io_.flush(write_state_, [this] {
    locks_.release_all_locks();
    permit_.close_permit();
    reference_->release();
    volume_.wait_for_lease(std::move(on_closed_));
  });
}

}  // namespace fencevol
