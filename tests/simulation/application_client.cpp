#include "simulation/application_client.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/nbd_negotiation.h"

namespace fencevol {
namespace {

using nbd::get_wire_bytes;
using nbd::load_structure;

constexpr Duration unlimited_timeout = 1000h;

}  // namespace

Task<bool> ApplicationClient::open_disk(std::string name) {
  stream_ = get_loop().connect_local(process_.get_context().node.nbd_socket);
  stream_->set_handler(*this);
  send_bytes(get_wire_bytes(nbd::client_flags));
  send_bytes(nbd::encode_option(nbd::option_structured_reply));
  send_bytes(nbd::encode_option(nbd::option_applications,
                                get_wire_bytes(nbd::Big32{nbd::application_protocol_version})));
  send_bytes(nbd::encode_option(nbd::option_go, nbd::encode_export_query(name)));
  co_return (co_await wait_for_reply(handshake_cookie, unlimited_timeout))->error == 0;
}

uint64_t ApplicationClient::send_request(nbd::RequestHeader header, ByteView payload) {
  header.cookie = ++last_cookie_;
  if (header.command == nbd::command_lock) {
    lock_cookie_ = last_cookie_;
  }
  if (!payload.empty()) {
    header.length = static_cast<uint32_t>(payload.size());
  }
  send_bytes(get_wire_bytes(header));
  send_bytes(payload);
  return last_cookie_;
}

Task<std::optional<ApplicationReply>> ApplicationClient::wait_for_reply(uint64_t cookie,
                                                                        Duration timeout) {
  const TimePoint deadline = get_loop().get_time() + timeout;
  while (!replies_.contains(cookie) && stream_) {
    if (get_loop().get_time() >= deadline) {
      co_return std::nullopt;
    }
    co_await await_callback([&](auto done) {
      wake_timer_ = get_loop().create_timer(std::move(done));
      wake_timer_->start(deadline - get_loop().get_time());
    });
    wake_timer_.reset();
  }
  const auto reply = replies_.extract(cookie);
  co_return reply ? reply.mapped() : ApplicationReply{.error = nbd::error_io};
}

Task<ApplicationReply> ApplicationClient::run_request(nbd::RequestHeader header, Bytes payload) {
  co_return (co_await wait_for_reply(send_request(header, payload), unlimited_timeout)).value();
}

size_t ApplicationClient::on_data(ByteView data) {
  size_t consumed = 0;
  while (const size_t size = parse_message(data.subspan(consumed))) {
    consumed += size;
  }
  return consumed;
}

void ApplicationClient::on_close(const Error& /*error*/) {
  stream_.reset();
  if (wake_timer_) {
    wake_timer_->start(0ns);
  }
}

size_t ApplicationClient::parse_message(ByteView data) {
  if (!has_greeting_) {
    has_greeting_ = data.size() >= sizeof(nbd::Greeting);
    return has_greeting_ ? sizeof(nbd::Greeting) : 0;
  }
  if (!is_open_) {
    return parse_option_reply(data);
  }
  if (data.size() < sizeof(nbd::SimpleReply)) {
    return 0;
  }
  const auto reply = load_structure<nbd::SimpleReply>(data);
  if (reply.magic != nbd::simple_reply_magic) {
    return parse_chunk(data);
  }
  record_reply(reply.cookie, {.error = reply.error});
  return sizeof(reply);
}

size_t ApplicationClient::parse_option_reply(ByteView data) {
  const std::optional<nbd::OptionReply> reply = nbd::parse_option_reply(data);
  if (!reply) {
    return 0;
  }
  FENCEVOL_CHECK(reply->is_valid());
  const nbd::OptionReplyHeader& header = reply->header;
  if (header.option == nbd::option_go && header.type != nbd::reply_info) {
    is_open_ = header.type == nbd::reply_ack;
    record_reply(handshake_cookie, {.error = is_open_ ? 0 : nbd::error_io});
  }
  return reply->get_size();
}

size_t ApplicationClient::parse_chunk(ByteView data) {
  if (data.size() < sizeof(nbd::ChunkHeader)) {
    return 0;
  }
  const auto header = load_structure<nbd::ChunkHeader>(data);
  FENCEVOL_CHECK(header.magic == nbd::structured_reply_magic);
  if (data.size() < sizeof(header) + header.length) {
    return 0;
  }
  const ByteView payload = data.subspan(sizeof(header), header.length);
  if (header.type == nbd::chunk_error) {
    record_reply(header.cookie, {.error = load_structure<nbd::ErrorChunk>(payload).error});
    return sizeof(header) + header.length;
  }
  const uint64_t value = load_structure<nbd::Big64>(payload.last(sizeof(nbd::Big64)));
  if (header.type == nbd::chunk_promise || header.cookie == lock_cookie_) {
    promise_end_ = std::max(promise_end_, TimePoint(Duration(value)));
  }
  if (header.type != nbd::chunk_promise) {
    record_reply(header.cookie, {.value = value});
  }
  return sizeof(header) + header.length;
}

void ApplicationClient::send_bytes(ByteView data) {
  if (stream_) {
    std::ranges::copy(data, stream_->append_output(data.size()).begin());
  }
}

void ApplicationClient::record_reply(uint64_t cookie, ApplicationReply reply) {
  replies_[cookie] = reply;
  if (wake_timer_) {
    wake_timer_->start(0ns);
  }
}

}  // namespace fencevol
