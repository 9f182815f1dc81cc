#include "host/host_admin_service.h"

#include "base/counters.h"
#include "base/overloaded.h"
#include "host/disk/catalog/disk_name.h"

namespace fencevol {
namespace {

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

// Returns the snapshots of a request that runs in one pair.
std::vector<std::string> list_snapshot_names(const HostAdminRequest& request) {
  return std::visit(
      [](const auto& alternative) -> std::vector<std::string> {
        if constexpr (requires { alternative.snapshots; }) {
          return alternative.snapshots;
        } else if constexpr (requires { alternative.snapshot; }) {
          return {alternative.snapshot};
        }
        return {};
      },
      request);
}

Result<std::vector<std::string>> list_snapshot_disks(const std::vector<std::string>& snapshots) {
  std::vector<std::string> disk_names;
  for (const std::string& text : snapshots) {
    const Result<SnapshotName> name = parse_snapshot_name(text);
    if (!name) {
      return forward_error(name);
    }
    disk_names.push_back(name->disk);
  }
  return disk_names;
}

std::vector<std::string> list_new_disk_names(const HostAdminRequest& request) {
  if (const auto* create = std::get_if<CreateDisksRequest>(&request)) {
    return create->names;
  }
  if (const auto* clone = std::get_if<CloneRequest>(&request)) {
    return clone->names;
  }
  const auto* rename = std::get_if<RenameDiskRequest>(&request);
  return rename != nullptr ? std::vector{rename->new_name} : std::vector<std::string>();
}

// Returns the existing disk of a request for only one, or null.
const std::string* find_disk_name(const HostAdminRequest& request) {
  if (const auto* remove = std::get_if<DeleteDisksRequest>(&request)) {
    return remove->names.size() == 1 ? remove->names.data() : nullptr;
  }
  return std::visit(
      [](const auto& alternative) -> const std::string* {
        if constexpr (requires { alternative.name; }) {
          return &alternative.name;
        }
        return nullptr;
      },
      request);
}

using DiskAddresses = std::vector<Result<nbd::DiskAddress>>;
using SnapshotsByPair = std::map<PairIndex, std::vector<std::string>>;

// `disks` has the result of the search for the disk of each of `names`.
Result<SnapshotsByPair> group_by_pair(const DiskAddresses& disks,
                                      const std::vector<std::string>& names, bool may_be_missing) {
  SnapshotsByPair groups;
  for (size_t index = 0; index < disks.size(); ++index) {
    if (disks[index]) {
      groups[disks[index]->pair].push_back(names[index]);
    } else if (!may_be_missing || disks[index].error().code != ErrorCode::not_found) {
      return forward_error(disks[index]);
    }
  }
  return groups;
}

Result<PairIndex> get_only_pair(const SnapshotsByPair& groups) {
  if (groups.size() == 1) {
    return groups.begin()->first;
  }
  const auto& [first_pair, first_names] = *groups.begin();
  const auto& [last_pair, last_names] = *groups.rbegin();
  return make_error(ErrorCode::invalid_argument,
                    "'{}' is in pair {} and '{}' in pair {}, and pairs share no instant; run the "
                    "command once for each pair",
                    first_names.front(), first_pair, last_names.front(), last_pair);
}

}  // namespace

HostAdminService::HostAdminService(PairTable& pairs)
    : context_(pairs.get_context()),
      pairs_(pairs),
      server_([this](HostAdminCall call, RpcCaller caller) {
        return handle_request(std::move(call), std::move(caller));
      }) {}

Status HostAdminService::listen() {
  return server_.listen(context_.loop, {context_.node.address, admin_channel});
}

void HostAdminService::on_epoch_end(PairIndex pair) {
  moves_.on_epoch_end();
  std::vector<uint64_t> failed_ids;
  for (const auto& [id, request] : disk_requests_) {
    if (request.pair->get_index() == pair) {
      failed_ids.push_back(id);
    }
  }
  for (const uint64_t id : failed_ids) {
    increment_counter<"host.admin_request_failed_by_fencing">();
    finish_disk_request(
        id, make_error(ErrorCode::unavailable,
                       "{} was fenced during the request, which may or may not have taken effect",
                       context_.node.name));
  }
}

HostAdminService::Answer HostAdminService::handle_request(HostAdminCall call, RpcCaller caller) {
  const HostAdminRequest& request = call.request;
  // The monitors will report a pair that the caller already knows.
  const bool is_new_pair = call.pair && to_integer(*call.pair) >= pairs_.list_pairs().size();
  const HostReadiness new_pair_readiness{.waiting_reason = "the host does not know the pair"};
  if (std::holds_alternative<HostReadinessRequest>(request)) {
    co_return is_new_pair ? new_pair_readiness : pairs_.get_readiness(call.pair);
  }
  if (std::holds_alternative<HostStatisticsRequest>(request)) {
    co_return is_new_pair ? HostStatistics{.readiness = new_pair_readiness}
                          : pairs_.get_statistics(call.pair);
  }
  if (std::holds_alternative<HostEventsRequest>(request)) {
    co_return context_.events.get_events();
  }
  if (const auto* query = std::get_if<MoveProgressRequest>(&request)) {
    co_return make_response(moves_.get_progress(query->name));
  }
  const Cancellation cancellation{
      [this, caller, timeout = call.timeout] {
        return !caller.is_connected() || context_.loop.get_time() - caller.accept_time >= timeout;
      },
      [this, caller, has_failed = std::make_shared<bool>()](Callback<Status> done) {
        probes_.spawn(probe_caller(context_.loop, caller, has_failed), std::move(done));
      }};
  if (const auto* release = std::get_if<ReleaseDiskRequest>(&request)) {
    co_return co_await release_disk(release->name, cancellation);
  }
  if (const auto* move = std::get_if<MoveDiskRequest>(&request)) {
    co_return make_response(co_await moves_.move_disk(move->name, move->destination, cancellation));
  }
  co_return co_await follow_disk(std::move(call), cancellation);
}

HostAdminService::Answer HostAdminService::follow_disk(HostAdminCall call,
                                                       Cancellation cancellation) {
  if (auto* remove = std::get_if<DeleteSnapshotsRequest>(&call.request)) {
    co_return co_await delete_snapshots(std::move(*remove), cancellation);
  }
  const bool is_search = std::holds_alternative<FindDiskPairRequest>(call.request);
  std::vector<std::string> names = list_snapshot_names(call.request);
  Result<std::vector<std::string>> disk_names = list_snapshot_disks(names);
  if (const std::string* name = find_disk_name(call.request);
      name != nullptr && (!call.pair || is_search)) {
    disk_names = names = {*name};
  }
  if (!disk_names) {
    co_return forward_error(disk_names);
  }
  if (names.empty()) {
    co_return co_await route_request(std::move(call), cancellation);
  }
  const bool is_passive = is_search || std::holds_alternative<DescribeDiskRequest>(call.request) ||
                          std::holds_alternative<ListSnapshotsRequest>(call.request);
  Result<HostAdminResponse> response;
  DiskAddresses previous_disks;
  const auto is_same_disk = [](const auto& left, const auto& right) { return *left == *right; };
  do {
    RequestRouter router(pairs_, cancellation);
    const DiskAddresses disks = co_await router.find_disks(*disk_names, is_passive);
    const Result<PairIndex> pair =
        group_by_pair(disks, names, /*may_be_missing=*/false).and_then(get_only_pair);
    if (!pair || is_search) {
      co_return make_response(pair);
    }
    if (std::ranges::equal(std::exchange(previous_disks, disks), disks, is_same_disk)) {
      break;
    }
    response = co_await run_in_pair(*pair, call.request, cancellation);
  } while (!response && pairs_.get_server().get_router().may_have_moved(response.error()));
  co_return response;
}

HostAdminService::Answer HostAdminService::release_disk(std::string name,
                                                        Cancellation cancellation) {
  const Status status = co_await await_callback<Status>(
      [&](auto done) { cancellation.probe_caller(std::move(done)); });
  co_return make_response(status.and_then([&] { return cancellation.check_caller(); }).map([&] {
    ReleaseDiskRequest::Response pids;
    for (const auto& pair : pairs_.list_pairs()) {
      std::ranges::copy(pair->get_server().get_pending_reconnects().release_disk(name),
                        std::back_inserter(pids));
    }
    return pids;
  }));
}

HostAdminService::Answer HostAdminService::route_request(HostAdminCall call,
                                                         Cancellation cancellation) {
  HostAdminRequest& request = call.request;
  if (auto* remove = std::get_if<DeleteDisksRequest>(&request); remove != nullptr && !call.pair) {
    co_return co_await delete_disks(std::move(remove->names), cancellation);
  }
  const PairIndex pair = call.pair.value_or(PairIndex{});
  if (std::holds_alternative<RepairMetadataRequest>(request)) {
    cancellation.probe_caller = [this, pair, cancellation](Callback<Status> done) {
      probes_.spawn(confirm_repair(pair, cancellation), std::move(done));
    };
  }
  co_return co_await run_in_pair(pair, std::move(request), cancellation);
}

// A repair returns lost disks to the catalog, while it holds all creation locks.
Task<Status> HostAdminService::confirm_repair(PairIndex pair, Cancellation cancellation) {
  RequestRouter router(pairs_, cancellation);
  if (Status status = co_await router.reset_name_filter(pair); !status) {
    co_return status;
  }
  co_return co_await await_callback<Status>(
      [&](auto done) { cancellation.probe_caller(std::move(done)); });
}

HostAdminService::Answer HostAdminService::delete_disks(std::vector<std::string> names,
                                                        Cancellation cancellation) {
  RequestRouter router(pairs_, cancellation);
  const DiskAddresses pairs = co_await router.find_disks(names);
  std::map<PairIndex, DeleteDisksRequest> requests;
  for (size_t index = 0; index < names.size(); ++index) {
    if (pairs[index]) {
      requests[pairs[index]->pair].names.push_back(names[index]);
    }
  }
  std::map<PairIndex, Result<HostAdminResponse>> responses;
  std::vector<Task<Status>> deletions;
  deletions.reserve(requests.size());
  for (auto& [pair, request] : requests) {
    deletions.push_back(store_result(run_in_pair(pair, request, cancellation), responses[pair]));
  }
  std::ignore = co_await run_concurrently(std::move(deletions));

  std::optional<Error> error;
  const auto add_error = [&error](const std::string& prefix, const Error& part) {
    error = Error{error ? error->code : part.code,
                  (error ? error->message + "; " : "") + prefix + part.message};
  };
  if (const auto missing = std::ranges::find_if(pairs, std::logical_not());
      missing != pairs.end()) {
    add_error(names.size() == 1
                  ? ""
                  : fmt::format("{} of {} disks were not deleted: ",
                                std::ranges::count_if(pairs, std::logical_not()), names.size()),
              missing->error());
  }
  for (const auto& [pair, response] : responses) {
    if (!response) {
      const Error part =
          co_await explain_deletion_error(response.error(), requests[pair].names, cancellation);
      add_error(pairs_.list_pairs().size() == 1 ? "" : fmt::format("pair {}: ", pair), part);
    }
  }
  co_return error ? tl::unexpected(*error) : Result<HostAdminResponse>();
}

// A repetition could delete a new disk that has taken the name of a deleted one.
Task<Error> HostAdminService::explain_deletion_error(Error error, std::vector<std::string> names,
                                                     Cancellation cancellation) {
  if (error.code != ErrorCode::not_found || pairs_.list_pairs().size() == 1) {
    co_return error;
  }
  RequestRouter router(pairs_, cancellation);
  const DiskAddresses disks = co_await router.find_disks(names);
  const auto remaining = std::ranges::find_if(disks, &Result<nbd::DiskAddress>::has_value);
  if (remaining == disks.end()) {
    co_return error;
  }
  co_return Error{ErrorCode::busy,
                  fmt::format("disk '{}' was not deleted, and is now in pair {}; try again",
                              names[remaining - disks.begin()], (*remaining)->pair)};
}

HostAdminService::Answer HostAdminService::delete_snapshots(DeleteSnapshotsRequest request,
                                                            Cancellation cancellation) {
  RequestRouter router(pairs_, cancellation);
  const Result<std::vector<std::string>> disk_names = list_snapshot_disks(request.snapshots);
  if (!disk_names) {
    co_return forward_error(disk_names);
  }
  const DiskAddresses disks = co_await router.find_disks(*disk_names);
  const auto groups = group_by_pair(disks, request.snapshots, request.may_be_missing);
  if (!groups) {
    co_return forward_error(groups);
  }
  for (const auto& [pair, snapshots] : *groups) {
    request.snapshots = snapshots;
    Result<HostAdminResponse> response = co_await run_in_pair(pair, request, cancellation);
    if (!response) {
      co_return pair == groups->begin()->first
          ? response
          : add_error_context(
                fmt::format("only the snapshots of the pairs before pair {} are deleted", pair),
                response);
    }
  }
  co_return HostAdminResponse();
}

HostAdminService::Answer HostAdminService::run_in_pair(PairIndex index, HostAdminRequest request,
                                                       Cancellation cancellation) {
  Result<HostAdminResponse> response = co_await run_once(index, request, cancellation);
  if (response || response.error().code != ErrorCode::already_exists ||
      pairs_.list_pairs().size() == 1) {
    co_return response;
  }
  // The search settles such a move, which needs the locks that the request has held.
  RequestRouter router(pairs_, cancellation);
  const DiskAddresses disks = co_await router.find_disks(list_new_disk_names(request));
  if (std::ranges::none_of(disks, [](const Result<nbd::DiskAddress>& disk) {
        return !disk && disk.error().code == ErrorCode::not_found;
      })) {
    co_return response;
  }
  co_return co_await run_once(index, std::move(request), cancellation);
}

HostAdminService::Answer HostAdminService::run_once(PairIndex index, HostAdminRequest request,
                                                    Cancellation cancellation) {
  const bool may_use_cache_only = std::holds_alternative<RepairMetadataRequest>(request) ||
                                  std::holds_alternative<LocateExtentsRequest>(request);
  RequestRouter router(pairs_, cancellation);
  const Result<nbd::PairReference> pair = co_await router.acquire_pair(index, !may_use_cache_only);
  if (!pair) {
    co_return forward_error(pair);
  }
  const bool is_creation = std::holds_alternative<CreateDisksRequest>(request) ||
                           std::holds_alternative<CloneRequest>(request);
  const bool removes_names = std::holds_alternative<DeleteDisksRequest>(request) ||
                             std::holds_alternative<RenameDiskRequest>(request) ||
                             std::holds_alternative<ImportDifferenceRequest>(request);
  auto response = co_await await_callback<Result<HostAdminResponse>>([&](auto done) {
    start_disk_request(*pair, std::move(request), cancellation, std::move(done));
  });
  if (removes_names || (is_creation && !response)) {
    pairs_.get_filter_writer(index).request_rebuild();
  }
  co_return response;
}

void HostAdminService::start_disk_request(const nbd::PairReference& pair, HostAdminRequest request,
                                          const Cancellation& cancellation, ResponseCallback done) {
  DiskManager& disks = *pairs_.get_pair(pair->get_index()).get_disks();
  const uint64_t id = next_request_id_++;
  disk_requests_[id] = {pair, std::move(done)};
  const auto finish = [this, id](auto result) {
    finish_disk_request(id, make_response(std::move(result)));
  };
  // A clean stop has closed the clients' connections, so it does not wait for a scan.
  const Cancellation scan_cancellation{
      [this, cancellation] { return pairs_.is_stopping() || cancellation.is_requested(); },
      cancellation.probe_caller};
  // No disk moves in a cluster with one pair.
  const Cancellation list_cancellation{
      scan_cancellation.is_requested,
      pairs_.list_pairs().size() > 1 ? cancellation.probe_caller : nullptr};
  const auto finish_scan = [this, finish](auto result) {
    if (!result && pairs_.is_stopping() && result.error().code == ErrorCode::timeout) {
      result = make_error(ErrorCode::unavailable, "{} stopped during the request; run it again",
                          context_.node.name);
    }
    finish(std::move(result));
  };
  std::visit(
      Overloaded{
          [&](CreateDisksRequest& create) {
            disks.create_disks(std::move(create.names), create.size, create.policy, finish,
                               cancellation);
          },
          [&](DeleteDisksRequest& remove) {
            disks.delete_disks(std::move(remove.names), finish, cancellation);
          },
          [&](ResizeDiskRequest& resize) {
            disks.resize_disk(std::move(resize.name), resize.size, resize.may_shrink, finish,
                              cancellation);
          },
          [&](RenameDiskRequest& rename) {
            disks.rename_disk(std::move(rename.name), std::move(rename.new_name), finish,
                              cancellation);
          },
          [&](SetDiskPolicyRequest& change) {
            disks.set_policy(std::move(change.name), change.settings, finish, cancellation);
          },
          [&](SetDiskLimitsRequest& request) {
            disks.set_limits(std::move(request.name), request.change, finish, cancellation);
          },
          [&](DescribeDiskRequest& query) {
            disks.describe_disk(std::move(query.name), finish_scan, scan_cancellation);
          },
          [&](ListDisksRequest&) {
            disks.list_disks(
                [finish](Result<std::vector<DiskInfo>> list) {
                  if (list) {
                    std::erase_if(*list, std::mem_fn(&DiskInfo::is_incoming));
                  }
                  finish(std::move(list));
                },
                list_cancellation);
          },
          [&](CheckMetadataRequest&) { disks.check_metadata(finish_scan, scan_cancellation); },
          [&](LocateDataBlocksRequest& locate) {
            disks.locate_data_blocks(std::move(locate.blocks), finish_scan, scan_cancellation);
          },
          [&](RepairMetadataRequest& repair) {
            disks.repair_metadata(std::move(repair.options), finish_scan, scan_cancellation);
          },
          [&](LocateExtentsRequest& locate) {
            disks.locate_extents(std::move(locate.extents), finish);
          },
          [&](CreateSnapshotsRequest& create) {
            disks.create_snapshots(std::move(create), finish, cancellation);
          },
          [&](DeleteSnapshotsRequest& remove) {
            disks.delete_snapshots(std::move(remove), finish, cancellation);
          },
          [&](RollBackRequest& roll_back) {
            disks.roll_back_disks(std::move(roll_back), finish, cancellation);
          },
          [&](CloneRequest& clone) {
            disks.clone_snapshot(std::move(clone), finish, cancellation);
          },
          [&](ImportDifferenceRequest& import) {
            disks.import_difference(std::move(import), finish, cancellation);
          },
          [&](ListSnapshotsRequest& list) {
            disks.list_snapshots(std::move(list), finish_scan, scan_cancellation);
          },
          [&](ListDiskUsageRequest& list) {
            disks.list_disk_usage(std::move(list), finish_scan, list_cancellation);
          },
          [](FindDiskPairRequest&) {},
          [](MoveDiskRequest&) {},
          [](MoveProgressRequest&) {},
          [](HostReadinessRequest&) {},
          [](HostEventsRequest&) {},
          [](HostStatisticsRequest&) {},
          [](ReleaseDiskRequest&) {},
      },
      request);
}

void HostAdminService::finish_disk_request(uint64_t id, Result<HostAdminResponse> response) {
  disk_requests_.extract(id).mapped().done(std::move(response));
}

}  // namespace fencevol
