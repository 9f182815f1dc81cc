// The disk of one simulated machine.
#pragma once

#include <list>
#include <map>
#include <string>

#include "simulation/simulator/file_image.h"
#include "simulation/simulator/loop.h"

namespace fencevol {

// Changes apply to the operations that reach the medium afterwards; latency is drawn at submission.
struct DiskConditions {
  Duration min_latency = 30us;
  Duration max_latency = 400us;
  Duration read_delay{};  // In addition to the latency.
  bool is_stalled = false;
  bool are_reads_stalled = false;
  // Whether File::find_unwritten_offset() reports the space after the highest write.
  bool reports_unwritten_space = false;
  bool flips_read_bits = false;  // One bit in each page that a read returns.
  double read_failure_probability = 0;
  double write_failure_probability = 0;  // A failed write may still have changed some pages.
  double sync_failure_probability = 0;
  bool caches_failed_writes = false;  // See FileImage::write_to_cache_only().
};

struct DiskStatistics {
  uint64_t write_count = 0;
  uint64_t sync_count = 0;
};

using DiskSnapshot = std::map<std::string, FileImage>;

class SimulatedFile;

class SimulatedDisk {
 public:
  explicit SimulatedDisk(Scheduler& scheduler) : scheduler_(scheduler) {}

  // set_conditions({}) ends all faults.
  void set_conditions(const DiskConditions& conditions);
  const DiskStatistics& get_statistics() const { return statistics_; }

  // A snapshot is what a copy of the files would contain now, unsynced writes included.
  DiskSnapshot take_snapshot() const;
  // Files that are open keep their old content.
  void restore_snapshot(const DiskSnapshot& snapshot);
  void erase_files() { restore_snapshot({}); }

  std::vector<std::string> list_files() const;
  // Direct access, to inspect or to corrupt a file. Aborts if `path` does not exist.
  FileImage& get_file(const std::string& path);

  // The following functions are for the other classes of the simulator.

  Status create_file(const std::string& path, uint64_t size);
  void rename_file(const std::string& path, const std::string& new_path) {
    files_[new_path] = std::move(files_.extract(path).mapped());
  }
  void remove_file(const std::string& path) { files_.erase(path); }
  Result<std::unique_ptr<File>> open_file(SimulatedLoop& loop, const std::string& path);
  // Each write of `process` that is in flight is dropped, or becomes an unsynced write.
  void abort_operations(const SimulatedProcess& process);
  void lose_unsynced_writes(PowerLossMode mode);

 private:
  friend class SimulatedFile;

  Scheduler& scheduler_;
  DiskConditions conditions_;
  DiskStatistics statistics_;
  std::map<std::string, std::shared_ptr<FileImage>> files_;
  std::list<SimulatedFile*> open_files_;
};

}  // namespace fencevol
