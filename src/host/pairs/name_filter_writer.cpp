#include "host/pairs/name_filter_writer.h"

#include "base/backoff.h"

namespace fencevol {
namespace {

constexpr Duration call_timeout = 3s;
constexpr Backoff change_backoff{10ms, 320ms};
constexpr Backoff rebuild_backoff{200ms, 10s};
// The deletions of this time share one scan of the catalog.
constexpr Duration requested_rebuild_delay = 500ms;
// Each member notices an incomplete filter. On average, they start their rebuilds this far apart.
constexpr Duration rebuild_spacing = 100ms;

}  // namespace

Task<Status> NameFilterWriter::add_names(const std::vector<std::string>& names,
                                         bool moves_clients) {
  NameAddition addition;
  if (moves_clients && pair_.get_volume() != nullptr) {
    addition.mover = pair_.get_volume()->get_identity();
  }
  std::ranges::transform(names, std::back_inserter(addition.hashes), compute_name_hash);
  const NameFilterRequest request{context_.cluster.cluster_id, std::move(addition)};
  Status status = co_await commit_change(request);
  if (!status && status.error().code == ErrorCode::outdated) {
    status.error().code = ErrorCode::invalid_argument;  // The pair is closed.
  }
  co_return status;
}

Task<Status> NameFilterWriter::request_floors() {
  return commit_change({context_.cluster.cluster_id, NameAddition{}});
}

Task<Status> NameFilterWriter::reset_filter() {
  return commit_change({context_.cluster.cluster_id, NameFilterReset{}});
}

// A repeated or delayed change only leaves hashes that the next rebuild removes.
Task<Status> NameFilterWriter::commit_change(NameFilterRequest request) {
  for (uint64_t retry_count = 0; pair_.get_volume() != nullptr; ++retry_count) {
    if (const Status status = co_await call_monitors(request);
        status || status.error().code == ErrorCode::outdated) {
      co_return status;
    }
    co_await sleep_for(context_.loop,
                       change_backoff.get_delay(retry_count, context_.loop.get_random()));
  }
  co_return make_error(ErrorCode::unavailable, "{} has no epoch in pair {}", context_.node.name,
                       pair_.get_index());
}

// Returns the answer of the leader, or another error if none has answered.
Task<Status> NameFilterWriter::call_monitors(NameFilterRequest request) {
  Status result = make_error(ErrorCode::unavailable, "no leader of the monitors has answered");
  Condition answered;
  TaskScope calls;
  for (const MonitorEntry& monitor : pair_.get_volume()->get_view().monitors) {
    calls.spawn(call_remote<std::monostate>(context_.loop, {monitor.address, name_change_channel},
                                            request, call_timeout),
                [&](const Result<std::monostate>& response) {
                  if (response || response.error().code == ErrorCode::outdated) {
                    result = response.map([](std::monostate) {});
                  }
                  answered.notify_all();
                });
  }
  while (!result && result.error().code != ErrorCode::outdated && !calls.is_empty()) {
    co_await answered.wait();
  }
  co_return result;
}

void NameFilterWriter::run_maintenance() {
  if (!pair_.is_reachable()) {
    cancel_rebuild();
    rebuild_time_.reset();
    return;
  }
  const View& view = pair_.get_volume()->get_view();
  if (!rebuild_.is_empty()) {
    return;
  }
  if (!view.can_have_name_filter(pair_.get_index()) ||
      (view.is_name_filter_complete() && !is_rebuild_requested_)) {
    rebuild_time_.reset();
    return;
  }
  const TimePoint now = context_.loop.get_time();
  if (!rebuild_time_) {
    rebuild_time_ = now + draw_rebuild_delay(view);
  }
  if (now >= *rebuild_time_) {
    rebuild_time_.reset();
    const bool was_requested = std::exchange(is_rebuild_requested_, false);
    rebuild_.spawn(rebuild_filter(), [this, was_requested](const Status& status) {
      failure_count_ = status ? 0 : failure_count_ + 1;
      is_rebuild_requested_ |= was_requested && !status;
    });
  }
}

Duration NameFilterWriter::draw_rebuild_delay(const View& view) const {
  const uint64_t random = context_.loop.get_random();
  const Duration backoff =
      failure_count_ == 0 ? Duration{} : rebuild_backoff.get_delay(failure_count_ - 1, random);
  if (is_rebuild_requested_) {
    return requested_rebuild_delay + backoff;
  }
  const uint64_t member_count = std::ranges::count_if(view.hosts, &HostEntry::has_epoch);
  return rebuild_spacing * static_cast<int64_t>(random % std::max<uint64_t>(member_count, 1)) +
         backoff;
}

// I24: like the passive scan of the catalog, it queues for no lock, and so gets no host fenced.
Task<Status> NameFilterWriter::wait_for_name_changes() {
  for (uint64_t retry_count = 0;; ++retry_count) {
    const Status status = co_await pair_.get_server().check_names_are_free({}, /*may_wait=*/false);
    if (status || status.error().code != ErrorCode::busy) {
      co_return status;
    }
    co_await sleep_for(context_.loop,
                       change_backoff.get_delay(retry_count, context_.loop.get_random()));
  }
}

Task<Status> NameFilterWriter::rebuild_filter() {
  const Volume& volume = *pair_.get_volume();
  NameFilterRebuild rebuild{.sender = volume.get_identity(),
                            .version = volume.get_view().get_name_filter_version(),
                            .addition_count = volume.get_view().name_filter.addition_count};
  // The creator of each earlier addition has inserted its names once its lock is free.
  if (Status status = co_await wait_for_name_changes(); !status) {
    co_return status;
  }
  const Result<nbd::DiskList> disks = co_await pair_.get_server().list_disks();
  if (!disks) {
    co_return forward_error(disks);
  }
  if (pair_.get_server().has_unchecked_names()) {
    if (Status status = co_await check_names_(*disks); !status) {
      co_return status;
    }
  }
  // The list may lack a name whose deletion by this host is not yet committed.
  if (Status status = co_await wait_for_name_changes(); !status) {
    co_return status;
  }
  rebuild.name_count = (*disks)->disks.size();
  if (rebuild.name_count <= max_name_hash_count) {
    std::ranges::transform((*disks)->disks, std::back_inserter(rebuild.hashes), compute_name_hash,
                           &DiskInfo::name);
  }
  const NameFilterRequest request{context_.cluster.cluster_id, std::move(rebuild)};
  co_return co_await commit_change(request);
}

}  // namespace fencevol
