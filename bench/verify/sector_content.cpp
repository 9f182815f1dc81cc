#include "bench/verify/sector_content.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "bench/verify/random.h"

namespace fencevol::bench {
namespace {

// A sector is 64 words: a key, which is the hash of its identity, then the output of a generator
// seeded with that key. The identity is added to the first two outputs with exclusive or.
constexpr size_t word_count = sector_size / sizeof(uint64_t);
constexpr size_t header_word_count = 3;

struct SectorIdentity {
  uint32_t disk_index = 0;
  Version version = 0;
  uint64_t sector_index = 0;
};

uint64_t pack_disk_and_version(const SectorIdentity& identity) {
  return uint64_t{identity.disk_index} << 32 | identity.version;
}

uint64_t compute_key(uint64_t seed, const SectorIdentity& identity) {
  return combine_hash(combine_hash(seed, pack_disk_and_version(identity)), identity.sector_index);
}

uint64_t load_word(const uint8_t* sector, size_t index) {
  uint64_t word = 0;
  std::memcpy(&word, sector + index * sizeof(word), sizeof(word));
  return word;
}

void store_word(uint8_t* sector, size_t index, uint64_t word) {
  std::memcpy(sector + index * sizeof(word), &word, sizeof(word));
}

void generate_sector(uint64_t seed, const SectorIdentity& identity, uint8_t* output) {
  const uint64_t key = compute_key(seed, identity);
  Random random(key);
  store_word(output, 0, key);
  store_word(output, 1, random.draw_word() ^ pack_disk_and_version(identity));
  store_word(output, 2, random.draw_word() ^ identity.sector_index);
  for (size_t index = header_word_count; index < word_count; ++index) {
    store_word(output, index, random.draw_word());
  }
}

SectorIdentity decode_identity(const uint8_t* sector) {
  Random random(load_word(sector, 0));
  const uint64_t disk_and_version = load_word(sector, 1) ^ random.draw_word();
  return {.disk_index = static_cast<uint32_t>(disk_and_version >> 32),
          .version = static_cast<Version>(disk_and_version),
          .sector_index = load_word(sector, 2) ^ random.draw_word()};
}

bool is_all_zeros(ByteView sector) {
  static constexpr std::array<uint8_t, sector_size> zeros{};
  return std::memcmp(sector.data(), zeros.data(), sector_size) == 0;
}

}  // namespace

void DiskContent::generate_sectors(uint64_t first_sector, Version version,
                                   MutableByteView output) const {
  for (size_t index = 0; index < output.size() / sector_size; ++index) {
    generate_sector(seed_, {disk_index_, version, first_sector + index},
                    &output[index * sector_size]);
  }
}

Result<Version> DiskContent::decode_version(uint64_t sector_index, ByteView data) const {
  const SectorIdentity identity = decode_identity(data.data());
  if (compute_key(seed_, identity) != load_word(data.data(), 0)) {
    if (is_all_zeros(data)) {
      return 0;
    }
    return make_error(ErrorCode::corruption,
                      "corrupt data: sector {} has a header that this run did not write",
                      sector_index);
  }
  if (identity.disk_index != disk_index_ || identity.sector_index != sector_index) {
    return make_error(
        ErrorCode::corruption,
        "misplaced data: sector {} of disk {} holds version {} of sector {} of disk {}",
        sector_index, disk_index_, identity.version, identity.sector_index, identity.disk_index);
  }
  std::array<uint8_t, sector_size> expected;
  generate_sector(seed_, identity, expected.data());
  if (std::memcmp(expected.data(), data.data(), sector_size) != 0) {
    return make_error(ErrorCode::corruption,
                      "corrupt data: sector {} differs from its version {} at byte {}",
                      sector_index, identity.version,
                      std::ranges::mismatch(expected, data).in1 - expected.begin());
  }
  return identity.version;
}

}  // namespace fencevol::bench
