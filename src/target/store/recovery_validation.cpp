#include "target/store/recovery_validation.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace fencevol {
namespace {

bool is_successor(RecordPosition next, RecordPosition previous) {
  return next.lsn > previous.lsn && next.lsn == previous.lsn + 1 && next.epoch >= previous.epoch;
}

bool has_valid_slots(const RecordHeader& header) {
  return std::ranges::all_of(header.requests, [](const AppliedRequest& request) {
    return request.id.slot < request_slot_count;
  });
}

bool is_valid_record(const RecordHeader& header, size_t block_count) {
  const auto* write = std::get_if<WriteBlocks>(&header.body);
  return has_valid_slots(header) && block_count == (write == nullptr ? 0 : write->blocks.size());
}

bool is_valid_tail_record(const TailRecord& record, const StoreLayout& layout) {
  return is_valid_record(record.header, record.blocks.size()) &&
         std::ranges::all_of(record.blocks, [&](const StoredBlock& block) {
           return is_valid_location(block.location, layout);
         });
}

bool is_valid_snapshot(const ExtentSnapshot& snapshot, const StoreLayout& layout) {
  if (snapshot.blocks.size() != count_mapped_blocks(snapshot) * sizeof(StoredBlock) ||
      (snapshot.max_lsn == 0 && !snapshot.blocks.empty())) {
    return false;
  }
  Decoder decoder(snapshot.blocks);
  for (StoredBlock block; decoder.read(block);) {
    if (!is_valid_location(block.location, layout)) {
      return false;
    }
  }
  return true;
}

bool is_valid_entry(const LogEntry& entry) {
  const size_t count = entry.checksums.size();
  return std::visit(
      Overloaded{
          [=](const RecordHeader& header) { return is_valid_record(header, count); },
          [=](const InstallEntry& install) { return count == install.mapped.count_blocks(); },
          [=](const RepairEntry&) { return count == 1; },
          [=](const ChecksumRepairEntry&) { return count == 1; },
          [=](const VersionRepairEntry&) { return count == 1; },
          [=](const auto&) { return count == 0; }},
      entry.body);
}

uint64_t count_available_blocks(const BatchPlacement& placement, const StoreLayout& layout) {
  return layout.count_remaining_blocks(placement.start) +
         placement.continuations.size() * layout.segment_block_count;
}

}  // namespace

bool is_valid_location(Location location, const StoreLayout& layout) {
  return location < layout.get_block_count();
}

bool is_valid_operation(const CheckpointOperation& operation, const ShardContents& shard,
                        const StoreLayout& layout) {
  const Overloaded visitor{
      [&](const MapBlock& map) { return is_valid_location(map.stored.location, layout); },
      [&](const MoveBlock& move) { return is_valid_location(move.location, layout); },
      [&](const ReplaceCopy& copy) { return is_valid_location(copy.stored.location, layout); },
      [&](const CommitRecord& commit) {
        return has_valid_slots(commit.header) &&
               is_successor(commit.header.position,
                            shard.get_committed_state().position.get_record_position());
      },
      [&](const ExtentSnapshot& snapshot) { return is_valid_snapshot(snapshot, layout); },
      [&](const ShardSummary& summary) {
        return std::ranges::all_of(summary.tail, [&](const TailRecord& record) {
          return is_valid_tail_record(record, layout);
        });
      },
      [](const auto&) { return true; }};
  return std::visit(visitor, operation.body);
}

bool is_valid_placement(const BatchPlacement& placement, const BatchHeader& header,
                        const StoreLayout& layout) {
  return uint64_t{header.get_metadata_block_count()} + header.data_block_count <=
         count_available_blocks(placement, layout);
}

bool is_valid_parity(const BatchParity& parity, const StoreLayout& layout) {
  const BatchPlacement& placement = parity.placement;
  return is_valid_location(placement.start, layout) &&
         std::ranges::all_of(
             placement.continuations,
             [&](SegmentIndex segment) { return segment < layout.segment_count; }) &&
         parity.description_size >= placement.get_metadata_offset() &&
         count_blocks_for_bytes(parity.description_size) <=
             count_available_blocks(placement, layout) &&
         parity.parity.size() == std::min<size_t>(parity.description_size, block_size);
}

bool is_valid_metadata(const BatchMetadata& metadata, const BatchHeader& header) {
  size_t block_count = 0;
  for (const LogEntry& entry : metadata.entries) {
    block_count += entry.checksums.size();
  }
  return block_count == header.data_block_count &&
         std::ranges::all_of(metadata.entries, is_valid_entry);
}

bool can_commit(const ShardContents& shard, Lsn lsn) {
  RecordPosition position = shard.get_committed_state().position.get_record_position();
  for (const TailRecord& record : shard.get_tail()) {
    if (position.lsn >= lsn || !is_successor(record.header.position, position)) {
      break;
    }
    position = record.header.position;
  }
  return position.lsn >= lsn;
}

}  // namespace fencevol
