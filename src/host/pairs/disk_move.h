// One move of a disk: the passes of its copy, and the switch of its clients.
#pragma once

#include "host/nbd/client_transfer.h"
#include "host/pairs/pair_table.h"
#include "host/pairs/side_handle.h"

namespace fencevol {

// I26: completes when a restart would refuse each store of the pair of `side` that lacks a commit
// which MoveSide::read_commit_positions() covers. It does not wait for an excluded target.
Task<Status> wait_for_floors(PairTable& pairs, SideHandle& side);

class DiskMove {
 public:
  // Runs a task, and cancels it if the host stops, a pair has an outage, or the caller has gone.
  using Supervisor = Function<Task<Status>(Task<Status>)>;

  DiskMove(PairTable& pairs, SideHandle& source, SideHandle& destination, MoveProgress& progress,
           Supervisor supervise)
      : pairs_(pairs),
        loop_(pairs.get_context().loop),
        source_(source),
        destination_(destination),
        progress_(progress),
        supervise_(std::move(supervise)),
        pause_timer_(loop_.create_timer([this] {
          has_waited_for_client_ = clients_->is_waiting_for_client();
          resume_clients();
        })) {}

  // Do not cancel it. It leaves the source to a settlement, and after an error also the copy.
  Task<Status> run_move(std::string name, Cancellation cancellation);

 private:
  Task<Status> prepare_sides(std::string name, Cancellation cancellation);
  Task<Status> create_destination(Cancellation cancellation);
  // Succeeds while the clients are paused, and the destination has committed an exact copy.
  Task<Status> copy_until_paused(Cancellation cancellation);
  Task<Status> copy_until_converged();
  // Returns false if the pause has timed out, or could not start.
  Task<Result<bool>> try_copy_remainder(Duration timeout);
  Task<Status> copy_changes();
  Task<Status> copy_ranges(std::vector<DiskRange> ranges, bool is_first_pass);
  // Raises `space_allowance_`, or fails unless `needed_bytes` fit into the destination.
  Task<Status> ensure_space(uint64_t needed_bytes);
  Task<Status> copy_chunk(MoveChunk chunk, bool is_first_pass);
  Task<Status> copy_header();
  Task<Status> switch_pair();
  Task<Status> commit_client_records();
  Task<> wait_for_drain();
  void resume_clients();
  // Fails if the move must abort. After a success both sides exist, until the caller suspends.
  Status check_sides() const;
  Status check_clients() const;

  PairTable& pairs_;
  EventLoop& loop_;
  SideHandle& source_;
  SideHandle& destination_;
  MoveProgress& progress_;
  Supervisor supervise_;
  CatalogEntry entry_;  // In the source.
  uint64_t destination_id_ = 0;
  uint64_t space_allowance_ = 0;  // The bytes that may be copied before the next ensure_space().
  OpenHistory history_;           // As of the copied header.
  std::optional<nbd::ClientTransfer> clients_;
  std::optional<TimePoint> pause_start_;  // Set while the clients are paused.
  bool has_clients_ = false;
  bool has_waited_for_client_ = false;  // At the last pause's timeout.
  const std::unique_ptr<Timer> pause_timer_;
};

}  // namespace fencevol
