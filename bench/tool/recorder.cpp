#include "bench/tool/recorder.h"

#include <unistd.h>

#include "bench/tool/report.h"

namespace fencevol::bench {

Recorder::Recorder(Fleet& fleet, const LocalCluster* cluster, Duration interval)
    : fleet_(fleet),
      cluster_(cluster),
      interval_(interval),
      start_time_(fleet.get_time()),
      interval_start_time_(start_time_),
      sampler_([this] { run_sampler(); }) {}

Recorder::~Recorder() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  stop_condition_.notify_all();
  sampler_.join();
}

void Recorder::run_sampler() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const Duration remaining = interval_start_time_ + interval_ - fleet_.get_time();
    if (phase_ && remaining <= 0s) {
      record_interval();
    } else {
      stop_condition_.wait_for(lock, phase_ ? remaining : interval_);
    }
  }
}

void Recorder::record_interval() {
  const Statistics statistics = fleet_.take_statistics();
  const TimePoint now = fleet_.get_time();
  const Duration length = now - std::exchange(interval_start_time_, now);
  phase_->length += length;
  phase_->statistics.merge_from(statistics);
  timeline_.push_back(describe_interval(phase_->name, now - start_time_, length, statistics));
  if (length >= interval_ / 2) {
    print_progress(timeline_.back());
  }
}

void Recorder::begin_phase(std::string name, bool is_reported) {
  if (phase_) {
    end_phase();
  }
  UsageByProcess usage = read_usage();
  const std::lock_guard lock(mutex_);
  phase_ = {.name = std::move(name), .is_reported = is_reported};
  usage_at_phase_start_ = std::move(usage);
}

Phase Recorder::end_phase() {
  const std::lock_guard lock(mutex_);
  record_interval();
  Phase phase = *std::exchange(phase_, std::nullopt);
  for (const auto& [process, usage] : read_usage()) {
    RoleUsage& total = phase.usage[process.first];
    total.cpu_cores += to_seconds(usage.cpu_time - usage_at_phase_start_[process].cpu_time) /
                       to_seconds(phase.length);
    total.max_resident_bytes = std::max(total.max_resident_bytes, usage.resident_bytes);
  }
  if (phase.is_reported) {
    reported_phases_.push_back(phase);
  }
  return phase;
}

void Recorder::drain_load() {
  const TimePoint stop_time = fleet_.get_time();
  fleet_.stop_load();
  const std::lock_guard lock(mutex_);
  phase_->drain_length = fleet_.get_time() - stop_time;
}

std::vector<Phase> Recorder::get_reported_phases() {
  if (phase_) {
    end_phase();
  }
  return reported_phases_;
}

Json Recorder::get_timeline() {
  const std::lock_guard lock(mutex_);
  return timeline_;
}

Recorder::UsageByProcess Recorder::read_usage() const {
  UsageByProcess usage;
  const auto add_process = [&usage](const std::string& role, std::optional<pid_t> pid) {
    if (const auto process_usage = pid ? read_process_usage(*pid) : std::nullopt) {
      usage[{role, *pid}] = *process_usage;
    }
  };
  add_process("generator", getpid());
  if (cluster_ != nullptr) {
    for (const char* role : {"host", "target", "monitor"}) {
      for (const std::string& node_name : cluster_->list_nodes(role)) {
        add_process(role, cluster_->find_pid(node_name));
      }
    }
  }
  return usage;
}

}  // namespace fencevol::bench
