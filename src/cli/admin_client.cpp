#include "cli/admin_client.h"

namespace fencevol {
namespace {

constexpr Duration ready_host_timeout = 5s;
constexpr Duration probe_retry_interval = 200ms;
// A silent host delays the probe of the next one by this time.
constexpr Duration probe_start_interval = 20ms;

struct ReadyHost {
  const NodeConfig* host = nullptr;
  bool reaches_all_shards = false;
};

Task<Result<ReadyHost>> wait_for_host(EventLoop& loop, const NodeConfig& host, TimePoint start_time,
                                      TimePoint deadline) {
  co_await sleep_for(loop, start_time - loop.get_time());
  while (true) {
    const Result<HostReadiness> readiness =
        co_await call_host(loop, host.address, HostReadinessRequest{}, query_timeout);
    if (readiness && readiness->is_ready) {
      co_return ReadyHost{&host, readiness->unreachable_shards.empty()};
    }
    const Error error =
        readiness ? Error{ErrorCode::unavailable, readiness->waiting_reason} : readiness.error();
    if (loop.get_time() >= deadline || error.code == ErrorCode::unauthenticated) {
      co_return make_error(error.code, "no host is ready; {}: {}", host.name, error.message);
    }
    co_await sleep_for(loop, probe_retry_interval);
  }
}

}  // namespace

Status run_admin_command(const ClusterConfig& cluster,
                         Function<Task<Status>(AdminContext)> command) {
  const auto runtime = create_system_runtime({.key_file = cluster.key_file});
  if (!runtime) {
    // ErrorCode::not_found for the key file would tell a program that its disk does not exist.
    const Error& error = runtime.error();
    return make_error(error.code == ErrorCode::not_found ? ErrorCode::invalid_argument : error.code,
                      "{}", error.message);
  }
  return (*runtime)->run_task(command({(*runtime)->get_main_loop(), cluster}));
}

Task<Result<SpareState>> fetch_spare_state(EventLoop& loop, std::string address) {
  return call_remote<SpareState>(loop, Endpoint{std::move(address), spare_channel}, GetSpareState{},
                                 query_timeout);
}

Task<Result<ClusterStatus>> wait_for_quorum(AdminContext context, Duration timeout) {
  const TimePoint deadline = context.loop.get_time() + timeout;
  while (true) {
    Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
    if ((status && status->has_quorum) || context.loop.get_time() >= deadline) {
      co_return status;
    }
    co_await sleep_for(context.loop, probe_retry_interval);
  }
}

Task<Result<std::vector<Event>>> fetch_node_events(EventLoop& loop, NodeRole role,
                                                   std::string address) {
  if (role == NodeRole::host) {
    co_return co_await call_host(loop, address, HostEventsRequest{}, query_timeout);
  }
  if (role == NodeRole::spare) {
    co_return (co_await fetch_spare_state(loop, address)).map(&SpareState::events);
  }
  if (role == NodeRole::target) {
    const auto response = co_await call_target(loop, address, TargetEventsRequest{}, query_timeout);
    co_return response.map(&TargetEventsResponse::events);
  }
  co_return co_await call_monitor<std::vector<Event>>(loop, address, GetMonitorEvents{},
                                                      query_timeout);
}

Task<std::vector<Result<HostStatistics>>> fetch_host_statistics(AdminContext context) {
  return call_each_node<HostStatistics>(context.cluster.hosts, [context](const NodeConfig& host) {
    return call_host(context.loop, host.address, HostStatisticsRequest{}, query_timeout);
  });
}

Task<Result<const NodeConfig*>> find_ready_host(AdminContext context, size_t first_index) {
  const std::vector<NodeConfig>& hosts = context.cluster.hosts;
  Result<ReadyHost> best =
      make_error(ErrorCode::invalid_argument, "the configuration lists no hosts");
  size_t pending_count = hosts.size();
  Condition answered;
  bool is_search_over = false;
  const std::unique_ptr<Timer> fallback_timer = context.loop.create_timer([&] {
    is_search_over = true;
    answered.notify_all();
  });
  TaskScope probes;
  const TimePoint now = context.loop.get_time();
  for (size_t index = 0; index < hosts.size(); ++index) {
    const TimePoint start_time = now + static_cast<int64_t>(index) * probe_start_interval;
    const NodeConfig& host = hosts[(first_index + index) % hosts.size()];
    probes.spawn(wait_for_host(context.loop, host, start_time, now + ready_host_timeout),
                 [&](Result<ReadyHost> result) {
                   is_search_over |= result && result->reaches_all_shards;
                   if (result) {
                     fallback_timer->start_unless_pending(query_timeout);
                   }
                   // A host that answers explains more than one that is down.
                   if (best ? result && result->reaches_all_shards
                            : result || best.error().code != ErrorCode::unavailable) {
                     best = std::move(result);
                   }
                   --pending_count;
                   answered.notify_all();
                 });
  }
  while (!is_search_over && pending_count != 0) {
    co_await answered.wait();
  }
  co_return best.map([](const ReadyHost& ready) { return ready.host; });
}

}  // namespace fencevol
