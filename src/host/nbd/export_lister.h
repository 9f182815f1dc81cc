// Runs one scan of the catalog at a time for NBD_OPT_LIST, and shares its result.
#pragma once

#include "host/disk/disk_manager.h"

namespace fencevol::nbd {

class ExportLister {
 public:
  using ExportList = std::shared_ptr<const Result<std::vector<DiskInfo>>>;

  // `done` receives the result of a scan that starts after this call, sorted by name.
  void list_exports(DiskManager& disks, Callback<ExportList> done) {
    waiters_.push_back(std::move(done));
    if (!is_scanning_) {
      start_scan(disks);
    }
  }

  void on_epoch_end() {
    is_scanning_ = false;
    waiters_.clear();
  }

 private:
  void start_scan(DiskManager& disks) {
    is_scanning_ = true;
    disks.list_disks([this, &disks, waiters = std::exchange(waiters_, {})](
                         Result<std::vector<DiskInfo>> result) mutable {
      const auto list = std::make_shared<const Result<std::vector<DiskInfo>>>(std::move(result));
      for (Callback<ExportList>& waiter : waiters) {
        waiter(list);
      }
      is_scanning_ = false;
      if (!waiters_.empty()) {
        start_scan(disks);
      }
    });
  }

  bool is_scanning_ = false;
  std::vector<Callback<ExportList>> waiters_;  // For the next scan.
};

}  // namespace fencevol::nbd
