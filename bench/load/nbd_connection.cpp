#include "bench/load/nbd_connection.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/nbd_negotiation.h"

namespace fencevol::bench {
namespace {

uint16_t encode_command(Command command) {
  switch (command) {
    case Command::read:
      return nbd::command_read;
    case Command::write:
      return nbd::command_write;
    case Command::flush:
      break;
  }
  return nbd::command_flush;
}

}  // namespace

NbdConnection::NbdConnection(EventLoop& loop, const std::string& socket_path,
                             std::string export_name, Handler& handler)
    : export_name_(std::move(export_name)), handler_(handler) {
  Result<std::unique_ptr<Stream>> stream = loop.connect_local(socket_path);
  if (!stream) {
    on_close(stream.error());
  } else {
    stream_ = std::move(*stream);
    stream_->set_handler(*this);
  }
}

NbdConnection::SentRequest NbdConnection::send_request(Command command, const SectorRange& range) {
  return send_command(encode_command(command), 0, range);
}

NbdConnection::SentRequest NbdConnection::send_fua_write(const SectorRange& range) {
  return send_command(nbd::command_write, nbd::command_flag_fua, range);
}

NbdConnection::Slot NbdConnection::send_trim(const SectorRange& range) {
  return send_command(nbd::command_trim, 0, range).slot;
}

NbdConnection::Slot NbdConnection::send_allocation(const SectorRange& range) {
  return send_command(nbd::command_write_zeroes, nbd::command_flag_no_hole, range).slot;
}

NbdConnection::SentRequest NbdConnection::send_command(uint16_t command, uint16_t flags,
                                                       const SectorRange& range) {
  FENCEVOL_CHECK(phase_ == Phase::transmission);
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<Slot>(slots_.size()));
    slots_.emplace_back();
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  const uint32_t length = range.count * sector_size;
  slots_[slot] = {.is_in_flight = true, .read_size = command == nbd::command_read ? length : 0};

  const nbd::RequestHeader header{.flags = flags,
                                  .command = command,
                                  .cookie = slot,
                                  .offset = range.first * sector_size,
                                  .length = length};
  const MutableByteView output =
      stream_->append_output(sizeof(header) + (command == nbd::command_write ? length : 0));
  std::memcpy(output.data(), &header, sizeof(header));
  return {slot, output.subspan(sizeof(header))};
}

void NbdConnection::disconnect() {
  FENCEVOL_CHECK(phase_ == Phase::transmission);
  append_bytes(nbd::get_wire_bytes(nbd::RequestHeader{.command = nbd::command_disconnect}));
  phase_ = Phase::closed;
}

void NbdConnection::close() {
  phase_ = Phase::closed;
  stream_.reset();
}

size_t NbdConnection::on_data(ByteView data) {
  size_t consumed = 0;
  while (phase_ != Phase::closed) {
    const ByteView rest = data.subspan(consumed);
    const Result<size_t> size = phase_ == Phase::transmission  ? parse_reply(rest)
                                : phase_ == Phase::negotiation ? parse_option_reply(rest)
                                                               : parse_greeting(rest);
    if (!size) {
      on_close(size.error());
    } else if (*size == 0) {
      return consumed;
    } else {
      consumed += *size;
    }
  }
  return data.size();
}

void NbdConnection::on_close(const Error& error) {
  if (std::exchange(phase_, Phase::closed) != Phase::closed) {
    handler_.on_disconnect(error);
  }
  stream_.reset();
}

Result<size_t> NbdConnection::parse_greeting(ByteView data) {
  if (data.size() < sizeof(nbd::Greeting)) {
    return 0;
  }
  if (!nbd::is_valid_greeting(nbd::load_structure<nbd::Greeting>(data))) {
    return make_error(ErrorCode::protocol_violation, "the greeting is not fixed newstyle NBD");
  }
  append_bytes(nbd::get_wire_bytes(nbd::client_flags));
  append_bytes(nbd::encode_option(nbd::option_go, nbd::encode_export_query(export_name_)));
  phase_ = Phase::negotiation;
  return sizeof(nbd::Greeting);
}

Result<size_t> NbdConnection::parse_option_reply(ByteView data) {
  const std::optional<nbd::OptionReply> reply = nbd::parse_option_reply(data);
  if (!reply) {
    return 0;
  }
  const nbd::OptionReplyHeader& header = reply->header;
  if (!reply->is_valid()) {
    return make_error(ErrorCode::protocol_violation, "option reply with magic {:#x} and length {}",
                      header.magic.value(), header.length.value());
  }
  if (reply->is_error()) {
    return make_error(
        header.type == nbd::reply_error_policy ? ErrorCode::stale : ErrorCode::unavailable,
        "NBD_OPT_GO failed with {:#x}: {}", header.type.value(),
        std::string(reply->data.begin(), reply->data.end()));
  }
  export_size_ = reply->get_export_size().value_or(export_size_);
  if (header.type == nbd::reply_ack) {
    phase_ = Phase::transmission;
    handler_.on_open(export_size_);
  }
  return reply->get_size();
}

Result<size_t> NbdConnection::parse_reply(ByteView data) {
  if (data.size() < sizeof(nbd::SimpleReply)) {
    return 0;
  }
  const auto reply = nbd::load_structure<nbd::SimpleReply>(data);
  if (reply.magic != nbd::simple_reply_magic || reply.cookie >= slots_.size() ||
      !slots_[reply.cookie].is_in_flight) {
    return make_error(ErrorCode::protocol_violation,
                      "the reply with magic {:#x} and cookie {} matches no request",
                      reply.magic.value(), reply.cookie.value());
  }
  const auto slot = static_cast<Slot>(reply.cookie);
  const size_t payload_size = reply.error == 0 ? slots_[slot].read_size : 0;
  if (data.size() < sizeof(reply) + payload_size) {
    return 0;
  }
  slots_[slot].is_in_flight = false;
  free_slots_.push_back(slot);
  handler_.on_reply(slot, reply.error, data.subspan(sizeof(reply), payload_size));
  return sizeof(reply) + payload_size;
}

void NbdConnection::append_bytes(ByteView bytes) {
  std::ranges::copy(bytes, stream_->append_output(bytes.size()).begin());
}

}  // namespace fencevol::bench
