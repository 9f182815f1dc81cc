// What the fuzz targets share. Each includes it once, and defines run_fuzz_case().
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <map>

#include "base/bytes.h"
#include "base/check.h"

namespace fencevol {

void run_fuzz_case(FuzzedDataProvider& input);

// Valid stored blocks, by their position.
using BlockSamples = std::map<uint64_t, Bytes>;

// Interprets `input` as changes of a few bytes each, within the used part of the blocks. Returns
// the blocks that it changed.
inline BlockSamples patch_blocks(const BlockSamples& samples, FuzzedDataProvider& input) {
  constexpr size_t margin = 24;
  BlockSamples patched;
  while (input.remaining_bytes() > 0) {
    const auto& [position, original] =
        *std::next(samples.begin(), input.ConsumeIntegral<uint8_t>() % std::ssize(samples));
    Bytes& block = patched.try_emplace(position, original).first->second;
    const size_t used_size = original.rend() - std::find_if(original.rbegin(), original.rend(),
                                                            [](uint8_t byte) { return byte != 0; });
    const size_t offset =
        input.ConsumeIntegral<uint16_t>() % std::min(used_size + margin, block.size());
    const size_t length = size_t{1} << input.ConsumeIntegralInRange(0, 3);
    input.ConsumeData(&block[offset], std::min(length, block.size() - offset));
  }
  return patched;
}

}  // namespace fencevol

// NOLINTNEXTLINE(readability-identifier-naming,misc-definitions-in-headers): libFuzzer's entry
// point.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  fencevol::run_fuzz_case(input);
  return 0;
}
