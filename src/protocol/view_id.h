// The identity of a view, which logs and hosts record as evidence against old monitor disks (I22).
#pragma once

#include <compare>

#include "base/identifiers.h"

namespace fencevol {

// See cluster/generations.h.
struct Generation {
  uint64_t number = 0;    // Zero after `format`.
  Incarnation process{};  // That chose it. Orders two machines that chose the same number.
  auto operator<=>(const Generation&) const = default;
};

// Orders views. Versions repeat after a cold start with old disks.
struct ViewId {
  auto operator<=>(const ViewId&) const = default;

  Generation cold_start;
  uint64_t version = 0;
};

// A view of a particular volume. Both are zero if none has been recorded.
struct RecordedView {
  bool operator==(const RecordedView&) const = default;

  VolumeId volume_id{};
  ViewId id;
};

}  // namespace fencevol
