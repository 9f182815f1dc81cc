#include "cluster/journal_format.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"

namespace fencevol {
namespace {

constexpr uint64_t journal_magic = 0x4c4e524a4c4f5646;  // "FVOLJRNL"
constexpr uint32_t journal_format_version = 1;

// Follows the checksum.
struct StoredHeader {
  uint64_t magic = 0;
  uint32_t format_version = 0;
  JournalBlockHeader fields;
};

uint32_t compute_block_checksum(ByteView block, uint32_t used_size) {
  return compute_crc32c(block.first(journal_header_size + used_size).subspan(sizeof(uint32_t)));
}

}  // namespace

void seal_journal_block(const JournalBlockHeader& header, MutableByteView block) {
  const uint8_t* end = encode_into(&block[sizeof(uint32_t)],
                                   StoredHeader{journal_magic, journal_format_version, header});
  FENCEVOL_CHECK(end == &block[journal_header_size]);
  encode_into(block.data(), compute_block_checksum(block, header.used_size));
}

Result<std::optional<JournalBlockHeader>> parse_journal_block(ByteView block) {
  if (std::all_of(block.begin(), block.end(), [](uint8_t byte) { return byte == 0; })) {
    return std::nullopt;
  }
  Decoder decoder(block);
  uint32_t checksum = 0;
  StoredHeader header;
  if (!decoder.read(checksum) || !decoder.read(header) || header.magic != journal_magic ||
      header.fields.used_size > journal_payload_size ||
      checksum != compute_block_checksum(block, header.fields.used_size)) {
    return make_error(ErrorCode::corruption, "invalid magic, size or checksum");
  }
  if (header.format_version != journal_format_version) {
    return make_error(ErrorCode::corruption, "format version is {}, expected {}",
                      header.format_version, journal_format_version);
  }
  return header.fields;
}

}  // namespace fencevol
