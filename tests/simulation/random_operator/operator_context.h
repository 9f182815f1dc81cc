// What the tasks of the random operator share: the model, the deadlines and the faults.
#pragma once

#include "host/host_admin.h"
#include "simulation/random_operator/image.h"
#include "simulation/random_operator/step_faults.h"

namespace fencevol {

class OperatorContext {
 public:
  // The run fails if this object outlives its deadline.
  class Deadline {
   public:
    Deadline(OperatorContext& context, std::string description);
    Deadline(const Deadline&) = delete;
    Deadline& operator=(const Deadline&) = delete;
    ~Deadline() { context_.pending_operations_.erase(position_); }

   private:
    OperatorContext& context_;
    std::list<std::pair<Duration, std::string>>::iterator position_;
  };

  template <class Request>
  struct Answer {
    Result<typename Request::Response> result;
    bool is_repeated = false;  // An earlier attempt may have taken effect.
  };

  OperatorContext(SimulatedCluster& cluster, const FaultPlan& plan);

  size_t get_pair_count() { return cluster.count_pairs(); }
  size_t draw_host() { return workload.draw_host(); }
  PairIndex draw_pair() { return static_cast<PairIndex>(random.draw_index(get_pair_count())); }
  std::string make_name(std::string_view prefix) {
    return fmt::format("{}{}", prefix, ++last_number);
  }

  // Whether `host` has crashed, stopped or been fenced in any pair since `start_time`.
  bool is_host_disturbed(size_t host, Duration start_time);
  // What a client other than the writer can read, or a snapshot can have, since `watch` started at
  // the image's `loss_count`.
  const SnapshotModel& select_model(const Image& image, const ImageContent& watch,
                                    uint64_t loss_count);
  void add_image(const ImagePointer& image);
  // Also removes the snapshots of a disk.
  void remove_image(Image& image);
  // Does nothing unless `image` is modelled.
  void report_violation(const Image& image, const std::string& promise, const std::string& message);
  size_t count_rollbacks();

  // One attempt, at whose steps a fault may start.
  template <class Request>
  Task<Result<typename Request::Response>> send_request(size_t host, Request request,
                                                        std::optional<PairIndex> pair = {}) {
    faults.start_operation(host, find_waiting_host());
    const Duration timeout = faults.is_active() && random.draw_chance(0.3) ? 300ms : admin_timeout;
    return call_host(cluster.get_controller_loop(), cluster.get_config().hosts[host].address,
                     std::move(request), timeout, pair);
  }

  // Repeats `request` on other hosts while its outcome is unknown, and a few times after a refusal.
  template <class Request>
  Task<Answer<Request>> run_command(std::string description, Request request,
                                    std::optional<PairIndex> pair = {}) {
    const Deadline deadline(*this, description);
    Answer<Request> answer;
    for (size_t refusal_count = 0, host = draw_host();; co_await cluster.sleep(retry_interval)) {
      log_command(description, host, "sent");
      answer.result = co_await send_request(host, request, pair);
      log_command(description, host, answer.result ? "success" : answer.result.error().message);
      if constexpr (std::is_same_v<Request, CreateSnapshotsRequest>) {
        if (answer.result && !answer.result->open_hosts.empty()) {
          host = find_host(answer.result->open_hosts.front());
          answer.result = make_error(ErrorCode::busy, "the disk is open on another host");
        }
      }
      if (!answer.result && has_unknown_outcome(answer.result.error())) {
        answer.is_repeated = true;
        host = draw_host();
      } else if (answer.result || answer.result.error().code != ErrorCode::busy ||
                 ++refusal_count == max_refusal_count) {
        co_return answer;
      }
    }
  }

  static bool has_unknown_outcome(const Error& error);

  SimulatedCluster& cluster;
  Random& random = cluster.get_random();
  Workload workload{cluster, false};  // It starts no client, and only times the bursts.
  StepFaults faults;
  std::vector<ImagePointer> images;
  std::vector<std::string> deleted_names;  // Since the last rollback.
  uint32_t last_number = 0;                // Of names and of written values.
  uint64_t base_offset =
      0;  // Of the modelled range in each disk. All other offsets and sizes exclude it.
  bool has_exited_openers = false;
  // Until then, only snapshots are deleted, so that a rollback leaves the disks in the model.
  Duration merge_phase_end_time{};
  bool is_stopping = false;

 private:
  static constexpr Duration retry_interval = 20ms;
  static constexpr size_t max_refusal_count = 3;

  static void log_command(const std::string& description, size_t host, const std::string& state);
  size_t find_host(const std::string& name);
  // Returns the host of a VM that has a request in flight.
  std::optional<size_t> find_waiting_host() const;
  Task<> check_deadlines();
  Task<> start_outage();
  void apply_rollbacks();

  std::list<std::pair<Duration, std::string>> pending_operations_;  // Oldest first.
  Duration outage_start_time_{};
  size_t applied_rollback_count_ = 0;
  TaskScope tasks_;
};

}  // namespace fencevol
