#include "host/nbd/request.h"

#include <optional>

namespace fencevol::nbd {
namespace {

constexpr uint64_t sector_size = 512;

// Returns nothing for an unknown command.
std::optional<uint16_t> get_valid_flags(uint16_t command) {
  switch (command) {
    case command_read:
    case command_write:
    case command_flush:
    case command_trim:
      return command_flag_fua;
    case command_write_zeroes:
      return command_flag_fua | command_flag_no_hole;
    case command_block_status:
      return command_flag_fua | command_flag_req_one;
    default:
      return std::nullopt;
  }
}

}  // namespace

Status validate_flags(const RequestHeader& header, uint16_t valid_flags) {
  if ((header.flags & ~valid_flags) != 0) {
    return make_error(ErrorCode::invalid_argument, "flags {:#x} are not valid for command {:#x}",
                      header.flags.value(), header.command.value());
  }
  return {};
}

Status validate_range(uint64_t offset, uint64_t length, uint64_t disk_size, ErrorCode excess_code) {
  if (length == 0) {
    return make_error(ErrorCode::invalid_argument, "the range at offset {} has length 0", offset);
  }
  if (offset > disk_size || length > disk_size - offset) {
    return make_error(excess_code, "offset {} and length {} exceed the disk size of {}", offset,
                      length, disk_size);
  }
  return {};
}

Status validate_request(const RequestHeader& header, const NegotiatedFeatures& features) {
  const uint16_t command = header.command;
  const std::optional<uint16_t> valid_flags = get_valid_flags(command);
  if (!valid_flags) {
    return make_error(ErrorCode::invalid_argument, "command {} is not supported", command);
  }
  if (Status status = validate_flags(header, *valid_flags); !status) {
    return status;
  }
  if (command == command_flush) {
    if (header.offset != 0 || header.length != 0) {
      return make_error(ErrorCode::invalid_argument,
                        "flush has offset {} and length {}; expected 0", header.offset.value(),
                        header.length.value());
    }
    return {};
  }
  if (command == command_block_status && features.contexts.empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        "block status requires a metadata context, such as {}, to be set for this export",
        allocation_context_name);
  }
  if ((command == command_read || command == command_write) && header.length > max_payload_size) {
    return make_error(ErrorCode::invalid_argument, "length {} exceeds the maximum payload of {}",
                      header.length.value(), max_payload_size);
  }
  const bool is_write = command == command_write || command == command_write_zeroes;
  if (features.is_read_only && (is_write || command == command_trim)) {
    return make_error(ErrorCode::unauthenticated,
                      "the export is a snapshot, or is attached read-only");
  }
  // QEMU rounds the size up to whole sectors, and clips only its reads.
  const uint64_t rounded_size = divide_round_up(features.disk_size, sector_size) * sector_size;
  if ((is_write || command == command_trim) && header.offset < features.disk_size &&
      header.length == rounded_size - header.offset) {
    return {};
  }
  return validate_range(header.offset, header.length, features.disk_size,
                        is_write ? ErrorCode::no_space : ErrorCode::invalid_argument);
}

}  // namespace fencevol::nbd
