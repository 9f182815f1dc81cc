// Finishes what ended host epochs left behind: reservations, and interrupted deletes and shrinks.
// The active host with the lowest id does it. That one may reach no target, so each other host does
// it after a delay, unless a host has finished by then. Several hosts may do it safely.
#pragma once

#include <map>

#include "host/disk/catalog/disk_maintenance.h"

namespace fencevol {

class RecoveryCleanup {
 public:
  RecoveryCleanup(Volume& volume, Reservations& reservations, DiskMaintenance& maintenance)
      : volume_(volume), reservations_(reservations), maintenance_(maintenance) {}

  // Call it once a second. It reads nothing unless a host epoch has ended since the last success.
  Task<> run_cleanup();

 private:
  // Returns false if it must be called again.
  Task<bool> clean_up_ended_epochs();
  // Whether the maintenance lock of one of `skipped_ids_` is free.
  Task<bool> has_unlocked_disk();

  Volume& volume_;
  Reservations& reservations_;
  DiskMaintenance& maintenance_;
  std::map<HostId, HostEpoch> cleaned_epochs_;
  uint64_t epoch_sum_ = 0;   // Over all hosts, so it changes whenever an epoch ends.
  uint64_t call_count_ = 0;  // Since that change.
  bool is_finished_ = false;
  // The disks whose locks were taken. This host remains responsible for them, also once finished.
  std::set<uint64_t> skipped_ids_;
  AdvisoryLockGuard completion_lock_;  // Shows the other hosts that this one has finished.
};

}  // namespace fencevol
