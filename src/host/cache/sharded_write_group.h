// The WriteGroup implementation: one GroupWrites for each shard that the group has written.
#pragma once

#include "host/cache/shard_client.h"
#include "host/cache/write_group.h"

namespace fencevol {

class ShardedWriteGroup final : public WriteGroup,
                                public boost::intrusive::list_base_hook<
                                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  ShardedWriteGroup(FloodDetector& flood_detector, size_t shard_count, WriteGroup* journal)
      : disk(flood_detector),
        shards(shard_count),
        journal_(static_cast<ShardedWriteGroup*>(journal)) {}

  GroupWrites& get_writes(ShardClient& client) {
    std::unique_ptr<GroupWrites>& writes = shards.at(to_integer(client.get_shard()));
    if (!writes) {
      writes = std::make_unique<GroupWrites>(
          client.get_pipeline(), journal_ == nullptr ? nullptr : &journal_->get_writes(client),
          client.get_shard() == metadata_shard ? nullptr : &disk);
    }
    return *writes;
  }

  FloodDetector::Disk disk;
  std::vector<std::unique_ptr<GroupWrites>> shards;  // Created on first use.

 private:
  ShardedWriteGroup* journal_;
};

}  // namespace fencevol
