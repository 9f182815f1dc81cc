#include "bench/verify/register_checker.h"

#include <algorithm>

namespace fencevol::bench {
namespace {

tl::unexpected<Error> make_stale_read_error(Version version, Version successor) {
  return make_error(ErrorCode::corruption,
                    "not linearizable: a read returned version {}, but version {} had superseded "
                    "it before the read started",
                    version, successor);
}

}  // namespace

RegisterChecker::RegisterChecker(Version initial_version) : last_version_(initial_version) {
  record_end(groups_[initial_version] = {.version = initial_version});
}

Version RegisterChecker::begin_write(bool is_tentative) {
  const Version version = ++last_version_;
  groups_[version] = {.version = version, .is_tentative = is_tentative, .last_start = ++clock_};
  return version;
}

void RegisterChecker::complete_write(Version version) {
  // A read of `version` that completed earlier has already imposed every constraint.
  const auto found = groups_.find(version);
  if (found == groups_.end() || found->second.first_end != never) {
    return;
  }
  record_end(found->second);
  // No operation has started after this end, so there can be no violation yet.
  static_cast<void>(expire_predecessors(found->second));
  discard_expired_groups();
}

Status RegisterChecker::confirm_write(Version version) {
  if (lost_versions_.contains(version)) {
    return make_error(ErrorCode::corruption,
                      "not linearizable: version {} is committed, but a later read missed it",
                      version);
  }
  const auto found = groups_.find(version);
  if (found == groups_.end()) {
    return {};
  }
  found->second.is_tentative = false;
  return expire_predecessors(found->second);
}

RegisterChecker::Tick RegisterChecker::begin_read() {
  pending_read_starts_.insert(pending_read_starts_.end(), ++clock_);
  return clock_;
}

Status RegisterChecker::complete_read(Tick start, Version version, bool confirms_write) {
  cancel_read(start);
  const auto found = groups_.find(version);
  if (found == groups_.end()) {
    return make_error(ErrorCode::corruption,
                      "not linearizable: a read returned version {}, which was {} (newest: {})",
                      version,
                      version > last_version_ ? "not written yet" : "superseded before it started",
                      last_version_);
  }
  Group& group = found->second;
  if (start > group.expiry) {
    return make_stale_read_error(version, group.successor);
  }
  if (group.first_end == never) {
    record_end(group);
  }
  group.last_start = std::max(group.last_start, start);
  const Status status =
      group.is_tentative && confirms_write ? confirm_write(version) : expire_predecessors(group);
  discard_expired_groups();
  return status;
}

void RegisterChecker::cancel_read(Tick start) {
  pending_read_starts_.erase(start);
}

void RegisterChecker::record_end(Group& group) {
  group.first_end = ++clock_;
  completion_order_.emplace_back(group.first_end, group.version);
}

// A group with an operation that ended before `group.last_start` precedes `group`, so none of its
// operations may start after `group.first_end`.
Status RegisterChecker::expire_predecessors(const Group& group) {
  if (group.is_tentative) {
    return {};
  }
  auto position = std::ranges::lower_bound(completion_order_, std::pair(group.last_start, 0U));
  while (position != completion_order_.begin()) {
    Group& predecessor = groups_.at((--position)->second);
    if (&predecessor == &group) {
      continue;
    }
    if (predecessor.expiry > group.first_end) {
      if (predecessor.last_start > group.first_end) {
        if (!predecessor.is_tentative) {
          return make_stale_read_error(predecessor.version, group.version);
        }
        lost_versions_.insert(predecessor.version);
      }
      predecessor.expiry = group.first_end;
      predecessor.successor = group.version;
    } else if (predecessor.expiry > predecessor.first_end) {
      break;  // Its successor is later in the order, and so has expired all earlier groups too.
    }
  }
  return {};
}

// Any further read of a discarded version is a violation, and is reported as an unknown version.
void RegisterChecker::discard_expired_groups() {
  const Tick oldest_start = pending_read_starts_.empty() ? never : *pending_read_starts_.begin();
  while (!completion_order_.empty() &&
         groups_.at(completion_order_.front().second).expiry < oldest_start) {
    groups_.erase(completion_order_.front().second);
    completion_order_.pop_front();
  }
}

}  // namespace fencevol::bench
