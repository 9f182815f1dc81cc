#include "client/handshake.h"

#include <poll.h>

#include "client/failure.h"
#include "client/reply_reader.h"
#include "protocol/application_wire.h"
#include "protocol/nbd_negotiation.h"

namespace fencevol::client {
namespace {

using nbd::get_wire_bytes;

class ClientHandshake {
 public:
  // `action` completes the message "the host did not ... within the timeout".
  ClientHandshake(Socket& socket, TimePoint deadline, std::string action = "open the disk")
      : socket_(socket), deadline_(deadline), action_(std::move(action)) {}

  void exchange_greeting() {
    const auto greeting = parse_structure<nbd::Greeting>(receive_bytes(sizeof(nbd::Greeting)));
    if (!nbd::is_valid_greeting(greeting)) {
      throw Failure(FENCEVOL_ERROR_PROTOCOL, "the socket does not belong to an NBD server");
    }
    send_bytes({get_wire_bytes(nbd::client_flags)});
  }

  // Promises are absolute times, so both processes must read the same clock. Returns the location
  // of the holder's marker.
  MarkerLocation enable_application_commands() {
    run_option(nbd::option_structured_reply, {}, 0);
    const TimePoint start_time = read_clock();
    const Bytes reply = run_option(nbd::option_applications,
                                   get_wire_bytes(nbd::Big32{nbd::application_protocol_version}),
                                   nbd::reply_host_time);
    ByteView fields = reply;
    const TimePoint host_time{Duration(consume_structure<nbd::Big64>(fields).value())};
    if (host_time < start_time || host_time > read_clock()) {
      throw Failure(FENCEVOL_ERROR_PROTOCOL,
                    "the host's CLOCK_BOOTTIME differs; run the client in its time namespace");
    }
    MarkerLocation location;
    if (!fields.empty()) {
      location.offset = consume_structure<nbd::Big64>(fields).value();
    }
    if (!fields.empty()) {
      location.directory = {.device = consume_structure<nbd::Big64>(fields).value(),
                            .inode = consume_structure<nbd::Big64>(fields).value()};
    }
    if (!fields.empty()) {
      location.connection_id = consume_structure<nbd::Big64>(fields).value();
    }
    return location;
  }

  uint64_t open_disk(const std::string& name) {
    const Bytes query = nbd::encode_export_query(name);
    const auto info =
        parse_structure<nbd::ExportInfo>(run_option(nbd::option_go, query, nbd::reply_info));
    if (info.type != nbd::info_export) {
      throw Failure(FENCEVOL_ERROR_PROTOCOL, "the host did not send the size of the disk");
    }
    return info.size;
  }

  Bytes run_command(uint32_t option, ByteView data) {
    return run_option(option, data, option, /*is_multipart=*/true);
  }

 private:
  template <class Type>
  static Type parse_structure(ByteView bytes) {
    return consume_structure<Type>(bytes);
  }

  // Returns the data of the first reply of `reply_type`, or of all if `is_multipart`.
  Bytes run_option(uint32_t option, ByteView data, uint32_t reply_type, bool is_multipart = false) {
    send_bytes({nbd::encode_option(option, data)});
    for (Bytes result;;) {
      const auto header =
          parse_structure<nbd::OptionReplyHeader>(receive_bytes(sizeof(nbd::OptionReplyHeader)));
      require_valid_reply(nbd::OptionReply{header, {}}.is_valid(), "magic or length");
      Bytes reply = receive_bytes(header.length);
      if ((header.type & nbd::reply_error_bit) != 0) {
        throw make_option_failure(option, header.type, {reply.begin(), reply.end()});
      }
      if (header.type == nbd::reply_ack) {
        return result;
      }
      if (header.type == reply_type && (is_multipart || result.empty())) {
        result.insert(result.end(), reply.begin(), reply.end());
      }
    }
  }

  static Failure make_option_failure(uint32_t option, uint32_t type, const std::string& message) {
    if (option == nbd::option_go && type == nbd::reply_error_unknown) {
      return {FENCEVOL_ERROR_NOT_FOUND, message};
    }
    if (option == nbd::option_go && type == nbd::reply_error_unreadable) {
      return {FENCEVOL_ERROR_IO, message};
    }
    if (option == nbd::option_go && type == nbd::reply_error_policy) {
      return {FENCEVOL_ERROR_STALE, message};
    }
    return {FENCEVOL_ERROR_PROTOCOL, "the server is not a compatible fencevol host: " + message};
  }

  void send_bytes(std::initializer_list<ByteView> parts) {
    if (!socket_.send_bytes(parts)) {
      throw Failure(FENCEVOL_ERROR_CONNECTION, "the host closed the connection in the handshake");
    }
  }

  Bytes receive_bytes(size_t size) {
    Bytes bytes(size);
    for (MutableByteView missing = bytes; !missing.empty();) {
      if (!socket_.wait_for_events(POLLIN, deadline_)) {
        throw Failure(FENCEVOL_ERROR_TIMEOUT,
                      "the host did not " + action_ + " within the timeout");
      }
      missing = missing.subspan(socket_.receive_available(missing));
    }
    return bytes;
  }

  Socket& socket_;
  TimePoint deadline_;
  std::string action_;
};

}  // namespace

HandshakeResult run_handshake(Socket& socket, const std::string& disk_name, TimePoint deadline) {
  if (disk_name.size() > nbd::max_string_length) {
    throw Failure(FENCEVOL_ERROR_INVALID_ARGUMENT,
                  "the disk name has " + std::to_string(disk_name.size()) + " bytes");
  }
  ClientHandshake handshake(socket, deadline);
  handshake.exchange_greeting();
  const MarkerLocation marker = handshake.enable_application_commands();
  return {handshake.open_disk(disk_name), marker};
}

Bytes run_command_option(Socket& socket, uint32_t option, ByteView data, TimePoint deadline) {
  ClientHandshake handshake(socket, deadline, "finish the command");
  handshake.exchange_greeting();
  return handshake.run_command(option, data);
}

}  // namespace fencevol::client
