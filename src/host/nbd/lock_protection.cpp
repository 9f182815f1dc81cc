#include "host/nbd/lock_protection.h"

#include <algorithm>

namespace fencevol::nbd {
namespace {

constexpr Duration marker_poll_interval = 20ms;

}  // namespace

Status ClientLineage::read_processes(Runtime& runtime, const HolderMarkers* markers,
                                     const ProcessIdentity& client, const std::string& disk_name) {
  processes_ = {client};
  is_unknown_ = true;
  Result<std::vector<ProcessIdentity>> found = runtime.list_ancestors(client);
  if (found) {
    parent_ = found->empty() ? std::nullopt : std::optional(found->front());
    processes_.insert(processes_.end(), found->begin(), found->end());
    found = markers != nullptr ? markers->list_inherited_holders(processes_, disk_name)
                               : std::vector<ProcessIdentity>{};
  }
  if (!found) {
    return make_error(ErrorCode::unauthenticated,
                      "the host cannot tell whether process {} runs under an application lock: {}",
                      client.pid, found.error().message);
  }
  processes_.insert(processes_.end(), found->begin(), found->end());
  is_unknown_ = false;
  return {};
}

// An unknown lineage has seen no lock since the open, so its client has inherited no tag.
Status ClientLineage::update_for_holder(Runtime& runtime, const ProcessIdentity& process) {
  if (is_unknown_) {
    return read_processes(runtime, nullptr, ProcessIdentity(processes_.front()), "");
  }
  if (contains(process) && process != processes_.front() && process != parent_) {
    if (const auto ancestors = runtime.list_ancestors(processes_.front());
        ancestors && std::ranges::count(*ancestors, process) == 0) {
      std::erase(processes_, process);
    }
  }
  return {};
}

const ProcessIdentity* ClientLineage::find_holder(const LockHolders& holders) const {
  const auto found = std::ranges::find_if(
      processes_, [&](const ProcessIdentity& process) { return holders.contains(process); });
  return found == processes_.end() ? nullptr : &*found;
}

LostLockTable::LostLockTable(const NodeContext& context,
                             Function<bool(const ProcessIdentity&)> holds_lock,
                             Callback<> on_removal)
    : runtime_(context.runtime),
      holds_lock_(std::move(holds_lock)),
      on_removal_(std::move(on_removal)),
      timer_(context.loop.create_timer([this] { update_holders(); })) {}

// No host grants a lock while markers can be forged.
Status LostLockTable::load_markers(std::unique_ptr<HolderMarkers> markers) {
  markers_ = std::move(markers);
  if (const Status status = markers_->check_permissions(); !status) {
    return status.error().code == ErrorCode::unauthenticated ? Status() : status;
  }
  return markers_->list_marked_processes().map([this](const auto& processes) {
    former_holders_.insert(processes.begin(), processes.end());
    update_holders();
  });
}

void LostLockTable::add_former_holder(const ProcessIdentity& process, uint64_t connection_id) {
  if (markers_) {
    former_holders_.insert(process);
    lost_handles_.emplace(process, connection_id);
    update_holders();
  }
}

void LostLockTable::update_holders() {
  std::erase_if(former_holders_, [this](const ProcessIdentity& process) {
    return !markers_->has_marker(process) || runtime_.is_process_killed(process) ||
           !runtime_.is_process_alive(process);
  });
  LockHolders holders = former_holders_;
  std::erase_if(holders, [this](const ProcessIdentity& process) { return holds_lock_(process); });
  std::erase_if(lost_handles_, [this](const auto& handle) {
    return !former_holders_.contains(handle.first) ||
           !markers_->has_handle_marker(handle.first, handle.second);
  });
  for (const auto& [process, connection_id] : lost_handles_) {
    holders.insert(process);
  }
  if (!std::ranges::includes(holders, holders_)) {
    on_removal_();
  }
  holders_ = std::move(holders);
  if (!former_holders_.empty()) {
    timer_->start(marker_poll_interval);
  }
}

}  // namespace fencevol::nbd
