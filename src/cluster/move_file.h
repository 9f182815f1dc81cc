// A host's durable copy of View::last_move; see monitor/policy/move_proof.h.
#pragma once

#include <optional>

#include "cluster/view.h"
#include "runtime/loop/task.h"
#include "runtime/node_context.h"

namespace fencevol {

// A failing disk never stops the host, which then only counts as lacking the move.
class MoveFile {
 public:
  // Calls `on_change` whenever get_durable_move() has changed.
  MoveFile(const NodeContext& context, Callback<> on_change);

  // Empty until the file has been read.
  const std::optional<RecordedView>& get_durable_move() const { return durable_move_; }
  // Saves the volume id and the last move of `view`, unless the file has a later one of the same
  // volume.
  // A view that may be old gives the file no other volume id, or a blank disk would become its
  // witness.
  void record_view(const View& view, bool is_view_proven);

 private:
  Task<> load_and_save_moves();
  Task<Result<RecordedView>> read_move();
  Task<Status> write_move(RecordedView move);
  Result<std::unique_ptr<File>> open_or_create_file() const;
  bool is_save_due() const;

  const NodeContext context_;
  const std::string path_;
  Callback<> on_change_;
  std::optional<RecordedView> durable_move_;
  RecordedView requested_move_;
  bool is_request_proven_ = false;
  Condition has_request_;
  TaskScope tasks_;
};

}  // namespace fencevol
