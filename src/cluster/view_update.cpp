#include "cluster/view_update.h"

#include <algorithm>

namespace fencevol {

void ViewHistory::add_view(ViewPointer view) {
  change_versions_.resize(view->hosts.size());
  for (uint32_t index = 0; index < view->hosts.size(); ++index) {
    const HostEntry* previous = view_ ? view_->find_host(HostId{index}) : nullptr;
    if (previous == nullptr || *previous != view->hosts[index]) {
      change_versions_[index] = view->version;
    }
  }
  common_fields_ = *view;
  common_fields_.hosts = {};
  common_fields_.events = {};
  common_fields_.name_filter.hashes = {};
  common_fields_.host_lease_timeouts = {};
  view_ = std::move(view);
}

ViewUpdate ViewHistory::make_update(uint64_t base_version) const {
  ViewUpdate update{.base_version = base_version,
                    .view = common_fields_,
                    .host_count = static_cast<uint32_t>(view_->hosts.size())};
  for (uint32_t index = 0; index < update.host_count; ++index) {
    if (change_versions_[index] > base_version) {
      update.changed_hosts.emplace_back(HostId{index}, view_->hosts[index]);
    }
  }
  return update;
}

Result<View> apply_view_update(const View* base, ViewUpdate update) {
  const uint64_t base_version = base != nullptr ? base->version : 0;
  const bool has_unknown_host = std::ranges::any_of(update.changed_hosts, [&](const auto& changed) {
    return to_integer(changed.first) >= update.host_count;
  });
  if (update.base_version > base_version || update.host_count > max_host_count ||
      has_unknown_host) {
    return make_error(ErrorCode::protocol_violation,
                      "view update with base_version {} and host_count {} does not apply to "
                      "version {}",
                      update.base_version, update.host_count, base_version);
  }
  View view = std::move(update.view);
  if (base != nullptr) {
    view.hosts = base->hosts;
  }
  view.hosts.resize(update.host_count);
  for (auto& [host, entry] : update.changed_hosts) {
    view.hosts[to_integer(host)] = std::move(entry);
  }
  return view;
}

}  // namespace fencevol
