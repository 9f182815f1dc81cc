// What one client may read from its disk.
#pragma once

#include <boost/container/small_vector.hpp>

#include <vector>

#include "bench/verify/sector_content.h"

namespace fencevol::bench {

enum class Command : uint8_t { read, write, flush };

// One request. The caller sets `command`, `range` and `is_fua`; the model owns the other fields.
struct Access {
  Command command{};
  SectorRange range;
  bool is_fua = false;               // Of a write to a private disk.
  Version version = 0;               // Of a write.
  uint64_t position = 0;             // Of a read or a flush in the model's history.
  uint64_t covered_write_count = 0;  // Of a flush.
  // The version of each sector when the request began.
  boost::container::small_vector<Version, sectors_per_block> initial_versions;
  // The first read of a block since the client moved to its current host.
  bool is_cold = false;
};

// Used from one thread. Call begin_* before the request is sent, and complete_* after a successful
// reply. A failed Status describes a wrong answer.
class DiskModel {
 public:
  virtual ~DiskModel() = default;

  // False while a write to `range` has to wait for an overlapping one.
  virtual bool can_write(const SectorRange& range) const = 0;
  // Also generates the write's data in `payload`.
  virtual void begin_write(Access& access, MutableByteView payload) = 0;
  // Generates the data of an unanswered write again.
  virtual void generate_payload(const Access& access, MutableByteView payload) const = 0;
  virtual void complete_write(Access& access) = 0;

  virtual void begin_read(Access& access) = 0;
  virtual Status complete_read(const Access& access, ByteView data) = 0;

  virtual void begin_flush(Access& access) = 0;
  virtual Status complete_flush(const Access& access) = 0;

  // The client's host may be lost: from now on, keep what begin_recovery() needs.
  virtual void enable_recovery() = 0;
  // The host was lost with the requests `unanswered` and has been fenced. Each unsaved write may
  // or may not have taken effect (P1, P5). Returns the ranges that the caller must read before it
  // calls complete_recovery(); from then on a lost write must never appear (P3).
  virtual std::vector<SectorRange> begin_recovery(std::vector<Access> unanswered) = 0;
  // Returns false if the reads have shown that every acknowledged write took effect.
  virtual bool complete_recovery() = 0;

  virtual void record_host_change() = 0;
};

}  // namespace fencevol::bench
