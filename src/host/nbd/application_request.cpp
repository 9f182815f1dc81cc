#include "host/nbd/application_request.h"

#include "host/nbd/request.h"

namespace fencevol::nbd {
namespace {

static_assert(max_compare_length == block_size);

Status validate_payload_size(const RequestHeader& header, size_t expected_size) {
  if (header.length != expected_size) {
    return make_error(ErrorCode::invalid_argument, "command {:#x} has length {}; expected {}",
                      header.command.value(), header.length.value(), expected_size);
  }
  return {};
}

Result<ApplicationCommand> parse_lock(const RequestHeader& header, ByteView payload,
                                      uint64_t disk_size) {
  if (const Status status = validate_payload_size(header, sizeof(Big64)); !status) {
    return forward_error(status);
  }
  const RangeLock lock{
      header.offset, load_structure<Big64>(payload),
      (header.flags & lock_flag_shared) != 0 ? LockMode::shared : LockMode::exclusive};
  const bool is_unbounded = lock.length == unbounded_lock_end - lock.offset;
  return validate_range(lock.offset, is_unbounded ? 1 : lock.length, disk_size).map([&] {
    return LockCommand{lock, (header.flags & lock_flag_try) == 0};
  });
}

Result<ApplicationCommand> parse_compare_and_write(uint64_t offset, ByteView payload,
                                                   uint64_t disk_size) {
  const size_t length = payload.size() / 2;
  if (payload.size() % 2 != 0) {
    return make_error(ErrorCode::invalid_argument,
                      "the compare-and-write payload has the odd length {}", payload.size());
  }
  if (offset % block_size + length > block_size) {
    return make_error(ErrorCode::invalid_argument,
                      "offset {} and length {} cross the boundary of a {}-byte block", offset,
                      length, block_size);
  }
  return validate_range(offset, length, disk_size).map([&] {
    const auto middle = payload.begin() + static_cast<ptrdiff_t>(length);
    return AtomicCommand{offset,
                         CompareAndWrite{{payload.begin(), middle}, {middle, payload.end()}}};
  });
}

Result<ApplicationCommand> parse_bit_assignment(const RequestHeader& header, ByteView payload,
                                                uint64_t disk_size) {
  if (const Status status = validate_payload_size(header, 1); !status) {
    return forward_error(status);
  }
  if (payload[0] > 7) {
    return make_error(ErrorCode::invalid_argument, "bit index {} exceeds 7", payload[0]);
  }
  return validate_range(header.offset, 1, disk_size).map([&] {
    return AtomicCommand{header.offset, AssignBit{payload[0], header.command == command_set_bit}};
  });
}

}  // namespace

Result<ApplicationCommand> parse_application_command(const RequestHeader& header, ByteView payload,
                                                     uint64_t disk_size) {
  const uint16_t valid_flags =
      header.command == command_lock ? lock_flag_shared | lock_flag_try : 0;
  if (const Status status = validate_flags(header, valid_flags); !status) {
    return forward_error(status);
  }
  switch (header.command) {
    case command_lock:
      return parse_lock(header, payload, disk_size);
    case command_unlock:
      return validate_payload_size(header, 0).map([&] { return UnlockCommand{header.offset}; });
    case command_get_lock_token:
      return validate_payload_size(header, 0).map([&] { return TokenCommand{header.offset}; });
    case command_compare_and_write:
      return parse_compare_and_write(header.offset, payload, disk_size);
    default:
      return parse_bit_assignment(header, payload, disk_size);
  }
}

}  // namespace fencevol::nbd
