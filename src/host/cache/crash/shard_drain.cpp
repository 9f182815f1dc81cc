#include "host/cache/crash/shard_drain.h"

#include <set>

#include "base/counters.h"
#include "base/log.h"
#include "base/units.h"
#include "protocol/channels.h"

namespace fencevol::crash_log {
namespace {

// Exceeds every sequence and session number of the process that wrote the log.
constexpr uint64_t first_drain_number = uint64_t{1} << 62;
constexpr size_t max_write_block_count = 64;
constexpr size_t max_uncommitted_write_count = 32;
// Besides the time of a failover. A shard can wait for this host's fence, which its join requests.
constexpr Duration progress_timeout = 5s;
// An overload delays a failover by up to stall_timeout. This limit holds for a longer one, because
// the host cannot join until the drain ends.
constexpr Duration max_failover_delay = 15s;
constexpr Duration view_poll_interval = 2ms;
constexpr Duration reconnect_delay = 50ms;

BlockSet get_blocks(const LoggedBlock& block) {
  if (block.entry->kind != EntryKind::zero) {
    return BlockSet::make_single(block.entry->index);
  }
  return {block.entry->index, *decode<BlockMask>({block.data, get_encoded_size(BlockMask{})})};
}

}  // namespace

// I13: each drain of a log numbers its writes alike, so that each takes effect once.
std::vector<LoggedWrite> plan_writes(const ShardRecord& record, std::vector<LoggedBlock> blocks) {
  std::ranges::sort(blocks, {}, [](const LoggedBlock& block) {
    return std::pair(block.entry->kind != EntryKind::sent_block, block.entry->serial);
  });
  std::vector<LoggedWrite> writes;
  std::set<uint64_t> batch_indexes;  // Of the last write, if it can take further blocks.
  for (const LoggedBlock& block : blocks) {
    const Entry& entry = *block.entry;
    if (entry.kind == EntryKind::sent_block) {
      // Outside this range, the crash may have left only some blocks of a write.
      if (entry.sequence <= record.committed_sequence || entry.sequence > record.sent_sequence) {
        continue;
      }
      if (writes.empty() || writes.back().sequence != entry.sequence) {
        writes.push_back({entry.sequence});
      }
    } else if (entry.kind == EntryKind::zero || batch_indexes.empty() ||
               batch_indexes.size() == max_write_block_count ||
               batch_indexes.contains(entry.index)) {
      writes.push_back({first_drain_number + writes.size()});
      batch_indexes.clear();
    }
    writes.back().blocks.push_back(block);
    if (entry.kind == EntryKind::block) {
      batch_indexes.insert(entry.index);
    }
  }
  return writes;
}

ShardDrain::ShardDrain(const NodeContext& context, Head& head, ShardId shard,
                       const ShardRecord& record, std::vector<LoggedWrite> writes,
                       const ViewPointer& view)
    : context_(context),
      head_(head),
      shard_(shard),
      record_(record),
      writes_(std::move(writes)),
      view_(view),
      may_have_sent_(head.drain_count != 0),
      view_timer_(context.loop.create_timer([this] { follow_view(); })) {}

Task<Status> ShardDrain::commit_writes() {
  const Status status = co_await await_callback<Status>([this](auto done) {
    done_ = std::move(done);
    view_timer_->start(0ns);
  });
  co_return add_error_context(fmt::format("shard {}", shard_), status);
}

// P8: host ids and epochs repeat in a volume that was formatted again, where another host has them.
const HostEntry* ShardDrain::find_own_entry() const {
  const HostEntry* entry = view_->find_host(head_.identity.host);
  return entry != nullptr && entry->name == context_.node.name &&
                 to_integer(shard_) < view_->shards.size()
             ? entry
             : nullptr;
}

// Whether the monitors may still be waiting for a silent target of the shard.
bool ShardDrain::may_await_failover(TimePoint now) const {
  const ShardEntry& entry = view_->get_shard(shard_);
  return !is_refused_ && entry.epoch == record_.epoch && entry.in_sync.size() > 1 &&
         now - start_time_ < std::min(context_.node.settings.stall_timeout, max_failover_delay);
}

void ShardDrain::follow_view() {
  view_timer_->start(view_poll_interval);
  if (!view_) {
    return;  // The host could not join either.
  }
  const HostEntry* host = find_own_entry();
  const HostEpoch epoch = head_.identity.epoch;
  if (host != nullptr &&
      (host->epoch > epoch || (host->epoch == epoch && host->state == HostState::fencing))) {
    finish_drain(make_error(ErrorCode::stale, "the host is fenced in epoch {}", epoch));
    return;
  }
  // The first views can come from a monitor that has yet to learn of the log's epoch.
  const bool is_active =
      host != nullptr && host->epoch == epoch && host->state == HostState::active;
  const TimePoint now = context_.loop.get_time();
  const Duration timeout = progress_timeout + context_.node.settings.target_timeout;
  if (!progress_time_ || (is_active && may_await_failover(now))) {
    progress_time_ = now;
  }
  if (now - *progress_time_ >= timeout) {
    finish_drain(
        is_active
            ? make_error(ErrorCode::timeout, "no commit for {}", format_duration(timeout))
            : make_error(ErrorCode::invalid_argument,
                         "the log is of another volume: this host does not have id {} and epoch {}",
                         head_.identity.host, epoch));
    return;
  }
  if (!is_active) {
    return;
  }
  const ShardEntry& entry = view_->get_shard(shard_);
  if (entry.epoch < std::max(record_.epoch, epoch_) || entry.primary_incarnation == Incarnation{}) {
    return;
  }
  // A former primary is dead, or keeps the connection as a standby, so it never answers.
  if (std::exchange(epoch_, entry.epoch) != entry.epoch || !connection_) {
    connect(view_->get_target(entry.primary).address);
  }
}

void ShardDrain::connect(const std::string& address) {
  sent_count_ = committed_count_;
  connection_ = std::make_unique<Connection<PrimaryMessage, HostMessage>>(
      context_.loop.connect({address, get_shard_channel(shard_)}),
      [this](const PrimaryMessage& message) { handle_message(message); },
      [this](const Error& error) { handle_close(error); });
  store_in_order(head_.drain_count, head_.drain_count + 1);
  send_message(
      Hello{head_.cluster_id, shard_, head_.identity.host, first_drain_number + head_.drain_count});
}

// A primary refuses a request by a close, which looks like a reset, so every close is retried.
void ShardDrain::handle_close(const Error& error) {
  if (!std::exchange(has_logged_close_, true)) {
    log_warning("shard {}: the crash drain reconnects: {}", shard_, error.message);
  }
  is_refused_ = error.code == ErrorCode::connection_refused;
  view_timer_->start(reconnect_delay);
  connection_.reset();
}

void ShardDrain::send_message(HostMessageBody body) {
  connection_->send({head_.identity.epoch, epoch_, std::move(body)});
}

void ShardDrain::handle_message(const PrimaryMessage& message) {
  if (const auto* welcome = std::get_if<Welcome>(&message)) {
    if (Status status = check_welcome(*welcome); !status) {
      finish_drain(std::move(status));
      return;
    }
    may_have_sent_ = true;
    if (epoch_ > record_.epoch) {
      reclaim_locks();
    }
  } else if (const auto* notice = std::get_if<CommitNotice>(&message)) {
    while (committed_count_ < sent_count_ &&
           writes_[committed_count_].sequence <= notice->sequence) {
      ++committed_count_;
      progress_time_.reset();
    }
  } else {
    return;
  }
  while (sent_count_ < std::min(writes_.size(), committed_count_ + max_uncommitted_write_count)) {
    send_write(writes_[sent_count_++]);
  }
  if (committed_count_ == writes_.size()) {
    finish_drain({});
  }
}

// P5: an old copy of the log would overwrite newer writes of its own epoch.
// P7: a primary that lacks a commit of the epoch cannot be completed from the log.
Status ShardDrain::check_welcome(const Welcome& welcome) const {
  const uint64_t sequence = welcome.last_write_sequence;
  if (sequence < record_.committed_sequence ||
      (sequence > record_.sent_sequence && (sequence < first_drain_number || !may_have_sent_))) {
    return make_error(ErrorCode::inconclusive, "the log ends at write {}, the primary at {}",
                      record_.sent_sequence, sequence);
  }
  return {};
}

// I10: the crashed process has reclaimed nothing in this shard epoch, and the drain sends no
// ReclaimDone. So the primary grants nothing until the fence, and needs only the locks of the
// writes.
void ShardDrain::reclaim_locks() {
  increment_counter<"crash_log.locks_reclaimed">();
  std::map<RegionIndex, RegionRights> regions;
  for (const LoggedWrite& write : writes_) {
    for (const LoggedBlock& block : write.blocks) {
      const auto [extent, mask] = get_blocks(block);
      RegionRights& region = regions[get_region(extent)];
      region.set_rights(extent, region.get_rights(extent) | LockRights{.exclusive = mask});
    }
  }
  for (auto& [region, rights] : regions) {
    send_message(ReclaimLocks{{{region, std::move(rights)}}});
  }
}

void ShardDrain::send_write(const LoggedWrite& write) {
  increment_counter<"crash_log.write_drained">();
  if (const LoggedBlock& first = write.blocks.front(); first.entry->kind == EntryKind::zero) {
    send_message(ZeroRequest{write.sequence, get_blocks(first)});
    return;
  }
  WriteRequest request{write.sequence};
  std::vector<ByteView> data;
  for (const LoggedBlock& block : write.blocks) {
    request.blocks.push_back(block.entry->index);
    data.emplace_back(block.data, block_size);
  }
  connection_->send_gathered({head_.identity.epoch, epoch_, std::move(request)}, data);
}

void ShardDrain::finish_drain(Status status) {
  view_timer_->cancel();
  connection_.reset();
  std::exchange(done_, nullptr)(std::move(status));
}

}  // namespace fencevol::crash_log
