// Moves disks between pairs, and settles the moves that a failure has interrupted
// (journal/rules/moves.md, models/disk_move.pml).
#pragma once

#include "host/disk/move/move_record.h"
#include "host/pairs/pair_table.h"

namespace fencevol {

class SideHandle;

class MoveService {
 public:
  explicit MoveService(PairTable& pairs);

  // Call it directly after PairTable::start_serving().
  void start_settlements();
  // The move continues if this task is cancelled, and aborts after `cancellation`.
  Task<Result<MoveProgress>> move_disk(std::string name, PairIndex destination,
                                       Cancellation cancellation);
  Result<MoveProgress> get_progress(const std::string& name) const;
  // Precedes a clean stop. Aborts the moves that have yet to commit, and waits until the clients of
  // the others have resumed, because only then can the stop reserve their disks. It does not wait
  // for an unavailable pair.
  Task<> finish_moves();
  // Call it at the end of an epoch of any pair.
  void on_epoch_end() { changes_.notify_waiters(); }

 private:
  using Sides = std::vector<std::unique_ptr<SideHandle>>;

  Task<Result<MoveProgress>> run_move(std::string name, PairIndex destination,
                                      Cancellation cancellation);
  Task<Status> prepare_and_move(Sides& sides, std::string name, PairIndex destination,
                                Cancellation cancellation);
  Task<Result<SideHandle*>> add_side(Sides& sides, PairIndex pair, Cancellation cancellation);
  // Runs `task` until the host stops, `cancellation` fails, or a pair of `sides` has an outage.
  Task<Status> run_interruptibly(Task<Status> task, const Sides& sides, Cancellation cancellation);
  Task<Status> wait_for_interruption(const Sides& sides, Cancellation cancellation);

  void collect_unsettled_names();
  void request_settlement(const std::string& name, PairIndex pair);
  Task<Status> settle_until_done(std::string name, PairIndex pair);
  // Does nothing unless the entry of `name` in `pair` is unsettled.
  Task<Status> settle_move(std::string name, PairIndex pair, Cancellation cancellation);
  Task<Status> run_settlement(Sides& sides, std::string name, PairIndex pair);
  Task<Status> keep_unverified_copy(SideHandle& side);
  Task<Status> lock_entry(SideHandle& side, uint64_t disk_id, std::string name, uint64_t move_id);

  PairTable& pairs_;
  EventLoop& loop_;
  nbd::ChangeNotifier changes_;
  std::map<std::string, MoveProgress> running_moves_;
  std::set<const Sides*> copying_sides_;  // Of the running DiskMoves.
  bool is_stop_requested_ = false;
  std::set<std::pair<std::string, PairIndex>> running_settlements_;
  const std::unique_ptr<Timer> collection_timer_;
  TaskScope tasks_;
};

}  // namespace fencevol
