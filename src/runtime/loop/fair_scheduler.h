// Decides which of several flows sends next, and how much (journal/fair-scheduler.md).
//
// A flow keeps its own queue. Each block that it sends advances its tag by one, and the flow with
// the lowest tag is served first. A virtual time advances at the rate that the receiver has
// granted, and no tag passes it. Each flow thus gets at most that rate, after a burst, and a flow
// that stays below it never waits for a busier one. Without a limit the flows take turns.
#pragma once

#include <boost/intrusive/set.hpp>

#include "runtime/loop/rate_controller.h"

namespace fencevol {

class FairScheduler {
 public:
  // Destruction removes a flow from its scheduler.
  class Flow : public boost::intrusive::set_base_hook<
                   boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // Whether the window has space for this flow. Its owner calls serve_flows() when it opens.
    virtual bool is_window_open() const = 0;
    // Sends up to `max_block_count` blocks, and returns how many. It does not call the scheduler.
    virtual uint64_t send_blocks(uint64_t max_block_count) = 0;
    virtual bool has_due_blocks() const = 0;
    // An overdue flow may send at least one block in each RateController::max_block_interval.
    virtual bool is_overdue() const = 0;

   protected:
    ~Flow() = default;

   private:
    friend class FairScheduler;

    int64_t tag_ = INT64_MIN;
  };

  // A flow of another disk waits behind at most this much in the connection and in the store.
  static constexpr int64_t max_turn_block_count = 64;

  explicit FairScheduler(EventLoop& loop);

  // From the next serve_flows(), `flow` is served until it has no due blocks.
  void activate_flow(Flow& flow);
  void serve_flows();
  // The caller then calls serve_flows().
  void set_block_interval(BlockInterval interval);

 private:
  struct TagOrder {
    bool operator()(const Flow& left, const Flow& right) const { return left.tag_ < right.tag_; }
  };

  void advance_virtual_time();
  int64_t get_burst_block_count() const;
  int64_t get_min_turn_block_count() const;
  // Returns false if the flow must wait.
  bool may_serve_flow(const Flow& flow);
  void serve_flow(Flow& flow);

  EventLoop& loop_;
  BlockInterval block_interval_{};
  int64_t virtual_time_ = 0;
  TimePoint advance_time_;  // When the virtual time reached its value, if there is a limit.
  boost::intrusive::multiset<Flow, boost::intrusive::compare<TagOrder>,
                             boost::intrusive::constant_time_size<false>>
      waiting_flows_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace fencevol
