#include "shard/host_fencer.h"

#include "base/counters.h"
#include "base/log.h"
#include "protocol/byte_range.h"
#include "transaction/replay.h"

namespace fencevol {
namespace {

constexpr Duration replay_retry_interval = 5s;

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
    if (records_.empty() || records_.back().first.blocks.size() == max_record_block_count) {
      records_.emplace_back();
    }
    auto& [body, record_data] = records_.back();
    body.blocks.push_back(block);
    record_data.insert(record_data.end(), data.begin(), data.end());
  }

  void append_writes() {
    for (auto& [body, data] : records_) {
      log_.append({}, std::move(body), std::move(data));
    }
  }

 private:
  PrimaryLog& log_;
  std::vector<std::pair<WriteBlocks, Bytes>> records_;
};

}  // namespace

HostFencer::HostFencer(const NodeContext& context, ShardId shard, PrimaryLog& log,
                       Callback<> before_append, Callback<> on_fenced)
    : context_(context),
      shard_(shard),
      log_(log),
      before_append_(std::move(before_append)),
      on_fenced_(std::move(on_fenced)) {}

void HostFencer::start_fencing(HostIdentity host, const std::string& host_name) {
  const auto [fence, is_new] = fences_.try_emplace(host.host);
  if (is_new) {
    fence->second.epoch = host.epoch;
    fence->second.task.spawn(fence_host(host, host_name));
  }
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
  while (shard_ == metadata_shard) {
    const Status status = co_await replay_host_journal(host, host_name);
    if (status) {
      break;
    }
    log_error("cannot replay the journal of {}, which therefore keeps its locks: {}", host_name,
              status.error().message);
    co_await sleep_for(context_.loop, replay_retry_interval);
  }
  fences_.at(host.host).is_complete = true;
  on_fenced_();
}

Task<Status> HostFencer::replay_host_journal(HostIdentity host, std::string host_name) {
  CollectingStorage storage(log_);
  const Result<ReplaySummary> summary = co_await replay_journal(storage, host);
  if (!summary) {
    co_return forward_error(summary);
  }
  co_await wait_until_unpaused();
  storage.append_writes();
  co_await commit_log();
  context_.events.record_event(
      "replay", std::move(host_name),
      fmt::format("epoch {}: {} transactions, {} blocks written", host.epoch,
                  summary->transaction_count, summary->written_block_count));
  co_return {};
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
