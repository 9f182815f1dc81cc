#include "target/service/direct_executor.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/counters.h"
#include "base/overloaded.h"
#include "protocol/stamp_table.h"

namespace fencevol {
namespace {

// A reservation has no payload that its host is charged for, and takes up to 32 KiB of image
// entries until it commits.
constexpr size_t max_uncommitted_reservation_count = 64;

// Returns the operation's result, and the bytes to write in place of `current`, if any.
std::pair<uint64_t, Bytes> evaluate_atomic(const AtomicOperation& operation, ByteView current) {
  using Outcome = std::pair<uint64_t, Bytes>;
  return std::visit(
      Overloaded{[&](const CompareAndWrite& compare) {
                   return std::ranges::equal(current, compare.expected)
                              ? Outcome{1, compare.replacement}
                              : Outcome{0, {}};
                 },
                 [&](const AssignBit& assign) {
                   const bool old_value = ((current[0] >> assign.bit) & 1) != 0;
                   const auto flipped = static_cast<uint8_t>(current[0] ^ (1 << assign.bit));
                   return Outcome{old_value, old_value == assign.value ? Bytes{} : Bytes{flipped}};
                 }},
      operation);
}

bool is_valid_atomic(const AtomicOperation& operation, const ByteRange& range) {
  if (const auto* compare = std::get_if<CompareAndWrite>(&operation)) {
    return range.get_blocks().count_blocks() == 1 && compare->expected.size() == range.length &&
           compare->replacement.size() == range.length;
  }
  return range.length == 1 && std::get<AssignBit>(operation).bit < 8;
}

Bytes list_occupied_extents(const PrimaryLog& log, ExtentIndex first_extent) {
  Bytes bits(extents_per_group / 8);
  for (uint32_t index = 0; index < extents_per_group; ++index) {
    if (!log.get_mapped_blocks(first_extent + index).is_empty()) {
      bits[index / 8] |= 1U << index % 8;
    }
  }
  return bits;
}

std::vector<uint16_t> count_mapped_blocks(const PrimaryLog& log, ExtentIndex first_extent) {
  std::vector<uint16_t> counts(extents_per_group);
  for (uint32_t index = 0; index < extents_per_group; ++index) {
    counts[index] = log.get_mapped_blocks(first_extent + index).count_blocks();
  }
  return counts;
}

}  // namespace

bool is_valid_request(const DirectRequest& request) {
  const ByteRange& range = request.range;
  return range.is_valid() && request.slot != cached_write_slot &&
         request.slot < request_slot_count && request.extent < max_extent_count &&
         std::visit(
             Overloaded{
                 [](const DirectRead&) { return true; },
                 [](const ListOccupiedExtents&) { return true; },
                 [](const ReadBlockMask&) { return true; },
                 [](const CountMappedBlocks&) { return true; },
                 [&](const WriteIfAbsent& write) {
                   return range.offset % block_size == 0 && range.length == block_size &&
                          write.data.size() == block_size;
                 },
                 [&](const DirectReserve&) { return range.get_partial_blocks().is_empty(); },
                 [&](const DirectWrite& write) { return write.data.size() == range.length; },
                 [&](const AtomicOperation& atomic) { return is_valid_atomic(atomic, range); }},
             request.operation);
}

DirectExecutor::DirectExecutor(EventLoop& loop, PrimaryLog& log, LockMaster& locks,
                               SpaceAccount& space, HostSender& sender)
    : log_(log),
      locks_(locks),
      space_(space),
      sender_(sender),
      batch_timer_(loop.create_timer([this] {
        append_batch();
        on_commit();  // A batch without a record may have nothing to wait for.
      })) {}

void DirectExecutor::submit_request(HostIdentity host, DirectRequest request) {
  const RequestId id{host.host, host.epoch, request.slot, request.sequence};
  const ReplyAddress address{host.host, session_numbers_[host.host], request.slot, request.extent};
  if (std::holds_alternative<ListOccupiedExtents>(request.operation)) {
    send_reply(address, DirectResult{0, list_occupied_extents(log_, request.extent)});
    return;
  }
  if (std::holds_alternative<ReadBlockMask>(request.operation)) {
    send_reply(address, DirectResult{0, encode(log_.get_mapped_blocks(request.extent))});
    return;
  }
  if (std::holds_alternative<CountMappedBlocks>(request.operation)) {
    send_reply(address, DirectResult{0, encode(count_mapped_blocks(log_, request.extent))});
    return;
  }
  // I13: a resend returns its first result.
  if (const SlotState* applied = log_.get_state().find_duplicate(id)) {
    increment_counter<"shard.duplicate_direct_request">();
    // I10: until every host has reclaimed, an earlier primary that did not commit the operation may
    // still serve reads of the version before it. A request for no block waits only for that.
    locks_.request_direct(host.host, {request.extent, {}}, LockMode::shared,
                          [this, address, result = applied->result] {
                            reply_after_commit(address, result);
                            return true;
                          });
    return;
  }
  const BlockSet blocks{request.extent, request.range.get_blocks()};
  const bool is_read = std::holds_alternative<DirectRead>(request.operation);
  auto operation = std::make_shared<Operation>(
      Operation{id, address, std::move(request), space_.get_refusal_count()});
  locks_.request_direct(host.host, blocks, is_read ? LockMode::shared : LockMode::exclusive,
                        [this, is_read, blocks, operation = std::move(operation)] {
                          if (is_read && overlaps_withheld_write(blocks)) {
                            return false;
                          }
                          if (is_read) {
                            execute_read(*operation);
                          }
                          return is_read || execute_write(operation);
                        });
}

// Below min_copies the store already holds such a write, which no reader may see yet.
bool DirectExecutor::overlaps_withheld_write(const BlockSet& blocks) const {
  return !log_.has_min_copies() && get_withheld_blocks(blocks.extent).intersects(blocks.mask);
}

// I12: if the shard epoch began below min_copies, the end of the recovered log may have one copy.
// No such write was answered, and no grant or read precedes its host's reclaim (I10).
void DirectExecutor::reclaim_writes(std::span<const BlockSet> writes) {
  if (log_.get_committed_position().lsn != 0) {
    return;
  }
  for (const BlockSet& blocks : writes) {
    increment_counter<"shard.withhold_recovered_write">();
    reclaimed_writes_[blocks.extent] |= blocks.mask;
  }
}

BlockMask DirectExecutor::get_withheld_blocks(ExtentIndex extent) const {
  const auto found = reclaimed_writes_.find(extent);
  return get_uncommitted_blocks(extent) |
         (found == reclaimed_writes_.end() ? BlockMask{} : found->second);
}

void DirectExecutor::append_batch() {
  if (is_paused_ || open_batch_.replies.empty()) {
    return;
  }
  Batch batch = std::exchange(open_batch_, {});
  if (batch.reservation) {
    log_.append(std::move(batch.requests), *batch.reservation, {});
  } else if (!batch.images.empty()) {
    WriteBlocks body;
    Bytes data;
    data.reserve(batch.images.size() * block_size);
    for (const auto& [block, image] : batch.images) {
      body.blocks.push_back(block);
      data.insert(data.end(), image->begin(), image->end());
    }
    log_.append(std::move(batch.requests), std::move(body), std::move(data));
  }
  batch.lsn = log_.get_state().position.lsn;
  uncommitted_batches_.push_back(std::move(batch));
}

void DirectExecutor::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  batch_timer_->start(0ns);
}

void DirectExecutor::on_commit() {
  const Lsn committed_lsn = log_.get_committed_position().lsn;
  if (committed_lsn != 0) {
    for (const auto& [extent, blocks] : std::exchange(reclaimed_writes_, {})) {
      locks_.retry_extent(extent);
    }
  }
  while (!uncommitted_batches_.empty() && uncommitted_batches_.front().lsn <= committed_lsn) {
    const Batch batch = std::move(uncommitted_batches_.front());
    uncommitted_batches_.pop_front();
    for (const auto& [block, image] : batch.images) {
      const BlockSet blocks = BlockSet::make_single(block);
      ExtentImages& extent = extents_.at(blocks.extent);
      ImagePair& images = extent.blocks.at(block % blocks_per_extent);
      images.committed = image;
      if (images.newest == image) {
        extent.uncommitted -= blocks.mask;
        drop_images({blocks.extent, blocks.mask - locks_.get_direct_blocks(blocks.extent)});
        locks_.retry_extent(blocks.extent);
      }
    }
    space_.commit_blocks(batch.allocated_blocks);
    uncommitted_reservation_count_ -= batch.reservation ? 1 : 0;
    for (const auto& [address, value] : batch.replies) {
      send_reply(address, DirectResult{value, {}});
    }
  }
  retry_waiting_reservations();
}

BlockMask DirectExecutor::get_uncommitted_blocks(ExtentIndex extent) const {
  const auto found = extents_.find(extent);
  return found == extents_.end() ? BlockMask{} : found->second.uncommitted;
}

void DirectExecutor::drop_images(const BlockSet& blocks) {
  const auto found = extents_.find(blocks.extent);
  if (found == extents_.end()) {
    return;
  }
  ExtentImages& extent = found->second;
  (blocks.mask - extent.uncommitted).for_each_block([&](uint32_t offset) {
    extent.blocks.erase(offset);
  });
  if (extent.blocks.empty()) {
    extents_.erase(found);
  }
}

void DirectExecutor::drop_cold_images() {
  for (auto next = extents_.begin(); next != extents_.end();) {
    const ExtentIndex extent = (next++)->first;
    drop_images({extent, ~locks_.get_direct_blocks(extent)});
  }
}

// I12: a read returns the committed version, and so need not wait for later writes.
void DirectExecutor::execute_read(const Operation& operation) {
  const ByteRange range = operation.request.range;
  const BlockSet blocks{operation.request.extent, range.get_blocks()};
  const ImagePair* images = find_images(blocks.extent, range.offset / block_size);
  if (blocks.mask.count_blocks() == 1 && images != nullptr && images->committed) {
    const ByteView data = ByteView(*images->committed).subspan(range.offset % block_size);
    send_reply(operation.address, DirectResult{0, data.first(range.length)});
    return;
  }
  log_.read(blocks, [this, range, address = operation.address](const Result<BlockData>& contents) {
    if (!contents) {
      send_reply(address, forward_error(contents));
      return;
    }
    Bytes data(range.length);
    for_each_block_data(*contents, range.get_blocks(), [&](uint32_t offset, const uint8_t* block) {
      range.copy_from_block(offset, block, data.data());
    });
    send_reply(address, DirectResult{0, data});
  });
}

// Returns false if the operation waits for a read or for space.
bool DirectExecutor::execute_write(const OperationPointer& operation) {
  if (operation->is_waiting || !load_partial_blocks(operation)) {
    return false;
  }
  if (operation->load_error) {
    send_reply(operation->address, tl::unexpected(*operation->load_error));
    return true;
  }
  const BlockSet blocks{operation->request.extent, operation->request.range.get_blocks()};
  const bool is_reservation = std::holds_alternative<DirectReserve>(operation->request.operation);
  if (is_reservation && !try_admit_reservation(operation)) {
    return false;
  }
  if (is_reservation ||
      open_batch_.images.size() + blocks.mask.count_blocks() > max_record_block_count) {
    append_batch();
  }
  const uint64_t new_block_count = count_new_blocks(blocks);
  if (space_.try_allocate(new_block_count)) {
    open_batch_.allocated_blocks += new_block_count;
    is_reservation ? append_reservation(*operation, blocks) : apply_write(*operation);
    return true;
  }
  if (operation->is_store_full ||
      space_.has_failed_since(operation->refusal_count, new_block_count)) {
    increment_counter<"shard.no_space">();
    send_reply(operation->address,
               make_error(ErrorCode::no_space, "the store has no space for {} more blocks",
                          new_block_count));
    return true;
  }
  operation->is_waiting = true;
  space_.wait_for_space(operation->id.host, new_block_count, [this, operation](bool is_free) {
    operation->is_store_full = !is_free;
    operation->is_waiting = false;
    locks_.retry_extent(operation->request.extent);
  });
  return false;
}

// Returns true if every block that the operation reads has an image, or failed to load.
bool DirectExecutor::load_partial_blocks(const OperationPointer& operation) {
  const DirectRequest& request = operation->request;
  const BlockMask needed = std::holds_alternative<AtomicOperation>(request.operation)
                               ? request.range.get_blocks()
                               : request.range.get_partial_blocks();
  BlockMask missing;
  needed.for_each_block([&](uint32_t offset) {
    if (find_newest_image(*operation, offset) == nullptr) {
      missing.set(offset);
    }
  });
  if (missing.is_empty() || operation->load_error) {
    return true;
  }
  operation->is_waiting = true;
  log_.read({request.extent, missing},
            [this, operation, missing](const Result<BlockData>& contents) {
              if (contents) {
                for_each_block_data(*contents, missing, [&](uint32_t offset, const uint8_t* block) {
                  auto image = std::make_shared<Image>();
                  copy_block(block, image->data());
                  operation->loaded_images[offset] = std::move(image);
                });
              } else {
                operation->load_error = contents.error();
              }
              operation->is_waiting = false;
              locks_.retry_extent(operation->request.extent);
            });
  return false;
}

uint64_t DirectExecutor::count_new_blocks(const BlockSet& blocks) const {
  return (blocks.mask - log_.get_mapped_blocks(blocks.extent) -
          get_uncommitted_blocks(blocks.extent))
      .count_blocks();
}

void DirectExecutor::apply_write(Operation& operation) {
  const ByteRange& range = operation.request.range;
  uint64_t result = 0;
  Bytes data;
  if (auto* write = std::get_if<DirectWrite>(&operation.request.operation)) {
    data = std::move(write->data);
  } else if (auto* copy = std::get_if<WriteIfAbsent>(&operation.request.operation)) {
    if (count_new_blocks({operation.request.extent, range.get_blocks()}) != 0) {
      data = std::move(copy->data);
    }
  } else {
    const ByteView block = *find_newest_image(operation, range.offset / block_size);
    std::tie(result, data) =
        evaluate_atomic(std::get<AtomicOperation>(operation.request.operation),
                        block.subspan(range.offset % block_size, range.length));
  }
  // An operation that changes nothing leaves no record, and a resend evaluates it again.
  if (!data.empty()) {
    range.get_blocks().for_each_block([&](uint32_t offset) {
      range.copy_to_block(offset, data.data(), get_writable_image(operation, offset).data());
    });
    open_batch_.requests.push_back({operation.id, result});
  }
  reply_after_commit(operation.address, result);
}

bool DirectExecutor::try_admit_reservation(const OperationPointer& operation) {
  if (uncommitted_reservation_count_ < max_uncommitted_reservation_count &&
      (operation->was_dequeued || waiting_reservations_.empty())) {
    return true;
  }
  increment_counter<"shard.reservation_waited">();
  operation->is_waiting = true;
  waiting_reservations_.insert(
      operation->was_dequeued ? waiting_reservations_.begin() : waiting_reservations_.end(),
      operation);
  return false;
}

void DirectExecutor::retry_waiting_reservations() {
  size_t count = uncommitted_reservation_count_;
  for (; count < max_uncommitted_reservation_count && !waiting_reservations_.empty();
       waiting_reservations_.pop_front()) {
    if (const OperationPointer operation = waiting_reservations_.front().lock()) {
      ++count;
      operation->is_waiting = false;
      operation->was_dequeued = true;
      locks_.retry_extent(operation->request.extent);
      // A reservation that fails, or is cancelled, leads to no commit.
      batch_timer_->start_unless_pending(0ns);
    }
  }
}

// The open batch has no other operation.
void DirectExecutor::append_reservation(const Operation& operation, const BlockSet& blocks) {
  FENCEVOL_CHECK(!is_paused_, "extent={}", blocks.extent);
  const auto zeros = std::make_shared<Image>();
  blocks.mask.for_each_block([&](uint32_t offset) {
    open_batch_.images[blocks.get_block(offset)] = zeros;
    set_newest_image(blocks.extent, offset, zeros);
  });
  ++uncommitted_reservation_count_;
  open_batch_.reservation = ReserveBlocks{blocks};
  open_batch_.requests.push_back({operation.id, 0});
  reply_after_commit(operation.address, 0);
  append_batch();
}

void DirectExecutor::set_newest_image(ExtentIndex extent, uint32_t offset, ImagePointer image) {
  ExtentImages& images = extents_[extent];
  images.blocks[offset].newest = std::move(image);
  images.uncommitted.set(offset);
}

const DirectExecutor::ImagePair* DirectExecutor::find_images(ExtentIndex extent,
                                                             uint32_t offset) const {
  const auto images = extents_.find(extent);
  if (images == extents_.end()) {
    return nullptr;
  }
  const auto found = images->second.blocks.find(offset);
  return found == images->second.blocks.end() ? nullptr : &found->second;
}

const DirectExecutor::Image* DirectExecutor::find_newest_image(const Operation& operation,
                                                               uint32_t offset) const {
  if (const ImagePair* images = find_images(operation.request.extent, offset)) {
    return images->newest.get();
  }
  const auto loaded = operation.loaded_images.find(offset);
  return loaded == operation.loaded_images.end() ? nullptr : loaded->second.get();
}

// Returns the block's image in the open batch, which starts as a copy of its newest image.
DirectExecutor::Image& DirectExecutor::get_writable_image(const Operation& operation,
                                                          uint32_t offset) {
  const ExtentIndex extent_index = operation.request.extent;
  ImagePointer& image = open_batch_.images[BlockSet{extent_index, {}}.get_block(offset)];
  if (!image) {
    const Image* previous = find_newest_image(operation, offset);
    image = previous == nullptr ? std::make_shared<Image>() : std::make_shared<Image>(*previous);
    set_newest_image(extent_index, offset, image);
  }
  return *image;
}

void DirectExecutor::reply_after_commit(const ReplyAddress& address, uint64_t value) {
  open_batch_.replies.emplace_back(address, value);
  batch_timer_->start_unless_pending(0ns);
}

void DirectExecutor::send_reply(const ReplyAddress& address, Result<DirectResult> result) {
  if (session_numbers_[address.host] == address.session_number) {
    sender_.send_message(address.host, DirectReply{address.slot, std::move(result),
                                                   locks_.get_direct_blocks(address.extent),
                                                   log_.get_committed_position()});
  }
}

}  // namespace fencevol
