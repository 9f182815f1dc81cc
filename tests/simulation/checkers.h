// Checks of a finished history. Each returns the first violation that it finds.
#pragma once

#include <optional>

#include "simulation/history.h"

namespace fencevol {

// P1, P2, P5, P6, and the effects of P3, P7 and I7: each cell is linearizable, except that a fenced
// epoch may lose its unsaved writes from its epoch bump on. P8: a shrink writes zeros.
// I23: that holds for each volume epoch, together with what its rollbacks must have kept.
std::optional<Violation> check_cell_linearizability(const History& history);

// P8: a read returns only zeros or what a client wrote to that cell of that disk.
std::optional<Violation> check_data_origin(const History& history);

// P6: a read never returns a part of a write to a block together with data that the write replaced.
std::optional<Violation> check_block_atomicity(const History& history);

// An open reports a size that the disk can have had, and no request succeeds on a connection whose
// size a shrink or a deletion has outdated.
std::optional<Violation> check_disk_sizes(const History& history);

// P3, P4: a request succeeds only if its host can have held a lease of its epoch during it.
std::optional<Violation> check_leases(const History& history);

// P7: a client that was connected when its host was fenced never succeeds in a later epoch.
std::optional<Violation> check_stale_clients(const History& history);

// I23: no disk is opened in a volume epoch until every host epoch of the earlier ones has ended.
std::optional<Violation> check_hosts_after_rollback(const History& history);

// I23: a client that has its disk open, also across a clean stop of its host, never succeeds in a
// later volume epoch.
std::optional<Violation> check_clients_after_rollback(const History& history);

// A request fails only for a cause that the history shows.
std::optional<Violation> check_errors(const History& history);

// An attachment fails only for a cause in docs/reference/attachments.md. It resumes after a crash
// with a drained log, and after a fence without unsaved writes.
std::optional<Violation> check_attachment_errors(const History& history);

// A host is fenced only after its crash, a command, a rollback, or its own recent silence.
std::optional<Violation> check_fences(const History& history);

// All of the above.
std::optional<Violation> check_history(const History& history);

}  // namespace fencevol
