// The durable state of a monitor, and the proof that its disk is current (I16).
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "membership/consensus.h"
#include "membership/stored_state.h"
#include "runtime/node_context.h"
#include "runtime/task.h"

namespace fencevol {

struct LoadedState {
  ConsensusState state;
  std::string description;  // Of the condition, for the operator.
};

// A file with two checksummed slots that are written alternately, so a torn write leaves the
// previous state. A marker in volatile memory names the last write: it survives a restart of the
// process, but neither a reboot nor a copy of the data directory carries it.
class StateFile {
 public:
  explicit StateFile(const NodeContext& context) : context_(context) {}

  // Fails with ErrorCode::already_exists if the data directory has a state file.
  Task<Status> format(ConsensusState state);
  // Creates an empty file if there is none. That never amounts to a state (I3).
  Task<Result<LoadedState>> load();
  // One at a time. The marker vouches only for a state that is current.
  Task<Status> save(ConsensusState state);

 private:
  std::string get_path() const;
  Status open();
  Task<Result<std::optional<StoredState>>> read_slot(uint32_t index);
  Task<Status> read_into_buffer(uint64_t offset, size_t size);
  LoadedState evaluate_slot(StoredState slot);

  const NodeContext context_;
  std::unique_ptr<VolatileRegion> marker_;
  AlignedBuffer buffer_;
  std::unique_ptr<File> file_;  // After buffer_, since destruction waits for I/O on it.
  uint32_t next_slot_index_ = 0;
  uint64_t sequence_ = 0;
};

}  // namespace fencevol
