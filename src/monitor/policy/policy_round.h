// One evaluation of the policy, shared by its host rules and its shard rules.
#pragma once

#include "monitor/policy/policy.h"

namespace fencevol {

// Rules read the committed `view`, and write to a copy that the first edit makes.
class ViewDraft {
 public:
  explicit ViewDraft(const View& view) : view_(view) {}

  View& edit_view() {
    if (!decision_) {
      decision_.emplace(view_);
      ++decision_->view.version;
    }
    return decision_->view;
  }
  // Increments the revision, which voids every other request for the shard.
  ShardEntry& edit_shard(ShardId shard) {
    ShardEntry& entry = edit_view().shards[to_integer(shard)];
    entry.revision = view_.get_shard(shard).revision + 1;
    return entry;
  }
  // Follows the edit that it describes.
  void add_event(std::string kind, std::string subject, std::string detail) {
    decision_->events.push_back({std::move(kind), std::move(subject), std::move(detail)});
  }

  bool has_changes() const { return decision_.has_value(); }
  std::optional<Decision> take_decision() { return std::move(decision_); }

 private:
  const View& view_;
  std::optional<Decision> decision_;
};

struct PolicyRound {
  const View& view;
  const Evidence& evidence;
  const Settings& settings;
  PolicyTimers& timers;
  ViewDraft draft{view};
};

// Returns whether every shard serves and commits.
bool update_outage_timers(PolicyRound& round);
void apply_host_rules(PolicyRound& round);
void apply_store_rules(PolicyRound& round);
void apply_slow_target_rules(PolicyRound& round);
void apply_shard_rules(PolicyRound& round, ShardId shard);

}  // namespace fencevol
