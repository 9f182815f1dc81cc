// Enforces the DiskLimits of one disk on one host (journal/disk-limits.md).
//
// A request is admitted before it starts, so one that waits holds no lock and no memory, and no
// recall or probe waits for it. It is admitted unless the disk is in debt, and is then charged in
// full. The connections of the disk take turns.
#pragma once

#include <boost/intrusive/list.hpp>

#include <map>

#include "host/disk/disk_limits.h"
#include "runtime/loop/event_loop.h"

namespace fencevol {

class DiskThrottle {
 public:
  // One connection. Destruction ends its wait.
  class Client : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // `handler` must not call the throttle.
    void set_admission_handler(Callback<> handler) { on_admission_ = std::move(handler); }

   private:
    friend class DiskThrottle;

    Callback<> on_admission_;
    uint64_t byte_count_ = 0;   // Of the request that waits.
    bool is_admitted_ = false;  // That request has been charged.
  };

  // An idle disk saves the credit of this time.
  static constexpr Duration burst_time = 100ms;

  explicit DiskThrottle(EventLoop& loop);

  void set_limits(DiskLimits limits);
  // If it returns false, the client's handler runs once a call for the same request will succeed.
  bool try_admit_request(Client& client, uint64_t byte_count);
  // Until the debt of the admitted requests is repaid.
  Duration get_repayment_time();

 private:
  // A token bucket whose credit may be negative.
  class Bucket {
   public:
    void set_rate(uint64_t rate);
    void add_credit(Duration elapsed_time);
    void charge(uint64_t amount);
    // Until the debt is repaid.
    Duration get_wait_time() const;

   private:
    double rate_ = 0;  // Per second. Zero means no limit.
    double credit_ = 0;
  };

  void add_credit();
  void charge_request(uint64_t byte_count);
  Duration get_wait_time() const;
  void admit_waiting_clients();
  void start_timer();

  EventLoop& loop_;
  Bucket requests_;
  Bucket bytes_;
  TimePoint credit_time_ = loop_.get_time();
  boost::intrusive::list<Client, boost::intrusive::constant_time_size<false>> waiting_clients_;
  std::unique_ptr<Timer> timer_;
};

// Keeps the throttle of a closed disk until its debt is repaid, so that a reconnect inherits it.
class RetainedThrottles {
 public:
  explicit RetainedThrottles(EventLoop& loop) : loop_(loop) {}

  void retain_throttle(uint64_t disk_id, std::unique_ptr<DiskThrottle> throttle);
  // Returns null unless the disk was closed with a debt that remains.
  std::unique_ptr<DiskThrottle> take_throttle(uint64_t disk_id);
  bool has_debt() const { return !entries_.empty(); }

 private:
  struct Entry {
    std::unique_ptr<DiskThrottle> throttle;
    std::unique_ptr<Timer> expiry_timer;
  };

  EventLoop& loop_;
  std::map<uint64_t, Entry> entries_;
};

}  // namespace fencevol
