#include "target/fencing/host_fencer.h"

#include "base/check.h"
#include "base/counters.h"
#include "base/log.h"
#include "protocol/byte_range.h"
#include "target/fencing/damage_marks.h"

namespace fencevol {
namespace {

// Collects the replay's writes. The fenced host still holds the lock of every block that needs
// one, so the blocks cannot change before the writes are appended.
class CollectingStorage final : public ReplayStorage {
 public:
  explicit CollectingStorage(PrimaryLog& log) : log_(log) {}

  Task<Result<Bytes>> read_blocks(BlockSet blocks) override {
    co_return co_await await_callback<Result<Bytes>>([&](auto done) {
      log_.read(blocks, [mask = blocks.mask, done](const Result<BlockData>& contents) {
        done(contents.map([&](const BlockData& data) { return expand_blocks(data, mask); }));
      });
    });
  }

  void write_block(BlockIndex block, ByteView data) override {
    writes_[block].assign(data.begin(), data.end());
  }

  const std::map<BlockIndex, Bytes>& get_writes() const { return writes_; }

 private:
  PrimaryLog& log_;
  std::map<BlockIndex, Bytes> writes_;
};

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
  // I23: after an override, the log can end within an earlier epoch of the host.
  if (const HostEpoch epoch = log_.get_state().hosts.at(host.host).slot_epoch;
      epoch != HostEpoch{}) {
    host.epoch = epoch;
  }
  if (shard_ == metadata_shard) {
    co_await replay_host_journal(host, std::move(host_name));
  }
  fences_.at(host.host).is_complete = true;
  on_fenced_();
}

Task<> HostFencer::replay_host_journal(HostIdentity host, std::string host_name) {
  CollectingStorage storage(log_);
  const Result<ReplaySummary> result = co_await replay_journal(storage, host);
  if (!result) {
    log_error("cannot replay the journal of {}: {}", host_name, result.error().message);
  }
  const ReplaySummary summary = result.value_or(ReplaySummary{.is_truncated = true});
  co_await wait_until_unpaused();
  append_writes(storage.get_writes());
  co_await commit_log();
  context_.events.record_event(
      "replay", host_name,
      fmt::format("epoch {}: {} transactions, {} blocks written", host.epoch,
                  summary.transaction_count, summary.written_block_count));
  if (!summary.is_truncated && summary.lost_blocks.empty()) {
    co_return;
  }
  if (const size_t block_count = co_await mark_damaged_blocks(host, summary); block_count != 0) {
    context_.events.record_event(
        "corruption", std::move(host_name),
        fmt::format("epoch {}: {} metadata blocks may lack changes of its journal; run `fencevol "
                    "check --repair`",
                    host.epoch, block_count));
  }
}

// A block that the fenced host has released has all of its changes. Another host's lock or write
// proves that, and such a write must not be overwritten.
Task<size_t> HostFencer::mark_damaged_blocks(HostIdentity host, const ReplaySummary& summary) {
  const std::set<BlockIndex>& written_blocks = concurrent_writes_[host.host];
  co_await commit_log();
  CollectingStorage storage(log_);
  Result<std::map<BlockIndex, Bytes>> marked = co_await make_damage_marks(
      storage, log_.list_mapped_blocks(), host, summary, log_.get_state().position.lsn);
  // PrimaryLog::read() fails only for a block without an intact copy, which the scan tolerates.
  FENCEVOL_CHECK(marked, "{}", marked.error().message);
  co_await wait_until_unpaused();
  std::erase_if(*marked, [&](const auto& block) {
    return written_blocks.contains(block.first) || !may_hold_lock_(host.host, block.first);
  });
  concurrent_writes_.erase(host.host);
  append_writes(*marked);
  co_await commit_log();
  co_return marked->size();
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
    log_.append({}, std::move(body), std::move(data));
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
