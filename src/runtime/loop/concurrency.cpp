#include "runtime/loop/concurrency.h"

#include <algorithm>

namespace fencevol {
namespace {

Task<Status> run_worker(uint64_t& next_index, uint64_t count,
                        Function<Task<Status>(uint64_t)>& create_task) {
  while (next_index < count) {
    if (Status status = co_await create_task(next_index++); !status) {
      next_index = count;
      co_return status;
    }
  }
  co_return {};
}

}  // namespace

Task<Status> for_each_index(uint64_t count, size_t concurrency,
                            Function<Task<Status>(uint64_t)> create_task) {
  uint64_t next_index = 0;
  std::vector<Task<Status>> workers;
  while (workers.size() < std::min<uint64_t>(count, concurrency)) {
    workers.push_back(run_worker(next_index, count, create_task));
  }
  co_return co_await run_concurrently(std::move(workers));
}

}  // namespace fencevol
