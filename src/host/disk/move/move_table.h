// The moves in which this host takes part in one pair, during one epoch.
#pragma once

#include "host/disk/move/move_side.h"

namespace fencevol {

// Identifies a client that may be following its disk to this pair.
struct DiskOpener {
  std::optional<uint64_t> reopened_id;
  std::optional<ClientToken> token;
};

class MoveTable {
 public:
  // Runs a task as a request of the DiskManager.
  using RequestStarter = Callback<Task<Status>, Callback<Status>>;

  MoveTable(const MoveContext& context, RequestStarter start_request,
            Function<bool()> has_running_tasks)
      : context_(context),
        start_request_(std::move(start_request)),
        has_running_tasks_(std::move(has_running_tasks)) {}

  // Whether the DiskManager runs a task without a caller, such as the merge that follows a move.
  bool has_running_tasks() { return has_running_tasks_(); }

  // The side exists until close_side() has completed, or the epoch ends.
  std::weak_ptr<MoveSide> create_side();
  // `task` belongs to `side`. `done` never runs after the end of the epoch.
  void start_task(MoveSide& side, Task<Status> task, Callback<Status> done);
  // Releases the side's locks once its tasks have ended. No task may follow.
  void close_side(MoveSide& side);

  // Precedes an open of `entry`, which must create its Reference without suspending. Aborts a move
  // of the disk that has yet to commit, on any host, and waits for the end of one on this host.
  Task<> interrupt_move(CatalogEntry entry, DiskOpener opener);
  // Returns false unless the probe is that of interrupt_move().
  bool handle_probe(const AdvisoryResource& resource);
  // Returns the names that a cleanup has found unsettled, or that a side has left so, since the
  // previous call.
  std::set<std::string> take_unsettled_names();

 private:
  struct Slot {
    std::shared_ptr<MoveSide> side;
    size_t task_count = 0;
  };

  MoveSide* find_excluding_side(uint64_t disk_id) const;
  Task<Status> run_close(MoveSide& side);

  const MoveContext context_;
  RequestStarter start_request_;
  Function<bool()> has_running_tasks_;
  std::map<const MoveSide*, Slot> slots_;
  std::set<std::string> unsettled_names_;
  Condition task_finished_;
  Condition exclusion_ended_;
};

}  // namespace fencevol
