#include "host/cache/crash/crash_drain.h"

#include <deque>
#include <set>

#include "base/counters.h"
#include "host/cache/crash/crash_log_format.h"
#include "protocol/channels.h"
#include "protocol/connection.h"
#include "protocol/shard_messages.h"

namespace fencevol {
namespace {

using crash_log::Chunk;
using crash_log::Entry;
using crash_log::EntryKind;
using crash_log::Head;
using crash_log::MappedFile;
using crash_log::ShardRecord;
using crash_log::State;

// Exceeds every sequence and session number of the process that wrote the log.
constexpr uint64_t first_drain_number = uint64_t{1} << 62;
constexpr size_t max_write_block_count = 64;
constexpr size_t max_uncommitted_write_count = 32;
constexpr Duration progress_timeout = 5s;
constexpr Duration view_poll_interval = 20ms;

struct LoggedBlock {
  const Entry* entry = nullptr;
  const uint8_t* data = nullptr;
};

// A ZeroRequest if its only block has EntryKind::zero.
struct LoggedWrite {
  uint64_t sequence = 0;
  std::vector<LoggedBlock> blocks;
};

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

// One session with the primary that the log names. The primary refuses a request by a close.
class ShardDrain {
 public:
  ShardDrain(const NodeContext& context, const Head& head, ShardId shard, const ShardRecord& record,
             std::vector<LoggedWrite> writes, const ViewPointer& view)
      : context_(context),
        head_(head),
        shard_(shard),
        record_(record),
        writes_(std::move(writes)),
        timer_(context.loop.create_timer([this] {
          finish_drain(make_error(ErrorCode::timeout, "no commit for {} s", progress_timeout / 1s));
        })),
        view_(view),
        view_timer_(context.loop.create_timer([this] { check_view(); })) {}

  Task<Status> commit_writes() {
    Status status = make_error(ErrorCode::unavailable, "it had no primary");
    if (record_.address_length != 0 && record_.address_length <= record_.address.size()) {
      status = co_await await_callback<Status>([this](auto done) { connect(std::move(done)); });
    }
    co_return add_error_context(fmt::format("shard {}", shard_), status);
  }

 private:
  // A former primary is dead, or keeps the connection as a standby, so it never answers.
  void check_view() {
    if (view_ && to_integer(shard_) < view_->shards.size() &&
        view_->get_shard(shard_).epoch > record_.epoch) {
      finish_drain(make_error(ErrorCode::unavailable, "its primary has changed"));
    } else {
      view_timer_->start(view_poll_interval);
    }
  }

  void connect(Callback<Status> done) {
    done_ = std::move(done);
    timer_->start(progress_timeout);
    view_timer_->start(view_poll_interval);
    const std::string address(record_.address.data(), record_.address_length);
    connection_ = std::make_unique<Connection<PrimaryMessage, HostMessage>>(
        context_.loop.connect({address, get_shard_channel(shard_)}),
        [this](const PrimaryMessage& message) { handle_message(message); },
        [this](const Error& error) {
          finish_drain(make_error(error.code,
                                  "the host is fenced, or the primary has changed or is "
                                  "unreachable ({})",
                                  error.message));
        });
    send_message(Hello{head_.cluster_id, shard_, head_.identity.host,
                       first_drain_number + head_.drain_count});
  }

  void send_message(HostMessageBody body) {
    connection_->send({head_.identity.epoch, record_.epoch, std::move(body)});
  }

  void handle_message(const PrimaryMessage& message) {
    if (const auto* welcome = std::get_if<Welcome>(&message)) {
      // P5: an old copy of the log would overwrite newer writes of its own epoch.
      const uint64_t sequence = welcome->last_write_sequence;
      if (sequence > record_.sent_sequence &&
          (sequence < first_drain_number || head_.drain_count == 1)) {
        finish_drain(make_error(ErrorCode::inconclusive,
                                "the log ends at write {}, the primary at {}",
                                record_.sent_sequence, sequence));
        return;
      }
    } else if (const auto* notice = std::get_if<CommitNotice>(&message)) {
      while (committed_count_ < sent_count_ &&
             writes_[committed_count_].sequence <= notice->sequence) {
        ++committed_count_;
      }
    } else {
      return;
    }
    timer_->start(progress_timeout);
    while (sent_count_ < std::min(writes_.size(), committed_count_ + max_uncommitted_write_count)) {
      send_write(writes_[sent_count_++]);
    }
    if (committed_count_ == writes_.size()) {
      finish_drain({});
    }
  }

  void send_write(const LoggedWrite& write) {
    increment_counter<"crash_log.write_drained">();
    if (const LoggedBlock& first = write.blocks.front(); first.entry->kind == EntryKind::zero) {
      const BlockMask mask = *decode<BlockMask>({first.data, get_encoded_size(BlockMask{})});
      send_message(
          ZeroRequest{write.sequence, {static_cast<ExtentIndex>(first.entry->index), mask}});
      return;
    }
    WriteRequest request{write.sequence};
    std::vector<ByteView> data;
    for (const LoggedBlock& block : write.blocks) {
      request.blocks.push_back(block.entry->index);
      data.emplace_back(block.data, block_size);
    }
    connection_->send_gathered({head_.identity.epoch, record_.epoch, std::move(request)}, data);
  }

  void finish_drain(Status status) {
    timer_->cancel();
    view_timer_->cancel();
    connection_.reset();
    std::exchange(done_, nullptr)(std::move(status));
  }

  const NodeContext& context_;
  const Head& head_;
  const ShardId shard_;
  const ShardRecord& record_;
  const std::vector<LoggedWrite> writes_;
  size_t sent_count_ = 0;
  size_t committed_count_ = 0;
  Callback<Status> done_;
  const std::unique_ptr<Timer> timer_;
  const ViewPointer& view_;
  const std::unique_ptr<Timer> view_timer_;
  std::unique_ptr<Connection<PrimaryMessage, HostMessage>> connection_;
};

// Returns the published entries of each shard. They point into `chunks`.
Result<std::vector<std::vector<LoggedBlock>>> read_chunks(const NodeContext& context,
                                                          const Head& head,
                                                          std::vector<Chunk>& chunks) {
  std::vector<std::vector<LoggedBlock>> blocks(head.shard_count);
  uint64_t checksum_sum = 0;
  for (uint32_t index = 0; index < head.chunk_count; ++index) {
    Result<Chunk> mapping = Chunk::map_chunk(context, index);
    if (!mapping) {
      return forward_error(mapping);
    }
    const Chunk& chunk = chunks.emplace_back(std::move(*mapping));
    if (chunk.get_tag() != chunk.compute_tag(head)) {
      return make_error(ErrorCode::corruption, "chunk {} is missing, truncated or a copy", index);
    }
    for (uint32_t slot = 0; slot < chunk.get_slot_count(); ++slot) {
      const Entry& entry = chunk.get_entry(slot);
      if (entry.serial == 0) {
        continue;
      }
      if (entry.checksum != entry.compute_checksum(chunk.get_data(slot)) ||
          entry.shard >= head.shard_count) {
        return make_error(ErrorCode::corruption, "slot {} of chunk {} is damaged", slot, index);
      }
      blocks[entry.shard].push_back({&entry, chunk.get_data(slot)});
      checksum_sum += entry.checksum;
    }
  }
  // P1: an entry that has since been freed would overwrite the saved writes that followed it.
  if (checksum_sum != head.checksum_sum && checksum_sum != head.next_checksum_sum) {
    return make_error(ErrorCode::corruption, "its chunks and its head are of different times");
  }
  return blocks;
}

// Returns the number of entries.
Task<Result<size_t>> commit_entries(const NodeContext& context, const MappedFile& file,
                                    const ViewPointer& view) {
  Head& head = crash_log::get_head(file);
  std::vector<Chunk> chunks;
  auto blocks = read_chunks(context, head, chunks);
  if (!blocks) {
    co_return forward_error(blocks);
  }
  crash_log::store_in_order(head.drain_count, head.drain_count + 1);
  std::deque<ShardDrain> drains;
  std::vector<Task<Status>> tasks;
  size_t entry_count = 0;
  for (uint32_t shard = 0; shard < head.shard_count; ++shard) {
    const ShardRecord& record = crash_log::get_shard_record(file, shard);
    entry_count += (*blocks)[shard].size();
    if (auto writes = plan_writes(record, std::move((*blocks)[shard])); !writes.empty()) {
      drains.emplace_back(context, head, ShardId{shard}, record, std::move(writes), view);
      tasks.push_back(drains.back().commit_writes());
    }
  }
  const Status status = co_await run_concurrently(std::move(tasks));
  co_return status.map([entry_count] { return entry_count; });
}

// Fails with ErrorCode::not_found unless the log has the writes of an attachment.
Result<MappedFile> open_log(const NodeContext& context) {
  const auto file = crash_log::map_head(context, 0);
  if (!file) {
    return forward_error(file);
  }
  const Head& head = crash_log::get_head(*file);
  if (head.magic != crash_log::head_magic || head.cluster_id != context.cluster.cluster_id ||
      (head.state != State::active && head.state != State::drained)) {
    return make_error(ErrorCode::not_found, "the host has no crash log");
  }
  if (head.file_id != file->id || head.shard_count > crash_log::max_shard_count) {
    return make_error(ErrorCode::corruption, "its head is damaged or a copy");
  }
  return crash_log::map_head(context, head.shard_count);
}

}  // namespace

Task<std::optional<HostEpoch>> drain_crash_log(NodeContext context, const ViewPointer& view) {
  const TimePoint start_time = context.loop.get_time();
  const auto file = open_log(context);
  Result<size_t> entry_count = file.map([](const auto&) { return size_t{0}; });
  if (file && crash_log::get_head(*file).state == State::active) {
    entry_count = co_await commit_entries(context, *file, view);
  }
  if (!entry_count) {
    if (entry_count.error().code != ErrorCode::not_found || file) {
      increment_counter<"crash_log.drain_failed">();
      context.events.record_event("crash_drain_failed", context.node.name,
                                  fmt::format("the previous process may have lost writes: {}",
                                              entry_count.error().message));
    }
    co_return std::nullopt;
  }
  Head& head = crash_log::get_head(*file);
  crash_log::store_in_order(head.state, State::drained);
  increment_counter<"crash_log.drained">();
  context.events.record_event(
      "crash_drained", context.node.name,
      fmt::format("epoch {}: committed {} blocks of the previous process in {} ms",
                  head.identity.epoch, *entry_count, (context.loop.get_time() - start_time) / 1ms));
  co_return head.identity.epoch;
}

}  // namespace fencevol
