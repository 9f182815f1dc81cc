#include "host/pairs/disk_move.h"

#include "base/backoff.h"
#include "base/check.h"
#include "base/counters.h"
#include "base/units.h"
#include "host/disk/move/change_tracker.h"
#include "host/disk/redundancy.h"
#include "host/pairs/request_router.h"

namespace fencevol {
namespace {

constexpr size_t first_pass_concurrency = 8;  // Its chunks are mostly whole extents.
constexpr size_t later_pass_concurrency = 64;
// The clients are paused once the changes are this few, or a pass has been this short.
constexpr uint64_t max_remainder_size = 256 * kibibyte;
constexpr Duration max_remainder_time = 10ms;
constexpr double min_write_rate = mebibyte;
constexpr int max_pass_count = 30;
// The clients resume if the remainder takes longer. Each further attempt doubles the timeout,
// unless a client has taken none of its replies, which no longer pause would change.
constexpr Duration first_pause_timeout = 50ms;
constexpr int max_pause_count = 8;
constexpr Duration drain_poll_interval = 100us;
constexpr Duration max_drain_poll_interval = 10ms;
constexpr Duration min_floor_poll_interval = 100us;
constexpr Duration max_floor_poll_interval = 5ms;
// The view of one request makes the primaries report their positions, and the next saves them.
constexpr Duration min_floor_request_interval = 500us;

Task<Status> wait_for_stop(PairTable& pairs) {
  while (!pairs.is_stopping()) {
    co_await sleep_for(pairs.get_context().loop, max_drain_poll_interval);
  }
  co_return make_error(ErrorCode::unavailable, "the host is stopping");
}

Task<Status> run_until_stop(PairTable& pairs, Task<Status> task) {
  std::vector<Task<Status>> tasks;
  tasks.push_back(std::move(task));
  tasks.push_back(wait_for_stop(pairs));
  return race_tasks(std::move(tasks));
}

Task<Status> poll_floors(EventLoop& loop, SideHandle& side, HostReport positions) {
  const TimePoint start_time = loop.get_time();
  while (const MoveSide* current = side.get_side()) {
    if (have_floors_reached(current->get_volume().get_view(), positions)) {
      co_return Status();
    }
    co_await sleep_for(loop, std::clamp((loop.get_time() - start_time) / 8, min_floor_poll_interval,
                                        max_floor_poll_interval));
  }
  co_return side.check_epoch();
}

// It never ends. If its requests have no effect, the floors still follow within seconds.
Task<Status> request_floors(PairTable& pairs, PairIndex pair) {
  for (Duration interval = min_floor_request_interval;; interval += interval / 2) {
    std::ignore = co_await pairs.get_filter_writer(pair).request_floors();
    co_await sleep_for(pairs.get_context().loop, interval);
  }
}

}  // namespace

Task<Status> wait_for_floors(PairTable& pairs, SideHandle& side) {
  Result<HostReport> positions = co_await side.run_task(&MoveSide::read_commit_positions);
  if (!positions) {
    co_return forward_error(positions);
  }
  std::vector<Task<Status>> tasks;
  tasks.push_back(poll_floors(pairs.get_context().loop, side, std::move(*positions)));
  tasks.push_back(request_floors(pairs, side.get_pair()->get_index()));
  co_return co_await race_tasks(std::move(tasks));
}

Task<Status> DiskMove::run_move(std::string name, Cancellation cancellation) {
  Status status = co_await supervise_(prepare_sides(name, cancellation));
  if (status) {
    status = co_await supervise_(copy_until_paused(cancellation));
  }
  if (status) {
    status = co_await switch_pair();
  } else {
    increment_counter<"move.aborted">();
    status = add_error_context(fmt::format("the disk stays in pair {}", progress_.source), status);
  }
  resume_clients();
  if (status) {
    increment_counter<"move.completed">();
    pairs_.get_context().events.record_event(
        "disk_moved", name,
        fmt::format("from pair {} to pair {}", progress_.source, entry_.move->destination));
  }
  co_return status;
}

Status DiskMove::check_sides() const {
  if (Status status = source_.check_epoch().and_then([this] { return destination_.check_epoch(); });
      !status) {
    return status;
  }
  if (source_.get_side()->is_abort_requested()) {
    return make_error(ErrorCode::busy, "another client has opened it during the move");
  }
  return check_targets_in_sync(destination_.get_side()->get_volume().get_view(),
                               destination_.get_pair()->get_index());
}

Status DiskMove::check_clients() const {
  return check_sides().and_then([this] {
    const MoveSide& side = *source_.get_side();
    return clients_->check_clients(side.count_handles(), side.get_policy());
  });
}

Task<Status> DiskMove::prepare_sides(std::string name, Cancellation cancellation) {
  if (Status status = check_sides(); !status) {
    co_return status;
  }
  const MoveRecord record{
      .state = MoveState::leaving,
      .id = loop_.get_random(),
      .source = progress_.source,
      .destination = destination_.get_pair()->get_index(),
      .destination_volume_epoch = destination_.get_side()->get_volume().get_view().volume_epoch};
  Status status = co_await source_.run_task(&MoveSide::open_source, name, record);
  if (status = status.and_then([this] { return check_sides(); }); !status) {
    co_return status;
  }
  entry_ = source_.get_side()->get_entry();
  has_clients_ = source_.get_side()->count_handles() != 0;
  clients_.emplace(pairs_.get_server(), source_.get_pair(), destination_.get_pair(),
                   DiskInfo{entry_.id, name});
  if (status = check_clients(); !status) {
    co_return status;
  }
  // The clients' registry of the destination must have read its summary.
  if (status = co_await destination_.get_pair()->wait_for_epoch(); !status) {
    co_return status;
  }
  co_return co_await create_destination(std::move(cancellation));
}

Task<Status> DiskMove::create_destination(Cancellation cancellation) {
  // A move does not wait for a probe of its caller.
  cancellation.probe_caller = nullptr;
  Status status = co_await destination_.run_task(&MoveSide::create_destination, entry_,
                                                 has_clients_, cancellation);
  co_return status.and_then([this] { return check_sides(); }).map([this] {
    destination_id_ = destination_.get_side()->get_entry().id;
  });
}

Task<Status> DiskMove::copy_until_paused(Cancellation cancellation) {
  increment_counter<"move.copy_started">();
  const std::vector<DiskRange> whole_disk{{0, entry_.size}};
  Status status = co_await copy_ranges(whole_disk, /*is_first_pass=*/true);
  // I26: a settlement takes a missing copy for a disk that was deleted after its move.
  if (status) {
    status = co_await wait_for_floors(pairs_, destination_);
  }
  if (status) {
    status = co_await confirm_change(cancellation);
  }
  Duration pause_timeout = first_pause_timeout;
  for (int attempt = 0; status && attempt < max_pause_count; ++attempt) {
    if (status = co_await copy_until_converged(); !status) {
      break;
    }
    const Result<bool> is_copied = co_await try_copy_remainder(pause_timeout);
    if (!is_copied || *is_copied) {
      co_return is_copied.map([](bool) {});
    }
    increment_counter<"move.pause_repeated">();
    pause_timeout *= has_waited_for_client_ ? 1 : 2;
    co_await sleep_for(loop_, first_pause_timeout);
  }
  co_return status
      ? make_error(ErrorCode::busy, "its requests did not drain in {} attempts{}", max_pause_count,
                   has_waited_for_client_ ? ", because a client does not take its replies" : "")
      : status;
}

Task<Status> DiskMove::copy_until_converged() {
  double write_rate = std::numeric_limits<double>::infinity();
  for (int pass = 0; pass < max_pass_count; ++pass) {
    if (Status status = check_sides(); !status) {
      co_return status;
    }
    const uint64_t byte_count = source_.get_side()->get_tracker().count_changed_bytes();
    if (byte_count <= max_remainder_size) {
      break;
    }
    const TimePoint start_time = loop_.get_time();
    Status status = co_await copy_changes();
    if (status = status.and_then([this] { return check_sides(); }); !status) {
      co_return status;
    }
    const std::chrono::duration<double> pass_time = loop_.get_time() - start_time;
    ChangeTracker& tracker = source_.get_side()->get_tracker();
    if (pass_time <= max_remainder_time && tracker.count_changed_bytes() <= byte_count) {
      break;
    }
    if (tracker.count_changed_bytes() > byte_count / 2) {
      increment_counter<"move.writer_throttled">();
      write_rate = std::min(write_rate, static_cast<double>(byte_count) / pass_time.count()) / 2;
      tracker.set_rate_limit(std::max(write_rate, min_write_rate));
    }
  }
  co_return Status();
}

// A pass that outlasts the pause is awaited, so that none of its writes follows a later one.
Task<Result<bool>> DiskMove::try_copy_remainder(Duration timeout) {
  if (const Status status = check_clients(); !status) {
    co_return forward_error(status);
  }
  if (!clients_->try_pause_clients()) {
    co_return false;
  }
  increment_counter<"move.pause_started">();
  pause_start_ = loop_.get_time();
  has_clients_ = source_.get_side()->count_handles() != 0;
  if (has_clients_) {
    pause_timer_->start(timeout);
  }
  source_.get_side()->get_tracker().set_rate_limit(0);
  co_await wait_for_drain();
  Status status = check_sides();
  if (status && pause_start_) {
    std::vector<Task<Status>> tasks;
    tasks.push_back(copy_changes());
    tasks.push_back(copy_header());
    status = co_await run_concurrently(std::move(tasks));
  }
  // I26: a resync can give a store the activation before the data.
  if (status && pause_start_) {
    status = co_await destination_.run_task(&MoveSide::confirm_copies);
  }
  if (status = status.and_then([this] { return check_clients(); }); !status) {
    co_return forward_error(status);
  }
  pause_timer_->cancel();
  FENCEVOL_CHECK(!pause_start_ || source_.get_side()->get_tracker().count_changed_bytes() == 0);
  co_return pause_start_.has_value();
}

// The source's flush leaves little for the close of the clients' handles, which is part of the
// pause.
Task<Status> DiskMove::copy_changes() {
  std::vector<Task<Status>> tasks;
  tasks.push_back(
      copy_ranges(source_.get_side()->get_tracker().take_changes(), /*is_first_pass=*/false));
  tasks.push_back(source_.run_task(&MoveSide::flush_writes));
  return run_concurrently(std::move(tasks));
}

Task<Status> DiskMove::copy_ranges(std::vector<DiskRange> ranges, bool is_first_pass) {
  Result<std::vector<MoveChunk>> chunks =
      co_await source_.run_task(&MoveSide::list_chunks, std::move(ranges));
  if (!chunks) {
    co_return forward_error(chunks);
  }
  std::erase_if(*chunks, [=](const MoveChunk& chunk) { return chunk.is_hole && is_first_pass; });
  if (is_first_pass) {
    chunks = co_await source_.run_task(&MoveSide::measure_chunks, std::move(*chunks));
    if (!chunks) {
      co_return forward_error(chunks);
    }
  }
  uint64_t remaining_bytes = 0;
  for (const MoveChunk& chunk : *chunks) {
    progress_.total_bytes += chunk.is_hole ? 0 : chunk.range.length;
    remaining_bytes += chunk.stored_bytes;
  }
  Status status;
  size_t begin = 0;
  do {
    // A later pass mostly overwrites its own blocks. The pause copies too little to need a check.
    if (remaining_bytes > space_allowance_ && !pause_start_) {
      status = co_await ensure_space(is_first_pass ? remaining_bytes : block_size);
    }
    size_t end = begin;
    for (; status && end < chunks->size(); ++end) {
      const uint64_t size = (*chunks)[end].stored_bytes;
      if (size > space_allowance_ && end != begin && !pause_start_) {
        break;
      }
      space_allowance_ = subtract_saturating(space_allowance_, size);
      remaining_bytes -= size;
    }
    if (status) {
      status = co_await for_each_index(
          end - begin, is_first_pass ? first_pass_concurrency : later_pass_concurrency,
          [&](uint64_t index) { return copy_chunk((*chunks)[begin + index], is_first_pass); });
    }
    if (status) {
      status = co_await destination_.run_task(&MoveSide::flush_writes);
    }
    begin = end;
  } while (status && begin < chunks->size());
  co_return status;
}

// I27: clients and other moves take space too, so the check is repeated during the copy.
Task<Status> DiskMove::ensure_space(uint64_t needed_bytes) {
  const Result<uint64_t> size = co_await destination_.run_task(&MoveSide::measure_space);
  if (size && *size < needed_bytes) {
    increment_counter<"move.lacks_space">();
    co_return make_error(ErrorCode::no_space,
                         "pair {} has no space for its copy, which needs {} more; {} is available",
                         entry_.move->destination, format_rounded_size(needed_bytes),
                         format_rounded_size(*size));
  }
  co_return size.map(
      [this](uint64_t bytes) { space_allowance_ = bytes / background_space_divisor; });
}

Task<Status> DiskMove::copy_chunk(MoveChunk chunk, bool is_first_pass) {
  if (Status status = check_sides(); !status) {
    co_return status;
  }
  if (chunk.is_hole) {
    co_return co_await destination_.run_task(&MoveSide::discard_range, chunk.range);
  }
  Result<ChunkContent> content = co_await source_.run_task(&MoveSide::read_range, chunk.range);
  if (!content) {
    co_return forward_error(content);
  }
  const Status status = co_await destination_.run_task(&MoveSide::write_range, chunk.range.offset,
                                                       std::move(*content), is_first_pass);
  progress_.copied_bytes += chunk.range.length;
  co_return add_error_context(fmt::format("cannot write to pair {}", entry_.move->destination),
                              status);
}

Task<Status> DiskMove::copy_header() {
  const std::vector<ClientToken> tokens = clients_->list_tokens();
  const Result<DiskHeader> header = co_await source_.run_task(&MoveSide::read_header);
  if (Status status = header.and_then([this](const DiskHeader&) { return check_sides(); });
      !status) {
    co_return status;
  }
  const DiskHeader translated = translate_header(*header, source_.get_side()->get_volume(),
                                                 destination_.get_side()->get_volume(), tokens);
  history_ = {translated.open_count, translated.last_foreign_open};
  co_return co_await destination_.run_task(&MoveSide::write_header, translated, tokens);
}

// The clients must not resume in the source's epoch once the commit may have happened, so they wait
// through any outage.
Task<Status> DiskMove::switch_pair() {
  increment_counter<"move.commit_started">();
  clients_->prepare_records(destination_id_);
  Task<Status> commit = source_.run_task(&MoveSide::commit_move);
  Task<Status> task = has_clients_ ? std::move(commit) : supervise_(std::move(commit));
  Status status = co_await task;
  if (!status) {
    co_return add_error_context("the disk may have moved; see `fencevol disk info`", status);
  }
  const bool can_transfer = source_.get_side() != nullptr;
  if (can_transfer) {
    clients_->transfer_records(destination_id_, destination_.get_side() != nullptr
                                                    ? std::optional(history_)
                                                    : std::nullopt);
  }
  // I6: the destination's summary lists the clients before the source's forgets them.
  std::vector<Task<Status>> tasks;
  tasks.push_back(destination_.run_task(&MoveSide::activate_entry));
  if (has_clients_) {
    tasks.push_back(commit_client_records());
  }
  task = run_concurrently(std::move(tasks));
  task = has_clients_ ? run_until_stop(pairs_, std::move(task)) : supervise_(std::move(task));
  status = co_await task;
  if (can_transfer) {
    clients_->start_reopen();
    co_await wait_for_drain();
  }
  co_return add_error_context(
      fmt::format("the disk has moved to pair {}, which has yet to confirm it",
                  entry_.move->destination),
      status);
}

Task<Status> DiskMove::commit_client_records() {
  std::vector<Task<Status>> tasks;
  tasks.push_back(destination_.get_pair()->get_committer().commit_changes());
  tasks.push_back(destination_.wait_for_epoch_end());
  return race_tasks(std::move(tasks));
}

Task<> DiskMove::wait_for_drain() {
  for (const TimePoint start_time = loop_.get_time(); !clients_->is_drained();) {
    const Duration elapsed = loop_.get_time() - start_time;
    co_await sleep_for(loop_,
                       std::clamp(elapsed / 16, drain_poll_interval, max_drain_poll_interval));
  }
}

void DiskMove::resume_clients() {
  pause_timer_->cancel();
  if (const std::optional<TimePoint> start = std::exchange(pause_start_, std::nullopt)) {
    clients_->resume_clients();
    if (has_clients_) {
      progress_.longest_pause = std::max(progress_.longest_pause, loop_.get_time() - *start);
    }
  }
}

}  // namespace fencevol
