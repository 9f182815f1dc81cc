#include "host/cache/crash/crash_log_format.h"

namespace fencevol::crash_log {
namespace {

// The first chunks are small, because most hosts have few uncommitted blocks.
constexpr uint32_t first_chunk_slot_count = 32;
constexpr uint32_t small_chunk_count = 4;
static_assert(first_chunk_slot_count << small_chunk_count == max_chunk_slot_count);

std::string get_path(const NodeContext& context, const auto& name) {
  return fmt::format("{}/crash-log.{}", context.node.runtime_directory, name);
}

Result<MappedFile> map_file(const NodeContext& context, const std::string& path, size_t size) {
  auto region = context.runtime.map_volatile_region(path, size);
  if (!region) {
    return forward_error(region);
  }
  return context.runtime.inspect_file(path).map([&](const FileAttributes& attributes) {
    return MappedFile{std::move(*region), attributes.device_id};
  });
}

// A file that remains belongs to no valid log, and only uses memory.
void remove_file(const NodeContext& context, const auto& name) {
  std::ignore = context.runtime.remove_file(get_path(context, name));
}

}  // namespace

Result<Chunk> Chunk::map_chunk(const NodeContext& context, uint32_t index) {
  const uint32_t slot_count = first_chunk_slot_count << std::min(index, small_chunk_count);
  const size_t size = slot_count * (block_size + sizeof(Entry)) + sizeof(Entry);
  return map_file(context, get_path(context, index), size).map([slot_count](MappedFile&& file) {
    return Chunk(std::move(file), slot_count);
  });
}

Result<MappedFile> map_head(const NodeContext& context, size_t shard_count) {
  return map_file(context, get_path(context, "head"),
                  sizeof(Head) + shard_count * sizeof(ShardRecord) + sizeof(Trailer));
}

void remove_chunks(const NodeContext& context, uint32_t begin, uint32_t end) {
  for (uint32_t index = begin; index < end; ++index) {
    remove_file(context, index);
  }
}

void remove_log(const NodeContext& context, const MappedFile& head_file) {
  Head& head = get_head(head_file);
  store_in_order(head.state, State::invalid);
  // A chunk exists before the head counts it.
  const bool has_count = head.magic == head_magic && head.chunk_count < max_chunk_count;
  remove_chunks(context, 0, has_count ? head.chunk_count + 1 : 0);
  remove_file(context, "head");
}

}  // namespace fencevol::crash_log
