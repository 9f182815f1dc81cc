#include "cli/disk_lists.h"

namespace fencevol {
namespace {

// Below the timeout of a host's probe, so that a slow pair fails no other pair's list.
constexpr Duration barrier_timeout = 3s;
constexpr size_t description_concurrency = 16;

class ScanBarrier {
 public:
  ScanBarrier(EventLoop& loop, uint32_t pair_count)
      : pair_count_(pair_count), timer_(loop.create_timer([this] { break_barrier(); })) {
    timer_->start(barrier_timeout);
  }

  // For a pair whose request has ended.
  void skip_pair(PairIndex pair) {
    arrived_pairs_.insert(pair);
    if (arrived_pairs_.size() == pair_count_) {
      timer_->cancel();
      changed_.notify_all();
    }
  }

  Task<> wait_for_pairs(PairIndex pair) {
    if (arrived_pairs_.contains(pair)) {
      break_barrier();  // The request is repeated, and its first host has released the lock.
    }
    skip_pair(pair);
    while (!is_broken_ && arrived_pairs_.size() < pair_count_) {
      co_await changed_.wait();
    }
  }

  bool is_broken() const { return is_broken_; }

 private:
  void break_barrier() {
    is_broken_ = true;
    changed_.notify_all();
  }

  const uint32_t pair_count_;
  const std::unique_ptr<Timer> timer_;
  std::set<PairIndex> arrived_pairs_;
  bool is_broken_ = false;
  Condition changed_;
};

template <class Request>
Task<Result<typename Request::Response>> scan_pair(AdminContext pair, Request request,
                                                   Status availability, ScanBarrier& barrier,
                                                   Duration timeout) {
  const PairIndex index = pair.cluster.pair;
  Result<typename Request::Response> disks =
      availability.map([] { return typename Request::Response(); });
  if (availability) {
    // A host has one data thread, so each pair is measured by another host.
    const size_t host_index = std::is_same_v<Request, ListDiskUsageRequest> ? to_integer(index) : 0;
    const ProbeHandler on_probe = [&barrier, index] { return barrier.wait_for_pairs(index); };
    disks = co_await query_host(pair, request, timeout, host_index, on_probe);
  }
  barrier.skip_pair(index);
  co_return disks;
}

// The source of a move keeps its entry for some time after the destination has the disk.
Task<Status> check_disk_has_left(AdminContext pair, std::string name, uint64_t id, Duration timeout,
                                 bool& has_left) {
  const DescribeDiskRequest request{std::move(name)};
  const Result<DiskDescription> disk = co_await query_host(pair, request, timeout);
  has_left =
      disk ? disk->info.id != id
           : disk.error().code == ErrorCode::busy || disk.error().code == ErrorCode::not_found;
  co_return {};
}

template <class Disk>
Task<> erase_move_sources(const PairSet& pairs, PairLists<Disk>& lists, Duration timeout) {
  std::map<std::string, size_t> name_counts;
  for (const auto& list : lists) {
    for (size_t index = 0; list && index < list->size(); ++index) {
      ++name_counts[(*list)[index].name];
    }
  }
  struct Duplicate {
    PairIndex pair{};
    Disk disk;
    bool has_left = false;
  };
  std::vector<Duplicate> duplicates;
  for (uint32_t pair = 0; pair < lists.size(); ++pair) {
    for (size_t index = 0; lists[pair] && index < lists[pair]->size(); ++index) {
      if (const Disk& disk = (*lists[pair])[index]; name_counts[disk.name] > 1) {
        duplicates.push_back({PairIndex{pair}, disk});
      }
    }
  }
  co_await for_each_index(duplicates.size(), description_concurrency, [&](uint64_t index) {
    auto& [pair, disk, has_left] = duplicates[index];
    return check_disk_has_left(pairs.get_context(pair), disk.name, disk.id, timeout, has_left);
  });
  for (const Duplicate& duplicate : duplicates) {
    // The last entry of a disk that has moved again stays.
    if (duplicate.has_left && --name_counts[duplicate.disk.name] != 0) {
      std::erase_if(*lists[to_integer(duplicate.pair)],
                    [&](const Disk& disk) { return disk.id == duplicate.disk.id; });
    }
  }
}

template <class Request>
Task<std::vector<Result<typename Request::Response>>> scan_all_pairs(const PairSet& pairs,
                                                                     Request request,
                                                                     Duration timeout) {
  using List = Request::Response;
  EventLoop& loop = pairs.get_cluster_context().loop;
  std::vector<Status> availabilities(pairs.get_count());
  if (pairs.get_count() > 1 || std::is_same_v<Request, ListDiskUsageRequest>) {
    availabilities = co_await pairs.call_each_pair<void>(wait_until_pair_serves);
  }
  const TimePoint deadline = loop.get_time() + timeout;
  while (true) {
    ScanBarrier barrier(loop, pairs.get_count());
    auto lists = co_await pairs.call_each_pair<List>([&](AdminContext pair) {
      return scan_pair(pair, request, availabilities[to_integer(pair.cluster.pair)], barrier,
                       timeout);
    });
    if (!barrier.is_broken() || pairs.get_count() == 1 || !pairs.combine_errors(lists)) {
      co_await erase_move_sources(pairs, lists, timeout);
      co_return lists;
    }
    if (loop.get_time() >= deadline) {
      lists.front() =
          make_error(ErrorCode::timeout, "the pairs did not start their scans within {} s",
                     barrier_timeout / 1s);
      co_return lists;
    }
  }
}

}  // namespace

Task<PairLists<DiskInfo>> list_all_disks(const PairSet& pairs, Duration timeout) {
  return scan_all_pairs(pairs, ListDisksRequest{}, timeout);
}

Task<PairLists<DiskUsage>> measure_all_disks(const PairSet& pairs, Duration timeout) {
  return scan_all_pairs(pairs, ListDiskUsageRequest{.measures_stored_bytes = true}, timeout);
}

}  // namespace fencevol
