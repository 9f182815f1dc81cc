// Answers the requests of host/host_admin.h.
#pragma once

#include <map>

#include "host/host_admin.h"
#include "host/pairs/move_service.h"
#include "host/pairs/request_router.h"

namespace fencevol {

class HostAdminService {
 public:
  explicit HostAdminService(PairTable& pairs);

  Status listen();
  MoveService& get_moves() { return moves_; }
  // Fails the disk requests in progress in `pair`.
  void on_epoch_end(PairIndex pair);

 private:
  using Answer = Task<Result<HostAdminResponse>>;
  using ResponseCallback = Callback<Result<HostAdminResponse>>;

  struct DiskRequest {
    nbd::PairReference pair;
    ResponseCallback done;
  };

  Answer handle_request(HostAdminCall call, RpcCaller caller);
  // Repeats route_request() if the disk has moved to another pair during it.
  Answer follow_disk(HostAdminCall call, Cancellation cancellation);
  Answer route_request(HostAdminCall call, Cancellation cancellation);
  Answer release_disk(std::string name, Cancellation cancellation);
  Answer delete_disks(std::vector<std::string> names, Cancellation cancellation);
  // Returns `error` of the deletion of `names`, unless it wrongly says that one does not exist.
  Task<Error> explain_deletion_error(Error error, std::vector<std::string> names,
                                     Cancellation cancellation);
  Answer delete_snapshots(DeleteSnapshotsRequest request, Cancellation cancellation);
  Task<Status> confirm_repair(PairIndex pair, Cancellation cancellation);
  // Repeats run_once() if the unfinished copy of an abandoned move has kept a new name taken.
  Answer run_in_pair(PairIndex index, HostAdminRequest request, Cancellation cancellation);
  Answer run_once(PairIndex index, HostAdminRequest request, Cancellation cancellation);
  void start_disk_request(const nbd::PairReference& pair, HostAdminRequest request,
                          const Cancellation& cancellation, ResponseCallback done);
  void finish_disk_request(uint64_t id, Result<HostAdminResponse> response);

  NodeContext context_;
  PairTable& pairs_;
  std::map<uint64_t, DiskRequest> disk_requests_;
  uint64_t next_request_id_ = 0;
  MoveService moves_{pairs_};
  RpcServer<HostAdminCall, HostAdminResponse> server_;
  TaskScope probes_;
};

}  // namespace fencevol
