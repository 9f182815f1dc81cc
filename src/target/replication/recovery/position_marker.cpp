#include "target/replication/recovery/position_marker.h"

#include <array>
#include <atomic>

#include "base/checksum.h"

namespace fencevol {
namespace {

constexpr uint32_t marker_magic = 0x4b4d5646;  // "FVMK"
constexpr uint32_t marker_version = 2;
constexpr size_t region_size = 4096;

uint32_t compute_position_checksum(const MarkedPosition& marked) {
  const std::array<uint64_t, 3> fields{to_integer(marked.position.epoch), marked.position.lsn,
                                       marked.generation};
  return compute_crc32c({reinterpret_cast<const uint8_t*>(fields.data()), sizeof(fields)});
}

}  // namespace

// A writer fills the unselected slot and then selects it with one store.
struct PositionMarker::Layout {
  struct Slot {
    uint32_t magic;
    uint32_t version;
    ClusterId cluster_id;
    MarkedPosition position;
  };

  std::atomic<uint64_t> selector;  // The index of the valid slot plus one; zero if there is none.
  std::array<Slot, 2> slots;
  std::array<uint32_t, 2> checksums;  // Of each slot's position. Earlier releases leave zeros.
};

PositionMarker::PositionMarker(std::unique_ptr<VolatileRegion> region, ClusterId cluster_id)
    : region_(std::move(region)),
      layout_(reinterpret_cast<Layout*>(region_->get_bytes().data())),
      cluster_id_(cluster_id) {
  static_assert(sizeof(Layout) <= region_size);
}

Result<PositionMarker> PositionMarker::open_marker(const NodeContext& context, ShardId shard) {
  const std::string path = fmt::format("{}/shard-{}.marker", context.node.runtime_directory, shard);
  return context.runtime.map_volatile_region(path, region_size).map([&](auto region) {
    return PositionMarker(std::move(region), context.cluster.cluster_id);
  });
}

std::optional<MarkedPosition> PositionMarker::read_position() const {
  const uint64_t selector = layout_->selector.load(std::memory_order_acquire);
  if (selector == 0 || selector > layout_->slots.size()) {
    return std::nullopt;
  }
  const Layout::Slot& slot = layout_->slots[selector - 1];
  const uint32_t checksum = layout_->checksums[selector - 1];
  if (slot.magic != marker_magic || slot.version != marker_version ||
      slot.cluster_id != cluster_id_ ||
      (checksum != 0 && checksum != compute_position_checksum(slot.position))) {
    return std::nullopt;
  }
  return slot.position;
}

void PositionMarker::write_position(MarkedPosition position) {
  const uint64_t index = layout_->selector.load(std::memory_order_relaxed) == 1 ? 1 : 0;
  layout_->slots[index] = {marker_magic, marker_version, cluster_id_, position};
  layout_->checksums[index] = compute_position_checksum(position);
  layout_->selector.store(index + 1, std::memory_order_release);
}

void PositionMarker::erase_position() {
  layout_->selector.store(0, std::memory_order_release);
}

}  // namespace fencevol
