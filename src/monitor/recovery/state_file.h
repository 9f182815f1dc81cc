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
  // An I/O error hides a part of the state, so the disk counts as lost until a load succeeds.
  bool is_unreadable = false;
};

// A file with two checksummed slots for the state and two for the floors. A state is written to one
// slot after the other, so either slot alone has every durable state. The floors are written
// alternately, so a torn write leaves the previous value. A marker in volatile memory names the
// last write: it survives a restart of the process, but neither a reboot nor a copy of the data
// directory carries it.
class StateFile {
 public:
  static constexpr uint32_t slot_count = 2;

  explicit StateFile(const NodeContext& context) : context_(context) {}

  // Fails with ErrorCode::already_exists if the data directory has a state file that is not blank.
  Task<Status> format(ConsensusState state);
  // Creates an empty file if there is none. That never amounts to a state (I3).
  Task<Result<LoadedState>> load();
  // Repeats the reads of load(), and never returns a current state. No save may be in progress.
  Task<Result<LoadedState>> reload();
  // One at a time. The marker validates only a state that is current.
  Task<Status> save(ConsensusState state);
  // One at a time, and independent of save().
  Task<Status> save_floors(Floors floors);
  // When a save last finished the first of its two writes.
  TimePoint get_first_write_time() const { return first_write_time_; }
  // Fails if the next process would not find this file.
  Status check_identity() const { return file_->check_identity(); }

 private:
  struct Slot {
    uint64_t offset = 0;
    uint32_t version = 0;
    Bytes payload;
  };
  // What the reads of both pairs of slots have found.
  struct Contents {
    std::optional<StoredState> state;
    Floors floors;
    std::optional<Slot> state_slot;
    std::optional<Slot> floor_slot;   // The newest.
    std::optional<Error> read_error;  // Of a slot that may be newer than these.
  };

  std::string get_path() const;
  Status open();
  Status open_or_create();
  // Keeps the file under the returned path, and opens an empty one.
  Result<std::string> rename_foreign_file();
  Task<Result<std::optional<Slot>>> read_slot(uint64_t offset, size_t max_size);
  Task<Result<AlignedBuffer>> read_bytes(uint64_t offset, size_t size);
  Task<Status> write_slot(Slot slot, size_t max_size);
  Task<Status> write_state_slots(Slot slot);
  Task<Status> rewrite_slots(const Contents& contents);
  Task<Status> read_state(Contents& contents);
  Task<> read_floors(Contents& contents);
  Task<Result<LoadedState>> read_contents(Contents& contents);
  LoadedState evaluate_state(StoredState slot);

  const NodeContext context_;
  std::unique_ptr<VolatileRegion> marker_;
  std::unique_ptr<File> file_;
  std::string loss_description_ = "its disk is empty";  // While the file has no state.
  uint32_t first_slot_index_ = 0;  // Of a save. The other slot has the newest state.
  uint64_t sequence_ = 0;
  uint64_t floor_sequence_ = 0;
  TimePoint first_write_time_;
};

}  // namespace fencevol
