#include "target/replication/recovery/position_marker.h"

#include <array>
#include <atomic>

#include "base/checksum.h"

namespace fencevol {
namespace {

constexpr uint32_t marker_magic = 0x4b4d5646;  // "FVMK"
constexpr uint32_t marker_version = 2;
constexpr size_t region_size = 4096;

// Releases before 0.3.0 have no epoch ids, so the checksum omits an id of zero.
uint32_t compute_position_checksum(const MarkedPosition& marked) {
  const LogPosition& position = marked.position;
  const std::array<uint64_t, 4> fields{to_integer(position.epoch), position.lsn, marked.generation,
                                       to_integer(position.epoch_id)};
  const size_t size = sizeof(fields) - (position.epoch_id == EpochId{} ? sizeof(EpochId) : 0);
  return compute_crc32c({reinterpret_cast<const uint8_t*>(fields.data()), size});
}

}  // namespace

// A writer fills the unselected slot and then selects it with one store.
struct PositionMarker::Layout {
  struct Slot {
    uint32_t magic;
    uint32_t version;
    ClusterId cluster_id;
    RecordPosition position;
    uint64_t generation;
  };

  std::atomic<uint64_t> selector;  // The index of the valid slot plus one; zero if there is none.
  std::array<Slot, 2> slots;
  std::array<uint32_t, 2> checksums;  // Of each slot's position. Earlier releases leave zeros.
  std::array<EpochId, 2> epoch_ids;   // Likewise.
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
  const MarkedPosition marked{
      {slot.position.epoch, slot.position.lsn, layout_->epoch_ids[selector - 1]}, slot.generation};
  if (slot.magic != marker_magic || slot.version != marker_version ||
      slot.cluster_id != cluster_id_ ||
      (checksum != 0 && checksum != compute_position_checksum(marked))) {
    return std::nullopt;
  }
  return marked;
}

void PositionMarker::write_position(MarkedPosition position) {
  const uint64_t index = layout_->selector.load(std::memory_order_relaxed) == 1 ? 1 : 0;
  layout_->slots[index] = {marker_magic, marker_version, cluster_id_,
                           position.position.get_record_position(), position.generation};
  layout_->epoch_ids[index] = position.position.epoch_id;
  layout_->checksums[index] = compute_position_checksum(position);
  layout_->selector.store(index + 1, std::memory_order_release);
}

void PositionMarker::erase_position() {
  layout_->selector.store(0, std::memory_order_release);
}

}  // namespace fencevol
