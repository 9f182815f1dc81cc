#include "simulation/random_operator/step_faults.h"

#include "host/host_admin.h"

namespace fencevol {
namespace {

constexpr Duration operation_timeout = 5s;
constexpr Duration recovery_timeout = 30s;
constexpr size_t max_active_count = 2;

}  // namespace

StepFaults::StepFaults(SimulatedCluster& cluster, Workload& workload, const FaultPlan& plan)
    : cluster_(cluster),
      plan_(plan),
      context_(cluster, workload),
      host_faults_{pause_node,
                   pause_node,
                   stall_target_links,
                   stall_target_links,
                   kill_node,
                   kill_node,
                   cut_node_power,
                   reset_connections,
                   slow_down_links,
                   slow_down_disk,
                   reset_host_sessions_repeatedly},
      timer_(cluster.get_controller_loop().create_timer([this] {
        operation_host_ = nullptr;
        tasks_.spawn(run_fault(*faulty_host_));
      })) {
  // Each run uses a random subset, so that some runs repeat a few kinds of fault many times.
  const Fault kept = context_.random.draw_element(host_faults_);
  std::erase_if(host_faults_,
                [&](Fault fault) { return fault != kept && context_.random.draw_chance(0.4); });
  cluster.get_network().add_output_observer(
      [this](const OutputBatch& batch) { record_step(batch); });
}

Task<> StepFaults::stop_faults() {
  is_enabled_ = false;
  while (operation_host_ != nullptr || is_active()) {
    co_await cluster_.sleep(100ms);
  }
}

void StepFaults::start_operation(size_t host, std::optional<size_t> lock_holder) {
  Random& random = context_.random;
  if (is_enabled_ && operation_host_ == nullptr && active_count_ < max_active_count &&
      random.draw_chance(plan_.probability)) {
    operation_host_ = &cluster_.get_node(Role::host, host);
    const bool hits_holder = lock_holder && random.draw_chance(0.7);
    faulty_host_ = &cluster_.get_node(Role::host, hits_holder ? *lock_holder : host);
    remaining_step_count_ = random.draw_between(
        1, hits_holder ? random.draw_one_of({4, 40}) : random.draw_one_of({10, 40, 160}));
  }
}

bool StepFaults::is_overdue(Duration start_time) const {
  return !is_active() && cluster_.get_time() > std::max(start_time + operation_timeout,
                                                        last_end_time_ + recovery_timeout);
}

void StepFaults::record_step(const OutputBatch& batch) {
  if (remaining_step_count_ != 0 && (&batch.source == &operation_host_->machine ||
                                     &batch.destination == &operation_host_->machine)) {
    --remaining_step_count_;
    if (remaining_step_count_ == 0) {
      timer_->start(0ns);
    }
  }
}

Task<> StepFaults::run_fault(ClusterNode& host) {
  Random& random = context_.random;
  ++active_count_;
  const uint64_t percentile = random.draw_index(100);
  if (percentile < 30 && plan_.has_overrides) {
    co_await force_target();
  } else if (percentile < 10 && plan_.has_spares) {
    co_await replace_target_by_spare();
  } else if (percentile >= 90) {
    co_await restart_host_cleanly(host);
  } else {
    const Role role =
        random.draw_one_of({Role::host, Role::host, Role::target, Role::target, Role::monitor});
    context_.next_node =
        random.draw_chance(0.6) ? &host : random.draw_element(cluster_.get_nodes(role));
    co_await random.draw_element(host_faults_)(context_);
  }
  --active_count_;
  last_end_time_ = cluster_.get_time();
}

Task<> StepFaults::restart_host_cleanly(ClusterNode& host) {
  if (context_.claim_node(Role::host, host.index) == nullptr) {
    co_return;
  }
  context_.record_fault("clean_restart", host.get_name());
  context_.record_disruption(host, recovery_timeout);
  cluster_.request_stop(host);
  ++stop_count_;
  for (Duration start_time = cluster_.get_time(); host.is_running();) {
    co_await cluster_.sleep(10ms);
    if (active_count_ > stop_count_) {
      start_time = cluster_.get_time();
    } else if (cluster_.get_time() > start_time + recovery_timeout) {
      cluster_.report_violation({"deadline", host.get_name() + " has not finished its clean stop"});
    }
  }
  --stop_count_;
  co_await context_.sleep_until_burst(context_.random.draw_duration(1ms, 1s));
  context_.release_node(host);
}

Task<> StepFaults::replace_target_by_spare() {
  if (ClusterNode* target = context_.claim_node(Role::target)) {
    context_.record_fault("outage_beyond_spare_delay", target->get_name());
    target->machine.cut_power();
    co_await context_.sleep_until_burst(cluster_.get_config().monitors[0].settings.spare_delay +
                                        4s);
    context_.release_node(*target);
  }
}

// The model has one outage at a time, so no earlier override may be unverified.
Task<> StepFaults::force_target() {
  if (!context_.is_operator_busy && co_await wait_until_pairs_are_healthy(cluster_, 1s)) {
    const size_t pair = context_.random.draw_index(cluster_.count_pairs());
    co_await force_target_of_pair(context_, cluster_.get_pair(pair));
  }
}

Task<Status> wait_until_pairs_are_healthy(SimulatedCluster& cluster, Duration timeout) {
  const Duration deadline = cluster.get_time() + timeout;
  for (size_t pair = 0; pair < cluster.count_pairs();) {
    // A host joins a pair at its first request for it, and leaves one that it does not use.
    for (const NodeConfig& host : cluster.get_config().hosts) {
      std::ignore = co_await call_host(cluster.get_controller_loop(), host.address,
                                       ListDisksRequest{}, 1s, static_cast<PairIndex>(pair));
    }
    if (const Status status = co_await cluster.get_pair(pair).wait_until_healthy(1s)) {
      ++pair;
    } else if (cluster.get_time() > deadline) {
      co_return add_error_context(fmt::format("pair {}", pair), status);
    }
  }
  co_return Status{};
}

}  // namespace fencevol
