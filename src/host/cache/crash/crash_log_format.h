// The files of the crash log: a head, and numbered chunks of slots. Only the machine that wrote
// them reads them, before its next boot, so they hold native structures.
#pragma once

#include <array>
#include <atomic>

#include "base/checksum.h"
#include "cluster/view.h"
#include "protocol/geometry.h"
#include "runtime/node_context.h"

namespace fencevol::crash_log {

inline constexpr uint64_t head_magic = 0x3130474f4c435646;  // "FVCLOG01"
inline constexpr uint32_t max_chunk_slot_count = 512;
inline constexpr uint32_t max_chunk_count = 1 << 20;
inline constexpr uint32_t max_shard_count = 1 << 16;

enum class State : uint64_t {
  invalid,
  inactive,  // It lacks the writes to data shards, because the host has had no attachment.
  active,
  drained,
};

// A ShardRecord for each shard follows it, and then a Trailer.
struct Head {
  uint64_t magic = 0;
  State state{};
  uint64_t file_id = 0;
  uint64_t log_id = 0;  // Random.
  ClusterId cluster_id{};
  HostIdentity identity;
  uint64_t shard_count = 0;
  uint64_t chunk_count = 0;
  uint64_t drain_count = 0;  // Of the sessions that drains have started.
  // The sum of the published entries' checksums, which binds the chunks' content to the head's.
  // They differ only while an entry is published or freed, and the chunks then match either.
  uint64_t checksum_sum = 0;
  uint64_t next_checksum_sum = 0;
};

struct ShardRecord {
  uint64_t sent_sequence = 0;  // Stored before the write is sent.
  uint64_t committed_sequence = 0;
  ShardEpoch epoch{};           // Of the last session, stored before its reclaim is sent.
  uint64_t address_length = 0;  // Only release 0.3.0 reads the primary's address.
  std::array<char, 288> address{};
};

// Release 0.3.0 neither writes nor reads it.
struct Trailer {
  uint64_t has_runtime_versions = 0;
};

enum class EntryKind : uint16_t {
  block,       // The newest version of a data block, or of a journal block that is still dirty.
  sent_block,  // One block of the metadata write with that sequence.
  zero,        // The slot holds the BlockMask of a ZeroRequest.
};

struct Entry {
  uint64_t serial = 0;  // Orders the entries. Storing it publishes one, and zero frees the slot.
  uint64_t sequence = 0;
  uint64_t index = 0;  // Of the block, or of the extent for EntryKind::zero.
  uint16_t shard = 0;
  EntryKind kind{};
  uint32_t checksum = 0;

  uint32_t compute_checksum(const uint8_t* slot_data) const {
    const ByteView fields{reinterpret_cast<const uint8_t*>(this), offsetof(Entry, checksum)};
    return compute_crc32c({slot_data, block_size}, compute_crc32c(fields));
  }
};

// A file of the log. `id` differs for a copy, which may be out of date.
struct MappedFile {
  std::unique_ptr<VolatileRegion> region;
  uint64_t id = 0;

  uint8_t* get_data() const { return region->get_bytes().data(); }
};

// A mapped chunk: the slots' blocks, their entries, and last a tag, which a truncation removes.
class Chunk {
 public:
  static Result<Chunk> map_chunk(const NodeContext& context, uint32_t index);

  uint32_t get_slot_count() const { return slot_count_; }
  uint8_t* get_data(uint32_t slot) const { return bytes_ + size_t{slot} * block_size; }
  Entry& get_entry(uint32_t slot) const {
    return reinterpret_cast<Entry*>(get_data(slot_count_))[slot];
  }
  uint64_t& get_tag() const { return get_entry(slot_count_).serial; }
  uint64_t compute_tag(const Head& head) const { return head.log_id + file_.id; }

 private:
  Chunk(MappedFile file, uint32_t slot_count)
      : file_(std::move(file)), bytes_(file_.get_data()), slot_count_(slot_count) {}

  MappedFile file_;
  uint8_t* bytes_;
  uint32_t slot_count_;
};

Result<MappedFile> map_head(const NodeContext& context, size_t shard_count);
// Removes the chunk files with indexes in [begin, end).
void remove_chunks(const NodeContext& context, uint32_t begin, uint32_t end);
// Invalidates the log of `head_file`, which may be damaged, and removes its files.
void remove_log(const NodeContext& context, const MappedFile& head_file);

inline Head& get_head(const MappedFile& file) {
  return *reinterpret_cast<Head*>(file.get_data());
}

inline ShardRecord& get_shard_record(const MappedFile& file, size_t shard) {
  return reinterpret_cast<ShardRecord*>(&get_head(file) + 1)[shard];
}

inline Trailer& get_trailer(const MappedFile& file) {
  return reinterpret_cast<Trailer&>(get_shard_record(file, get_head(file).shard_count));
}

// A process that dies finds this store after all earlier ones, and before all later ones.
template <class Value>
void store_in_order(Value& destination, std::type_identity_t<Value> value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(destination).store(value, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace fencevol::crash_log
