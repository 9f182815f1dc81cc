#include "monitor/policy/name_filter_rules.h"

#include <set>

#include "base/counters.h"
#include "base/overloaded.h"
#include "monitor/policy/policy_round.h"

namespace fencevol {
namespace {

// `rebuilt_version` also names the last volume epoch whose names a host has checked.
void reset_filter(NameFilter& filter) {
  filter = {.generation = filter.generation + 1,
            .rebuilt_version = filter.rebuilt_version,
            .rebuilt_count = filter.count_names()};
}

// A hash is appended even if the filter has it, because a rebuild in progress may drop that one.
void add_hashes(NameFilter& filter, const std::vector<NameHash>& hashes) {
  filter.addition_count += hashes.size();
  if (filter.hashes.size() + hashes.size() > max_name_hash_count) {
    reset_filter(filter);
  } else {
    filter.hashes.insert(filter.hashes.end(), hashes.begin(), hashes.end());
  }
}

Status add_names(View& view, PairIndex pair, const NameAddition& addition) {
  if (view.is_closed) {
    return make_error(ErrorCode::outdated,
                      "pair {0} accepts no new disk name since `fencevol pair remove {0}`", pair);
  }
  if (addition.mover && view.find_host(addition.mover->host) != nullptr) {
    HostEpoch& move_epoch = view.hosts[to_integer(addition.mover->host)].move_epoch;
    move_epoch = std::max(move_epoch, addition.mover->epoch);
  }
  add_hashes(view.name_filter, addition.hashes);
  return {};
}

// Returns the additions since the start of `rebuild`, except those that its scan has seen.
std::vector<NameHash> find_unlisted_hashes(const NameFilter& filter,
                                           const NameFilterRebuild& rebuild) {
  const uint32_t later_count = filter.addition_count - rebuild.addition_count;
  std::set<NameHash> hashes(filter.hashes.end() - later_count, filter.hashes.end());
  for (const NameHash hash : rebuild.hashes) {
    hashes.erase(hash);
  }
  return {hashes.begin(), hashes.end()};
}

Status rebuild_filter(View& view, PairIndex pair, const NameFilterRebuild& rebuild) {
  NameFilter& filter = view.name_filter;
  const HostEntry* sender = view.find_host(rebuild.sender.host);
  if (rebuild.version != view.get_name_filter_version() ||
      rebuild.addition_count > filter.addition_count || !view.can_have_name_filter(pair) ||
      sender == nullptr || sender->state != HostState::active ||
      sender->epoch != rebuild.sender.epoch) {
    increment_counter<"membership.name_filter_rebuild_refused">();
    return make_error(ErrorCode::outdated, "the rebuild of generation {} by epoch {} is outdated",
                      rebuild.version.generation, rebuild.sender.epoch);
  }
  const std::vector<NameHash> later_hashes = find_unlisted_hashes(filter, rebuild);
  const auto later_count = static_cast<uint32_t>(later_hashes.size());
  NameFilter next{.generation = filter.generation + 1,
                  .is_saturated = rebuild.hashes.size() != rebuild.name_count ||
                                  rebuild.hashes.size() + later_count > max_name_hash_count,
                  .rebuilt_count = rebuild.name_count + later_count};
  if (!next.is_saturated) {
    next.hashes = rebuild.hashes;
    next.hashes.insert(next.hashes.end(), later_hashes.begin(), later_hashes.end());
  }
  filter = std::move(next);
  filter.rebuilt_version = view.get_name_filter_version();
  increment_counter<"membership.name_filter_rebuilt">();
  return {};
}

}  // namespace

Result<Decision> decide_filter_change(const View& view, PairIndex pair,
                                      const NameFilterRequest& request) {
  if (request.cluster_id != view.cluster_id) {
    return make_error(ErrorCode::invalid_argument, "the request has cluster_id {:x}; expected {:x}",
                      to_integer(request.cluster_id), to_integer(view.cluster_id));
  }
  ViewDraft draft(view);
  View& next = draft.edit_view();
  Status status;
  std::visit(
      Overloaded{
          [&](const NameAddition& addition) { status = add_names(next, pair, addition); },
          [&](const PairClosure& closure) {
            next.is_closed = closure.is_closed;
            reset_filter(next.name_filter);
          },
          [&](const NameFilterReset&) { reset_filter(next.name_filter); },
          [&](const NameFilterRebuild& rebuild) { status = rebuild_filter(next, pair, rebuild); }},
      request.change);
  return status.map([&draft] { return *draft.take_decision(); });
}

}  // namespace fencevol
