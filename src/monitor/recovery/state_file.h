// The durable state of a monitor, and the proof that its disk is current (I16).
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "monitor/consensus/consensus.h"
#include "monitor/recovery/stored_state.h"
#include "runtime/loop/task.h"
#include "runtime/node_context.h"

namespace fencevol {

struct LoadedState {
  ConsensusState state;
  std::string description;  // Of the condition, for the operator.
  Floors floors;
};

// A file with two checksummed slots for the state and two for the floors. Each pair is written
// alternately, so a torn write leaves the previous value. A marker in volatile memory names the
// last write: it survives a restart of the process, but neither a reboot nor a copy of the data
// directory carries it.
class StateFile {
 public:
  explicit StateFile(const NodeContext& context) : context_(context) {}

  // Fails with ErrorCode::already_exists if the data directory has a state file.
  Task<Status> format(ConsensusState state);
  // Creates an empty file if there is none. That never amounts to a state (I3).
  Task<Result<LoadedState>> load();
  // One at a time. The marker vouches only for a state that is current.
  Task<Status> save(ConsensusState state);
  // One at a time, and independent of save().
  Task<Status> save_floors(Floors floors);
  // Fails if the next process would not find this file.
  Status check_identity() const { return file_->check_identity(); }

 private:
  struct Slot {
    uint32_t version = 0;
    Bytes payload;
  };

  std::string get_path() const;
  Status open();
  Task<std::optional<Slot>> read_slot(uint64_t offset, size_t max_size);
  Task<std::optional<AlignedBuffer>> read_bytes(uint64_t offset, size_t size);
  template <class Payload>
  Task<Status> write_slot(uint64_t offset, size_t max_size, const Payload& payload);
  Task<Result<std::optional<StoredState>>> load_state();
  Task<Floors> load_floors();
  LoadedState evaluate_state(StoredState slot);

  const NodeContext context_;
  std::unique_ptr<VolatileRegion> marker_;
  std::unique_ptr<File> file_;
  uint32_t next_slot_index_ = 0;
  uint64_t sequence_ = 0;
  uint64_t floor_sequence_ = 0;
};

}  // namespace fencevol
