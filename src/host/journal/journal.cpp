#include "host/journal/journal.h"

#include <algorithm>

#include "base/check.h"
#include "base/counters.h"

namespace fencevol {
namespace {

constexpr size_t checkpoint_step_block_count = 8;
// A change is recent for the metadata timeout divided by this. A write intent costs one more write,
// so only a block with a recent change gets or keeps one (journal/metadata-writes.md).
constexpr int recent_change_divisor = 5;
constexpr Duration change_time_retention = 10min;
constexpr uint64_t min_ring_block_count = 4;
constexpr uint64_t cache_size_per_ring_block = 16 * block_size;
// A store accepts about this fraction of its capacity as metadata beyond its quotas.
constexpr uint64_t capacity_per_ring_block = 16;

// After a checkpoint, at most the block that holds the replay position is unavailable.
static_assert((min_ring_block_count - 1) * journal_payload_size >= max_transaction_size);
static_assert(max_record_block_count * journal_payload_size / delta_overhead < versions_per_lsn);

}  // namespace

Transaction::Transaction(Journal& journal, uint32_t reserved_size)
    : journal_(&journal), reserved_size_(reserved_size) {
  journal.reserved_size_ += reserved_size;
}

Transaction::Transaction(Transaction&& other) noexcept
    : journal_(std::exchange(other.journal_, nullptr)),
      reserved_size_(other.reserved_size_),
      record_(std::move(other.record_)),
      is_deferred_(other.is_deferred_),
      changed_blocks_(std::move(other.changed_blocks_)),
      write_through_blocks_(std::move(other.write_through_blocks_)) {}

Transaction::~Transaction() {
  if (journal_ != nullptr) {
    FENCEVOL_CHECK(record_.empty(), "a transaction with writes was not finished");
    journal_->release_space(reserved_size_);
  }
}

void Transaction::write_bytes(BlockPin& pin, size_t payload_offset, ByteView data) {
  FENCEVOL_CHECK(pin.get_mode() == LockMode::exclusive);
  FENCEVOL_CHECK(payload_offset + data.size() <= metadata_payload_size, "offset {}, size {}",
                 payload_offset, data.size());
  const ByteView current = get_block_payload(pin.get_bytes()).subspan(payload_offset);
  size_t index = 0;
  while (index < data.size()) {
    if (data[index] == current[index]) {
      ++index;
      continue;
    }
    // A delta ends only at a run of equal bytes that pays for the next delta's overhead.
    const size_t begin = index;
    size_t end = begin + 1;
    for (; index < data.size() && index < end + delta_overhead; ++index) {
      end = data[index] != current[index] ? index + 1 : end;
    }
    write_delta(pin, payload_offset + begin, data.subspan(begin, end - begin));
  }
}

void Transaction::write_padded_bytes(BlockPin& pin, Bytes data, size_t begin, size_t end) {
  FENCEVOL_CHECK(begin + data.size() <= end, "begin {}, size {}, end {}", begin, data.size(), end);
  data.resize(end - begin);
  write_bytes(pin, begin, data);
}

void Transaction::write_delta(BlockPin& pin, size_t payload_offset, ByteView data) {
  const BlockDelta delta{pin.get_block(), get_block_version(pin.get_bytes()),
                         static_cast<uint16_t>(payload_offset), data};
  const size_t offset = std::max<size_t>(record_.size(), record_overhead);
  const size_t size = offset + get_encoded_size(delta);
  FENCEVOL_CHECK(size <= reserved_size_, "record size {}, reserved size {}", size, reserved_size_);
  record_.reserve(reserved_size_);
  record_.resize(size);
  encode_into(&record_[offset], delta);
  const MutableByteView block = pin.modify_bytes(*journal_->metadata_group_);
  apply_delta(delta, block);
  changed_blocks_.push_back(delta.block);

  MetadataBlockHeader header = get_block_header(block);
  if (is_deferred_) {
    const bool is_isolated = journal_->record_deferrable_change(delta.block);
    if (header.intent == journal_->intent_ ||
        std::ranges::count(write_through_blocks_, delta.block) != 0) {
      return;
    }
    if (is_isolated) {
      increment_counter<"transaction.write_intent_skipped">();
      header.intent = {};
    } else {
      header.intent = journal_->intent_;
      journal_->intent_blocks_.insert(delta.block);
    }
  }
  header.uses_write_intents = 1;
  set_block_header(block, header);
  if (std::ranges::count(write_through_blocks_, delta.block) == 0) {
    write_through_blocks_.push_back(delta.block);
  }
}

JournalPosition Transaction::finish() {
  Journal& journal = *std::exchange(journal_, nullptr);
  journal.release_space(reserved_size_);
  if (record_.empty()) {
    return journal.end_position_;
  }
  encode_into(record_.data(), static_cast<uint32_t>(record_.size() - record_overhead));
  const JournalPosition position = journal.append_record(record_);
  for (const BlockIndex block : changed_blocks_) {
    journal.change_positions_[block] = position;
  }
  if (!write_through_blocks_.empty()) {
    journal.volume_.write_through(write_through_blocks_);
  }
  return position;
}

Journal::Journal(const NodeContext& context, Volume& volume)
    : context_(context),
      volume_(volume),
      journal_group_(volume.create_write_group(nullptr)),
      metadata_group_(volume.create_write_group(journal_group_.get())),
      ring_(std::clamp<uint64_t>(context.node.settings.host.cache_size / cache_size_per_ring_block,
                                 min_ring_block_count, max_ring_block_count)),
      intent_(make_write_intent(volume.get_identity())),
      grant_timer_(context.loop.create_timer([this] { grant_space(); })),
      checkpoint_timer_(context.loop.create_timer([this] { start_checkpoint(); })),
      commit_timer_(context.loop.create_timer([this] { commit(end_position_, [] {}); })) {
  volume_.set_mapping_journal(journal_group_.get());
}

Journal::~Journal() {
  volume_.set_mapping_journal(nullptr);
}

Task<Status> Journal::open() {
  const HostId host = volume_.get_identity().host;
  if (to_integer(host) >= max_host_count) {
    co_return make_error(ErrorCode::invalid_argument, "host id {} exceeds the limit of {} hosts",
                         host, max_host_count);
  }
  if (const Status status = co_await pin_ring_block(get_ring_begin(host), ring_.front()); !status) {
    co_return status;
  }
  // I18: no write of a journal is refused, so all rings together must fit beside a full store.
  const uint64_t host_count =
      std::max(volume_.get_view().hosts.size(), context_.cluster.hosts.size());
  ring_.resize(
      std::clamp<uint64_t>(volume_.get_data_capacity() / capacity_per_ring_block / host_count,
                           min_ring_block_count, ring_.size()));
  std::vector<Task<Status>> pins;
  pins.reserve(ring_.size());
  for (uint32_t slot = 1; slot < ring_.size(); ++slot) {
    pins.push_back(pin_ring_block(get_ring_begin(host) + slot, ring_[slot]));
  }
  const Status status = co_await run_concurrently(std::move(pins));
  co_await flush_ring();
  co_return status;
}

// A block that this epoch has not pinned before is obsolete, so zeros can replace a lost one.
Task<Status> Journal::pin_ring_block(BlockIndex block, BlockPin& output) {
  Result<BlockPin> pin = co_await pin_metadata_block(volume_, block, LockMode::exclusive);
  if (!pin) {
    co_return forward_error(pin);
  }
  output = std::move(*pin);
  if (is_block_damaged(output.get_bytes())) {
    std::ranges::fill(output.modify_bytes(*journal_group_), 0);
  }
  co_return {};
}

Task<> Journal::flush_ring() {
  co_await await_callback([this](auto done) { volume_.flush(*journal_group_, std::move(done)); });
}

Task<Status> Journal::rewrite_ring_block(BlockIndex block) {
  const uint64_t slot = block - get_ring_begin(volume_.get_identity().host);
  Status status;
  if (slot < ring_.size()) {
    ring_[slot].modify_bytes(*journal_group_);
  } else {
    BlockPin pin;
    status = co_await pin_ring_block(block, pin);
  }
  co_await flush_ring();
  co_return status;
}

void Journal::replace_block(BlockPin& pin, ByteView payload, BlockState state) {
  FENCEVOL_CHECK(pin.get_mode() == LockMode::exclusive && payload.size() <= metadata_payload_size);
  const MutableByteView block = pin.modify_bytes(*metadata_group_);
  set_block_header(
      block, {.version = get_block_version(block) + 1, .state = state, .uses_write_intents = 1});
  // `payload` may be the block's own.
  Bytes padded(payload.begin(), payload.end());
  padded.resize(metadata_payload_size);
  std::ranges::copy(padded, &block[metadata_header_size]);
  volume_.write_through(std::array{pin.get_block()});
  // Only a flush that starts after this write reaches a position beyond the present end.
  change_positions_[pin.get_block()] = end_position_ + 1;
}

JournalPosition Journal::get_change_position(BlockIndex first, BlockIndex last) const {
  JournalPosition position = 0;
  for (auto change = change_positions_.lower_bound(first);
       change != change_positions_.end() && change->first <= last; ++change) {
    position = std::max(position, change->second);
  }
  return position;
}

void Journal::record_commit(JournalPosition position) {
  if (!is_committed(position)) {
    committed_position_ = position;
    std::erase_if(change_positions_,
                  [this](const auto& change) { return is_committed(change.second); });
  }
}

std::optional<Transaction> Journal::try_start_transaction(uint32_t size) {
  FENCEVOL_CHECK(size <= max_transaction_size, "transaction size {}", size);
  if (space_waiters_.empty() && has_space(size)) {
    return Transaction(*this, size);
  }
  return std::nullopt;
}

Task<Transaction> Journal::start_transaction(uint32_t size) {
  if (std::optional<Transaction> transaction = try_start_transaction(size)) {
    co_return std::move(*transaction);
  }
  increment_counter<"transaction.journal_full">();
  co_return co_await await_callback<Transaction>([&](auto done) {
    space_waiters_.push_back({size, std::move(done)});
    schedule_checkpoint();
  });
}

// I20: a slot is reused only after the replay position has passed it.
bool Journal::has_space(uint32_t size) const {
  const uint64_t end_sequence = replay_position_ / journal_payload_size + ring_.size();
  return end_position_ + reserved_size_ + size <= end_sequence * journal_payload_size;
}

void Journal::release_space(uint32_t size) {
  reserved_size_ -= size;
  if (!space_waiters_.empty()) {
    grant_timer_->start_unless_pending(0s);
  }
}

void Journal::grant_space() {
  while (!space_waiters_.empty() && has_space(space_waiters_.front().size)) {
    SpaceWaiter waiter = std::move(space_waiters_.front());
    space_waiters_.pop_front();
    waiter.done(Transaction(*this, waiter.size));
  }
}

// A block without a known change is new to this host, which usually goes on to fill it.
bool Journal::record_deferrable_change(BlockIndex block) {
  const TimePoint now = context_.loop.get_time();
  const auto entry = change_times_.try_emplace(block, now).first;
  return std::exchange(entry->second, now) < get_recent_change_start();
}

TimePoint Journal::get_recent_change_start() const {
  return context_.loop.get_time() -
         context_.node.settings.host.get_metadata_timeout() / recent_change_divisor;
}

JournalPosition Journal::append_record(ByteView record) {
  while (!record.empty()) {
    const uint64_t sequence = end_position_ / journal_payload_size;
    const size_t offset = end_position_ % journal_payload_size;
    const size_t length = std::min(record.size(), journal_payload_size - offset);
    BlockPin& pin = ring_[sequence % ring_.size()];
    const MutableByteView block = pin.modify_bytes(*journal_group_);
    std::memcpy(&block[journal_header_size + offset], record.data(), length);
    seal_journal_block({volume_.get_view().cluster_id, volume_.get_identity(), sequence,
                        replay_position_, static_cast<uint32_t>(offset + length)},
                       block);
    pin.record_in_crash_log();
    end_position_ += length;
    record = record.subspan(length);
  }
  ++appended_count_;
  schedule_checkpoint();
  commit_timer_->start_unless_pending(context_.node.settings.host.dirty_timeout);
  return end_position_;
}

void Journal::commit(JournalPosition position, Callback<> done) {
  if (is_committed(position)) {
    done();
    return;
  }
  volume_.flush(*journal_group_, [this, end = end_position_, done = std::move(done)]() mutable {
    record_commit(end);
    done();
  });
}

Task<> Journal::commit(JournalPosition position) {
  co_await await_callback([&](auto done) { commit(position, std::move(done)); });
}

Task<> Journal::write_in_place() {
  const JournalPosition end = end_position_;
  const uint64_t count = appended_count_;
  clear_write_intents();
  co_await await_callback([&](auto done) { volume_.flush(*metadata_group_, std::move(done)); });
  record_checkpoint(end, count);
}

bool Journal::is_checkpoint_urgent() const {
  return 2 * (end_position_ - replay_position_) > ring_.size() * journal_payload_size ||
         !space_waiters_.empty();
}

void Journal::schedule_checkpoint() {
  if (replay_position_ == end_position_) {
    return;
  }
  if (!is_checkpoint_running_ && is_checkpoint_urgent()) {
    checkpoint_timer_->start(0s);
  } else if (!checkpoint_timer_->is_pending()) {
    // With a fixed delay, hosts that became busy together would write in place together for ever.
    const Duration half_timeout = context_.node.settings.host.get_metadata_timeout() / 2;
    checkpoint_timer_->start(half_timeout +
                             Duration(context_.loop.get_random() % (half_timeout.count() + 1)));
  }
}

void Journal::start_checkpoint() {
  if (!std::exchange(is_checkpoint_running_, true)) {
    continue_checkpoint(0);
  }
}

// The journal commits of all hosts wait behind the blocks that one host writes in place, so those
// are sent in steps. The last step has all remaining blocks, and those that were changed again.
void Journal::continue_checkpoint(BlockIndex first_block) {
  std::vector<BlockIndex> blocks;
  auto next = intent_blocks_.lower_bound(first_block);
  while (next != intent_blocks_.end() && blocks.size() < checkpoint_step_block_count) {
    blocks.push_back(*next++);
  }
  if (next != intent_blocks_.end() && !is_checkpoint_urgent()) {
    for (const BlockIndex block : blocks) {
      if (try_clear_write_intent(block, /*writes_through=*/true)) {
        intent_blocks_.erase(block);
      }
    }
    volume_.flush(*journal_group_, [this, last = blocks.back()] { continue_checkpoint(last + 1); });
    return;
  }
  const bool is_urgent = is_checkpoint_urgent();
  clear_write_intents(is_urgent ? get_recent_change_start() : TimePoint::max());
  volume_.flush(*metadata_group_, [this, is_urgent, end = end_position_, count = appended_count_] {
    is_checkpoint_running_ = false;
    record_checkpoint(end, count);
    if (is_urgent) {
      checkpoint_timer_->start_unless_pending(context_.node.settings.host.get_metadata_timeout());
    }
  });
}

void Journal::clear_write_intents(TimePoint end_time) {
  std::erase_if(intent_blocks_, [&](BlockIndex block) {
    const auto change = change_times_.find(block);
    return (change == change_times_.end() || change->second < end_time) &&
           try_clear_write_intent(block);
  });
}

void Journal::clear_write_intent(BlockIndex block) {
  if (intent_blocks_.contains(block) && try_clear_write_intent(block)) {
    intent_blocks_.erase(block);
  }
}

// A cached block has every change, and the next deferred one sets the intent again. A block that a
// request has pinned, or whose exclusive lock is gone, keeps its intent, which is always safe.
bool Journal::try_clear_write_intent(BlockIndex block, bool writes_through) {
  BlockPin pin = volume_.try_pin_block(block, LockMode::exclusive);
  if (!pin) {
    return !volume_.try_pin_block(block, LockMode::shared);
  }
  MetadataBlockHeader header = get_block_header(pin.get_bytes());
  if (std::exchange(header.intent, {}) == intent_) {
    set_block_header(pin.modify_bytes(*metadata_group_), header);
    if (writes_through) {
      volume_.write_through(std::array{block});
    }
  }
  return true;
}

// I19: a block is written in place only after its records, so those are committed as well.
void Journal::record_checkpoint(JournalPosition position, uint64_t transaction_count) {
  replay_position_ = std::max(replay_position_, position);
  record_commit(position);
  checkpointed_count_ = std::max(checkpointed_count_, transaction_count);
  erase_if(change_times_, [now = context_.loop.get_time()](const auto& change) {
    return now - change.second > change_time_retention;
  });
  grant_timer_->start_unless_pending(0s);
  schedule_checkpoint();
}

Task<Result<BlockPin>> pin_metadata_block(Volume& volume, BlockIndex block, LockMode mode,
                                          PinOptions options) {
  if (BlockPin pin = volume.try_pin_block(block, mode)) {
    co_return pin;
  }
  co_return co_await await_callback<Result<BlockPin>>(
      [&](auto done) { volume.pin_block(block, mode, std::move(done), options); });
}

}  // namespace fencevol
