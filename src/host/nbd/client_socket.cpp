#include "host/nbd/client_socket.h"

#include <algorithm>
#include <utility>

#include "base/gather.h"
#include "runtime/net/deliverable_stream.h"

namespace fencevol::nbd {
namespace {

class DiscardingHandler final : public StreamHandler {
  size_t on_data(ByteView data) override { return data.size(); }
  void on_close(const Error& /*error*/) override {}
};

}  // namespace

ClientSocket::ClientSocket(std::unique_ptr<Stream> stream, const Limits& limits,
                           MemoryAccount& account, uint32_t pid)
    : stream_(std::move(stream)),
      limits_(limits),
      account_(&account),
      process_usage_(&account.process_usage[pid]) {}

ClientSocket::~ClientSocket() {
  release_memory(usage_);
}

void ClientSocket::set_account(MemoryAccount& account, uint32_t pid) {
  const size_t usage = usage_;
  release_memory(usage);
  account_ = &account;
  process_usage_ = &account.process_usage[pid];
  charge_memory(usage);
}

void ClientSocket::close_stream() {
  stream_.reset();
  release_sent_output();
}

void ClientSocket::retire_stream() {
  static DiscardingHandler handler;
  if (stream_) {
    retired_stream_ = std::move(stream_);
    retired_stream_->set_handler(handler);
    release_sent_output();
  }
}

bool ClientSocket::is_peer_closed() const {
  return !stream_ || stream_->is_peer_closed();
}

void ClientSocket::set_input_paused(bool is_paused) {
  if (!stream_ || std::exchange(is_input_paused_, is_paused) == is_paused) {
    return;
  }
  if (is_paused) {
    stream_->pause_input();
  } else {
    stream_->resume_input();
  }
}

void ClientSocket::deliver_input() {
  if (stream_) {
    dynamic_cast<DeliverableStream&>(*stream_).deliver_input();
  }
}

void ClientSocket::send_bytes(std::initializer_list<ByteView> parts,
                              std::span<const ByteView> data) {
  if (!is_output_exclusive_) {
    append_output(parts, data);
    return;
  }
  const size_t size = get_total_size(parts) + get_total_size(data);
  held_output_.resize(held_output_.size() + size);
  copy_parts(data, copy_parts(parts, std::span(held_output_).last(size).data()));
  charge_memory(size);
}

void ClientSocket::finish_exclusive_output() {
  is_output_exclusive_ = false;
  if (const Bytes output = std::exchange(held_output_, {}); !output.empty()) {
    release_memory(output.size());
    append_output({output}, {});
  }
}

void ClientSocket::append_output(std::initializer_list<ByteView> parts,
                                 std::span<const ByteView> data) {
  if (!stream_) {
    return;
  }
  const size_t size = get_total_size(parts) + get_total_size(data);
  copy_parts(data, copy_parts(parts, stream_->append_output(size).data()));
  output_usage_ += size;
  appended_byte_count_ += size;
  charge_memory(size);
}

bool ClientSocket::has_output_backlog() const {
  return output_usage_ >= limits_.output_backlog &&
         stream_->get_queued_bytes() >= limits_.output_backlog;
}

void ClientSocket::release_sent_output() {
  const size_t queued_bytes = std::min(get_queued_bytes(), output_usage_);
  release_memory(std::exchange(output_usage_, queued_bytes) - queued_bytes);
}

bool ClientSocket::can_charge(size_t size) {
  if (is_within_limits(size)) {
    return true;
  }
  release_sent_output();
  return is_within_limits(size);
}

bool ClientSocket::is_within_limits(size_t size) const {
  return usage_ == 0 ||
         (usage_ + size <= limits_.guaranteed_memory && !exceeds_reserve_memory(size)) ||
         (usage_ + size <= limits_.connection_memory && !exceeds_host_memory(size));
}

}  // namespace fencevol::nbd
