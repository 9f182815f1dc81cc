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

// The host has the shared right on one metadata block.
class UpgradeTest : public testing::Test, public PrimarySender, public LockClient::Delegate {
 public:
  UpgradeTest() {
    client.pin({block, LockMode::shared}, [](const PinResult&) {});
    client.handle_grant({request_id, {extent, {block.mask, {}}}});
    client.unpin(block, LockMode::shared);
  }

  void send_message(HostMessageBody body) override {
    release_count += std::holds_alternative<LockRelease>(body) ? 1 : 0;
  }
  void send_write(uint64_t, std::span<const BlockIndex>, std::span<const ByteView>) override {}
  LockClient::WritebackState write_back(const BlockSet&) override { return {}; }
  void drop_blocks(const BlockSet&) override {}
  BlockMask get_cached_blocks(ExtentIndex) const override { return {}; }
  uint64_t allocate_request_id() override { return ++request_id; }

  void start_write(PinOptions options = {}) {
    client.pin({.blocks = block, .mode = LockMode::exclusive, .options = options},
               [this](const PinResult& result) {
                 if (result.status) {
                   ++write_count;
                   client.unpin(block, LockMode::exclusive);
                 }
               });
  }

  void finish_read() {
    client.unpin(block, LockMode::shared);
    simulator.run_for(1ms);
  }

  const BlockSet block{extent, BlockMask::make_single(0)};
  Simulator simulator;
  uint64_t request_id = 0;
  size_t write_count = 0;
  size_t release_count = 0;
  LockClient client{simulator.start_process("host").get_context().loop, *this, *this, {}};
};

TEST_F(UpgradeTest, ReadersDoNotPassAWriterThatHasSentNoRequest) {
  start_write({.is_optional = true});
  start_write();
  simulator.run_for(1s);
  ASSERT_TRUE(client.try_pin(block, LockMode::shared));
  client.handle_grant({request_id, {extent}});  // The refusal of the optional request.
  ASSERT_FALSE(client.try_pin(block, LockMode::shared));

  finish_read();
  ASSERT_TRUE(client.has_pending_requests());
  simulator.run_for(1s);
  EXPECT_TRUE(client.try_use(block, LockMode::shared));
  client.handle_grant({request_id, {extent, {block.mask, block.mask}}});
  EXPECT_EQ(write_count, 1);
}

TEST_F(UpgradeTest, AnOverdueGrantServesAllWritersThatAreReady) {
  constexpr size_t writer_count = 32;
  for (size_t index = 0; index < writer_count; ++index) {
    start_write();
  }
  simulator.run_for(1s);
  ASSERT_TRUE(client.try_pin(block, LockMode::shared));
  client.handle_grant({request_id, {extent, {block.mask, block.mask}}});
  client.handle_recall({{extent, {block.mask, block.mask}}});
  finish_read();
  EXPECT_EQ(write_count, writer_count);
  EXPECT_EQ(release_count, 1);
}

}  // namespace
}  // namespace fencevol
