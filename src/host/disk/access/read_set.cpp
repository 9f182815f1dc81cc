#include "host/disk/access/read_set.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/counters.h"

namespace fencevol {
namespace {

constexpr size_t max_entry_length = size_t{1} << 20;
constexpr std::array<uint8_t, 4> qcow2_magic{'Q', 'F', 'I', 0xfb};
constexpr size_t luks_header_length = 592;

bool is_first_sector(uint64_t offset, size_t length) {
  return offset == 0 && length <= ReadSet::sector_size;
}

bool is_qcow2_header(ByteView content) {
  return content.size() >= qcow2_magic.size() &&
         std::ranges::equal(content.first(qcow2_magic.size()), qcow2_magic);
}

}  // namespace

bool ReadSet::is_luks_header(uint64_t offset, size_t length) {
  return offset == 0 && length == luks_header_length;
}

bool ReadSet::needs_content(uint64_t offset, size_t length) const {
  return barrier_revision == 0 || is_first_sector(offset, length);
}

// A migration's destination reads while the source still writes, and discards what it has read. The
// two cases of the first sector keep those reads out of the set.
bool ReadSet::apply_migration_rules(uint64_t offset, ByteView content) {
  if (!is_first_sector(offset, content.size())) {
    return false;
  }
  if (content.size() < sector_size && is_qcow2_header(content)) {
    // QEMU reads the header only when it opens or activates the image, with empty caches. A guest
    // cannot read less than a sector.
    increment_counter<"disk.read_set_cleared">();
    clear_reads();
    return false;
  }
  // QEMU derives only the format and the geometry from it, before the guest runs.
  return entry_count == 0;
}

bool ReadSet::try_add_read(uint64_t offset, ByteView content, uint64_t key) {
  if (entry_count >= entries.size() || content.size() > max_entry_length) {
    return false;
  }
  if (entry_count == 0) {
    checksum_key = key;
  }
  entries[entry_count++] = {offset, content.size(), compute_checksum(content)};
  return true;
}

uint64_t ReadSet::compute_checksum(ByteView content) const {
  return compute_keyed_checksum(content, checksum_key);
}

std::span<const ReadSet::Entry> ReadSet::get_entries() const {
  return std::span(entries).first(std::min<size_t>(entry_count, entries.size()));
}

}  // namespace fencevol
