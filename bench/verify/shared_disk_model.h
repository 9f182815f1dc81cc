// The expected content of the disk that clients on all hosts and threads write. The disk is an
// array of registers of equal size, and each request covers exactly one register.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "bench/verify/disk_model.h"
#include "bench/verify/register_checker.h"

namespace fencevol::bench {

struct SharedDiskSnapshot {
  uint32_t sectors_per_register = sectors_per_block;
  std::vector<Version> versions;  // One for each register.
};

// The history of all registers, common to the SharedDiskModel of every client.
//
// An unplanned fence drops unflushed writes (P5), which looks like a stale read. A violation is
// therefore reported only once every client has flushed the writes that preceded it. The flush of a
// fenced client fails instead, which ends the run with an I/O error.
class SharedHistory {
 public:
  SharedHistory(DiskContent content, const SharedDiskSnapshot& snapshot);

  std::vector<SectorRange> list_registers() const;

  // Returns a violation that still waits for a flush. Call it when no request is in flight.
  Status get_violation();

  // Requires that every register has been read after the last write completed.
  SharedDiskSnapshot take_snapshot();

 private:
  friend class SharedDiskModel;

  struct Register {
    explicit Register(Version version) : checker(version), last_read_version(version) {}

    std::mutex mutex;
    RegisterChecker checker;
    Version last_read_version;
  };

  struct WriteCounts {
    std::atomic<uint64_t> started = 0;
    uint64_t flushed = 0;
    uint64_t started_before_violation = 0;
  };

  // Both return the first violation, if no lost write can explain it.
  Status record_result(const Status& result);
  Status record_flush(WriteCounts& counts, uint64_t covered_write_count);
  Status get_proven_violation() const;
  WriteCounts& add_client();

  DiskContent content_;
  uint32_t sectors_per_register_;
  std::deque<Register> registers_;

  std::mutex status_mutex_;
  std::deque<WriteCounts> write_counts_;  // Of each client.
  Status status_;                         // The first violation.
};

class SharedDiskModel final : public DiskModel {
 public:
  explicit SharedDiskModel(SharedHistory& history)
      : history_(history), write_counts_(history.add_client()) {}

  bool can_write(const SectorRange& /*range*/) const override { return true; }
  void begin_write(Access& access, MutableByteView payload) override;
  void generate_payload(const Access& access, MutableByteView payload) const override;
  void complete_write(Access& access) override;
  void begin_read(Access& access) override;
  Status complete_read(const Access& access, ByteView data) override;
  void begin_flush(Access& access) override;
  Status complete_flush(const Access& access) override;
  void enable_recovery() override { is_recovery_enabled_ = true; }
  std::vector<SectorRange> begin_recovery(std::vector<Access> unanswered) override;
  bool complete_recovery() override;
  void record_host_change() override {}

 private:
  // Returns `use(register)` for the register at `range`, under that register's mutex.
  template <class User>
  auto use_register(const SectorRange& range, User use);
  Result<Version> decode_register(const SectorRange& range, ByteView data) const;

  SharedHistory& history_;
  SharedHistory::WriteCounts& write_counts_;
  uint64_t completed_write_count_ = 0;
  bool is_recovery_enabled_ = false;
  // Completed tentative writes that no flush has covered, in order of completion.
  std::deque<Access> unsaved_writes_;
  uint64_t saved_write_count_ = 0;
};

}  // namespace fencevol::bench
