#include "runtime/cpu_affinity.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <string>

namespace fencevol {
namespace {

CpuList list_cpus(const cpu_set_t& set) {
  CpuList cpus;
  for (uint32_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

bool try_set_affinity(const CpuList& cpus) {
  const cpu_set_t set = make_cpu_set(cpus);
  return ::sched_setaffinity(0, sizeof(set), &set) == 0;
}

}  // namespace

Result<CpuList> parse_cpu_list(std::string_view text) {
  cpu_set_t set{};
  const std::vector<std::string> ranges = absl::StrSplit(std::string(text), ',', absl::SkipEmpty());
  for (const std::string& range : ranges) {
    const std::vector<std::string> bounds = absl::StrSplit(range, absl::MaxSplits('-', 1));
    uint32_t first = 0;
    uint32_t last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
        first > last || last >= CPU_SETSIZE) {
      return make_error(ErrorCode::invalid_argument,
                        "'{}' is not a list of CPUs below {}, such as 0-2,7", text, CPU_SETSIZE);
    }
    for (uint32_t cpu = first; cpu <= last; ++cpu) {
      CPU_SET(cpu, &set);
    }
  }
  return list_cpus(set);
}

cpu_set_t make_cpu_set(const CpuList& cpus) {
  cpu_set_t set{};
  for (const uint32_t cpu : cpus) {
    CPU_SET(cpu, &set);
  }
  return set;
}

CpuList get_thread_cpus() {
  cpu_set_t set{};
  ::sched_getaffinity(0, sizeof(set), &set);
  return list_cpus(set);
}

// The kernel silently drops the CPUs that are offline or outside the cpuset.
Status set_thread_cpus(const CpuList& cpus) {
  const CpuList previous_cpus = get_thread_cpus();
  if (try_set_affinity(cpus) && get_thread_cpus() == cpus) {
    return {};
  }
  try_set_affinity(previous_cpus);
  return make_error(ErrorCode::invalid_argument,
                    "one of the CPUs {} is offline or outside this process's cpuset",
                    fmt::join(cpus, ","));
}

}  // namespace fencevol
