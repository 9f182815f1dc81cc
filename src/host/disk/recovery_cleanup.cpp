#include "host/disk/recovery_cleanup.h"

#include "base/log.h"

namespace fencevol {

Task<> RecoveryCleanup::run_cleanup() {
  const std::vector<HostEntry>& hosts = volume_.get_view().hosts;
  const auto first_active = std::find_if(hosts.begin(), hosts.end(), [](const HostEntry& host) {
    return host.state == HostState::active;
  });
  if (first_active - hosts.begin() != to_integer(volume_.get_identity().host)) {
    co_return;
  }
  // A host that has rejoined returns its earlier reservations by itself.
  std::vector<HostIdentity> fenced_hosts;
  uint64_t epoch_sum = 0;
  for (uint32_t index = 0; index < std::min<size_t>(hosts.size(), max_host_count); ++index) {
    const HostEntry& host = hosts[index];
    epoch_sum += to_integer(host.epoch);
    if (host.state == HostState::fenced &&
        std::exchange(cleaned_epochs_[HostId{index}], host.epoch) != host.epoch) {
      fenced_hosts.push_back({HostId{index}, host.epoch});
    }
  }

  for (const auto [host, epoch] : fenced_hosts) {
    if (const Status status = co_await reservations_.return_host_batches(host, epoch); !status) {
      log_error("cannot return the reservations of host {}: {}", host, status.error().message);
      if (is_unavailable(status)) {
        cleaned_epochs_.erase(host);
      }
    }
  }
  if (epoch_sum == cleaned_epoch_sum_) {
    co_return;
  }
  const Status status = co_await maintenance_.finish_interrupted_cleanups();
  if (is_unavailable(status) || (!status && status.error().code == ErrorCode::busy)) {
    co_return;
  }
  cleaned_epoch_sum_ = epoch_sum;
  if (!status) {
    log_error("cannot finish deleting or shrinking a disk: {}", status.error().message);
  }
}

}  // namespace fencevol
