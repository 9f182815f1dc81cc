#pragma once

namespace fencevol {

// Dirty blocks that are flushed together: those of one disk, of the journal, or of all metadata.
// A block belongs to the group that last wrote it. Destruction leaves the group's blocks to the
// background write-back, and drops its flush callbacks.
class WriteGroup {
 public:
  virtual ~WriteGroup() = default;
};

}  // namespace fencevol
