// Recognizes a store that another program may still be copying to the target's path. It would pass
// the recovery, and the rest of the copy would then overwrite saved writes.
#pragma once

#include <optional>

#include "runtime/node_context.h"

namespace fencevol {

class CopyDetector {
 public:
  explicit CopyDetector(const NodeContext& context) : context_(context) {}

  // Called after an attempt has claimed the store, so that no write of an earlier process is in
  // flight. `is_blank`: the path has no store, and is no former one.
  void record_attempt(bool is_blank);
  // This process has written the store, or is about to.
  void forget_attempts() { first_file_.reset(); }
  // Called when a store has been found, while this process does not have it open. Fails with
  // ErrorCode::outdated.
  Status check_copy_is_complete() const;
  // The part of that check that also works while this process has the store open.
  Status check_is_unwritten() const;

 private:
  bool is_previous_file(const FileAttributes& file) const;

  const NodeContext context_;
  std::optional<FileAttributes> first_file_;  // When the present file or device was first seen.
  bool was_blank_ = false;
};

}  // namespace fencevol
