#include "simulation/nbd_client.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/attachment_wire.h"
#include "protocol/nbd_negotiation.h"

namespace fencevol {
namespace {

Outcome convert_error(uint32_t error) {
  FENCEVOL_CHECK(error == 0 || error == nbd::error_no_space || error == nbd::error_io,
                 "a valid request got NBD error {}", error);
  return error == 0                     ? Outcome::success
         : error == nbd::error_no_space ? Outcome::no_space
                                        : Outcome::failure;
}

Bytes encode_allocation_query(std::string_view export_name) {
  Bytes data;
  const auto append_number = [&data](uint32_t value) {
    const nbd::Big32 number = value;
    std::ranges::copy(nbd::get_wire_bytes(number), std::back_inserter(data));
  };
  const auto append_text = [&](std::string_view text) {
    append_number(text.size());
    data.insert(data.end(), text.begin(), text.end());
  };
  append_text(export_name);
  append_number(1);
  append_text(nbd::allocation_context_name);
  return data;
}

}  // namespace

void NbdClient::open_export(const std::string& socket_path, std::string export_name,
                            bool use_structured_replies, Callback<NbdReply> done) {
  FENCEVOL_CHECK(state_ == State::closed);
  attachment_request_.clear();
  is_listing_ = false;
  export_name_ = std::move(export_name);
  use_structured_replies_ = use_structured_replies;
  requests_[handshake_cookie] = {.done = std::move(done)};
  state_ = State::greeting;
  stream_ = loop_.connect_local(socket_path);
  stream_->set_handler(*this);
}

void NbdClient::send_attachment_request(const std::string& socket_path, Bytes request,
                                        Callback<NbdReply> done) {
  open_export(socket_path, "", /*use_structured_replies=*/false, std::move(done));
  attachment_request_ = std::move(request);
}

void NbdClient::list_exports(const std::string& socket_path, Callback<NbdReply> done) {
  open_export(socket_path, "", /*use_structured_replies=*/false, std::move(done));
  is_listing_ = true;
}

void NbdClient::send_request(nbd::RequestHeader header, ByteView payload, Callback<NbdReply> done) {
  FENCEVOL_CHECK(is_open());
  header.cookie = next_cookie_++;
  // Bytes that no chunk covers then count as corrupt.
  Bytes data(header.command == nbd::command_read ? header.length.value() : 0, 0xCC);
  requests_[header.cookie] = {header, {Outcome::success, std::move(data)}, std::move(done)};
  send_bytes(nbd::get_wire_bytes(header));
  send_bytes(payload);
}

void NbdClient::close_socket() {
  state_ = State::closed;
  stream_.reset();
  while (!requests_.empty()) {
    requests_.begin()->second.reply = {};
    complete_request(requests_.begin()->first);
  }
}

size_t NbdClient::on_data(ByteView data) {
  size_t consumed = 0;
  while (const size_t size = parse_message(data.subspan(consumed))) {
    consumed += size;
  }
  return consumed;
}

void NbdClient::on_close(const Error& /*error*/) {
  close_socket();
  on_close_();
}

size_t NbdClient::parse_message(ByteView data) {
  if (state_ == State::closed || data.size() < sizeof(nbd::Big32)) {
    return 0;
  }
  if (state_ != State::transmission) {
    return state_ == State::greeting ? parse_greeting(data) : parse_option_reply(data);
  }
  const uint32_t magic = nbd::load_structure<nbd::Big32>(data);
  if (magic == nbd::simple_reply_magic) {
    return parse_simple_reply(data);
  }
  FENCEVOL_CHECK(use_structured_replies_ && magic == nbd::structured_reply_magic, "magic={:#x}",
                 magic);
  return parse_chunk(data);
}

size_t NbdClient::parse_greeting(ByteView data) {
  if (data.size() < sizeof(nbd::Greeting)) {
    return 0;
  }
  FENCEVOL_CHECK(nbd::is_valid_greeting(nbd::load_structure<nbd::Greeting>(data)));
  send_bytes(nbd::get_wire_bytes(nbd::client_flags));
  state_ = State::options;
  if (!attachment_request_.empty()) {
    send_bytes(nbd::encode_option(nbd::option_attachments, attachment_request_));
    return sizeof(nbd::Greeting);
  }
  if (is_listing_) {
    send_bytes(nbd::encode_option(nbd::option_list));
    return sizeof(nbd::Greeting);
  }
  if (use_structured_replies_) {
    send_bytes(nbd::encode_option(nbd::option_structured_reply));
  }
  if (has_allocation_context_) {
    send_bytes(
        nbd::encode_option(nbd::option_set_meta_context, encode_allocation_query(export_name_)));
  }
  send_bytes(nbd::encode_option(nbd::option_go, nbd::encode_export_query(export_name_)));
  return sizeof(nbd::Greeting);
}

size_t NbdClient::parse_option_reply(ByteView data) {
  const std::optional<nbd::OptionReply> option_reply = nbd::parse_option_reply(data);
  if (!option_reply) {
    return 0;
  }
  FENCEVOL_CHECK(option_reply->is_valid());
  const auto& [header, payload] = *option_reply;
  if (header.type == nbd::reply_info) {
    export_size_ = option_reply->get_export_size().value_or(export_size_);
  } else if (header.option == nbd::option_attachments) {
    NbdReply& reply = get_request(handshake_cookie).reply;
    reply.data.insert(reply.data.end(), payload.begin(), payload.end());
    if (header.type != nbd::reply_attachments) {
      reply.outcome = header.type == nbd::reply_ack ? Outcome::success : Outcome::failure;
      complete_request(handshake_cookie);
    }
  } else if (header.type == nbd::reply_server) {
    Bytes& names = get_request(handshake_cookie).reply.data;
    names.insert(names.end(), payload.begin() + sizeof(nbd::Big32), payload.end());
    names.push_back('\n');
  } else if (header.option == nbd::option_list) {
    get_request(handshake_cookie).reply.outcome =
        header.type == nbd::reply_ack ? Outcome::success : Outcome::failure;
    complete_request(handshake_cookie);
  } else if (header.option == nbd::option_go) {
    open_message_.assign(payload.begin(), payload.end());
    Outcome& outcome = get_request(handshake_cookie).reply.outcome;
    outcome = header.type == nbd::reply_ack             ? Outcome::success
              : header.type == nbd::reply_error_unknown ? Outcome::not_found
                                                        : Outcome::failure;
    if (outcome == Outcome::success) {
      state_ = State::transmission;
    }
    complete_request(handshake_cookie);
  }
  return option_reply->get_size();
}

size_t NbdClient::parse_simple_reply(ByteView data) {
  if (data.size() < sizeof(nbd::SimpleReply)) {
    return 0;
  }
  const auto header = nbd::load_structure<nbd::SimpleReply>(data);
  NbdReply& reply = get_request(header.cookie).reply;
  const size_t data_size = header.error == 0 ? reply.data.size() : 0;
  if (data.size() < sizeof(header) + data_size) {
    return 0;
  }
  std::ranges::copy(data.subspan(sizeof(header), data_size), reply.data.begin());
  reply.outcome = convert_error(header.error);
  complete_request(header.cookie);
  return sizeof(header) + data_size;
}

size_t NbdClient::parse_chunk(ByteView data) {
  if (data.size() < sizeof(nbd::ChunkHeader)) {
    return 0;
  }
  const auto header = nbd::load_structure<nbd::ChunkHeader>(data);
  if (data.size() < sizeof(header) + header.length) {
    return 0;
  }
  const ByteView payload = data.subspan(sizeof(header), header.length);
  Request& request = get_request(header.cookie);
  if (header.type == nbd::chunk_offset_data) {
    const uint64_t offset = nbd::load_structure<nbd::Big64>(payload) - request.header.offset;
    const ByteView bytes = payload.subspan(sizeof(nbd::Big64));
    FENCEVOL_CHECK(offset < request.reply.data.size() &&
                   offset + bytes.size() <= request.reply.data.size());
    std::ranges::copy(bytes, &request.reply.data[offset]);
  } else if (header.type == nbd::chunk_block_status) {
    request.reply.data.assign(payload.begin() + sizeof(nbd::Big32), payload.end());
  } else if (header.type != nbd::chunk_none) {
    FENCEVOL_CHECK(header.type == nbd::chunk_error, "type={}", header.type.value());
    request.reply.outcome = convert_error(nbd::load_structure<nbd::ErrorChunk>(payload).error);
  }
  if ((header.flags & nbd::chunk_flag_done) != 0) {
    complete_request(header.cookie);
  }
  return sizeof(header) + header.length;
}

void NbdClient::send_bytes(ByteView data) {
  std::ranges::copy(data, stream_->append_output(data.size()).begin());
}

NbdClient::Request& NbdClient::get_request(uint64_t cookie) {
  const auto found = requests_.find(cookie);
  FENCEVOL_CHECK(found != requests_.end(), "reply to unknown cookie {}", cookie);
  return found->second;
}

void NbdClient::complete_request(uint64_t cookie) {
  loop_.post([request = std::move(requests_.extract(cookie).mapped())]() mutable {
    request.done(std::move(request.reply));
  });
}

}  // namespace fencevol
