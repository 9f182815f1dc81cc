// Bounds the input that the local streams of one reactor hold for their handlers.
//
// A multishot receive empties its socket before a pause can take effect, which is about 200 KiB for
// each client. While the streams hold too much, they use small single receives instead, so that the
// input of a paused stream stays in the kernel.
#pragma once

#include <boost/intrusive/list.hpp>

#include <optional>

#include "runtime/loop/ring.h"

namespace fencevol {

class LocalInputBudget {
 public:
  static constexpr size_t limit = 4 * mebibyte;

  // One stream's part of the budget.
  class Account : public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // The budget cancels `receive` when it becomes exhausted.
    Account(LocalInputBudget& budget, Operation& receive) : budget_(budget), receive_(receive) {}
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account() { set_held_bytes(0); }

    void set_held_bytes(size_t byte_count);
    // Returns the size of the stream's next receive, or nothing for a multishot receive.
    std::optional<size_t> plan_receive();
    bool is_budget_exhausted() const { return budget_.is_exhausted_; }

   private:
    friend class LocalInputBudget;

    LocalInputBudget& budget_;
    Operation& receive_;
    size_t held_bytes_ = 0;
  };

 private:
  void update_state();

  size_t held_bytes_ = 0;
  bool is_exhausted_ = false;  // From `limit` on, until half of that is left.
  boost::intrusive::list<Account, boost::intrusive::constant_time_size<false>> multishot_accounts_;
};

}  // namespace fencevol
