// What a history implies for disks with the single-writer policy.
#pragma once

#include <optional>

#include "simulation/history.h"

namespace fencevol {

// Returns, for each connection, when another client that is certainly newer first
// completed a write under the policy; `never` if none did.
std::vector<Duration> compute_takeover_times(const History& history);

// Returns whether, by `time`, `client` has sent a write, and so has another client that may be
// newer or was still connected at its start. It is false for a connected writer, which nobody
// displaces.
bool may_be_superseded(const History& history, const ClientRecord& client, Duration time);

// Returns whether, by `time`, `client` has sent a write and another client may have written since
// `client` first read.
bool may_have_outdated_reads(const History& history, const ClientRecord& client, Duration time);

// Returns whether `write` may have failed at the timeout of its connection's wait for another
// writer. That does not make the client stale.
bool may_have_timed_out(const History& history, const OperationRecord& write);

// After the takeover, no write of the older client succeeds or is read, and no request of an older
// writer succeeds. check_cell_linearizability() covers the writes that were sent before it.
std::optional<Violation> check_single_writer(const History& history);

// A client's first write does not succeed if an older client has overwritten
// something that it has read.
std::optional<Violation> check_takeover_reads(const History& history);

}  // namespace fencevol
