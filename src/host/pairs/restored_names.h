// `force` can restore a disk that has since moved to another pair, or whose name a disk of another
// pair has since taken. The restored disk then gets a new name.
#pragma once

#include "host/nbd/pair_server.h"

namespace fencevol {

class PairTable;

// Returns NAME.LABEL-PAIR-ID, with a fixed word in place of a name that is too long for that.
std::string make_labelled_name(std::string_view name, std::string_view label, PairIndex pair,
                               uint64_t disk_id);

// Renames those of `disks`, of pair `index`, whose name another pair has. If that one has unchecked
// names too, neither is known to be current, and both are renamed. It may be cancelled at any time.
Task<Status> rename_restored_duplicates(PairTable& pairs, PairIndex index, nbd::DiskList disks);

}  // namespace fencevol
