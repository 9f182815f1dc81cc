// Finishes what ended host epochs left behind: reservations, and interrupted deletes and shrinks.
// The active host with the lowest id does it. Two hosts with different views may both do it safely.
#pragma once

#include <map>

#include "host/disk/disk_maintenance.h"

namespace fencevol {

class RecoveryCleanup {
 public:
  RecoveryCleanup(Volume& volume, Reservations& reservations, DiskMaintenance& maintenance)
      : volume_(volume), reservations_(reservations), maintenance_(maintenance) {}

  // Call it periodically. It reads nothing unless a host epoch has ended since the last success.
  Task<> run_cleanup();

 private:
  Volume& volume_;
  Reservations& reservations_;
  DiskMaintenance& maintenance_;
  std::map<HostId, HostEpoch> cleaned_epochs_;
  uint64_t cleaned_epoch_sum_ = 0;
};

}  // namespace fencevol
