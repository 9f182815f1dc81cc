#include "host/disk/access/client_summary.h"

#include <algorithm>

namespace fencevol {

bool ProcessSet::contains(const ProcessIdentity& process) const {
  return process.start_time < start_time_limit || std::ranges::count(processes, process) != 0;
}

void ProcessSet::add_processes(const ProcessSet& other) {
  start_time_limit = std::max(start_time_limit, other.start_time_limit);
  processes.insert(processes.end(), other.processes.begin(), other.processes.end());
  std::ranges::sort(processes, {}, [](const ProcessIdentity& process) {
    return std::pair(process.start_time, process.pid);
  });
  processes.erase(std::ranges::unique(processes).begin(), processes.end());
  limit_listed_count(max_listed_count);
}

void ProcessSet::limit_listed_count(size_t count) {
  if (processes.size() > count) {
    const auto first_listed = processes.end() - static_cast<ptrdiff_t>(count);
    start_time_limit = std::max(start_time_limit, std::prev(first_listed)->start_time + 1);
    processes.erase(processes.begin(), first_listed);
  }
}

}  // namespace fencevol
