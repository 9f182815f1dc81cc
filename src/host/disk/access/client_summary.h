// What the volume records about the clients of one host, so that P7 does not depend on the host's
// own storage, and so that other hosts can tell which disks a stopped host's clients use.
#pragma once

#include <vector>

#include "base/identifiers.h"
#include "runtime/net/stream.h"

namespace fencevol {

// Processes of one boot: the listed ones, and all that started before `start_time_limit`.
struct ProcessSet {
  static constexpr size_t max_listed_count = 256;

  bool is_empty() const { return start_time_limit == 0 && processes.empty(); }
  bool contains(const ProcessIdentity& process) const;
  // The result is a superset of the union that lists at most max_listed_count processes.
  void add_processes(const ProcessSet& other);
  // Covers the oldest processes by `start_time_limit`, until at most `count` are listed.
  void limit_listed_count(size_t count);

  uint64_t start_time_limit = 0;
  std::vector<ProcessIdentity> processes;  // By ascending start time.
};

// Orders the saved states of a host's client registry.
struct RegistryRevision {
  HostEpoch epoch{};
  uint64_t sequence = 0;
  auto operator<=>(const RegistryRevision&) const = default;
};

struct ClientSummary {
  BootId boot_id{};
  RegistryRevision revision;  // A registry of a lower revision may lack a client.
  ProcessSet clients;         // Every process that is stale, or would be after a crash.
};

// The cluster's knowledge of this host's clients, at the start of `epoch`.
struct ClientEvidence {
  HostEpoch epoch{};
  HostEpoch revoked_epoch{};    // That of the HostEntry.
  ClientSummary summary;        // The last one of the requested boot; empty if there is none.
  bool is_initialized = false;  // The host has saved a summary, in any boot.
  bool is_overridden = false;   // An operator override may have discarded later summaries.
  bool is_lost = false;         // No target has the summary, so it validates no registry.
};

}  // namespace fencevol
