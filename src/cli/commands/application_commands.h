// The commands that use libfencevol. Each returns the exit status of the program.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/config.h"
#include "base/error.h"

namespace fencevol {

// Distinct from the statuses that commands commonly use.
inline constexpr int lock_conflict_exit_status = 75;
inline constexpr int lock_lost_exit_status = 76;
inline constexpr int mismatch_exit_status = 3;

struct DiskLocation {
  std::string socket_path;
  std::string disk_name;
};

struct LockOptions {
  uint64_t offset = 0;
  std::optional<uint64_t> length;  // By default, to the end of the disk.
  bool is_shared = false;
  bool is_try = false;
  std::optional<Duration> timeout;
  std::vector<std::string> command;
};

// Returns the socket of `host_name` or, if that is empty, of the first host with a socket here.
Result<std::string> find_host_socket(const ClusterConfig& cluster, const std::string& host_name);

Result<int> run_under_lock(const DiskLocation& disk, const LockOptions& options);
// The operands are hexadecimal.
Result<int> compare_and_write(const DiskLocation& disk, uint64_t offset,
                              const std::string& expected, const std::string& replacement);
// Prints the old value.
Result<int> assign_bit(const DiskLocation& disk, uint64_t bit_index, bool value);

}  // namespace fencevol
