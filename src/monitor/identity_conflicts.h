// The processes that a monitor has refused because another one has their identity.
#pragma once

#include <fmt/format.h>

#include <map>
#include <string>
#include <vector>

#include "base/release.h"
#include "base/time.h"
#include "cluster/view.h"

namespace fencevol {

inline std::string describe_address_conflict(std::string_view name, std::string_view address,
                                             std::string_view expected_address) {
  return fmt::format(
      "a process named {} at {} is refused: the cluster has the address {} for it; "
      "`fencevol config apply` changes that",
      name, address.substr(0, max_name_size), expected_address);
}

inline std::string describe_replaced_target(std::string_view name, std::string_view successor) {
  return fmt::format(
      "{0} is refused, because {1} has replaced it; its store is kept. Stop it, and erase that "
      "store only once {1} is in sync",
      name, successor);
}

inline std::string describe_process_conflict(std::string_view name) {
  return fmt::format("a second process named {} is refused while the first one runs", name);
}

inline std::string describe_old_release(std::string_view name, const Release& release,
                                        WireVersion wire_level) {
  return fmt::format(
      "{} is refused: its release {} supports wire versions up to {}, and the upgrade to {} is "
      "finalized; install the newer release",
      name, release.name.substr(0, max_name_size), release.newest_wire_version, wire_level);
}

class IdentityConflicts {
 public:
  // A refused process retries well within this time.
  static constexpr Duration lifetime = 2s;

  // `name` is that of a configured node.
  void record_conflict(const std::string& name, std::string description, TimePoint now) {
    conflicts_[name] = {std::move(description), now};
  }

  std::vector<std::string> list_conflicts(TimePoint now) const {
    std::vector<std::string> descriptions;
    for (const auto& [name, conflict] : conflicts_) {
      if (now - conflict.time < lifetime) {
        descriptions.push_back(conflict.description);
      }
    }
    return descriptions;
  }

 private:
  struct Conflict {
    std::string description;
    TimePoint time;
  };

  std::map<std::string, Conflict> conflicts_;
};

}  // namespace fencevol
