// A member's side of a lease (I1).
#pragma once

#include <atomic>
#include <functional>

#include "cluster/member.h"
#include "cluster/monitor_answers.h"

namespace fencevol {

class RenewableLease final : public Lease {
 public:
  // `epoch` is zero for a target.
  explicit RenewableLease(HostEpoch epoch, std::function<void()> send_heartbeat = nullptr)
      : epoch_(epoch), send_heartbeat_(std::move(send_heartbeat)) {}

  bool is_held(TimePoint now) const override { return now < expiry_.load() && !is_revoked_.load(); }
  Duration get_held_duration(TimePoint now) const override;
  TimePoint promise_expiry() const override;
  bool is_view_confirmed(uint64_t version, TimePoint time) const override {
    return confirmation_time_.load() >= time && confirmed_version_.load() <= version;
  }
  void request_heartbeat() const override;

  bool is_promised(TimePoint now) const { return now < promised_expiry_.load(); }
  HostEpoch get_epoch() const { return epoch_; }
  // Called from one thread only. The lease runs until the grants of a majority have expired.
  void add_grant(MonitorId monitor, TimePoint expiry, const Generations& generations,
                 uint32_t monitor_count, TimePoint now);
  // From the same thread. After `time`, `monitor` had accepted no view above `version`, which never
  // decreases.
  void add_view_confirmation(MonitorId monitor, TimePoint time, uint64_t version,
                             const Generations& generations, uint32_t monitor_count);
  // Ends the lease for ever. Thread-safe.
  void revoke() { is_revoked_.store(true); }

 private:
  const HostEpoch epoch_;
  const std::function<void()> send_heartbeat_;
  MonitorAnswers<TimePoint> confirmation_times_;
  std::atomic<TimePoint> confirmation_time_ = TimePoint::min();  // Of a majority.
  std::atomic<uint64_t> confirmed_version_ = 0;
  MonitorAnswers<TimePoint> grants_;  // The expiry of each monitor's longest grant.
  std::atomic<TimePoint> expiry_{};
  std::atomic<TimePoint> held_since_{};
  mutable std::atomic<TimePoint> promised_expiry_{};
  std::atomic<bool> is_revoked_ = false;
};

}  // namespace fencevol
