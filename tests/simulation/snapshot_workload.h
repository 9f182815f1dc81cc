// A family of disks that are written, snapshotted, cloned, rolled back and deleted while the faults
// run. Every read of a disk or a snapshot is compared with a full copy.
//
// In a large store it also creates and deletes snapshots of the ordinary workload's disks, which
// the other checkers must not notice.
#pragma once

#include "simulation/snapshot_model.h"
#include "simulation/workload.h"

namespace fencevol {

class SnapshotWorkload {
 public:
  SnapshotWorkload(SimulatedCluster& cluster, Workload& workload)
      : cluster_(cluster), random_(cluster.get_random()), workload_(workload) {}

  void start_commands();
  // Requires a healthy cluster. Reads every name, and then deletes it.
  Task<Status> stop_commands();

 private:
  // A name whose command has no answer is dropped, because that command may still take effect.
  struct Image {
    bool is_snapshot() const { return name.find('@') != std::string::npos; }

    std::string name;
    SnapshotModel model;  // What the next open may find.
    bool is_busy = false;
  };
  using ImagePointer = std::shared_ptr<Image>;

  // One connection, whose process ends with it.
  struct Session {
    Session() = default;
    Session(const Session&) = delete;
    ~Session();

    ImagePointer image;
    size_t host = 0;
    SimulatedProcess* process = nullptr;
    NbdClient* client = nullptr;  // Valid while the process is alive.
    SnapshotModel model;          // What this connection may read.
    // While a snapshot is being created: its content if the connection survives.
    std::optional<SnapshotModel> snapshot_model;
  };

  Task<> run_commands();
  Task<> run_command(ImagePointer image);
  Task<> run_ordinary_snapshots();
  Task<Status> delete_all_names();
  ImagePointer draw_idle_image(const std::string& prefix);

  // These fail if a request does.
  Task<Status> use_disk(ImagePointer image);
  Task<Status> check_image(ImagePointer image);
  Task<Status> open_session(Session& session, ImagePointer image);
  Task<Status> check_content(Session& session);
  Task<Status> modify_concurrently(Session& session);
  Task<Status> modify_range(Session& session, uint16_t command, uint64_t offset, uint32_t length);
  Task<Status> create_snapshot(Session& session);
  Task<Result<Bytes>> send_request(Session& session, nbd::RequestHeader header, Bytes payload = {});
  Task<Result<Bytes>> call_client(Session& session, Callback<NbdClient&, Callback<NbdReply>> start);

  // Fails unless the snapshot is created on `host`, or on the host that has its disk open.
  Task<Status> request_snapshot(size_t host, std::string name);
  template <class Request>
  Task<Result<typename Request::Response>> send_command(size_t host, Request request);

  SimulatedCluster& cluster_;
  Random& random_;
  Workload& workload_;
  std::vector<ImagePointer> images_;
  uint32_t last_number_ = 0;  // Of the names and the written values.
  bool is_stopping_ = false;
  TaskScope tasks_;
};

}  // namespace fencevol
