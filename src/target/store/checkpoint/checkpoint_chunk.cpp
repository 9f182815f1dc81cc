#include "target/store/checkpoint/checkpoint_chunk.h"

#include "base/codec.h"
#include "target/store/recovery_validation.h"

namespace fencevol {
namespace {

// The index of a shard in its group, and an extent. A sweep visits these in ascending order.
using SweepKey = std::pair<size_t, ExtentIndex>;

constexpr SweepKey sweep_end{SIZE_MAX, 0};

// Of a dense index, with a margin: a snapshot of 2 KiB for each 17 changes.
constexpr size_t typical_bytes_per_operation = 100;

struct DecodedOperation {
  CheckpointOperation operation;
  size_t shard_index = 0;
  bool is_superseded = false;
};

// A change leaves its extent in the index, so each sweep that visits the extent afterwards writes a
// snapshot of it. In a uniformly written store that supersedes half of the changes.
void mark_superseded(std::span<DecodedOperation> operations, bool is_in_last_sweep,
                     const SweepState& last_sweep) {
  const SweepKey last_visited_end =
      last_sweep.is_active ? SweepKey{last_sweep.shard_index, last_sweep.next_extent} : sweep_end;
  const SweepKey visited_end = is_in_last_sweep ? last_visited_end : sweep_end;
  SweepKey next_snapshot = sweep_end;
  for (auto decoded = operations.rbegin(); decoded != operations.rend(); ++decoded) {
    const std::optional<ExtentIndex> extent = find_extent(decoded->operation);
    if (!extent) {
      // The last sweep starts with the shards' states. The state that an earlier commit follows may
      // have been trimmed.
      decoded->is_superseded =
          !is_in_last_sweep && std::holds_alternative<CommitRecord>(decoded->operation.body);
      continue;
    }
    const SweepKey key{decoded->shard_index, *extent};
    decoded->is_superseded = (key >= next_snapshot && key < visited_end) ||
                             (!is_in_last_sweep && key < last_visited_end);
    if (std::holds_alternative<ExtentSnapshot>(decoded->operation.body)) {
      next_snapshot = key;
    }
  }
}

}  // namespace

bool apply_chunk(ByteView chunk, StreamPosition position, const CheckpointRoot& root,
                 const StoreLayout& layout, GroupContents& contents) {
  std::vector<DecodedOperation> operations;
  operations.reserve(chunk.size() / typical_bytes_per_operation);
  for (Decoder decoder(chunk); !decoder.get_remaining().empty();) {
    DecodedOperation& decoded = operations.emplace_back();
    if (!decoder.read(decoded.operation)) {
      return false;
    }
    decoded.shard_index =
        std::ranges::find(contents, decoded.operation.shard, &ShardContents::get_shard) -
        contents.begin();
    if (decoded.shard_index == contents.size()) {
      return false;
    }
  }
  mark_superseded(operations, position >= root.sweep.start, root.sweep);
  for (const auto& [operation, shard_index, is_superseded] : operations) {
    if (is_superseded) {
      continue;
    }
    if (!is_valid_operation(operation, contents[shard_index], layout)) {
      return false;
    }
    contents[shard_index].load_operation(operation);
  }
  return true;
}

}  // namespace fencevol
