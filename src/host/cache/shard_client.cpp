#include "host/cache/shard_client.h"

#include "base/counters.h"
#include "base/overloaded.h"

namespace fencevol {

ShardClient::ShardClient(const NodeContext& context, HostIdentity identity, ShardId shard,
                         BlockCache& cache, CrashLog& crash_log, DirtyBudget& budget,
                         Delegate& delegate)
    : shard_(shard),
      cache_(cache),
      crash_log_(crash_log),
      budget_(budget),
      delegate_(delegate),
      session_(context, identity, shard, *this),
      credit_(context.loop, session_),
      pipeline_(context.loop, shard, session_, cache, crash_log, budget,
                shard == metadata_shard ? nullptr : &credit_,
                {divide_round_up(context.node.settings.host.writeback_window, block_size),
                 shard == metadata_shard ? context.node.settings.host.get_metadata_timeout()
                                         : context.node.settings.host.dirty_timeout}),
      locks_(context.loop, session_, *this,
             {context.node.settings.host.max_hold_time, shard != metadata_shard}),
      advisory_locks_(session_),
      direct_(context.loop, session_),
      loader_(shard, cache, session_),
      reader_(shard, cache, locks_, loader_, direct_) {}

// I8: a block is dirtied only under an exclusive lock.
bool ShardClient::try_write(GroupWrites& group, ExtentIndex extent, uint32_t offset,
                            ByteView data) {
  const ByteRange range{offset, static_cast<uint32_t>(data.size())};
  const BlockSet blocks{extent, range.get_blocks()};
  const BlockMask partial = range.get_partial_blocks();
  const uint32_t block_count = blocks.mask.count_blocks();
  if (!locks_.try_use(blocks, LockMode::exclusive) ||
      (!partial.is_empty() && !loader_.get_missing_blocks({extent, partial}).is_empty()) ||
      !budget_.try_reserve(block_count, group.get_dirty_count())) {
    return false;
  }
  if (!credit_.try_acquire_credit(block_count)) {
    budget_.release(block_count);
    return false;
  }
  loader_.pin_available_blocks({extent, partial});
  copy_to_cache({&group, blocks, range, data.data()});
  loader_.unpin_cached_blocks({extent, partial});
  return true;
}

// A cached write reserves, in this order, dirty budget, space credit and its lock. It holds no lock
// while it waits for the first two, so neither can delay a callback.
void ShardClient::write(GroupWrites& group, ExtentIndex extent, uint32_t offset, ByteView data,
                        Callback<Status> done, const Cancellation* cancellation) {
  const ByteRange range{offset, static_cast<uint32_t>(data.size())};
  WriteOperation write{
      &group, {extent, range.get_blocks()}, range, data.data(), std::move(done), cancellation};
  const uint32_t block_count = write.blocks.mask.count_blocks();
  if (budget_.try_reserve(block_count, group.get_dirty_count())) {
    take_write_credit(std::move(write));
    return;
  }
  budget_.reserve(block_count, group.get_dirty_count(), [this, write = std::move(write)]() mutable {
    take_write_credit(std::move(write));
  });
}

// I18: without credit the write goes to the primary, so ENOSPC reaches the writer.
void ShardClient::take_write_credit(WriteOperation write) {
  const uint32_t block_count = write.blocks.mask.count_blocks();
  if (credit_.try_acquire_credit(block_count)) {
    load_last_block(std::move(write));
    return;
  }
  credit_.acquire_credit(block_count, [this, write = std::move(write)](bool is_taken) mutable {
    if (is_taken) {
      load_last_block(std::move(write));
    } else {
      increment_counter<"volume.write_through">();
      write_direct(std::move(write));
    }
  });
}

// Consecutive misaligned writes share a block, so each waits for the pin of its predecessor. It
// reads its last block meanwhile, or the reads of the whole queue would follow one another.
void ShardClient::load_last_block(WriteOperation write) {
  const BlockIndex index =
      write.blocks.get_block((write.range.offset + write.range.length - 1) / block_size);
  const BlockSet last = BlockSet::make_single(index);
  if (!write.range.get_partial_blocks().intersects(last.mask) || !locks_.is_in_use(write.blocks) ||
      locks_.is_in_use(last) || loader_.get_missing_blocks(last).is_empty()) {
    lock_for_write(std::move(write));
    return;
  }
  increment_counter<"volume.last_block_loaded_early">();
  const PinOptions options{.cancellation = write.cancellation};
  pin_block(index, LockMode::exclusive, options,
            [this, index, write = std::move(write)](const Result<CachedBlock*>& block) mutable {
              if (block) {
                unpin_block(index, LockMode::exclusive);
              }
              lock_for_write(std::move(write));
            });
}

// I8: a block is dirtied only under an exclusive lock.
void ShardClient::lock_for_write(WriteOperation write) {
  const BlockSet partial{write.blocks.extent, write.range.get_partial_blocks()};
  if (partial.mask.is_empty() && locks_.try_use(write.blocks, LockMode::exclusive)) {
    copy_to_cache(write);
    write.done({});
    return;
  }
  const PinRequest request{write.blocks,
                           LockMode::exclusive,
                           true,
                           loader_.get_missing_blocks(partial),
                           {.cancellation = write.cancellation}};
  locks_.pin(request, [this, write = std::move(write),
                       carried = request.read_blocks](const PinResult& result) mutable {
    if (!result.status) {
      cancel_reservation(write.blocks.mask.count_blocks());
      write.done(result.status);
    } else if (result.is_direct) {
      credit_.release_credit(write.blocks.mask.count_blocks());
      write_direct(std::move(write));
    } else {
      write_pinned(std::move(write), {result.read_id, carried});
    }
  });
}

void ShardClient::write_pinned(WriteOperation write, const CarriedRead& carried) {
  const BlockSet partial{write.blocks.extent, write.range.get_partial_blocks()};
  loader_.load_and_pin_blocks(partial, carried,
                              [this, partial, write = std::move(write)](Status status) mutable {
                                if (status) {
                                  copy_to_cache(write);
                                  loader_.unpin_cached_blocks(partial);
                                } else {
                                  cancel_reservation(write.blocks.mask.count_blocks());
                                }
                                locks_.unpin(write.blocks, LockMode::exclusive);
                                write.done(std::move(status));
                              });
}

// The partly written blocks are cached and pinned.
void ShardClient::copy_to_cache(const WriteOperation& write) {
  const bool is_flood = write.group->is_flooding();
  uint64_t unused_count = 0;
  write.blocks.mask.for_each_block([&](uint32_t offset) {
    const BlockIndex index = write.blocks.get_block(offset);
    CachedBlock* block = cache_.find_block(shard_, index);
    const bool is_new = block == nullptr;
    if (is_new) {
      block = &cache_.insert_pinned_block(shard_, index);
      block->is_evicted_first = is_flood;
    } else if (!is_flood || block->is_prefetched) {
      cache_.touch_block(*block);  // Unused prefetched blocks would stop further prefetches.
    }
    unused_count += pipeline_.mark_dirty(*block, *write.group) ? 0 : 1;
    if (!is_new) {
      const BlockBuffer previous =
          std::exchange(block->buffer, cache_.get_pool().allocate_buffer());
      if (write.range.get_overlap(offset).length != block_size) {
        copy_block(previous.get_data(), block->buffer.get_data());
      }
    }
    write.range.copy_to_block(offset, write.data, block->buffer.get_data());
    crash_log_.record_block(*block);
    if (is_new) {
      cache_.unpin_block(*block);
    }
  });
  cancel_reservation(unused_count);
  pipeline_.record_write(*write.group, write.blocks.mask.count_blocks());
}

// The request has a copy of the data, so the write keeps its dirty budget until the reply.
void ShardClient::write_direct(WriteOperation write) {
  direct_.submit_operation(
      write.blocks.extent, write.range, DirectWrite{{write.data, write.data + write.range.length}},
      [this, block_count = write.blocks.mask.count_blocks(),
       done = std::move(write.done)](const Result<DirectResult>& result) mutable {
        budget_.release(block_count);
        done(result.map([](const DirectResult&) {}));
      });
}

void ShardClient::cancel_reservation(uint64_t block_count) {
  if (block_count > 0) {
    budget_.release(block_count);
    credit_.release_credit(block_count);
  }
}

// The pin lasts until the commit, so the lock is not released before it (I9).
void ShardClient::zero(const BlockSet& blocks, Callback<> done, const Cancellation* cancellation) {
  locks_.pin(
      {.blocks = blocks, .mode = LockMode::exclusive, .options = {.cancellation = cancellation}},
      [this, blocks, done = std::move(done)](const PinResult& result) mutable {
        if (!result.status) {
          done();
          return;
        }
        // A write of this host since the grant would still be cached.
        if (granted_empty_extent_ == blocks.extent &&
            loader_.get_cached_blocks(blocks.extent).is_empty()) {
          increment_counter<"volume.zero_skipped">();
          cache_.add_zero_blocks(shard_, blocks);
          locks_.unpin(blocks, LockMode::exclusive);
          done();
          return;
        }
        pipeline_.zero_blocks(blocks, [this, blocks, done = std::move(done)]() mutable {
          locks_.unpin(blocks, LockMode::exclusive);
          done();
        });
      });
}

void ShardClient::execute_atomic(ExtentIndex extent, uint32_t offset, AtomicOperation operation,
                                 Callback<Result<uint64_t>> done) {
  const ByteRange range{offset, get_operand_size(operation)};
  direct_.submit_operation(
      extent, range, std::move(operation),
      [done = std::move(done)](const Result<DirectResult>& result) mutable {
        done(result.map([](const DirectResult& value) { return value.value; }));
      });
}

void ShardClient::execute_direct(ExtentIndex extent, ByteRange range, DirectOperation operation,
                                 Callback<Result<Bytes>> done) {
  direct_.submit_operation(extent, range, std::move(operation),
                           [done = std::move(done)](const Result<DirectResult>& result) mutable {
                             done(result.map([](const DirectResult& value) {
                               return Bytes(value.data.begin(), value.data.end());
                             }));
                           });
}

void ShardClient::pin_block(BlockIndex block, LockMode mode, PinOptions options,
                            Callback<Result<CachedBlock*>> done) {
  const BlockSet blocks = BlockSet::make_single(block);
  const PinRequest request{blocks, mode, false, loader_.get_missing_blocks(blocks), options};
  locks_.pin(request, [this, block, request,
                       done = std::move(done)](const PinResult& result) mutable {
    if (!result.status) {
      done(forward_error(result.status));
      return;
    }
    loader_.load_and_pin_blocks(
        request.blocks, {result.read_id, request.read_blocks},
        [this, block, mode = request.mode, done = std::move(done)](const Status& status) mutable {
          if (!status) {
            locks_.unpin(BlockSet::make_single(block), mode);
          }
          done(status.map([&] { return cache_.find_block(shard_, block); }));
        });
  });
}

CachedBlock* ShardClient::try_pin_block(BlockIndex block, LockMode mode) {
  CachedBlock* cached = cache_.find_block(shard_, block);
  if (cached == nullptr || !locks_.try_pin(BlockSet::make_single(block), mode)) {
    return nullptr;
  }
  cache_.pin_block(*cached);
  cache_.touch_block(*cached);
  return cached;
}

ByteView ShardClient::find_block_bytes(BlockIndex block) {
  CachedBlock* cached = cache_.find_block(shard_, block);
  if (cached == nullptr || !locks_.try_use(BlockSet::make_single(block), LockMode::shared)) {
    return {};
  }
  cache_.touch_block(*cached);
  return cached->buffer.get_bytes();
}

void ShardClient::unpin_block(BlockIndex block, LockMode mode) {
  cache_.unpin_block(*cache_.find_block(shard_, block));
  locks_.unpin(BlockSet::make_single(block), mode);
}

void ShardClient::mark_dirty(BlockIndex block, GroupWrites& group) {
  if (pipeline_.mark_dirty(*cache_.find_block(shard_, block), group)) {
    budget_.force_reserve(1);
  }
}

void ShardClient::request_block_space(BlockIndex block, Callback<bool> done) {
  space_requests_[block] = std::move(done);
  session_.send_message(MetadataSpaceRequest{block});
}

void ShardClient::run_maintenance() {
  pipeline_.write_back_in_background();
  credit_.return_excess();
  // An admitted block is pinned until its first write has committed or is abandoned.
  std::erase_if(admitted_blocks_, [this](BlockIndex block) {
    const CachedBlock* cached = cache_.find_block(shard_, block);
    return cached == nullptr || cached->pin_count == 0;
  });
}

bool ShardClient::has_pending_requests() const {
  return loader_.has_pending_reads() || !space_requests_.empty() || locks_.has_pending_requests() ||
         pipeline_.has_uncommitted_writes() || direct_.has_pending_requests() ||
         credit_.has_pending_request() || advisory_locks_.has_pending_requests();
}

// I10: the reclaim precedes the resends, and both precede new requests.
void ShardClient::on_session_start() {
  was_stalled_at_session_start_ =
      session_.has_stall_notice() && !has_reply_ &&
      (loader_.has_pending_reads() || pipeline_.has_uncommitted_writes());
  has_reply_ = false;
  crash_log_.record_session(shard_, session_.get_epoch(), session_.get_primary_address());
  locks_.send_reclaim();
  advisory_locks_.send_reclaim();
  session_.send_message(ReclaimDone{credit_.get_total(),
                                    {admitted_blocks_.begin(), admitted_blocks_.end()},
                                    direct_.list_unanswered_writes()});
  pipeline_.resend_writes();
  loader_.resend_reads();
  for (const auto& [block, done] : space_requests_) {
    session_.send_message(MetadataSpaceRequest{block});
  }
  direct_.resend_requests();
  credit_.resend_request();
  locks_.resend_requests();
  advisory_locks_.resend_requests();
}

bool ShardClient::is_valid_message(const PrimaryMessage& message) const {
  return std::visit(
      Overloaded{[&](const LockGrant& grant) { return locks_.has_request(grant); },
                 [](const ReadReply& reply) {
                   return !reply.contents ||
                          reply.contents->data.size() ==
                              size_t{reply.contents->mapped.count_blocks()} * block_size;
                 },
                 [&](const CommitNotice& notice) {
                   return notice.sequence <= pipeline_.get_sent_sequence();
                 },
                 [&](const DirectReply& reply) { return direct_.is_valid_reply(reply); },
                 [](const auto&) { return true; }},
      message);
}

void ShardClient::on_message(const PrimaryMessage& message) {
  has_reply_ |= std::holds_alternative<ReadReply>(message) ||
                std::holds_alternative<CommitNotice>(message) ||
                std::holds_alternative<DirectReply>(message);
  std::visit(
      Overloaded{[](const Welcome&) {},  // Handled by the session.
                 [](const Pong&) {}, [](const StallNotice&) {}, [](const PauseNotice&) {},
                 [](const LargePing&) {}, [](const LargePingRequest&) {},
                 [&](const LockGrant& grant) {
                   if (grant.is_extent_empty) {
                     granted_empty_extent_ = grant.added.extent;
                   }
                   locks_.handle_grant(grant);
                   granted_empty_extent_.reset();
                   delegate_.on_grant();
                 },
                 [&](const LockRecall& recall) { locks_.handle_recall(recall); },
                 [&](const ReadReply& reply) { loader_.handle_reply(reply); },
                 [&](const CommitNotice& notice) {
                   session_.record_committed_position(notice.position);
                   pipeline_.handle_commit(notice);
                   locks_.handle_commit(notice.sequence);
                 },
                 [&](const CreditGrant& grant) { credit_.handle_grant(grant); },
                 [&](const CreditRecall&) {
                   credit_.return_all();
                   pipeline_.expire_dirty_blocks();
                 },
                 [&](const MetadataSpaceReply& reply) {
                   if (const auto request = space_requests_.extract(reply.block)) {
                     if (reply.is_granted) {
                       admitted_blocks_.insert(reply.block);
                     }
                     request.mapped()(reply.is_granted);
                   }
                 },
                 [&](const DirectReply& reply) {
                   session_.record_committed_position(reply.position);
                   locks_.set_direct_blocks({direct_.get_extent(reply), reply.direct_blocks});
                   direct_.handle_reply(reply);
                 },
                 [&](const AdvisoryReply& reply) { advisory_locks_.handle_reply(reply); },
                 [&](const Probe& probe) { delegate_.on_probe(probe); },
                 [&](const ProbeAnswer& answer) { advisory_locks_.handle_probe_answer(answer); }},
      message);
}

LockClient::WritebackState ShardClient::write_back(const BlockSet& blocks) {
  return pipeline_.write_back(blocks);
}

}  // namespace fencevol
