// Lists of CPUs, and the affinity of the calling thread.
#pragma once

#include <sched.h>

#include <string_view>
#include <vector>

#include "base/error.h"

namespace fencevol {

// In ascending order, and each below CPU_SETSIZE.
using CpuList = std::vector<uint32_t>;

// Accepts the kernel's list format, such as "0-2,7". An empty `text` is an empty list.
Result<CpuList> parse_cpu_list(std::string_view text);
cpu_set_t make_cpu_set(const CpuList& cpus);

CpuList get_thread_cpus();
// Later threads and child processes inherit `cpus`. Fails, and changes nothing, unless the thread
// may use all of them.
Status set_thread_cpus(const CpuList& cpus);

}  // namespace fencevol
