#include "host/host_admin_service.h"

#include "base/counters.h"
#include "base/overloaded.h"

namespace fencevol {
namespace {

constexpr Duration poll_interval = 10ms;
constexpr Duration epoch_timeout = 10s;
// Bounds the time for which an unreachable caller keeps a disk or a name locked.
constexpr Duration probe_timeout = 10s;

// All changes of one request share `has_failed`, so that only its first probes wait.
Task<Status> probe_caller(EventLoop& loop, RpcCaller caller, std::shared_ptr<bool> has_failed) {
  std::unique_ptr<Timer> timer;
  const bool has_answered = !*has_failed && co_await await_callback<bool>([&](auto done) {
    timer = loop.create_timer([done] { done(false); });
    timer->start(probe_timeout);
    caller.send_probe(done);
  });
  if (!has_answered) {
    *has_failed = true;
    co_return make_error(ErrorCode::busy,
                         "the change was not started, because its caller did not confirm it "
                         "within {} s",
                         probe_timeout / 1s);
  }
  co_return Status();
}

Result<HostAdminResponse> make_response(const Status& status) {
  return status.map([] { return HostAdminResponse(); });
}

template <class Value>
Result<HostAdminResponse> make_response(Result<Value> result) {
  return std::move(result).map([](Value&& value) { return HostAdminResponse(std::move(value)); });
}

}  // namespace

HostAdminService::HostAdminService(const NodeContext& context,
                                   Function<HostReadiness()> get_readiness,
                                   Function<HostStatistics()> get_statistics,
                                   DiskReleaser release_disk)
    : context_(context),
      get_readiness_(std::move(get_readiness)),
      get_statistics_(std::move(get_statistics)),
      release_disk_(std::move(release_disk)),
      server_([this](HostAdminCall call, RpcCaller caller) {
        return handle_request(std::move(call), std::move(caller));
      }) {}

Status HostAdminService::listen() {
  return server_.listen(context_.loop, {context_.node.address, admin_channel});
}

void HostAdminService::on_epoch_end() {
  disks_ = nullptr;
  while (!disk_requests_.empty()) {
    increment_counter<"host.admin_request_failed_by_fencing">();
    finish_disk_request(
        disk_requests_.begin()->first,
        make_error(ErrorCode::unavailable,
                   "{} was fenced during the request, which may or may not have taken effect",
                   context_.node.name));
  }
}

Task<> HostAdminService::drain_requests() {
  is_stopping_ = true;
  if (disks_ != nullptr) {
    disks_->cancel_cleanups();
  }
  while (!disk_requests_.empty()) {
    co_await sleep_for(context_.loop, poll_interval);
  }
}

Task<Result<HostAdminResponse>> HostAdminService::handle_request(HostAdminCall call,
                                                                 RpcCaller caller) {
  HostAdminRequest& request = call.request;
  if (std::holds_alternative<HostReadinessRequest>(request)) {
    co_return get_readiness_();
  }
  if (std::holds_alternative<HostStatisticsRequest>(request)) {
    co_return get_statistics_();
  }
  if (std::holds_alternative<HostEventsRequest>(request)) {
    co_return context_.events.get_events();
  }
  const Cancellation cancellation{
      [this, caller, timeout = call.timeout] {
        return !caller.is_connected() || context_.loop.get_time() - caller.accept_time >= timeout;
      },
      [this, caller, has_failed = std::make_shared<bool>()](Callback<Status> done) {
        probes_.spawn(probe_caller(context_.loop, caller, has_failed), std::move(done));
      }};
  if (const auto* release = std::get_if<ReleaseDiskRequest>(&request)) {
    const Status status = co_await await_callback<Status>(
        [&](auto done) { cancellation.probe_caller(std::move(done)); });
    co_return make_response(status.and_then([&] { return cancellation.check_caller(); }).map([&] {
      return release_disk_(release->name);
    }));
  }
  if (const Status status = co_await wait_for_epoch(); !status) {
    co_return forward_error(status);
  }
  co_return co_await await_callback<Result<HostAdminResponse>>(
      [&](auto done) { start_disk_request(std::move(request), cancellation, std::move(done)); });
}

Task<Status> HostAdminService::wait_for_epoch() {
  const TimePoint deadline = context_.loop.get_time() + epoch_timeout;
  while (disks_ == nullptr && !is_stopping_ && context_.loop.get_time() < deadline) {
    co_await sleep_for(context_.loop, poll_interval);
  }
  if (disks_ == nullptr || is_stopping_) {
    co_return make_error(ErrorCode::unavailable, "{} did not run the request: {}",
                         context_.node.name, get_readiness_().waiting_reason);
  }
  co_return Status();
}

void HostAdminService::start_disk_request(HostAdminRequest request,
                                          const Cancellation& cancellation, ResponseCallback done) {
  const uint64_t id = next_request_id_++;
  disk_requests_[id] = std::move(done);
  const auto finish = [this, id](auto result) {
    finish_disk_request(id, make_response(std::move(result)));
  };
  // A clean stop has closed the clients' connections, so it does not wait for a scan.
  const Cancellation scan_cancellation{
      [this, cancellation] { return is_stopping_ || cancellation.is_requested(); },
      cancellation.probe_caller};
  const auto finish_scan = [this, finish](auto result) {
    if (!result && is_stopping_ && result.error().code == ErrorCode::timeout) {
      result = make_error(ErrorCode::unavailable, "{} stopped during the request; run it again",
                          context_.node.name);
    }
    finish(std::move(result));
  };
  std::visit(
      Overloaded{
          [&](CreateDisksRequest& create) {
            disks_->create_disks(std::move(create.names), create.size, create.policy, finish,
                                 cancellation);
          },
          [&](DeleteDisksRequest& remove) {
            disks_->delete_disks(std::move(remove.names), finish, cancellation);
          },
          [&](ResizeDiskRequest& resize) {
            disks_->resize_disk(std::move(resize.name), resize.size, resize.may_shrink, finish,
                                cancellation);
          },
          [&](RenameDiskRequest& rename) {
            disks_->rename_disk(std::move(rename.name), std::move(rename.new_name), finish,
                                cancellation);
          },
          [&](SetDiskPolicyRequest& change) {
            disks_->set_policy(std::move(change.name), change.policy, finish, cancellation);
          },
          [&](DescribeDiskRequest& query) {
            disks_->describe_disk(std::move(query.name), finish_scan, scan_cancellation);
          },
          [&](ListDisksRequest&) { disks_->list_disks(finish); },
          [&](CheckMetadataRequest&) { disks_->check_metadata(finish_scan, scan_cancellation); },
          [&](RepairMetadataRequest& repair) {
            disks_->repair_metadata(std::move(repair.options), finish_scan, scan_cancellation);
          },
          [&](LocateExtentsRequest& locate) {
            disks_->locate_extents(std::move(locate.extents), finish);
          },
          [&](FindDiskPairRequest&) { finish(Result<PairIndex>()); },
          [](HostReadinessRequest&) {},
          [](HostEventsRequest&) {},
          [](HostStatisticsRequest&) {},
          [](ReleaseDiskRequest&) {},
      },
      request);
}

void HostAdminService::finish_disk_request(uint64_t id, Result<HostAdminResponse> response) {
  disk_requests_.extract(id).mapped()(std::move(response));
}

}  // namespace fencevol
