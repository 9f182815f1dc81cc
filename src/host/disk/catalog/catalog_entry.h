// A catalog entry, which names a disk or a snapshot and owns one slot. The slot's extent map is the
// entry's layer. docs/internals/metadata.md describes how layers form chains.
#pragma once

#include <optional>
#include <string>

#include "base/codec.h"
#include "host/disk/move/move_record.h"

namespace fencevol {

// The fields of a snapshot, of a clone, and of a disk that has had a snapshot.
struct LayerRecord {
  bool operator==(const LayerRecord&) const = default;

  uint64_t head_id = 0;    // The layer where reads of this name start; zero once it is deleted.
  uint64_t parent_id = 0;  // The layer below the entry's own; zero if there is none.
  uint64_t owner_id = 0;   // The disk whose maintenance lock protects the entry.
  uint64_t size = 0;       // The entry's own layer maps nothing beyond this offset.
  // These four are only for a snapshot.
  uint64_t content_id = 0;  // Random. A snapshot that is imported from it has the same one.
  uint64_t volume_epoch = 0;
  uint64_t creation_time = 0;  // In nanoseconds since 1970.
  bool is_pending = false;     // Its content is not committed yet.
  bool was_cloned = false;     // The entry's own layer is, or has been, in the chain of a clone.
};

struct CatalogEntry {
  // The stored byte after `cleanup_limit`. `layer` and `move` follow it if it has their flags.
  static constexpr uint8_t deleted_flag = 1;
  static constexpr uint8_t layered_flag = 2;
  static constexpr uint8_t move_flag = 4;

  bool operator==(const CatalogEntry&) const = default;
  // The layers of deleted entries are left to LayerCollector.
  bool needs_cleanup() const { return cleanup_limit != 0 || (is_deleted && !layer); }
  bool is_disk() const { return !is_deleted && get_owner_id() == id; }
  bool is_snapshot() const { return !is_deleted && get_owner_id() != id; }
  MoveState get_move_state() const { return move ? move->state : MoveState::none; }
  // The entry keeps its name taken, but nothing opens or changes it until its move is settled.
  bool is_unsettled() const { return !is_deleted && get_move_state() >= MoveState::incoming; }
  uint64_t get_head_id() const { return layer ? layer->head_id : id; }
  uint64_t get_parent_id() const { return layer ? layer->parent_id : 0; }
  uint64_t get_owner_id() const { return layer ? layer->owner_id : id; }
  // Returns the offset up to which the entry's own layer holds data of a disk or a snapshot.
  uint64_t get_layer_size() const { return layer ? layer->size : size; }
  // Requires `layer`. The entry's own layer stays, for the other names that may need it.
  void delete_layered_name() {
    is_deleted = true;
    size = 0;
    layer->head_id = 0;
    layer->is_pending = false;
  }

  std::string name;
  uint64_t id = 0;
  uint64_t size = 0;
  // If not zero, the extents of the head from `size` to this offset are still to be freed.
  uint64_t cleanup_limit = 0;
  bool is_deleted = false;  // The entry no longer owns its name, and `size` is zero.
  std::optional<LayerRecord> layer;
  std::optional<MoveRecord> move;
};

// An entry without `layer` and `move` has the encoding of release 0.1.0.
namespace codec_detail {

template <class Sink>
void write_entry(Sink& sink, const CatalogEntry& entry) {
  write_value(sink, entry.name);
  write_value(sink, std::array{entry.id, entry.size, entry.cleanup_limit});
  write_value(sink, static_cast<uint8_t>((entry.is_deleted ? CatalogEntry::deleted_flag : 0) |
                                         (entry.layer ? CatalogEntry::layered_flag : 0) |
                                         (entry.move ? CatalogEntry::move_flag : 0)));
  if (entry.layer) {
    write_value(sink, *entry.layer);
  }
  if (entry.move) {
    write_value(sink, *entry.move);
  }
}

template <>
inline void write_value(SizeSink& sink, const CatalogEntry& value) {
  write_entry(sink, value);
}

template <>
inline void write_value(MemorySink& sink, const CatalogEntry& value) {
  write_entry(sink, value);
}

}  // namespace codec_detail

template <>
inline void Decoder::read_value(CatalogEntry& value) {
  value = {read_new<std::string>(), read_new<uint64_t>(), read_new<uint64_t>(),
           read_new<uint64_t>()};
  const auto flags = read_new<uint8_t>();
  failed_ = failed_ || flags > (CatalogEntry::deleted_flag | CatalogEntry::layered_flag |
                                CatalogEntry::move_flag);
  value.is_deleted = (flags & CatalogEntry::deleted_flag) != 0;
  if ((flags & CatalogEntry::layered_flag) != 0) {
    value.layer = read_new<LayerRecord>();
  }
  if ((flags & CatalogEntry::move_flag) != 0) {
    value.move = read_new<MoveRecord>();
  }
}

}  // namespace fencevol
