// The part of a history that constrains the reads of one volume epoch (I23). Without a rollback,
// that is the whole history.
#pragma once

#include "simulation/history.h"

namespace fencevol {

enum class Retention : uint8_t {
  kept,
  // A write that was not saved before the forced copy was made.
  uncertain,
  // An operation of a later volume epoch, or a read that has no result or whose result a rollback
  // may have discarded.
  ignored,
};

// A change of the cells from `first_cell` on to zeros, at some time during `interval`.
struct ZeroedTail {
  CellIndex first_cell = 0;
  Interval interval;
  bool is_certain = false;
};

struct RetainedHistory {
  std::vector<Retention> operations;                  // Indexed like History::operations.
  std::vector<std::vector<ZeroedTail>> zeroed_tails;  // By disk.
};

RetainedHistory compute_retained_history(const History& history, size_t volume_epoch);

}  // namespace fencevol
