#include "host/cache/crash/crash_drain.h"

#include <deque>

#include "base/counters.h"
#include "cluster/runtime_versions.h"
#include "host/cache/crash/shard_drain.h"

namespace fencevol {
namespace {

using crash_log::Chunk;
using crash_log::Entry;
using crash_log::Head;
using crash_log::LoggedBlock;
using crash_log::MappedFile;
using crash_log::ShardDrain;
using crash_log::ShardRecord;
using crash_log::State;

// P7: the whole log of an earlier instant is consistent, but lacks the later writes.
Status check_log_version(const NodeContext& context, const MappedFile& file,
                         uint64_t checksum_sum) {
  if (crash_log::get_trailer(file).has_runtime_versions == 0) {
    return {};
  }
  return MappedVersions::map_versions(context).and_then(
      [&](const MappedVersions& mapping) -> Status {
        const RuntimeVersions& versions = mapping.get_versions();
        if (versions.log_id != crash_log::get_head(file).log_id) {
          return make_error(ErrorCode::corruption,
                            "its log is outdated, or its System V shared memory has been removed");
        }
        if (checksum_sum != versions.checksum_sum && checksum_sum != versions.next_checksum_sum) {
          return make_error(ErrorCode::corruption,
                            "its log has been overwritten with older content");
        }
        return {};
      });
}

// Returns the published entries of each shard. They point into `chunks`.
Result<std::vector<std::vector<LoggedBlock>>> read_chunks(const NodeContext& context,
                                                          const MappedFile& file,
                                                          std::vector<Chunk>& chunks) {
  const Head& head = crash_log::get_head(file);
  std::vector<std::vector<LoggedBlock>> blocks(head.shard_count);
  uint64_t checksum_sum = 0;
  for (uint32_t index = 0; index < head.chunk_count; ++index) {
    Result<Chunk> mapping = Chunk::map_chunk(context, index);
    if (!mapping) {
      return forward_error(mapping);
    }
    const Chunk& chunk = chunks.emplace_back(std::move(*mapping));
    if (chunk.get_tag() != chunk.compute_tag(head)) {
      return make_error(ErrorCode::corruption, "chunk {} is missing, truncated or a copy", index);
    }
    for (uint32_t slot = 0; slot < chunk.get_slot_count(); ++slot) {
      const Entry& entry = chunk.get_entry(slot);
      if (entry.serial == 0) {
        continue;
      }
      if (entry.checksum != entry.compute_checksum(chunk.get_data(slot)) ||
          entry.shard >= head.shard_count) {
        return make_error(ErrorCode::corruption, "slot {} of chunk {} is damaged", slot, index);
      }
      blocks[entry.shard].push_back({&entry, chunk.get_data(slot)});
      checksum_sum += entry.checksum;
    }
  }
  // P1: an entry that has since been freed would overwrite the saved writes that followed it.
  if (checksum_sum != head.checksum_sum && checksum_sum != head.next_checksum_sum) {
    return make_error(ErrorCode::corruption, "its chunks and its head are of different times");
  }
  return check_log_version(context, file, checksum_sum).map([&] { return std::move(blocks); });
}

// Returns the number of entries.
Task<Result<size_t>> commit_entries(const NodeContext& context, const MappedFile& file,
                                    const ViewPointer& view) {
  Head& head = crash_log::get_head(file);
  std::vector<Chunk> chunks;
  auto blocks = read_chunks(context, file, chunks);
  if (!blocks) {
    co_return forward_error(blocks);
  }
  std::deque<ShardDrain> drains;
  std::vector<Task<Status>> tasks;
  size_t entry_count = 0;
  for (uint32_t shard = 0; shard < head.shard_count; ++shard) {
    const ShardRecord& record = crash_log::get_shard_record(file, shard);
    entry_count += (*blocks)[shard].size();
    if (auto writes = plan_writes(record, std::move((*blocks)[shard])); !writes.empty()) {
      drains.emplace_back(context, head, ShardId{shard}, record, std::move(writes), view);
      tasks.push_back(drains.back().commit_writes());
    }
  }
  const Status status = co_await run_concurrently(std::move(tasks));
  co_return status.map([entry_count] { return entry_count; });
}

// Fails with ErrorCode::not_found unless the log has the writes of an attachment.
Result<MappedFile> open_log(const NodeContext& context) {
  const auto file = crash_log::map_head(context, 0);
  if (!file) {
    return forward_error(file);
  }
  const Head& head = crash_log::get_head(*file);
  if (head.magic != crash_log::head_magic || head.cluster_id != context.cluster.cluster_id ||
      (head.state != State::active && head.state != State::drained)) {
    return make_error(ErrorCode::not_found, "the host has no crash log");
  }
  if (head.file_id != file->id || head.shard_count > crash_log::max_shard_count) {
    return make_error(ErrorCode::corruption, "its head is damaged or a copy");
  }
  return crash_log::map_head(context, head.shard_count);
}

}  // namespace

Task<std::optional<HostEpoch>> drain_crash_log(NodeContext context, const ViewPointer& view) {
  const TimePoint start_time = context.loop.get_time();
  const auto file = open_log(context);
  Result<size_t> entry_count = file.map([](const auto&) { return size_t{0}; });
  if (file && crash_log::get_head(*file).state == State::active) {
    entry_count = co_await commit_entries(context, *file, view);
  }
  if (!entry_count) {
    if (entry_count.error().code != ErrorCode::not_found || file) {
      increment_counter<"crash_log.drain_failed">();
      context.events.record_event("crash_drain_failed", context.node.name,
                                  fmt::format("the previous process may have lost writes: {}",
                                              entry_count.error().message));
    }
    co_return std::nullopt;
  }
  Head& head = crash_log::get_head(*file);
  crash_log::store_in_order(head.state, State::drained);
  increment_counter<"crash_log.drained">();
  context.events.record_event(
      "crash_drained", context.node.name,
      fmt::format("epoch {}: committed {} blocks of the previous process in {} ms",
                  head.identity.epoch, *entry_count, (context.loop.get_time() - start_time) / 1ms));
  co_return head.identity.epoch;
}

}  // namespace fencevol
