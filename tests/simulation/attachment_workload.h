// One VM with two attached disks. It migrates, is saved and restored, and is started again on any
// host, while its former instances keep sending requests. It never flushes for a migration.
//
//   P7   an instance reads the last write that was acknowledged to it or to its predecessors
//   P1   a new instance reads at least the last flushed write
//   I6   once an instance owns the disks, every request of an earlier one fails
//   I6   an instance may resume after a fence of its host, but not after a revocation
//
// It records the first error of each running instance for check_attachment_errors().
#pragma once

#include "protocol/attachment_wire.h"
#include "simulation/workload.h"

namespace fencevol {

class AttachmentWorkload {
 public:
  // The VM is mostly idle, and takes part in the bursts of `workload`.
  AttachmentWorkload(SimulatedCluster& cluster, Workload& workload)
      : cluster_(cluster), random_(cluster.get_random()), workload_(workload) {}

  Task<Status> start_vm();
  // Requires a healthy cluster. Checks that a new instance can read the disks, and frees them.
  Task<Status> stop_vm();

 private:
  static constexpr size_t disk_count = 2;

  // The values that a disk's counter may have. Each write has a greater value than all earlier
  // ones.
  struct ValueRange {
    uint64_t min = 0;
    uint64_t max = 0;
  };

  // Owned by an instance's process.
  struct Connections {
    explicit Connections(EventLoop& loop);

    std::deque<NbdClient> clients;  // One for each disk, and then the one for commands.
  };

  // Shared by the copies of an Instance.
  struct InstanceHistory {
    TokenRecord record;
    std::array<Duration, disk_count> success_times{};  // The start of the last successful request.
    std::array<std::optional<size_t>, disk_count> unsaved_period_indexes;
    bool expects_errors = false;  // It has failed or is retired.
  };

  struct Instance {
    SimulatedProcess* process = nullptr;
    Connections* connections = nullptr;  // Valid while the process is alive.
    size_t host = 0;
    Duration attach_time{};  // Of the command's reply.
    std::string socket_path;
    ClientToken token{};
    std::array<ValueRange, disk_count> values;
    std::shared_ptr<InstanceHistory> history = std::make_shared<InstanceHistory>();
  };

  Task<> run_vm();
  Task<> start_instance(AttachMode mode);
  // These return false if `instance_` can no longer be used.
  Task<bool> use_disks();
  Task<bool> check_disks();
  Task<bool> migrate_vm();
  Task<bool> restore_vm();
  void retire_instance();
  // Whether an epoch of the instance's host has ended by a fence between its attach and `time`.
  bool was_fenced(const Instance& instance, Duration time) const;
  // Requires that a newer instance has become the owner.
  Task<> check_former_instances();
  // For a successful request that was sent at `start_time`.
  void check_host_epochs(const Instance& instance, Duration start_time);
  // Records the reply to a request or open that was sent at `start_time`.
  void record_reply(const Instance& instance, size_t disk, Duration start_time, Outcome outcome,
                    bool is_commit);
  void record_error(const Instance& instance, Duration success_time, std::string_view description);

  Task<std::optional<Instance>> attach_instance(AttachMode mode, ClientToken predecessor = {});
  Task<bool> detach_instance(Instance instance, DetachReason reason = DetachReason::ended);
  Task<AttachmentReply> send_command(Instance instance, AttachmentRequest request);
  // Succeeds at once if the disk is open.
  Task<NbdReply> open_disk(Instance instance, size_t disk);
  // Reconnects if necessary. A write stores `last_value_`.
  Task<NbdReply> send_request(Instance instance, size_t disk, uint16_t command,
                              uint64_t offset = 0);
  // Calls `start` in the instance's process. The result is unanswered if that process ends.
  Task<NbdReply> run_in_process(Instance instance, size_t client,
                                Callback<NbdClient&, Callback<NbdReply>> start);

  SimulatedCluster& cluster_;
  Random& random_;
  Workload& workload_;
  std::vector<std::string> disk_names_;
  uint64_t last_value_ = 0;
  std::array<uint64_t, disk_count> flushed_values_{};
  std::optional<Instance> instance_;
  std::vector<Instance> former_instances_;
  bool is_stopping_ = false;
  TaskScope tasks_;
};

}  // namespace fencevol
