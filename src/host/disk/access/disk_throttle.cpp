#include "host/disk/access/disk_throttle.h"

#include <algorithm>
#include <utility>

#include "base/counters.h"

namespace fencevol {
namespace {

using Seconds = std::chrono::duration<double>;

// Under a high limit, one wakeup admits many requests.
constexpr Duration min_wait_time = 1ms;

}  // namespace

void DiskThrottle::Bucket::set_rate(uint64_t rate) {
  rate_ = static_cast<double>(rate);
  credit_ = rate == 0 ? 0 : credit_;
}

void DiskThrottle::Bucket::add_credit(Duration elapsed_time) {
  credit_ = std::min(credit_ + rate_ * Seconds(elapsed_time).count(),
                     rate_ * Seconds(burst_time).count());
}

void DiskThrottle::Bucket::charge(uint64_t amount) {
  credit_ -= rate_ == 0 ? 0 : static_cast<double>(amount);
}

Duration DiskThrottle::Bucket::get_wait_time() const {
  return credit_ >= 0 ? 0ns : std::chrono::ceil<Duration>(Seconds(-credit_ / rate_));
}

DiskThrottle::DiskThrottle(EventLoop& loop)
    : loop_(loop), timer_(loop.create_timer([this] { admit_waiting_clients(); })) {}

void DiskThrottle::set_limits(DiskLimits limits) {
  add_credit();
  requests_.set_rate(limits.requests_per_second);
  bytes_.set_rate(limits.bytes_per_second);
  start_timer();
}

bool DiskThrottle::try_admit_request(Client& client, uint64_t byte_count) {
  if (client.is_linked()) {
    return false;
  }
  if (std::exchange(client.is_admitted_, false)) {
    return true;
  }
  add_credit();
  if (waiting_clients_.empty() && get_wait_time() == 0ns) {
    charge_request(byte_count);
    return true;
  }
  increment_counter<"disk.request_throttled">();
  client.byte_count_ = byte_count;
  const bool is_first = waiting_clients_.empty();
  waiting_clients_.push_back(client);
  if (is_first) {
    start_timer();
  }
  return false;
}

Duration DiskThrottle::get_repayment_time() {
  add_credit();
  return get_wait_time();
}

void DiskThrottle::add_credit() {
  const TimePoint now = loop_.get_time();
  const Duration elapsed_time = now - std::exchange(credit_time_, now);
  requests_.add_credit(elapsed_time);
  bytes_.add_credit(elapsed_time);
}

void DiskThrottle::charge_request(uint64_t byte_count) {
  requests_.charge(1);
  bytes_.charge(byte_count);
}

Duration DiskThrottle::get_wait_time() const {
  return std::max(requests_.get_wait_time(), bytes_.get_wait_time());
}

void DiskThrottle::admit_waiting_clients() {
  add_credit();
  while (!waiting_clients_.empty() && get_wait_time() == 0ns) {
    Client& client = waiting_clients_.front();
    client.unlink();
    charge_request(client.byte_count_);
    client.is_admitted_ = true;
    client.on_admission_();
  }
  start_timer();
}

void DiskThrottle::start_timer() {
  if (!waiting_clients_.empty()) {
    timer_->start(std::max(get_wait_time(), min_wait_time));
  }
}

void RetainedThrottles::retain_throttle(uint64_t disk_id, std::unique_ptr<DiskThrottle> throttle) {
  if (const Duration repayment_time = throttle->get_repayment_time(); repayment_time > 0ns) {
    Entry& entry = entries_[disk_id];
    entry.throttle = std::move(throttle);
    entry.expiry_timer = loop_.create_timer([this, disk_id] { take_throttle(disk_id); });
    entry.expiry_timer->start(repayment_time);
  }
}

std::unique_ptr<DiskThrottle> RetainedThrottles::take_throttle(uint64_t disk_id) {
  const auto entry = entries_.extract(disk_id);
  return entry ? std::move(entry.mapped().throttle) : nullptr;
}

}  // namespace fencevol
