#include "volume/direct_client.h"

#include "base/check.h"

namespace fencevol {

void DirectClient::submit_operation(ExtentIndex extent, ByteRange range, DirectOperation operation,
                                    Completion done) {
  queued_.push_back(
      {{.extent = extent, .range = range, .operation = std::move(operation)}, std::move(done)});
  start_queued_requests();
}

ExtentIndex DirectClient::get_extent(const DirectReply& reply) const {
  FENCEVOL_CHECK(reply.slot < slots_.size() && slots_[reply.slot], "slot {} is free", reply.slot);
  return slots_[reply.slot]->request.extent;
}

void DirectClient::handle_reply(const DirectReply& reply) {
  Completion done = std::move(slots_.at(reply.slot).value().done);
  slots_[reply.slot].reset();
  free_slots_.push_back(reply.slot);
  start_queued_requests();
  done(reply.result);
}

void DirectClient::resend_requests() {
  for (const std::optional<Pending>& pending : slots_) {
    if (pending) {
      sender_.send_message(pending->request);
    }
  }
}

void DirectClient::start_queued_requests() {
  while (!queued_.empty() && (!free_slots_.empty() || slots_.size() < request_slot_count)) {
    if (free_slots_.empty()) {
      free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
      slots_.emplace_back();
    }
    const uint32_t slot = free_slots_.back();
    free_slots_.pop_back();
    DirectRequest& request = slots_[slot].emplace(std::move(queued_.front())).request;
    queued_.pop_front();
    request.slot = slot;
    request.sequence = ++sequence_;
    sender_.send_message(request);
  }
}

}  // namespace fencevol
