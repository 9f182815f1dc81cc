#include "target/fencing/host_fencer.h"

#include "base/counters.h"
#include "base/log.h"
#include "cluster/journal_format.h"
#include "cluster/metadata_mirror.h"
#include "protocol/byte_range.h"
#include "target/fencing/damage_marks.h"
#include "target/fencing/mirrored_io.h"

namespace fencevol {
namespace {

constexpr Duration replay_retry_interval = 500ms;

// Collects the replay's writes. The fenced host still holds the lock of every block that needs
// one, so the blocks cannot change before the writes are appended.
class CollectingStorage final : public ReplayStorage {
 public:
  CollectingStorage(PrimaryLog& log, bool abandons_unavailable_blocks)
      : log_(log), abandons_unavailable_blocks_(abandons_unavailable_blocks) {}

  Task<Result<Bytes>> read_blocks(BlockSet blocks) override {
    Result<Bytes> result = co_await await_callback<Result<Bytes>>([&](auto done) {
      read_with_mirror(log_, blocks, [mask = blocks.mask, done](const Result<BlockData>& contents) {
        done(contents.map([&](const BlockData& data) { return expand_blocks(data, mask); }));
      });
    });
    if (!result && abandons_unavailable_blocks_) {
      result.error().code = ErrorCode::corruption;
    }
    // A read of several blocks is repeated for each of them, with its mirror.
    has_missing_block_ |= !result && blocks.mask.count_blocks() == 1;
    co_return result;
  }

  void write_block(BlockIndex block, ByteView data) override {
    writes_[block].assign(data.begin(), data.end());
  }

  const std::map<BlockIndex, Bytes>& get_writes() const { return writes_; }
  bool has_missing_block() const { return has_missing_block_; }

 private:
  PrimaryLog& log_;
  bool abandons_unavailable_blocks_;
  bool has_missing_block_ = false;
  std::map<BlockIndex, Bytes> writes_;
};

// Fails with ErrorCode::corruption if the marks lack only the operator's order. Both targets can
// return the same wrong bytes for an intact block, for any length of time.
Status check_marks_are_final(const std::map<BlockIndex, Bytes>& marks, const ReplaySummary& summary,
                             bool needs_order) {
  if (summary.is_journal_unavailable && !marks.empty()) {
    return make_error(ErrorCode::unavailable, "a block of its journal cannot be read");
  }
  for (const auto& [block, data] : marks) {
    if (get_block_state(data) == BlockState::unavailable) {
      return make_error(ErrorCode::unavailable, "metadata block {} cannot be read", block);
    }
  }
  if (needs_order && !marks.empty()) {
    return make_error(ErrorCode::corruption,
                      "a block that its journal's replay needs is corrupt on every target");
  }
  return {};
}

}  // namespace

HostFencer::HostFencer(const NodeContext& context, ShardId shard, PrimaryLog& log,
                       Callback<> before_append, Callback<> on_fenced, LockPredicate may_hold_lock)
    : context_(context),
      shard_(shard),
      log_(log),
      before_append_(std::move(before_append)),
      on_fenced_(std::move(on_fenced)),
      may_hold_lock_(std::move(may_hold_lock)) {}

void HostFencer::start_fencing(HostIdentity host, const std::string& host_name) {
  const auto [fence, is_new] = fences_.try_emplace(host.host);
  if (is_new) {
    fence->second.epoch = host.epoch;
    fence->second.task.spawn(fence_host(host, host_name));
  }
}

void HostFencer::forget_host(HostId host) {
  fences_.erase(host);
  concurrent_writes_.erase(host);
}

std::vector<HostIdentity> HostFencer::list_fenced_hosts() const {
  std::vector<HostIdentity> hosts;
  for (const auto& [host, fence] : fences_) {
    if (fence.is_complete) {
      hosts.push_back({host, fence.epoch});
    }
  }
  return hosts;
}

std::string HostFencer::get_waiting_reason() const {
  for (const auto& [host, fence] : fences_) {
    if (!fence.is_complete && !fence.waiting_reason.empty()) {
      return fence.waiting_reason;
    }
  }
  return {};
}

bool HostFencer::abandon_unavailable_blocks() {
  for (auto& [host, fence] : fences_) {
    fence.abandons_unavailable_blocks = !fence.waiting_reason.empty();
  }
  return !get_waiting_reason().empty();
}

Result<bool> HostFencer::abandon_corrupt_blocks() {
  bool is_waiting = false;
  for (auto& [host, fence] : fences_) {
    if (fence.is_complete || fence.waiting_reason.empty()) {
      continue;
    }
    if (!fence.waits_for_corrupt_blocks) {
      return make_error(ErrorCode::busy, "{}", fence.waiting_reason);
    }
    is_waiting = fence.abandons_corrupt_blocks = true;
  }
  return is_waiting;
}

void HostFencer::end_abandonment() {
  for (auto& [host, fence] : fences_) {
    fence.abandons_unavailable_blocks = false;
  }
}

void HostFencer::discard_obsolete_ring_blocks(const View& view,
                                              std::span<const BlockIndex> blocks) {
  // I23: the rollback of an unverified log replays the journal of every host.
  if (is_paused_ || view.is_unverified(shard_)) {
    return;
  }
  for (const BlockIndex block : blocks) {
    const HostEntry* owner =
        is_journal_block(block) ? view.find_host(get_ring_owner(block)) : nullptr;
    if (owner != nullptr && !owner->has_epoch()) {
      log_.append({}, ZeroBlocks{BlockSet::make_single(block)}, {});
    }
  }
}

void HostFencer::append_missing_records(const View& view) {
  // I23: in an unverified log, the records would be misidentified as proof that it is complete.
  if (is_paused_ || view.is_unverified(shard_)) {
    return;
  }
  record_fences_of_stopped_hosts(view);
  if (shard_ == metadata_shard) {
    record_earlier_replays(view);
  }
}

// I23: the record follows every commit that the host has seen, so a forced log that has it needs no
// answer of that host.
void HostFencer::record_fences_of_stopped_hosts(const View& view) {
  for (uint32_t index = 0; index < view.hosts.size(); ++index) {
    const HostEntry& entry = view.hosts[index];
    const FenceHost record{HostId{index}, entry.get_last_started_epoch()};
    if (!entry.has_epoch() && record.epoch != HostEpoch{} &&
        !log_.get_state().is_fenced(record.host, record.epoch)) {
      before_append_();
      log_.append({}, record, {});
    }
  }
}

void HostFencer::record_earlier_replays(const View& view) {
  std::vector<FinishReplay> records;
  for (const auto& [host, record] : log_.get_state().hosts) {
    // A rollback leaves each host `fencing` until this log has its replay.
    if (const HostEntry* entry = view.find_host(host);
        entry != nullptr && entry->state != HostState::fencing &&
        entry->epoch > record.fenced_epoch && record.fenced_epoch > record.replayed_epoch) {
      records.push_back({host, record.fenced_epoch});
    }
  }
  for (const FinishReplay& record : records) {
    log_.append({}, record, {});
  }
}

void HostFencer::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  changed_.notify_all();
}

// I5: the shard reports the fence only after the fence record and the replay are committed.
Task<> HostFencer::fence_host(HostIdentity host, std::string host_name) {
  co_await wait_until_unpaused();
  if (log_.get_state().is_fenced(host.host, host.epoch)) {
    increment_counter<"shard.resume_fencing">();
  } else {
    before_append_();
    log_.append({}, FenceHost{host.host, host.epoch}, {});
  }
  co_await commit_log();
  if (shard_ == metadata_shard && !log_.get_state().is_replayed(host.host, host.epoch)) {
    co_await replay_host_journal(host, std::move(host_name));
    co_await wait_until_unpaused();
    log_.append({}, FinishReplay{host.host, host.epoch}, {});
    co_await commit_log();
  }
  fences_.at(host.host).is_complete = true;
  on_fenced_();
}

Task<> HostFencer::replay_host_journal(HostIdentity host, std::string host_name) {
  // I23: after an override, the log can end within an earlier epoch of the host.
  if (const HostEpoch epoch = log_.get_state().hosts.at(host.host).slot_epoch;
      epoch != HostEpoch{}) {
    host.epoch = epoch;
  }
  ReplaySummary total;
  Result<size_t> marked_count = 0;
  // I19: a repair may have reused the versions of the deltas that an earlier replay has missed.
  while (!log_.get_state().is_replayed(host.host, host.epoch)) {
    marked_count = co_await attempt_replay(host, total);
    if (marked_count) {
      break;
    }
    increment_counter<"shard.replay_waited">();
    Fence& fence = fences_.at(host.host);
    fence.waits_for_corrupt_blocks = marked_count.error().code == ErrorCode::corruption;
    const std::string reason = fmt::format(
        "the fence of {} waits, because {}; {}", host_name, marked_count.error().message,
        fence.waits_for_corrupt_blocks
            ? "repair the disks if they misread, or give the block up with `fencevol check "
              "--repair`"
            : "start the other target, or give the block up with `fencevol check --repair "
              "--allow-degraded`");
    if (std::exchange(fence.waiting_reason, reason).empty()) {
      context_.events.record_event("replay_waiting", host_name, reason);
    }
    co_await sleep_for(context_.loop, replay_retry_interval);
  }
  context_.events.record_event(
      "replay", host_name,
      fmt::format("epoch {}: {} transactions, {} blocks written", host.epoch,
                  total.transaction_count, total.written_block_count));
  if (*marked_count != 0) {
    context_.events.record_event(
        "corruption", std::move(host_name),
        fmt::format("epoch {}: {} metadata blocks may lack changes of its journal; run `fencevol "
                    "check --repair`",
                    host.epoch, *marked_count));
  }
}

// A block that the fenced host has released has all of its changes. Another host's lock or write
// proves that, and such a write must not be overwritten.
Task<Result<size_t>> HostFencer::attempt_replay(HostIdentity host, ReplaySummary& total) {
  std::set<BlockIndex>& written_blocks = concurrent_writes_[host.host] = {};
  co_await commit_log();
  Fence& fence = fences_.at(host.host);
  const bool has_order =
      std::exchange(fence.abandons_corrupt_blocks, false) || fence.abandons_unavailable_blocks;
  CollectingStorage storage(log_, fence.abandons_unavailable_blocks);
  const Result<ReplaySummary> result = co_await replay_journal(storage, host);
  if (!result) {
    log_error("cannot replay the journal of host {}: {}", host.host, result.error().message);
  }
  const ReplaySummary summary = result.value_or(ReplaySummary{.is_truncated = true});
  total.transaction_count += summary.transaction_count;
  total.written_block_count += summary.written_block_count;
  co_await wait_until_unpaused();
  append_writes(storage.get_writes());
  std::erase_if(written_blocks,
                [&storage](BlockIndex block) { return storage.get_writes().contains(block); });
  co_await commit_log();

  std::vector<BlockSet> stored_blocks;
  if (summary.is_truncated) {
    stored_blocks = log_.list_mapped_blocks();
    std::erase_if(stored_blocks,
                  [](const BlockSet& blocks) { return is_mirror_block(blocks.get_block(0)); });
  }
  Result<std::map<BlockIndex, Bytes>> marks = co_await make_damage_marks(
      storage, std::move(stored_blocks), host, summary, log_.get_state().position.lsn);
  if (!marks) {
    co_return forward_error(marks);
  }
  co_await wait_until_unpaused();
  std::erase_if(*marks, [&](const auto& block) {
    return written_blocks.contains(block.first) || !may_hold_lock_(host.host, block.first);
  });
  concurrent_writes_.erase(host.host);
  const bool needs_order = storage.has_missing_block() && !has_order;
  if (const Status status = check_marks_are_final(*marks, summary, needs_order); !status) {
    co_return forward_error(status);
  }
  append_writes(*marks);
  co_await commit_log();
  co_return marks->size();
}

void HostFencer::on_host_write(std::span<const BlockIndex> blocks) {
  for (auto& [host, written_blocks] : concurrent_writes_) {
    written_blocks.insert(blocks.begin(), blocks.end());
  }
}

void HostFencer::append_writes(const std::map<BlockIndex, Bytes>& blocks) {
  for (auto next = blocks.begin(); next != blocks.end();) {
    WriteBlocks body;
    Bytes data;
    for (; next != blocks.end() && body.blocks.size() < max_record_block_count; ++next) {
      body.blocks.push_back(next->first);
      data.insert(data.end(), next->second.begin(), next->second.end());
    }
    on_host_write(body.blocks);
    append_with_mirrors(log_, {}, body.blocks, data);
  }
}

Task<> HostFencer::wait_until_unpaused() {
  while (is_paused_) {
    co_await changed_.wait();
  }
}

Task<> HostFencer::commit_log() {
  const Lsn lsn = log_.get_state().position.lsn;
  while (log_.get_committed_position().lsn < lsn) {
    co_await changed_.wait();
  }
}

}  // namespace fencevol
