#include "monitor/upgrade.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace fencevol {
namespace {

constexpr size_t max_listed_node_count = 10;

struct NodeRelease {
  std::string_view node_name;
  const Release* release;
};

// A host without an epoch is checked when it joins.
std::vector<NodeRelease> list_node_releases(const ClusterStatus& status) {
  std::vector<NodeRelease> nodes;
  const auto add_node = [&nodes](const auto& node) { nodes.push_back({node.name, &node.release}); };
  std::ranges::for_each(status.monitors, add_node);
  std::ranges::for_each(status.targets, add_node);
  std::ranges::for_each(status.spares, add_node);
  for (size_t index = 0; index < status.hosts.size(); ++index) {
    if (status.view.hosts[index].has_epoch()) {
      add_node(status.hosts[index]);
    }
  }
  return nodes;
}

Status check_node_releases(const ClusterStatus& status, std::string_view requirement,
                           const std::function<bool(const Release&)>& is_accepted) {
  std::vector<std::string> reasons;
  for (const auto& [node_name, release] : list_node_releases(status)) {
    if (!is_accepted(*release)) {
      reasons.push_back(release->name.empty()
                            ? fmt::format("{} is not running", node_name)
                            : fmt::format("{} runs release {}", node_name, release->name));
    }
  }
  if (reasons.empty()) {
    return {};
  }
  if (const size_t count = reasons.size(); count > max_listed_node_count) {
    reasons.resize(max_listed_node_count);
    reasons.push_back(fmt::format("{} more", count - max_listed_node_count));
  }
  return make_error(ErrorCode::busy, "not every node {}: {}", requirement,
                    fmt::join(reasons, ", "));
}

}  // namespace

WireVersion find_newest_wire_version(const ClusterStatus& status) {
  WireVersion version = status.view.wire_level;
  for (const NodeRelease& node : list_node_releases(status)) {
    version = std::max(version, node.release->newest_wire_version);
  }
  return version;
}

Status check_wire_level_support(const ClusterStatus& status, WireVersion level) {
  return check_node_releases(
      status, fmt::format("supports wire version {}", level),
      [level](const Release& release) { return release.newest_wire_version >= level; });
}

Status check_release_name(const ClusterStatus& status, std::string_view name) {
  return check_node_releases(status, fmt::format("runs release {}", name),
                             [name](const Release& release) { return release.name == name; });
}

Result<Decision> decide_finalization(const View& view, const ClusterStatus& status,
                                     WireVersion level) {
  ViewDraft draft(view);
  ++draft.edit_view().operator_revision;
  if (level > view.wire_level) {
    if (const Status support = check_wire_level_support(status, level); !support) {
      return forward_error(support);
    }
    draft.edit_view().wire_level = level;
    draft.add_event(
        "upgrade", "wire_level",
        fmt::format("{} instead of {}; older releases are refused", level, view.wire_level));
  }
  return *draft.take_decision();
}

}  // namespace fencevol
