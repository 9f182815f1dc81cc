// Replays a journal with arbitrary headers and records, behind their checksums.
// A replay must stay outside the journals, and a second one must change nothing (I19).
#include "base/codec.h"
#include "cluster/journal_format.h"
#include "cluster/metadata_block.h"
#include "fuzz/fuzz_target.h"
#include "simulation/simulator/simulator.h"
#include "target/fencing/replay.h"

namespace fencevol {
namespace {

constexpr HostIdentity host{HostId{1}, HostEpoch{2}};

class MemoryStorage final : public ReplayStorage {
 public:
  Task<Result<Bytes>> read_blocks(BlockSet set) override {
    Bytes data(size_t{set.mask.count_blocks()} * block_size);
    uint8_t* next = data.data();
    set.mask.for_each_block([&](uint32_t offset) {
      if (const auto found = blocks.find(set.get_block(offset)); found != blocks.end()) {
        std::ranges::copy(found->second, next);
      }
      next += block_size;
    });
    co_return data;
  }

  void write_block(BlockIndex block, ByteView data) override {
    FENCEVOL_CHECK(block < max_block_count &&
                   (block < journal_region_begin || block >= journal_region_end));
    blocks[block].assign(data.begin(), data.end());
  }

  BlockSamples blocks;
};

// Mostly small values, which are the valid ones.
template <class Integer>
Integer consume_field(FuzzedDataProvider& input) {
  const auto choice = input.ConsumeIntegralInRange<uint8_t>(0, 4);
  return choice < 4 ? choice : input.ConsumeIntegral<Integer>();
}

Bytes make_stream(FuzzedDataProvider& input) {
  Bytes stream;
  for (int count = input.ConsumeIntegralInRange(0, 7); count > 0; --count) {
    Bytes record;
    for (int delta_count = input.ConsumeIntegralInRange(0, 3); delta_count > 0; --delta_count) {
      const Bytes data(consume_field<uint16_t>(input) % (block_size + 1), 1);
      const Bytes delta =
          encode(BlockDelta{consume_field<BlockIndex>(input), consume_field<uint64_t>(input),
                            consume_field<uint16_t>(input), data});
      record.insert(record.end(), delta.begin(), delta.end());
    }
    const Bytes framed = encode(record);
    stream.insert(stream.end(), framed.begin(), framed.end());
  }
  return stream;
}

}  // namespace

void run_fuzz_case(FuzzedDataProvider& input) {
  const Bytes stream = make_stream(input);
  BlockSamples ring;
  for (uint64_t sequence = 0; sequence * journal_payload_size <= stream.size(); ++sequence) {
    const ByteView rest = ByteView(stream).subspan(sequence * journal_payload_size);
    const ByteView payload = rest.first(std::min<size_t>(rest.size(), journal_payload_size));
    Bytes& block = ring[get_ring_begin(host.host) + sequence] = Bytes(block_size);
    std::ranges::copy(payload, &block[journal_header_size]);
    seal_journal_block(
        {.host = host, .sequence = sequence, .used_size = static_cast<uint32_t>(payload.size())},
        block);
  }
  MemoryStorage storage;
  storage.blocks = patch_blocks(ring, input);
  storage.blocks.insert(ring.begin(), ring.end());
  Simulator simulator;
  if (simulator.run_task(replay_journal(storage, host))) {
    const Result<ReplaySummary> repeated = simulator.run_task(replay_journal(storage, host));
    FENCEVOL_CHECK(repeated && repeated->written_block_count == 0);
  }
}

}  // namespace fencevol
