// A real Journal writes to the metadata shard; the tests replay copies of what was committed.
#include "host/journal/journal.h"

#include "target/fencing/replay.h"
#include "unit/shard/shard_fixture.h"

namespace fencevol {
namespace {

constexpr HostIdentity writer{HostId{0}, HostEpoch{1}};
constexpr BlockIndex ring_begin = get_ring_begin(writer.host);
constexpr BlockIndex block_count = 4;

// The committed contents of a log, as they are when each block is first used.
class StorageCopy final : public ReplayStorage {
 public:
  explicit StorageCopy(MemoryLog& log) : log_(log) {}

  Bytes& get_block(BlockIndex block) {
    const auto [position, is_new] = blocks_.try_emplace(block, block_size);
    Bytes& bytes = position->second;
    if (is_new) {
      log_.read(BlockSet::make_single(block), [&](const Result<BlockData>& contents) {
        std::ranges::copy(contents->data, bytes.begin());
      });
    }
    return bytes;
  }

  uint64_t get_counter(BlockIndex block) {
    return *decode<uint64_t>(get_block_payload(get_block(block)).first(sizeof(uint64_t)));
  }

  Task<Result<Bytes>> read_blocks(BlockSet blocks) override {
    Bytes data;
    bool is_readable = true;
    blocks.mask.for_each_block([&](uint32_t offset) {
      is_readable &= !unreadable_blocks.contains(blocks.get_block(offset));
      const Bytes& block = get_block(blocks.get_block(offset));
      data.insert(data.end(), block.begin(), block.end());
    });
    if (!is_readable) {
      co_return make_error(ErrorCode::corruption, "extent {} is unreadable", blocks.extent);
    }
    co_return data;
  }

  void write_block(BlockIndex block, ByteView data) override {
    blocks_[block].assign(data.begin(), data.end());
  }

  std::set<BlockIndex> unreadable_blocks;

 private:
  MemoryLog& log_;
  std::map<BlockIndex, Bytes> blocks_;
};

class JournalTest : public ShardFixture {
 protected:
  ~JournalTest() override {
    hosts[0].volume->close();
    tasks.cancel_all();
  }

  void open_journal(const HostSettings& settings = {}) {
    start_cluster(settings);
    // With its write intent already in place, a deferred transaction writes only the journal.
    for (BlockIndex block = 0; block < block_count; ++block) {
      Bytes& image = logs[0]->get_blocks()[block] = Bytes(block_size);
      set_block_header(image, {.intent = make_write_intent(writer)});
    }
    ClusterConfig& config = simulator.get_cluster_config();
    const NodeContext context = simulator.start_process(config.hosts[0].name).get_context();
    journal.emplace(context, *hosts[0].volume);
    ASSERT_TRUE(simulator.run_task(journal->open()));
  }

  // Each transaction stores its number in every block, followed by `filler_size` changed bytes.
  Task<> append_transactions(uint64_t count, size_t filler_size) {
    for (const uint64_t end = transaction_count + count; transaction_count < end;) {
      Transaction transaction = co_await journal->start_transaction(
          get_transaction_size(2 * block_count, (sizeof(uint64_t) + filler_size) * block_count));
      if (is_deferred) {
        transaction.defer_write_back();
      }
      std::vector<BlockPin> pins(block_count);
      for (BlockIndex block = 0; block < block_count; ++block) {
        pins[block] = *co_await pin_metadata_block(*hosts[0].volume, block, LockMode::exclusive);
      }
      ++transaction_count;
      for (BlockPin& pin : pins) {
        transaction.write_value(pin, transaction_count);
        transaction.write_bytes(pin, sizeof(uint64_t), Bytes(filler_size, transaction_count));
      }
      position = transaction.finish();
    }
  }

  void commit_transactions(uint64_t count, size_t filler_size) {
    simulator.run_task(append_transactions(count, filler_size));
    simulator.run_task(journal->commit(position));
  }

  void change_block(BlockIndex block) {
    Transaction transaction =
        simulator.run_task(journal->start_transaction(get_transaction_size(1, sizeof(uint64_t))));
    transaction.defer_write_back();
    BlockPin pin =
        *simulator.run_task(pin_metadata_block(*hosts[0].volume, block, LockMode::exclusive));
    transaction.write_value(pin, ++transaction_count);
    position = transaction.finish();
  }

  bool has_stored_intent(BlockIndex block) {
    return get_block_header(logs[0]->get_blocks().at(block)).intent != WriteIntent{};
  }

  Result<ReplaySummary> replay(StorageCopy& storage, HostIdentity host = writer) {
    return simulator.run_task(replay_journal(storage, host));
  }

  std::optional<Journal> journal;
  bool is_deferred = true;
  uint64_t transaction_count = 0;
  JournalPosition position = 0;
  TaskScope tasks;
};

TEST_F(JournalTest, ReplayAppliesCommittedTransactionsOnce) {
  open_journal();
  commit_transactions(100, 0);
  simulator.run_task(append_transactions(1, 0));
  StorageCopy storage(*logs[0]);
  ASSERT_EQ(storage.get_counter(0), 0);
  EXPECT_EQ(replay(storage)->transaction_count, 100);
  EXPECT_EQ(storage.get_counter(0), 100);
  EXPECT_EQ(replay(storage)->written_block_count, 0);
}

TEST_F(JournalTest, ReplayIgnoresAnotherEpoch) {
  open_journal();
  commit_transactions(1, 0);
  StorageCopy storage(*logs[0]);
  EXPECT_EQ(replay(storage, {writer.host, get_next(writer.epoch)})->written_block_count, 0);
}

TEST_F(JournalTest, ReplayKeepsANewerBlock) {
  open_journal();
  commit_transactions(3, 0);
  StorageCopy storage(*logs[0]);
  const Bytes newer_value = encode(uint64_t{77});
  apply_delta({.predecessor_version = 3, .data = newer_value}, storage.get_block(0));
  EXPECT_EQ(replay(storage)->written_block_count, block_count - 1);
  EXPECT_EQ(storage.get_counter(0), 77);
}

TEST_F(JournalTest, ReplayStopsAtTheFirstGapAndDropsThePartialRecord) {
  open_journal();
  commit_transactions(10, 700);
  StorageCopy storage(*logs[0]);
  std::ranges::fill(storage.get_block(ring_begin + 2), 0);
  EXPECT_EQ(replay(storage)->transaction_count, 2);
  EXPECT_EQ(storage.get_counter(0), 2);
}

TEST_F(JournalTest, AChecksumFailureIsNotAGap) {
  open_journal();
  commit_transactions(10, 700);
  StorageCopy storage(*logs[0]);
  storage.get_block(ring_begin + 2)[1000] ^= 1;
  EXPECT_EQ(replay(storage).error().code, ErrorCode::corruption);
  EXPECT_EQ(storage.get_counter(0), 0);
}

TEST_F(JournalTest, OnlyAnUnreadableBlockOfTheLiveStreamTruncatesTheReplay) {
  open_journal();
  commit_transactions(10, 700);
  simulator.run_task(journal->write_in_place());
  const uint64_t first_live_slot = position / journal_payload_size;
  commit_transactions(10, 700);
  const uint64_t last_live_slot = position / journal_payload_size;
  for (uint64_t slot = 0; slot < max_ring_block_count; ++slot) {
    StorageCopy storage(*logs[0]);
    storage.unreadable_blocks = {ring_begin + slot};
    const bool is_live = slot >= first_live_slot && slot <= last_live_slot;
    EXPECT_EQ(replay(storage).value().is_truncated, is_live) << slot;
    EXPECT_EQ(storage.get_counter(0) == 20, !is_live) << slot;
  }
}

TEST_F(JournalTest, EveryLossInAWrappingRingIsDetectedOrHarmless) {
  open_journal({.cache_size = 256 * kibibyte});
  while (transaction_count < 100) {
    commit_transactions(1, 300);
    for (uint64_t slot = 0; slot < 5; ++slot) {
      StorageCopy storage(*logs[0]);
      storage.unreadable_blocks = {ring_begin + slot};
      ASSERT_TRUE(replay(storage).value().is_truncated ||
                  storage.get_counter(0) == transaction_count)
          << "slot " << slot << " after transaction " << transaction_count;
    }
  }
}

TEST_F(JournalTest, ReplaySkipsAndReportsAnUnreadableMetadataBlock) {
  open_journal();
  commit_transactions(3, 0);
  StorageCopy storage(*logs[0]);
  storage.unreadable_blocks = {1};
  EXPECT_EQ(replay(storage).value().skipped_blocks,
            (std::map<BlockIndex, BlockState>{{1, BlockState::lost}}));
  EXPECT_EQ(storage.get_counter(1), 0);
  EXPECT_EQ(storage.get_counter(2), 3);
}

TEST_F(JournalTest, ACommittedTransactionIsInPlaceUnlessItIsDeferred) {
  open_journal();
  is_deferred = false;
  simulator.run_task(append_transactions(1, 0));
  logs[0]->hold_commits(true);
  tasks.spawn(journal->commit(position));
  while (!tasks.is_empty()) {
    logs[0]->commit_records(1);
    simulator.run_for(10ms);
  }
  EXPECT_EQ(StorageCopy(*logs[0]).get_counter(0), 1);
}

TEST_F(JournalTest, AMissingPredecessorIsAnError) {
  open_journal();
  commit_transactions(1, 0);
  simulator.run_task(journal->write_in_place());
  commit_transactions(1, 0);
  StorageCopy storage(*logs[0]);
  std::ranges::fill(storage.get_block(0), 0);
  EXPECT_EQ(replay(storage).error().code, ErrorCode::corruption);
}

TEST_F(JournalTest, TransactionsAreWrittenInPlaceAfterTheDirtyTimeout) {
  open_journal();
  commit_transactions(5, 0);
  simulator.run_for(HostSettings{}.checkpoint_timeout / 2);
  EXPECT_EQ(journal->get_transaction_count(), 5);
  ASSERT_TRUE(simulator.run_until([&] { return journal->get_transaction_count() == 0; }));
  EXPECT_EQ(StorageCopy(*logs[0]).get_counter(0), 5);
}

TEST_F(JournalTest, ACheckpointOfManyBlocksIsCommittedInSteps) {
  constexpr BlockIndex first_block = block_count;  // The earlier ones already have the intent.
  constexpr BlockIndex changed_count = 100;
  open_journal();
  const auto count_blocks_without_intent = [&] {
    return std::ranges::count_if(logs[0]->get_blocks(), [&](const auto& entry) {
      return entry.first >= first_block && entry.first < first_block + changed_count &&
             get_block_header(entry.second).intent == WriteIntent{};
    });
  };
  for (uint64_t index = 0; index < 2 * changed_count; ++index) {
    change_block(first_block + index % changed_count);
  }
  simulator.run_task(journal->commit(position));
  ASSERT_EQ(count_blocks_without_intent(), 0);

  logs[0]->hold_commits(true);
  simulator.run_for(HostSettings{}.checkpoint_timeout);
  logs[0]->hold_commits(false);
  ASSERT_TRUE(simulator.run_until([&] { return count_blocks_without_intent() > 0; }));
  EXPECT_EQ(count_blocks_without_intent(), 8);

  change_block(first_block);  // Its step is over, so the last step writes it again.
  ASSERT_TRUE(simulator.run_until([&] { return journal->get_transaction_count() == 0; }));
  EXPECT_EQ(count_blocks_without_intent(), changed_count);
  StorageCopy storage(*logs[0]);
  EXPECT_EQ(storage.get_counter(first_block), transaction_count);
  for (uint64_t index = 1; index < changed_count; ++index) {
    EXPECT_EQ(storage.get_counter(first_block + index), changed_count + index + 1);
  }
}

TEST_F(JournalTest, AnIsolatedChangeIsWrittenInPlaceOnlyOnce) {
  constexpr BlockIndex block = block_count;
  open_journal();
  change_block(block);
  simulator.run_for(2 * HostSettings{}.checkpoint_timeout);
  change_block(block);
  simulator.run_task(journal->commit(position));
  EXPECT_FALSE(has_stored_intent(block));
  EXPECT_EQ(StorageCopy(*logs[0]).get_counter(block), 2);
  const Lsn lsn = logs[0]->get_state().position.lsn;
  ASSERT_TRUE(simulator.run_until([&] { return journal->get_transaction_count() == 0; }));
  EXPECT_EQ(logs[0]->get_state().position.lsn, lsn);
}

TEST_F(JournalTest, ChangesThatFollowAnIsolatedOneAreDeferredUnderAnIntent) {
  constexpr BlockIndex block = block_count;
  open_journal();
  change_block(block);
  simulator.run_for(2 * HostSettings{}.checkpoint_timeout);
  for (int count = 0; count < 10; ++count) {
    change_block(block);
  }
  simulator.run_task(journal->commit(position));
  EXPECT_TRUE(has_stored_intent(block));
  StorageCopy storage(*logs[0]);
  EXPECT_EQ(storage.get_counter(block), 3);
  ASSERT_TRUE(replay(storage));
  EXPECT_EQ(storage.get_counter(block), 11);
}

TEST_F(JournalTest, ACheckpointForSpaceLeavesRecentIntentsToTheNextCheckpoint) {
  constexpr BlockIndex block = block_count;
  open_journal({.cache_size = 256 * kibibyte});
  do {
    change_block(block);
    simulator.run_for(1ms);
  } while (journal->get_transaction_count() != 0);
  ASSERT_LT(transaction_count * 1ms, HostSettings{}.checkpoint_timeout / 2);
  EXPECT_EQ(StorageCopy(*logs[0]).get_counter(block), transaction_count);
  EXPECT_TRUE(has_stored_intent(block));
  simulator.run_for(HostSettings{}.checkpoint_timeout + 10ms);
  EXPECT_FALSE(has_stored_intent(block));
}

TEST_F(JournalTest, ASlotIsNotReusedBeforeItsBlocksAreCommittedInPlace) {
  constexpr uint64_t ring_capacity = 4 * journal_payload_size;
  open_journal({.cache_size = 256 * kibibyte});
  logs[0]->hold_commits(true);
  tasks.spawn(append_transactions(1000, 0));
  simulator.run_for(100ms);
  EXPECT_GT(position, ring_capacity - journal_payload_size);
  EXPECT_LE(position, ring_capacity);
  logs[0]->hold_commits(false);
  EXPECT_TRUE(simulator.run_until([&] { return tasks.is_empty(); }));
}

TEST_F(JournalTest, EveryCommittedStateOfAWrappingRingReplaysAtomically) {
  open_journal({.cache_size = 256 * kibibyte, .writeback_window = block_size});
  tasks.spawn(append_transactions(300, 500));
  LogPosition checked_position;
  uint64_t recovered_count = 0;
  while (recovered_count < 290) {
    ASSERT_TRUE(simulator.run_until(
        [&] { return logs[0]->get_committed_position().lsn != checked_position.lsn; }));
    checked_position = logs[0]->get_committed_position();
    StorageCopy storage(*logs[0]);
    ASSERT_TRUE(replay(storage));
    ASSERT_GE(storage.get_counter(0), recovered_count);
    recovered_count = storage.get_counter(0);
    for (BlockIndex block = 1; block < block_count; ++block) {
      ASSERT_EQ(storage.get_counter(block), recovered_count);
    }
  }
}

}  // namespace
}  // namespace fencevol
