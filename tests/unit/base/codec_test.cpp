#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/time.h"

namespace fencevol {
namespace {

struct Empty {
  bool operator==(const Empty&) const = default;
};

struct Sample {
  uint16_t number = 0;
  std::string text;
  std::vector<std::variant<Empty, uint64_t>> alternatives;
  std::map<uint32_t, std::optional<Duration>> table;
  std::array<uint8_t, 2> fixed{};
  bool operator==(const Sample&) const = default;
};

Sample make_sample() {
  return {0x0102, "ab", {Empty{}, uint64_t{7}}, {{1, 5ms}, {2, std::nullopt}}, {3, 4}};
}

TEST(Codec, DecodesWhatItEncodes) {
  EXPECT_EQ(decode<Sample>(encode(make_sample())), make_sample());
}

TEST(Codec, WritesLittleEndianWithLengthPrefixes) {
  EXPECT_EQ(encode(std::pair(uint16_t{0x0102}, std::string("a"))), (Bytes{2, 1, 1, 0, 0, 0, 'a'}));
}

TEST(Codec, RejectsTruncatedAndOversizedInput) {
  Bytes bytes = encode(make_sample());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(ByteView(bytes).first(size))) << size;
  }
  bytes.push_back(0);
  EXPECT_FALSE(decode<Sample>(bytes));
}

TEST(Codec, RejectsCountBeyondInputAndUnknownAlternative) {
  EXPECT_FALSE(decode<std::vector<Sample>>(encode(UINT32_MAX)));
  EXPECT_FALSE(decode<std::vector<uint64_t>>(encode(UINT32_MAX)));
  EXPECT_FALSE((decode<std::variant<Empty, uint64_t>>(Bytes{2})));
}

TEST(Codec, CarriesErrors) {
  const Result<uint32_t> failure = make_error(ErrorCode::busy, "disk {}", 3);
  EXPECT_EQ(decode<Result<uint32_t>>(encode(failure)).value().error().message, "disk 3");
}

TEST(Checksum, MatchesTheCrc32cCheckValue) {
  const Bytes digits{'1', '2', '3', '4', '5', '6', '7', '8', '9'};
  EXPECT_EQ(compute_crc32c(digits), 0xE3069283);
  EXPECT_EQ(compute_crc32c(ByteView(digits).subspan(4), compute_crc32c(ByteView(digits).first(4))),
            0xE3069283);
}

}  // namespace
}  // namespace fencevol
