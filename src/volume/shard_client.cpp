#include "volume/shard_client.h"

#include "base/counters.h"
#include "base/overloaded.h"

namespace fencevol {
namespace {

// A miss after this many adjacent cached blocks counts as part of a sequential read. Random reads
// meet that condition only where nearly everything is cached already.
constexpr uint32_t min_sequential_block_count = 8;
constexpr uint32_t read_ahead_factor = 8;

}  // namespace

ShardClient::ShardClient(const NodeContext& context, HostIdentity identity, ShardId shard,
                         BlockCache& cache, DirtyBudget& budget, Delegate& delegate)
    : shard_(shard),
      cache_(cache),
      budget_(budget),
      delegate_(delegate),
      session_(context, identity, shard, *this),
      credit_(context.loop, session_),
      pipeline_(context.loop, shard, session_, cache, budget,
                shard == metadata_shard ? nullptr : &credit_,
                {divide_round_up(context.node.settings.host.writeback_window, block_size),
                 context.node.settings.host.dirty_timeout}),
      locks_(context.loop, session_, *this,
             {context.node.settings.host.max_hold_time, shard != metadata_shard}),
      advisory_locks_(session_),
      direct_(context.loop, session_) {}

void ShardClient::read(ExtentIndex extent, uint32_t offset, MutableByteView output,
                       Callback<Status> done) {
  const ByteRange range{offset, static_cast<uint32_t>(output.size())};
  ReadOperation read{{extent, range.get_blocks()}, range, output.data(), std::move(done)};
  if (locks_.try_pin(read.blocks, LockMode::shared)) {
    read_pinned(std::move(read), {});
    return;
  }
  const PinRequest request{read.blocks, LockMode::shared, true, get_missing_blocks(read.blocks)};
  locks_.pin(request, [this, read = std::move(read),
                       carried = request.read_blocks](PinResult result) mutable {
    if (result.is_direct) {
      read_direct(std::move(read));
    } else {
      read_pinned(std::move(read), {result.read_id, carried});
    }
  });
}

// Returns the blocks that were not available.
BlockMask ShardClient::copy_cached_blocks(const ReadOperation& read) {
  BlockMask missing;
  read.blocks.mask.for_each_block([&](uint32_t offset) {
    if (CachedBlock* block = cache_.find_block(shard_, read.blocks.get_block(offset))) {
      cache_.touch_block(*block);
      read.range.copy_from_block(offset, block->data.data(), read.output);
    } else if (cache_.get_contents(shard_, read.blocks.extent).zero.test(offset)) {
      read.range.copy_from_block(offset, nullptr, read.output);
    } else {
      missing.set(offset);
    }
  });
  return missing;
}

// Pins and returns the blocks after `read` that a sequential reader will need next. It uses only a
// lock that the host holds, so it never calls another host back or waits for one.
BlockMask ShardClient::pin_read_ahead(const ReadOperation& read) {
  const BlockMask cached = get_cached_blocks(read.blocks.extent);
  const uint32_t first = read.range.offset / block_size;
  const uint32_t end = first + read.blocks.mask.count_blocks();
  uint32_t run_length = 0;
  while (run_length < first && cached.test(first - run_length - 1)) {
    ++run_length;
  }
  if (!read.may_read_ahead || run_length < min_sequential_block_count) {
    return {};
  }
  const uint32_t limit = std::min(end + run_length * read_ahead_factor, blocks_per_extent);
  const BlockSet ahead{read.blocks.extent,
                       get_missing_blocks({read.blocks.extent, BlockMask::make_range(end, limit)})};
  if (ahead.mask.is_empty() || !locks_.try_pin(ahead, LockMode::shared)) {
    return {};
  }
  increment_counter<"volume.read_ahead">();
  return ahead.mask;
}

void ShardClient::read_pinned(ReadOperation read, const CarriedRead& carried) {
  const BlockMask missing = copy_cached_blocks(read);
  if (missing.is_empty()) {
    locks_.unpin(read.blocks, LockMode::shared);
    read.done({});
    return;
  }
  const BlockSet ahead{read.blocks.extent, carried.id == 0 ? pin_read_ahead(read) : BlockMask{}};
  const BlockSet fetched{ahead.extent, missing | ahead.mask};
  fetch_blocks(
      fetched, carried,
      [this, fetched, ahead, read = std::move(read)](const Result<BlockData>& contents) mutable {
        if (contents) {
          store_fetched_blocks(read, fetched, *contents);
        }
        if (!ahead.mask.is_empty()) {
          locks_.unpin(ahead, LockMode::shared);
          if (!contents) {  // A corrupt block that the client has not asked for is not its error.
            increment_counter<"volume.read_ahead_failed">();
            read.may_read_ahead = false;
            read_pinned(std::move(read), {});
            return;
          }
        }
        locks_.unpin(read.blocks, LockMode::shared);
        read.done(contents.map([](const BlockData&) {}));
      });
}

void ShardClient::store_fetched_blocks(const ReadOperation& read, const BlockSet& blocks,
                                       const BlockData& contents) {
  for_each_block_data(contents, blocks.mask, [&](uint32_t offset, const uint8_t* data) {
    if (read.blocks.mask.test(offset)) {
      read.range.copy_from_block(offset, data, read.output);
    }
    if (data != nullptr) {
      cache_.unpin_block(pin_cached_block(blocks.get_block(offset), data));
    }
  });
  cache_.add_zero_blocks(
      shard_, {blocks.extent, blocks.mask - contents.mapped - get_cached_blocks(blocks.extent)});
}

void ShardClient::read_direct(ReadOperation read) {
  direct_.submit_operation(
      read.blocks.extent, read.range, DirectRead{},
      [output = read.output,
       done = std::move(read.done)](const Result<DirectResult>& result) mutable {
        done(result.map([&](const DirectResult& value) { std::ranges::copy(value.data, output); }));
      });
}

// A cached write reserves, in this order, dirty budget, space credit and its lock. It holds no lock
// while it waits for the first two, so neither can delay a callback.
void ShardClient::write(GroupWrites& group, ExtentIndex extent, uint32_t offset, ByteView data,
                        Callback<Status> done) {
  const ByteRange range{offset, static_cast<uint32_t>(data.size())};
  WriteOperation write{&group, {extent, range.get_blocks()}, range, data.data(), std::move(done)};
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
  if (credit_.try_take(block_count)) {
    lock_for_write(std::move(write));
    return;
  }
  credit_.take(block_count, [this, block_count, write = std::move(write)](bool is_taken) mutable {
    if (is_taken) {
      lock_for_write(std::move(write));
    } else {
      increment_counter<"volume.write_through">();
      budget_.release(block_count);
      write_direct(std::move(write));
    }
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
  const PinRequest request{write.blocks, LockMode::exclusive, true, get_missing_blocks(partial)};
  locks_.pin(request, [this, write = std::move(write),
                       carried = request.read_blocks](PinResult result) mutable {
    if (result.is_direct) {
      cancel_reservation(write.blocks.mask.count_blocks());
      write_direct(std::move(write));
    } else {
      write_pinned(std::move(write), {result.read_id, carried});
    }
  });
}

void ShardClient::write_pinned(WriteOperation write, const CarriedRead& carried) {
  const BlockSet partial{write.blocks.extent, write.range.get_partial_blocks()};
  load_and_pin_blocks(partial, carried,
                      [this, partial, write = std::move(write)](Status status) mutable {
                        if (status) {
                          copy_to_cache(write);
                          unpin_cached_blocks(partial);
                        } else {
                          cancel_reservation(write.blocks.mask.count_blocks());
                        }
                        locks_.unpin(write.blocks, LockMode::exclusive);
                        write.done(std::move(status));
                      });
}

// The partly written blocks are cached and pinned.
void ShardClient::copy_to_cache(const WriteOperation& write) {
  uint64_t unused_count = 0;
  write.blocks.mask.for_each_block([&](uint32_t offset) {
    const BlockIndex index = write.blocks.get_block(offset);
    CachedBlock* block = cache_.find_block(shard_, index);
    const bool is_new = block == nullptr;
    if (is_new) {
      block = &cache_.insert_pinned_block(shard_, index);
    } else {
      cache_.touch_block(*block);
    }
    unused_count += pipeline_.mark_dirty(*block, *write.group) ? 0 : 1;
    write.range.copy_to_block(offset, write.data, block->data.data());
    if (is_new) {
      cache_.unpin_block(*block);
    }
  });
  cancel_reservation(unused_count);
}

void ShardClient::write_direct(WriteOperation write) {
  direct_.submit_operation(
      write.blocks.extent, write.range, DirectWrite{{write.data, write.data + write.range.length}},
      [done = std::move(write.done)](const Result<DirectResult>& result) mutable {
        done(result.map([](const DirectResult&) {}));
      });
}

void ShardClient::cancel_reservation(uint64_t block_count) {
  if (block_count > 0) {
    budget_.release(block_count);
    credit_.put_back(block_count);
  }
}

// The pin lasts until the commit, so the lock is not released before it (I9).
void ShardClient::zero(const BlockSet& blocks, Callback<> done) {
  locks_.pin({blocks, LockMode::exclusive},
             [this, blocks, done = std::move(done)](PinResult) mutable {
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

void ShardClient::pin_block(BlockIndex block, LockMode mode, Callback<Result<CachedBlock*>> done) {
  const BlockSet blocks = BlockSet::make_single(block);
  const PinRequest request{blocks, mode, false, get_missing_blocks(blocks)};
  locks_.pin(request, [this, block, request, done = std::move(done)](PinResult result) mutable {
    load_and_pin_blocks(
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
  return !reads_.empty() || !space_requests_.empty() || locks_.has_pending_requests() ||
         pipeline_.has_uncommitted_writes() || direct_.has_pending_requests() ||
         credit_.has_pending_request() || advisory_locks_.has_pending_requests();
}

BlockMask ShardClient::get_missing_blocks(const BlockSet& blocks) const {
  const BlockCache::ExtentContents contents = cache_.get_contents(shard_, blocks.extent);
  return blocks.mask - contents.cached - contents.zero;
}

// A null `contents_if_absent` stands for zeros.
CachedBlock& ShardClient::pin_cached_block(BlockIndex block, const uint8_t* contents_if_absent) {
  CachedBlock* cached = cache_.find_block(shard_, block);
  if (cached == nullptr) {
    cached = &cache_.insert_pinned_block(shard_, block);
    copy_block(contents_if_absent, cached->data.data());
  } else {
    cache_.pin_block(*cached);
  }
  return *cached;
}

// The caller has pinned the lock. After a failure no cached block stays pinned.
void ShardClient::load_and_pin_blocks(const BlockSet& blocks, const CarriedRead& carried,
                                      Callback<Status> done) {
  const BlockCache::ExtentContents contents = cache_.get_contents(shard_, blocks.extent);
  // The cached blocks come first, because adding a block may evict another.
  for (const BlockMask& available : {contents.cached, contents.zero}) {
    (blocks.mask & available).for_each_block([&](uint32_t offset) {
      pin_cached_block(blocks.get_block(offset), nullptr);
    });
  }
  const BlockMask missing = blocks.mask - contents.cached - contents.zero;
  if (missing.is_empty()) {
    done({});
    return;
  }
  fetch_blocks(
      {blocks.extent, missing}, carried,
      [this, blocks, missing, done = std::move(done)](const Result<BlockData>& fetched) mutable {
        if (fetched) {
          for_each_block_data(*fetched, missing, [&](uint32_t offset, const uint8_t* data) {
            pin_cached_block(blocks.get_block(offset), data);
          });
        } else {
          unpin_cached_blocks({blocks.extent, blocks.mask - missing});
        }
        done(fetched.map([](const BlockData&) {}));
      });
}

void ShardClient::unpin_cached_blocks(const BlockSet& blocks) {
  blocks.mask.for_each_block([&](uint32_t offset) {
    cache_.unpin_block(*cache_.find_block(shard_, blocks.get_block(offset)));
  });
}

// A block that is not cached has no uncommitted write, and the caller's pin keeps writers out, so
// the primary's committed version is current.
void ShardClient::fetch_blocks(const BlockSet& blocks, const CarriedRead& carried,
                               Callback<const Result<BlockData>&> done) {
  const bool is_carried = carried.id != 0 && carried.blocks.contains(blocks.mask);
  const uint64_t id = is_carried ? carried.id : allocate_request_id();
  reads_[id] = {blocks, std::move(done)};
  if (!is_carried) {
    session_.send_message(ReadRequest{id, blocks});
  }
}

// I10: the reclaim precedes the resends, and both precede new requests.
void ShardClient::on_session_start() {
  locks_.send_reclaim();
  session_.send_message(ReclaimDone{credit_.get_total(),
                                    advisory_locks_.list_granted_locks(),
                                    {admitted_blocks_.begin(), admitted_blocks_.end()}});
  pipeline_.resend_writes();
  for (const auto& [id, read] : reads_) {
    session_.send_message(ReadRequest{id, read.blocks});
  }
  for (const auto& [block, done] : space_requests_) {
    session_.send_message(MetadataSpaceRequest{block});
  }
  direct_.resend_requests();
  credit_.resend_request();
  locks_.resend_requests();
  advisory_locks_.resend_requests();
}

void ShardClient::on_message(const PrimaryMessage& message) {
  std::visit(
      Overloaded{[](const Welcome&) {},  // Handled by the session.
                 [](const Pong&) {},
                 [&](const LockGrant& grant) {
                   locks_.handle_grant(grant);
                   delegate_.on_grant();
                 },
                 [&](const LockRecall& recall) { locks_.handle_recall(recall); },
                 [&](const ReadReply& reply) {
                   // The data that a grant carries may turn out not to be needed.
                   if (const auto read = reads_.extract(reply.id)) {
                     read.mapped().done(reply.contents);
                   }
                 },
                 [&](const CommitNotice& notice) {
                   session_.record_committed_position(notice.position);
                   pipeline_.handle_commit(notice);
                   locks_.handle_commit(notice.sequence);
                 },
                 [&](const CreditGrant& grant) { credit_.handle_grant(grant); },
                 [&](const CreditRecall&) { credit_.return_all(); },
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

BlockMask ShardClient::get_cached_blocks(ExtentIndex extent) const {
  return cache_.get_contents(shard_, extent).cached;
}

}  // namespace fencevol
