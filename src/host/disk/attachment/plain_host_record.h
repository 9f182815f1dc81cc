// What a disk's header stores about the hosts of its plain clients.
//
// `attach --from plain` does not name its source. So it needs proof that no plain client, which
// could be that source, has become stale through a crash or a fence of its host.
#pragma once

#include <algorithm>
#include <vector>

#include "cluster/view.h"

namespace fencevol {

// The last epoch in which `host_index` had a plain client that could be a migration's source.
struct PlainHostEntry {
  bool operator==(const PlainHostEntry&) const = default;

  HostId get_host() const { return HostId{host_index}; }
  // Also true if only a later epoch was fenced.
  bool is_fenced(const View& view) const {
    const HostEntry* host = view.find_host(get_host());
    return host != nullptr && std::max(host->fenced_epoch, host->revoked_epoch) >= epoch;
  }

  uint16_t host_index = 0;
  HostEpoch epoch{};
};

struct PlainHostRecord {
  static constexpr size_t max_entry_count = 64;
  static constexpr size_t max_encoded_size =
      max_entry_count * (sizeof(uint16_t) + sizeof(HostEpoch));

  static PlainHostEntry make_entry(HostIdentity identity) {
    return {static_cast<uint16_t>(to_integer(identity.host)), identity.epoch};
  }
  bool needs_entry(HostIdentity identity) const {
    return !is_incomplete && std::ranges::count(entries, make_entry(identity)) == 0;
  }
  // `view` is that of the host with `identity`.
  void add_entry(HostIdentity identity, const View& view) {
    const auto previous = std::ranges::find(entries, identity.host, &PlainHostEntry::get_host);
    if (previous != entries.end()) {
      has_stale_client |= previous->epoch != identity.epoch && previous->is_fenced(view);
      previous->epoch = identity.epoch;
    } else if (entries.size() < max_entry_count) {
      entries.push_back(make_entry(identity));
    } else {
      is_incomplete = true;
    }
  }

  std::vector<PlainHostEntry> entries;  // At most one for each host.
  bool has_stale_client = false;        // A plain client may be stale, although no entry shows it.
  bool is_incomplete = false;           // `entries` had no room for a host.
};

}  // namespace fencevol
