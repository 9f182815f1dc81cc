// The expected content of the disk that clients on all hosts and threads write. The disk is an
// array of registers of equal size, and each request covers exactly one register.
#pragma once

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
class SharedHistory {
 public:
  SharedHistory(DiskContent content, const SharedDiskSnapshot& snapshot);

  std::vector<SectorRange> list_registers() const;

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

  DiskContent content_;
  uint32_t sectors_per_register_;
  std::deque<Register> registers_;
};

class SharedDiskModel final : public DiskModel {
 public:
  explicit SharedDiskModel(SharedHistory& history) : history_(history) {}

  bool can_write(const SectorRange& /*range*/) const override { return true; }
  void begin_write(Access& access, MutableByteView payload) override;
  void complete_write(Access& access) override;
  void begin_read(Access& access) override;
  Status complete_read(const Access& access, ByteView data) override;
  void begin_flush(Access& access) override;
  Status complete_flush(const Access& access) override;
  void enable_recovery() override { is_recovery_enabled_ = true; }
  std::vector<SectorRange> begin_recovery(std::vector<Access> unanswered) override;
  void complete_recovery() override { is_recovery_enabled_ = false; }
  void record_host_change() override {}

 private:
  // Returns `use(register)` for the register at `range`, under that register's mutex.
  template <class User>
  auto use_register(const SectorRange& range, User use);
  Result<Version> decode_register(const SectorRange& range, ByteView data) const;

  SharedHistory& history_;
  bool is_recovery_enabled_ = false;
  // Completed tentative writes that no flush has covered, in order of completion.
  std::deque<Access> unsaved_writes_;
  uint64_t saved_write_count_ = 0;
};

}  // namespace fencevol::bench
