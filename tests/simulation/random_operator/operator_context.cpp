#include "simulation/random_operator/operator_context.h"

#include "base/counters.h"
#include "base/log.h"

namespace fencevol {

OperatorContext::Deadline::Deadline(OperatorContext& context, std::string description)
    : context_(context),
      position_(context.pending_operations_.emplace(
          context.pending_operations_.end(), context.cluster.get_time(), std::move(description))) {}

OperatorContext::OperatorContext(SimulatedCluster& cluster, const FaultPlan& plan)
    : cluster(cluster), faults(cluster, workload, plan) {
  faults.get_context().run_during_outage = [this] { return start_outage(); };
  faults.get_context().max_resync_write_count = 400;
  // It runs after the membership observers, and so before any host learns of a rollback.
  cluster.get_network().add_output_observer([this](const OutputBatch&) { apply_rollbacks(); });
  tasks_.spawn(check_deadlines());
}

bool OperatorContext::is_host_disturbed(size_t host, Duration start_time) {
  const ClusterNode& node = cluster.get_node(Role::host, host);
  bool is_disturbed =
      !node.is_running() || node.is_stop_requested || node.process_start_time >= start_time;
  for (size_t pair = 0; pair < get_pair_count(); ++pair) {
    for (const EpochRecord& epoch : cluster.get_pair(pair).get_history().epochs) {
      is_disturbed |= epoch.host == host && epoch.is_fenced && epoch.end_time >= start_time;
    }
  }
  return is_disturbed;
}

const SnapshotModel& OperatorContext::select_model(const Image& image, const ImageContent& watch,
                                                   uint64_t loss_count) {
  const bool may_have_lost_writes =
      image.loss_count != loss_count ||
      (image.writer && is_host_disturbed(image.writer->host, image.writer->start_time));
  return may_have_lost_writes ? watch.saved : watch.current;
}

void OperatorContext::add_image(const ImagePointer& image) {
  image->last_change_time = cluster.get_time();
  images.push_back(image);
}

void OperatorContext::remove_image(Image& image) {
  image.is_modelled = false;
  for (const ImagePointer& other : images) {
    other->is_modelled = other->is_modelled && !other->name.starts_with(image.name + '@');
  }
  std::erase_if(images, [](const ImagePointer& other) { return !other->is_modelled; });
}

void OperatorContext::report_violation(const Image& image, const std::string& promise,
                                       const std::string& message) {
  if (image.is_modelled) {
    cluster.report_violation({promise, fmt::format("{}: {}", image.name, message)});
  }
}

size_t OperatorContext::count_rollbacks() {
  size_t count = 0;
  for (size_t pair = 0; pair < get_pair_count(); ++pair) {
    count += cluster.get_pair(pair).get_history().rollbacks.size();
  }
  return count;
}

bool OperatorContext::has_unknown_outcome(const Error& error) {
  constexpr std::array codes{ErrorCode::timeout,
                             ErrorCode::connection_refused,
                             ErrorCode::connection_closed,
                             ErrorCode::unavailable,
                             ErrorCode::stale,
                             ErrorCode::outdated};
  return std::ranges::count(codes, error.code) != 0;
}

void OperatorContext::log_command(const std::string& description, size_t host,
                                  const std::string& state) {
  log_info("operator: {} on host-{}: {}", description, host, state);
}

size_t OperatorContext::find_host(const std::string& name) {
  const std::vector<NodeConfig>& hosts = cluster.get_config().hosts;
  return std::ranges::find(hosts, name, &NodeConfig::name) - hosts.begin();
}

std::optional<size_t> OperatorContext::find_waiting_host() const {
  for (const ImagePointer& image : images) {
    if (image->writer && image->running_request_count != 0) {
      return image->writer->host;
    }
  }
  return std::nullopt;
}

Task<> OperatorContext::check_deadlines() {
  while (true) {
    co_await cluster.sleep(200ms);
    if (!pending_operations_.empty() && faults.is_overdue(pending_operations_.front().first)) {
      const auto& [start_time, description] = pending_operations_.front();
      cluster.report_violation({"deadline", fmt::format("{} has waited since {}", description,
                                                        format_time(start_time))});
    }
  }
}

Task<> OperatorContext::start_outage() {
  outage_start_time_ = cluster.get_time();
  for (const ImagePointer& image : images) {
    image->outage_watch = image->watch_content();
  }
  merge_phase_end_time = cluster.get_time() + random.draw_one_of<Duration>({0s, 9s});
  co_await cluster.sleep(random.draw_duration(0s, 4s));
}

// The model does not know the pair of each image, so it applies a rollback to all of them.
void OperatorContext::apply_rollbacks() {
  if (std::exchange(applied_rollback_count_, count_rollbacks()) == applied_rollback_count_) {
    return;
  }
  deleted_names.clear();
  for (size_t pair = 0; pair < get_pair_count(); ++pair) {
    for (const RollbackRecord& rollback : cluster.get_pair(pair).get_history().rollbacks) {
      if (rollback.time == cluster.get_time()) {
        outage_start_time_ = std::min(outage_start_time_, rollback.copy_time);
      }
    }
  }
  for (const ImagePointer& image : std::vector(images)) {
    if (image->running_change_count != 0 || image->last_change_time >= outage_start_time_) {
      increment_counter<"operator.image_unknown_after_rollback">();
      remove_image(*image);
    } else {
      increment_counter<"operator.image_checked_after_rollback">();
      image->roll_back_to(*image->outage_watch);
    }
  }
}

}  // namespace fencevol
