#include "cli/pair_set.h"

#include <fmt/format.h>

#include "cluster/name_lookup_client.h"
#include "monitor/cluster_health.h"

namespace fencevol {

PairSet::PairSet(AdminContext context, std::span<const NodeAddress> added_targets)
    : loop_(&context.loop), cluster_(context.cluster) {
  append_missing_targets(cluster_, added_targets);
  for (uint32_t index = 0; index < get_pair_count(cluster_); ++index) {
    configs_.push_back(make_pair_config(cluster_, PairIndex{index}));
  }
}

void PairSet::adopt_replacements(PairIndex pair, const View& view) {
  for (size_t index = 0; index < view.targets.size(); ++index) {
    if (const TargetEntry& entry = view.targets[index]; entry.replacement_count != 0) {
      const Result<NodeReference> node = find_node(cluster_, entry.name);
      set_pair_target(cluster_, pair, index,
                      node ? *node->config : NodeConfig{entry.name, entry.address});
      configs_.at(to_integer(pair)) = make_pair_config(cluster_, pair);
    }
  }
}

AdminContext PairSet::get_context(PairIndex pair) const {
  return {loop_->get_pair_loop(pair), configs_.at(to_integer(pair)), pair};
}

AdminContext PairSet::get_node_context(const std::string& node_name) const {
  return get_context(find_node_pair(cluster_, node_name));
}

Task<std::set<PairIndex>> PairSet::find_candidates(const std::vector<std::string>& names) const {
  constexpr Duration lookup_timeout = 2s;
  NameLookupClient::Scope scope{.pair_count = get_count()};
  std::ranges::transform(cluster_.monitors, std::back_inserter(scope.monitor_addresses),
                         &NodeConfig::address);
  NameLookupClient client(loop_->get_pair_loop(PairIndex{}), cluster_.cluster_id, lookup_timeout,
                          [&scope] { return scope; });
  using Candidates = std::vector<std::vector<PairIndex>>;
  Candidates all_pairs(1);
  std::ranges::transform(configs_, std::back_inserter(all_pairs.front()), &ClusterConfig::pair);
  const auto return_after = [](EventLoop& loop, Duration delay,
                               Candidates result) -> Task<Candidates> {
    co_await sleep_for(loop, delay);
    co_return result;
  };
  std::vector<Task<Candidates>> tasks;
  tasks.push_back(
      return_after(*loop_, get_count() > 1 ? lookup_timeout : 0s, std::move(all_pairs)));
  if (get_count() > 1) {
    tasks.push_back(client.find_candidates(names));
  }
  const Candidates found = co_await race_tasks(std::move(tasks));
  std::set<PairIndex> candidates;
  for (const std::vector<PairIndex>& pairs : found) {
    candidates.insert(pairs.begin(), pairs.end());
  }
  co_return candidates;
}

std::string PairSet::label_text(size_t index, const std::string& text) const {
  return get_count() == 1 ? text : fmt::format("pair {}: {}", index, text);
}

void PairSet::append_error(Status& status, size_t index, const Error& error) const {
  const std::string message = label_text(index, error.message);
  if (status) {
    status = tl::unexpected(Error{error.code, message});
  } else {
    status.error().message += "\n  " + message;
  }
}

Json PairSet::merge_reports(const std::vector<Result<Json>>& reports) const {
  Json total;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (reports[index]) {
      merge_value(total, index, *reports[index]);
    }
  }
  return total;
}

void PairSet::merge_value(Json& total, size_t index, const Json& value) const {
  if (value.is_object()) {
    for (const auto& [key, field] : value.items()) {
      merge_value(total[key], index, field);
    }
  } else if (value.is_array()) {
    if (total.is_null()) {
      total = Json::array();
    }
    for (Json element : value) {
      if (element.is_string()) {
        element = label_text(index, element.get<std::string>());
      } else if (element.is_object() && get_count() > 1) {
        element["pair"] = index;
      }
      total.push_back(std::move(element));
    }
  } else if (total.is_null()) {
    total = value;
  } else if (value.is_number()) {
    total = total.get<uint64_t>() + value.get<uint64_t>();
  }
}

Task<PairSet> discover_pairs(AdminContext context) {
  const Result<ClusterStatus> status = co_await fetch_quorum_status(context.loop, context.cluster);
  co_return status ? PairSet(context, status->view.added_targets) : PairSet(context);
}

Task<PairSet> discover_targets(AdminContext context) {
  PairSet pairs = co_await discover_pairs(context);
  const auto statuses = co_await pairs.call_each_pair<ClusterStatus>(
      [](AdminContext pair) { return fetch_quorum_status(pair.loop, pair.cluster); });
  for (uint32_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index]) {
      pairs.adopt_replacements(PairIndex{index}, statuses[index]->view);
    }
  }
  co_return pairs;
}

Task<Status> wait_until_pair_serves(AdminContext pair) {
  constexpr Duration min_timeout = 5s;
  constexpr Duration poll_interval = 100ms;
  const TimePoint deadline =
      pair.loop.get_time() + min_timeout + pair.cluster.monitors.front().settings.target_timeout;
  while (true) {
    const Result<ClusterStatus> status = co_await fetch_quorum_status(pair.loop, pair.cluster);
    const ClusterHealth health =
        status ? assess_health(*status)
               : ClusterHealth{HealthState::unavailable, {status.error().message}};
    if (health.state != HealthState::unavailable) {
      co_return {};
    }
    if (pair.loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::unavailable, "it is unavailable: {}",
                           fmt::join(health.details, "; "));
    }
    co_await sleep_for(pair.loop, poll_interval);
  }
}

}  // namespace fencevol
