#include "host/disk/access/read_set.h"

#include <algorithm>

#include "base/checksum.h"

namespace fencevol {
namespace {

constexpr size_t max_entry_length = size_t{1} << 20;

}  // namespace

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
