// Names the blocks in lock reports as an operator knows them.
#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

class BlockNames {
 public:
  // Asks the hosts for their open disks, and for the owners of the data blocks in `reports`.
  Task<> load_names(AdminContext context, const std::vector<ShardLockReport>& reports);

  // Returns `description`, `shard`, `block`, `disk`, `offset` and `length`. `disk` and `offset` are
  // null for metadata, and for data whose map block no answering host has cached.
  Json describe_range(const ShardLockReport& report, const ReportedRange& range) const;
  std::string get_disk_name(uint64_t disk_id) const;

 private:
  std::string describe_metadata_block(const ShardLockReport& report, BlockIndex block) const;
  std::string get_slot_name(uint64_t slot) const;

  std::map<uint64_t, std::string> names_by_slot_;
  std::map<std::pair<ShardId, ExtentIndex>, ExtentLocation> locations_;
};

std::string get_host_name(const ShardLockReport& report, HostId host);

}  // namespace fencevol
