#include "host/locks/lock_client.h"

#include <gtest/gtest.h>

#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

constexpr ExtentIndex extent = 7;

// Two reads have requested their locks, and the first grant is widened to the whole extent.
class WidenedGrantTest : public testing::Test, public PrimarySender, public LockClient::Delegate {
 public:
  WidenedGrantTest() {
    for (const uint32_t offset : {0, 1}) {
      const BlockMask mask = BlockMask::make_single(offset);
      client.pin({{extent, mask}, LockMode::shared, true, mask},
                 [this](const PinResult& result) { read_ids.push_back(result.read_id); });
    }
    client.handle_grant({1, {extent, {BlockMask::make_full(), {}}}});
  }

  void send_message(HostMessageBody) override {}
  void send_write(uint64_t, std::span<const BlockIndex>, std::span<const ByteView>) override {}
  LockClient::WritebackState write_back(const BlockSet&) override { return {}; }
  void drop_blocks(const BlockSet&) override {}
  BlockMask get_cached_blocks(ExtentIndex) const override { return {}; }
  uint64_t allocate_request_id() override { return ++request_id; }

  Simulator simulator;
  uint64_t request_id = 0;
  std::vector<uint64_t> read_ids;
  LockClient client{simulator.start_process("host").get_context().loop, *this, *this,
                    LockClientOptions{.has_widened_grants = true}};
};

TEST_F(WidenedGrantTest, TheSecondReadWaitsForTheGrantThatCarriesItsData) {
  EXPECT_EQ(read_ids, (std::vector<uint64_t>{1}));
  client.handle_grant({2, {extent}});
  EXPECT_EQ(read_ids, (std::vector<uint64_t>{1, 2}));
}

// The second request may be queued behind the one that awaits the release.
TEST_F(WidenedGrantTest, APendingRecallEndsThatWait) {
  client.handle_recall({{extent, {BlockMask::make_single(0), BlockMask::make_single(0)}}});
  EXPECT_EQ(read_ids, (std::vector<uint64_t>{1, 0}));
}

using ManyWaitersTest = WidenedGrantTest;

// K981: each visit of a waiter asks for its cancellation.
TEST_F(ManyWaitersTest, AGrantVisitsEachBlockedWaiterAFewTimes) {
  constexpr size_t waiter_count = 2000;
  constexpr ExtentIndex busy_extent = extent + 1;
  size_t visit_count = 0;
  size_t pin_count = 0;
  const Cancellation cancellation{[&visit_count] { return ++visit_count == 0; }};
  for (const uint32_t offset : {0, 1}) {
    for (size_t index = 0; index < waiter_count; ++index) {
      client.pin({.blocks = {busy_extent, BlockMask::make_single(offset)},
                  .mode = LockMode::shared,
                  .options = {.cancellation = &cancellation}},
                 [&pin_count](const PinResult&) { ++pin_count; });
    }
  }
  visit_count = 0;
  client.handle_grant({request_id, {busy_extent, {BlockMask::make_single(1), {}}}});
  EXPECT_EQ(pin_count, waiter_count);
  EXPECT_LE(visit_count, 4 * waiter_count);
}

}  // namespace
}  // namespace fencevol
