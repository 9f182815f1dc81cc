#include "host/pairs/pair_table.h"

#include "base/checksum.h"
#include "host/pairs/host_budget.h"
#include "host/pairs/request_router.h"

namespace fencevol {
namespace {

constexpr Duration maintenance_interval = 100ms;
constexpr Duration idle_timeout = 60s;
// Disk ids are unique only within a pair, so the merged table has the pair in the keys' high bits.
constexpr int pair_key_shift = 56;

void merge_traffic(TrafficTable& sum, const TrafficTable& part, PairIndex pair) {
  for (size_t kind = 0; kind < sum.total.size(); ++kind) {
    RequestStatistics& total = sum.total[kind];
    const RequestStatistics& added = part.total[kind];
    total.count += added.count;
    total.error_count += added.error_count;
    total.bytes += added.bytes;
    total.total_latency += added.total_latency;
    std::ranges::transform(total.latency_counts, added.latency_counts, total.latency_counts.begin(),
                           std::plus());
  }
  for (const auto& [disk_id, disk] : part.disks) {
    sum.disks[uint64_t{to_integer(pair)} << pair_key_shift | disk_id] = disk;
  }
}

}  // namespace

PairTable::PairTable(const NodeContext& context, Callback<PairIndex> on_epoch_end)
    : context_(context),
      on_epoch_end_(std::move(on_epoch_end)),
      heartbeat_loop_(context.runtime.create_loop("heartbeat")),
      multiplexers_(heartbeat_loop_, context.node.settings.heartbeat_interval,
                    context.loop.get_random()),
      name_lookup_(context.loop, context.cluster.cluster_id, context.node.settings.lease_timeout,
                   [this] { return get_lookup_scope(); }),
      maintenance_timer_(context.loop.create_timer([this] { run_maintenance(); })) {}

Status PairTable::start_serving(MarkerReader read_markers, RegionReader read_region,
                                EmulatorScanner scan_emulators) {
  auto server =
      nbd::Server::start_server(add_pair_context(), {}, read_markers, read_region, scan_emulators);
  if (!server) {
    return forward_error(server);
  }
  server_ = std::move(*server);
  server_->get_router().set_candidate_finder([this](std::vector<std::string> names) {
    return name_lookup_.find_candidates(std::move(names));
  });
  add_pair_client(server_->get_router().get_pair(PairIndex{}));
  maintenance_timer_->start(maintenance_interval);
  return {};
}

const NodeContext& PairTable::add_pair_context() {
  const auto index = static_cast<PairIndex>(pairs_.size());
  return pair_contexts_.emplace_back(std::make_unique<PairContext>(context_, index))->get_context();
}

Status PairTable::add_pairs(uint32_t pair_count) {
  while (pairs_.size() < std::min(pair_count, max_pair_count)) {
    const Result<nbd::PairServer*> server = server_->add_pair(add_pair_context());
    if (!server) {
      return forward_error(server);
    }
    add_pair_client(**server);
  }
  return {};
}

void PairTable::add_pair_client(nbd::PairServer& server) {
  PairClient::Delegate& delegate = *this;
  pairs_.push_back(
      std::make_unique<PairClient>(pair_contexts_.back()->get_context(), server, delegate));
  filter_writers_.emplace_back(pair_contexts_.back()->get_context(), *pairs_.back(),
                               [this, index = server.get_index()](nbd::DiskList disks) {
                                 return rename_restored_duplicates(*this, index, std::move(disks));
                               });
  // Pair 0 reports the other pairs.
  if (!is_stopping_ && (pairs_.size() == 1 || server.is_in_use() || server.is_reopening_disks() ||
                        pairs_.back()->is_draining())) {
    pairs_.back()->join_pair();
  }
  if (!is_stopping_ && pairs_.size() == 2) {
    tasks_.spawn(join_former_pairs());
  }
}

Task<> PairTable::join_former_pairs() {
  server_->get_router().set_former_pairs(std::nullopt);
  const std::vector<PairIndex> former_pairs =
      co_await name_lookup_.find_pairs_of_host(context_.node.name);
  server_->get_router().set_former_pairs(former_pairs);
  for (const PairIndex index : former_pairs) {
    while (to_integer(index) >= pairs_.size()) {
      co_await sleep_for(context_.loop, maintenance_interval);
    }
    get_pair(index).join_pair();
  }
}

std::optional<TimePoint> PairTable::add_reported_pairs() {
  ReportedPairs reported;
  for (const auto& pair : pairs_) {
    if (HostMember* member = pair->get_member()) {
      const ReportedPairs known = member->get_reported_pairs();
      reported.pair_count = std::max(reported.pair_count, known.pair_count);
      reported.confirmation_time = std::max(reported.confirmation_time, known.confirmation_time);
    }
  }
  if (const Status status = add_pairs(reported.pair_count); !status) {
    context_.runtime.exit_with_error(status.error());
    return std::nullopt;
  }
  return reported.confirmation_time;
}

void PairTable::request_pair_count() {
  const auto pair = std::ranges::find_if(pairs_, &PairClient::get_disks);
  if (pair != pairs_.end()) {
    (*pair)->get_member()->request_heartbeat();
  }
}

PairClient& PairTable::get_home_pair() const {
  const std::string& name = context_.node.name;
  return *pairs_[compute_crc32c(Bytes(name.begin(), name.end())) % pairs_.size()];
}

void PairTable::run_maintenance() {
  maintenance_timer_->start(maintenance_interval);
  add_reported_pairs();
  if (pairs_.size() == 1) {
    return;
  }
  get_home_pair().join_pair();
  for (const auto& pair : pairs_) {
    if (HostMember* member = pair->get_member()) {
      for (const PairIndex index : member->get_reported_pairs().pairs_awaiting_hosts) {
        if (to_integer(index) < pairs_.size()) {
          get_pair(index).join_pair();
        }
      }
    }
    get_filter_writer(pair->get_index()).run_maintenance();
    pair->leave_if_idle(idle_timeout);
  }
  divide_host_budget(context_.node.settings.host, server_->get_limits(), pairs_);
}

const View* PairTable::find_current_view() const {
  const View* view = nullptr;
  for (const auto& pair : pairs_) {
    if (const Volume* volume = pair->get_volume()) {
      view = &volume->get_view();
      if (volume->is_lease_held()) {
        break;
      }
    }
  }
  return view;
}

// The monitors may have moved since the process read its configuration.
HostMemberOptions PairTable::get_member_options() {
  const View* view = find_current_view();
  return {&heartbeat_loop_, view != nullptr ? view->monitors : std::vector<MonitorEntry>(),
          &multiplexers_};
}

Task<Result<bool>> PairTable::claim_names(PairIndex pair, NameClaim claim,
                                          Cancellation cancellation) {
  RequestRouter router(*this, std::move(cancellation));
  co_return co_await router.claim_names(pair, std::move(claim));
}

NameLookupClient::Scope PairTable::get_lookup_scope() const {
  NameLookupClient::Scope scope{.pair_count = static_cast<uint32_t>(pairs_.size())};
  const View* view = find_current_view();
  const size_t count = view != nullptr ? view->monitors.size() : context_.cluster.monitors.size();
  for (size_t index = 0; index < count; ++index) {
    scope.monitor_addresses.push_back(view != nullptr ? view->monitors.at(index).address
                                                      : context_.cluster.monitors[index].address);
  }
  return scope;
}

bool PairTable::on_fence() {
  if (is_stop_prolonged_) {
    // The end of the epoch would also make those clients stale that have lost nothing.
    server_->abandon_shutdown();
    context_.runtime.exit_with_error(
        {ErrorCode::stale, "the clean stop is abandoned, because the host is fenced"});
  }
  return !is_stop_prolonged_;
}

Task<Status> PairTable::shut_down() {
  is_stopping_ = true;
  maintenance_timer_->cancel();
  tasks_.cancel_all();
  server_->shut_down([] {});
  std::vector<Task<Status>> tasks;
  tasks.reserve(pairs_.size());
  for (const auto& pair : pairs_) {
    get_filter_writer(pair->get_index()).cancel_rebuild();
    if (DiskManager* disks = pair->get_disks()) {
      disks->cancel_cleanups();
    }
    tasks.push_back(pair->shut_down(/*may_skip_leave=*/pairs_.size() > 1));
  }
  co_return co_await run_concurrently(std::move(tasks));
}

void PairTable::close_volumes() {
  for (const auto& pair : pairs_) {
    pair->close_volume();
  }
}

// A host is ready if it can serve some pair, is not held, and has reopened its clients' disks.
HostReadiness PairTable::get_readiness(std::optional<PairIndex> pair) const {
  HostReadiness readiness = (pair ? get_pair(*pair) : get_home_pair()).get_readiness();
  if (!pair && pairs_.size() > 1) {
    uint64_t stale_client_count = 0;
    bool is_blocked = false;
    for (const auto& client : pairs_) {
      HostReadiness part = client->get_readiness();
      stale_client_count += part.stale_client_count;
      if (part.is_held || (!part.is_ready && client->is_reopening_disks())) {
        is_blocked = true;
        readiness = std::move(part);
      } else if (part.is_ready && !readiness.is_ready && !is_blocked) {
        readiness = std::move(part);
      }
    }
    readiness.stale_client_count = stale_client_count;
  }
  readiness.connection_count = server_->get_connection_count();
  return readiness;
}

HostStatistics PairTable::get_statistics(std::optional<PairIndex> pair) const {
  const PairClient& first = pair ? get_pair(*pair) : get_home_pair();
  HostStatistics statistics{context_.loop.get_time() - start_time_, get_readiness(pair)};
  if (const Volume* volume = first.get_volume()) {
    statistics.report = volume->get_report();
  }
  if (pair) {
    statistics.traffic = first.get_server().get_traffic();
    statistics.attachments = first.get_server().get_attachments().list_attachments();
    return statistics;
  }
  for (const auto& client : pairs_) {
    merge_traffic(statistics.traffic, client->get_server().get_traffic(), client->get_index());
    std::ranges::move(client->get_server().get_attachments().list_attachments(),
                      std::back_inserter(statistics.attachments));
    if (client.get() != &first && client->get_volume() != nullptr) {
      const HostReport report = client->get_volume()->get_report();
      statistics.report.lock_count += report.lock_count;
      statistics.report.dirty_bytes += report.dirty_bytes;
      statistics.report.cached_bytes += report.cached_bytes;
    }
  }
  return statistics;
}

}  // namespace fencevol
