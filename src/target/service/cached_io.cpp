#include "target/service/cached_io.h"
#include "base/experiment.h"

#include <algorithm>

#include "base/counters.h"
#include "cluster/journal_format.h"
#include "cluster/metadata_block.h"
#include "target/fencing/mirrored_io.h"

namespace fencevol {
namespace {

// What the busiest disks may add to the delay of a commit. A batch has a fixed cost of 0.2 ms or
// more, so shorter commits would lower the throughput of the disk by more than 1%.
constexpr Duration commit_queue_delay = 20ms;
// A disk that carries its load in shorter commits than this is not overloaded.
constexpr Duration commit_start_delay = 40ms;
// A log writes one batch of up to 1 MiB at a time, so a shorter queue than this leaves its batches
// small. However long those take, that is the latency of the disk, which no limit lowers.
constexpr double min_queue_block_count = 256;
// The fixed cost of a record is small beside that of this many blocks.
constexpr size_t max_batch_block_count = 16;

}  // namespace

CachedIo::CachedIo(EventLoop& loop, PrimaryLog& log, const LockMaster& locks, SpaceAccount* space,
                   HostSender& sender)
    : loop_(loop),
      log_(log),
      locks_(locks),
      space_(space),
      sender_(sender),
      rate_(commit_start_delay, commit_queue_delay, lowest_rate_block_interval),
      batch_timer_(loop.create_timer([this] { append_batch(); })) {}

Status CachedIo::handle_read(HostId host, const ReadRequest& request) {
  if (!locks_.holds_lock(host, request.blocks, LockMode::shared)) {
    return make_error(ErrorCode::protocol_violation, "host {} reads extent {} without a lock", host,
                      request.blocks.extent);
  }
  ++pending_read_counts_[host];
  const auto send_reply = [this, host, session_number = session_numbers_[host],
                           id = request.id](const Result<BlockData>& contents) {
    --pending_read_counts_[host];
    if (session_numbers_[host] == session_number) {
      sender_.send_message(host, ReadReply{id, contents});
    }
  };
  if (space_ != nullptr || request.blocks.mask.count_blocks() != 1) {
    log_.read(request.blocks, send_reply);
    return {};
  }
  // A host can pin the image of a lost metadata block, and so replace it.
  read_with_mirror(log_, request.blocks,
                   [this, send_reply, blocks = request.blocks](const Result<BlockData>& contents) {
                     blocks.mask.for_each_block([&](uint32_t offset) {
                       const BlockIndex block = blocks.get_block(offset);
                       if (contents) {
                         abandoned_blocks_.erase(block);
                       }
                       if (contents || !is_block_lost(block, contents.error())) {
                         send_reply(contents);
                         return;
                       }
                       const Bytes image = make_lost_block(log_.get_state().position.lsn);
                       send_reply(BlockData{blocks.mask, image});
                     });
                   });
  return {};
}

// A host reads only those blocks of its ring that an earlier, ended epoch has written.
bool CachedIo::is_block_lost(BlockIndex block, const Error& read_error) const {
  return read_error.code == ErrorCode::corruption || is_journal_block(block) ||
         abandoned_blocks_.contains(block);
}

Status CachedIo::handle_write(HostIdentity host, WriteRequest& request) {
  const size_t block_count = request.blocks.size();
  if (block_count == 0 || block_count > max_record_block_count ||
      request.data.size() != block_count * block_size) {
    return make_error(ErrorCode::protocol_violation, "host {} writes {} bytes to {} blocks",
                      host.host, request.data.size(), block_count);
  }
  for (size_t index = 0; index < block_count && !abandoned_blocks_.empty(); ++index) {
    abandoned_blocks_.erase(request.blocks[index]);
  }
  return append_record(host, request.sequence, WriteBlocks{std::move(request.blocks)},
                       request.data);
}

Status CachedIo::handle_zero(HostIdentity host, const ZeroRequest& request) {
  if (request.blocks.mask.is_empty()) {
    return make_error(ErrorCode::protocol_violation, "host {} zeroes no block", host.host);
  }
  return append_record(host, request.sequence, ZeroBlocks{request.blocks}, {});
}

Status CachedIo::add_to_batch(const RequestId& id, const WriteBlocks& write, ByteView data) {
  std::vector<BlockIndex>& blocks = open_batch_.write.blocks;
  if (blocks.size() + write.blocks.size() > max_batch_block_count ||
      std::ranges::find_first_of(blocks, write.blocks) != blocks.end()) {
    append_batch();
  }
  blocks.reserve(max_batch_block_count);
  blocks.insert(blocks.end(), write.blocks.begin(), write.blocks.end());
  if (!log_.has_space_for(open_batch_.write)) {
    // I18: the quota covers all credit, so the host has exceeded what it was granted.
    increment_counter<"shard.write_exceeds_quota">();
    blocks.resize(blocks.size() - write.blocks.size());
    return make_error(ErrorCode::protocol_violation,
                      "write {} of host {} exceeds the quota of {} blocks", id.sequence, id.host,
                      log_.get_quota());
  }
  if (!open_batch_.requests.empty()) {
    increment_counter<"shard.write_shares_record">();
  }
  open_batch_.requests.push_back({id});
  open_batch_.data.insert(open_batch_.data.end(), data.begin(), data.end());
  batch_timer_->start_unless_pending(0ns);
  return {};
}

void CachedIo::append_batch() {
  if (is_paused_ || open_batch_.requests.empty()) {
    return;
  }
  Batch batch = std::exchange(open_batch_, {});
  const auto write_count = std::ssize(batch.requests);
  const Lsn lsn =
      log_.append(std::move(batch.requests), std::move(batch.write), std::move(batch.data));
  for (auto write = pending_writes_.end() - write_count; write != pending_writes_.end(); ++write) {
    write->lsn = lsn;
    trace_event(TraceKind::primary_receive, 0, to_integer(write->host), write->sequence, lsn);
  }
}

void CachedIo::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  append_batch();
}

bool CachedIo::has_pending_read(HostId host) const {
  const auto found = pending_read_counts_.find(host);
  return found != pending_read_counts_.end() && found->second > 0;
}

void CachedIo::on_commit() {
  const LogPosition position = log_.get_committed_position();
  const auto end = std::ranges::find_if(
      pending_writes_, [&](const PendingWrite& write) { return write.lsn > position.lsn; });
  const TimePoint now = loop_.get_time();
  uint64_t block_count = 0;
  const PendingWrite* newest_write = nullptr;
  for (auto write = pending_writes_.begin(); write != end; ++write) {
    block_count += write->block_count;
    newest_write = write->is_duplicate ? newest_write : &*write;
  }
  if (space_ != nullptr && newest_write != nullptr) {
    rate_.record_queue(now, now - newest_write->arrival_time,
                       static_cast<double>(pending_block_count_) / min_queue_block_count);
  }
  pending_block_count_ -= block_count;
  CommitNotice notice{
      .position = position,
      .block_interval = std::max(rate_.get_block_interval(), log_.get_block_interval())};
  if (space_ != nullptr) {
    space_->commit_blocks(block_count);
  }
  for (auto write = pending_writes_.begin(); write != end; ++write) {
    if (session_numbers_[write->host] != write->session_number) {
      continue;
    }
    notice.sequence = write->sequence;
    notice.commit_delay = now - write->arrival_time;
    notice.credit += space_ == nullptr ? 0 : space_->grant_credit(write->host, write->block_count);
    if (std::next(write) == end || std::next(write)->host != write->host) {
      sender_.send_message(write->host, notice);
      notice.credit = 0;
    }
  }
  pending_writes_.erase(pending_writes_.begin(), end);
}

Status CachedIo::append_record(HostIdentity host, uint64_t sequence, RecordBody body,
                               ByteView data) {
  const RequestId id{host.host, host.epoch, cached_write_slot, sequence};
  // I13: the duplicate check comes before the lock check.
  const bool is_duplicate = log_.get_state().find_duplicate(id) != nullptr;
  const auto* write = std::get_if<WriteBlocks>(&body);
  const bool is_batched = !is_duplicate && write != nullptr && space_ != nullptr;
  if (!is_batched) {
    append_batch();
  }
  if (is_duplicate) {
    increment_counter<"shard.duplicate_write">();
  } else if (!is_covered_by_locks(host.host, body)) {
    return make_error(ErrorCode::protocol_violation,
                      "write {} of host {} is not covered by an exclusive lock", sequence,
                      host.host);
  } else if (is_batched) {
    if (Status status = add_to_batch(id, *write, data); !status) {
      return status;
    }
  } else if (write != nullptr) {
    append_with_mirrors(log_, {{id}}, write->blocks, data);
    trace_event(TraceKind::primary_receive, 0, to_integer(host.host), sequence, log_.get_state().position.lsn);
  } else {
    log_.append({{id}}, std::move(body), {});
  }
  const uint64_t block_count = data.size() / block_size;
  if (space_ != nullptr) {
    space_->spend_credit(host.host, block_count);
  }
  pending_block_count_ += block_count;
  pending_writes_.push_back({is_batched ? UINT64_MAX : log_.get_state().position.lsn, host.host,
                             session_numbers_[host.host], sequence, block_count, loop_.get_time(),
                             is_duplicate});
  if (is_duplicate) {
    on_commit();
  }
  return {};
}

// I8: a cached write needs an exclusive lock on each of its blocks.
bool CachedIo::is_covered_by_locks(HostId host, const RecordBody& body) const {
  if (const auto* zero = std::get_if<ZeroBlocks>(&body)) {
    return locks_.holds_lock(host, zero->blocks, LockMode::exclusive);
  }
  return std::ranges::all_of(std::get<WriteBlocks>(body).blocks, [&](BlockIndex block) {
    return locks_.holds_lock(host, BlockSet::make_single(block), LockMode::exclusive);
  });
}

}  // namespace fencevol
