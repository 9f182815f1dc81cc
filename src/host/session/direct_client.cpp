#include "host/session/direct_client.h"

#include "base/codec.h"
#include "base/counters.h"
#include "protocol/stamp_table.h"

namespace fencevol {

namespace {

// A write is compared with at most this many queued requests.
constexpr size_t max_combining_distance = 64;
// A query can hold a pin for which the operations in all other slots wait.
constexpr size_t query_slot_count = 32;

bool is_query(const DirectOperation& operation) {
  return std::holds_alternative<ListOccupiedExtents>(operation) ||
         std::holds_alternative<CountMappedBlocks>(operation) ||
         std::holds_alternative<ReadBlockMask>(operation);
}

}  // namespace

DirectClient::DirectClient(EventLoop& loop, PrimarySender& sender)
    : sender_(sender), send_timer_(loop.create_timer([this] { start_queued_requests(); })) {}

void DirectClient::submit_operation(ExtentIndex extent, ByteRange range, DirectOperation operation,
                                    Completion done) {
  if (std::holds_alternative<DirectRead>(operation)) {
    submit_read(extent, range, std::move(done));
    return;
  }
  Pending* pending =
      std::holds_alternative<DirectWrite>(operation) ? find_queued_write(extent, range) : nullptr;
  if (pending == nullptr) {
    pending = &(is_query(operation) ? queued_queries_ : queued_)
                   .emplace_back(Pending{{.extent = extent, .range = range}});
  } else {
    increment_counter<"volume.combine_direct_write">();
  }
  pending->request.operation = std::move(operation);
  pending->completions.push_back(std::move(done));
  send_timer_->start_unless_pending(0ns);
}

void DirectClient::submit_read(ExtentIndex extent, ByteRange range, Completion done) {
  const auto [entry, is_first] = next_reads_.try_emplace({extent, range.offset, range.length});
  if (!is_first) {
    increment_counter<"volume.combine_direct_read">();
    entry->second.push_back(std::move(done));
    return;
  }
  queued_.emplace_back(Pending{{.extent = extent, .range = range, .operation = DirectRead{}}})
      .completions.push_back(std::move(done));
  send_timer_->start_unless_pending(0ns);
}

void DirectClient::start_next_read(const DirectRequest& answered) {
  const ByteRange range = answered.range;
  const auto entry = next_reads_.find({answered.extent, range.offset, range.length});
  if (entry->second.empty()) {
    next_reads_.erase(entry);
  } else {
    queued_.push_back({answered, std::exchange(entry->second, {})});
  }
}

DirectClient::Pending* DirectClient::find_queued_write(ExtentIndex extent, ByteRange range) {
  for (size_t index = queued_.size() - std::min(queued_.size(), max_combining_distance);
       index < queued_.size(); ++index) {
    const DirectRequest& request = queued_[index].request;
    if (request.extent == extent && request.range.offset == range.offset &&
        request.range.length == range.length &&
        std::holds_alternative<DirectWrite>(request.operation)) {
      return &queued_[index];
    }
  }
  return nullptr;
}

// A mask comes from the primary's index, so its query cannot fail.
bool DirectClient::is_valid_reply(const DirectReply& reply) const {
  if (reply.slot >= slots_.size() || !slots_[reply.slot]) {
    return false;
  }
  const DirectRequest& request = slots_[reply.slot]->request;
  if (std::holds_alternative<ReadBlockMask>(request.operation)) {
    return reply.result && decode<BlockMask>(reply.result->data);
  }
  if (reply.result && std::holds_alternative<ListOccupiedExtents>(request.operation)) {
    return reply.result->data.size() == extents_per_group / 8;
  }
  if (reply.result && std::holds_alternative<CountMappedBlocks>(request.operation)) {
    const auto counts = decode<std::vector<uint16_t>>(reply.result->data);
    return counts && counts->size() == extents_per_group;
  }
  return !reply.result || !std::holds_alternative<DirectRead>(request.operation) ||
         reply.result->data.size() == request.range.length;
}

ExtentIndex DirectClient::get_extent(const DirectReply& reply) const {
  return slots_[reply.slot]->request.extent;
}

void DirectClient::handle_reply(const DirectReply& reply) {
  auto completions = std::move(slots_.at(reply.slot).value().completions);
  if (const DirectRequest& request = slots_[reply.slot]->request;
      std::holds_alternative<DirectRead>(request.operation)) {
    start_next_read(request);
  }
  slots_[reply.slot].reset();
  free_slots_.push_back(reply.slot);
  if (has_queued_requests()) {
    send_timer_->start_unless_pending(0ns);
  }
  for (Completion& done : completions) {
    done(reply.result);
  }
}

std::vector<BlockSet> DirectClient::list_unanswered_writes() const {
  std::vector<BlockSet> writes;
  for (const std::optional<Pending>& pending : slots_) {
    if (pending && !std::holds_alternative<DirectRead>(pending->request.operation) &&
        !is_query(pending->request.operation)) {
      writes.push_back({pending->request.extent, pending->request.range.get_blocks()});
    }
  }
  return writes;
}

void DirectClient::resend_requests() {
  for (const std::optional<Pending>& pending : slots_) {
    if (pending) {
      sender_.send_message(pending->request);
    }
  }
}

void DirectClient::start_queued_requests() {
  start_requests(queued_, query_slot_count);
  start_requests(queued_queries_, 0);
}

void DirectClient::start_requests(std::deque<Pending>& queue, size_t reserved_count) {
  while (!queue.empty() &&
         free_slots_.size() + request_slot_count - slots_.size() > reserved_count) {
    if (free_slots_.empty()) {
      free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
      slots_.emplace_back();
    }
    const uint32_t slot = free_slots_.back();
    free_slots_.pop_back();
    DirectRequest& request = slots_[slot].emplace(std::move(queue.front())).request;
    queue.pop_front();
    request.slot = slot;
    request.sequence = ++sequence_;
    sender_.send_message(request);
  }
}

}  // namespace fencevol
