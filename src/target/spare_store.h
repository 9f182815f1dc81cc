// A spare's proof that its store can be formatted. A failed format would follow the assignment,
// which has already retired a target.
#pragma once

#include "target/store/store.h"

namespace fencevol {

class SpareStore {
 public:
  explicit SpareStore(const NodeContext& context) : context_(context) {}

  // Called before each offer. Reads the start of the store, and starts a check of all of it if due.
  Task<> inspect_store();
  // Empty if the store is ready.
  const std::string& get_problem() const { return problem_; }
  bool is_checking() const { return is_checking_; }
  // The most that any layout of its size has.
  uint64_t get_data_capacity_bytes() const { return data_capacity_bytes_; }

  // The store may have been written since its last check. Returns whether a check that this
  // function has started has recently passed.
  bool confirm_for_claim();
  // After the assignment: lets the format skip its own check if the store is still confirmed.
  Task<> begin_format(StoreParameters parameters);

 private:
  struct FileIdentity {
    bool operator==(const FileIdentity&) const = default;

    uint64_t device_id = 0;
    uint64_t size = 0;
  };

  FileIdentity identify_file() const;
  Task<std::string> find_obstacle();
  void start_check(bool is_for_claim);
  bool is_confirmed() const;
  StoreParameters make_parameters() const;

  const NodeContext context_;
  std::string problem_;
  uint64_t data_capacity_bytes_ = 0;
  std::optional<Status> check_result_;  // Of the last complete check.
  FileIdentity checked_file_;
  TimePoint next_check_time_;
  std::optional<TimePoint> confirmation_time_;
  bool is_checking_ = false;
  std::optional<TaskScope> check_;
};

}  // namespace fencevol
