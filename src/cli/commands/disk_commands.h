// The commands that run on a host: `disk ...` and the metadata part of `check`.
#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

class PairSet;
struct PairUsage;

const char* get_policy_name(DiskPolicy policy);

// A pair that does not answer counts as unavailable.
Task<std::vector<PairUsage>> fetch_pair_usages(const PairSet& pairs);

// `timeout` bounds the wait for the host's answer. A change is sent once and never repeated.
// Without context.pair, distribute_disks() chooses the pairs.
Task<Status> create_disks(AdminContext context, std::vector<std::string> names, uint64_t size,
                          DiskPolicy policy, Duration timeout);
Task<Status> delete_disks(AdminContext context, std::vector<std::string> names, Duration timeout);
// Refuses to shrink the disk unless `may_shrink` is set.
Task<Status> resize_disk(AdminContext context, std::string name, uint64_t size, bool may_shrink,
                         Duration timeout);
Task<Status> rename_disk(AdminContext context, std::string name, std::string new_name,
                         Duration timeout);
// Changes the disks in the order of `names`, and stops at the first error.
Task<Status> change_disks(AdminContext context, std::vector<std::string> names,
                          DiskSettings settings, DiskLimitsChange limits, Duration timeout);
// Sends a ReleaseDiskRequest to every host. An unreachable host causes only a warning.
Task<Status> release_disk(AdminContext context, std::string name, Duration timeout);

// Fails unless `name` is valid, and no disk has it.
Task<Status> check_name_is_free(AdminContext context, std::string name, Duration timeout);
Task<Result<PairIndex>> find_disk_pair(AdminContext context, std::string name, Duration timeout);
Task<Status> print_disks(AdminContext context, OutputFormat format, Duration timeout);
Task<Status> print_disk_description(AdminContext context, std::string name, OutputFormat format,
                                    Duration timeout);

struct DiskUsers {
  std::vector<std::string> hosts;  // They have the disk open.
  std::vector<std::string> unreachable_hosts;
  Json attachments = Json::array();
};

Task<DiskUsers> find_disk_users(AdminContext context, std::string name);

Task<Result<DiskCheckReport>> check_metadata(AdminContext context, Duration timeout);

}  // namespace fencevol
