// The C functions: argument checks, and the conversion of exceptions to status codes.
#include <algorithm>
#include <array>
#include <cstdio>

#include "client/disk_connection.h"
#include "protocol/export_name.h"

struct fencevol_disk : fencevol::client::DiskConnection {
  using DiskConnection::DiskConnection;
};

namespace fencevol::client {
namespace {

// Longer timeouts, which could overflow a TimePoint, never expire.
constexpr int64_t max_timeout_ms = int64_t{1} << 40;

thread_local std::array<char, 1024> error_message;

fencevol_status record_error(fencevol_status status, const char* message) {
  std::snprintf(error_message.data(), error_message.size(), "%s", message);
  return status;
}

template <class Body>
fencevol_status run_call(Body body) {
  try {
    body();
    return FENCEVOL_OK;
  } catch (const Failure& failure) {
    return record_error(failure.get_status(), failure.what());
  } catch (const std::exception& error) {
    return record_error(FENCEVOL_ERROR_SYSTEM, error.what());
  }
}

template <class Value>
Value* require_pointer(Value* pointer, const char* name) {
  if (pointer == nullptr) {
    throw Failure(FENCEVOL_ERROR_INVALID_ARGUMENT, std::string(name) + " is NULL");
  }
  return pointer;
}

ByteView require_bytes(const void* data, size_t length, const char* name) {
  return {static_cast<const uint8_t*>(length == 0 ? data : require_pointer(data, name)), length};
}

[[noreturn]] void reject_value(const char* name, const std::string& value, const char* expected) {
  throw Failure(FENCEVOL_ERROR_INVALID_ARGUMENT,
                std::string(name) + " is " + value + "; expected " + expected);
}

TimePoint get_deadline(int64_t timeout_ms) {
  if (timeout_ms == FENCEVOL_WAIT_FOREVER || timeout_ms > max_timeout_ms) {
    return no_deadline;
  }
  if (timeout_ms <= 0) {
    reject_value("timeout_ms", std::to_string(timeout_ms), "a positive value or -1");
  }
  return read_clock() + std::chrono::milliseconds(timeout_ms);
}

// Calls `transfer(header, position)` for each request that the range needs. The splits are aligned,
// so they divide no block.
template <class Transfer>
void split_transfer(const fencevol_disk& disk, uint16_t command, uint64_t offset, size_t length,
                    Transfer transfer) {
  if (offset > disk.get_size() || length > disk.get_size() - offset) {
    throw Failure(FENCEVOL_ERROR_INVALID_ARGUMENT,
                  "offset " + std::to_string(offset) + " and length " + std::to_string(length) +
                      " exceed the disk size of " + std::to_string(disk.get_size()));
  }
  constexpr uint32_t limit = ReplyReader::max_transfer_size;
  for (size_t position = 0; position < length;) {
    const uint32_t size = std::min(length - position, limit - (offset + position) % limit);
    transfer({.command = command, .offset = offset + position, .length = size}, position);
    position += size;
  }
}

fencevol_status assign_bit(fencevol_disk* disk, uint16_t command, uint64_t bit_index,
                           bool* old_value) {
  return run_call([&] {
    require_pointer(old_value, "old_value");
    const uint8_t bit = bit_index % 8;
    *old_value = require_pointer(disk, "disk")
                     ->run_request({.command = command, .offset = bit_index / 8, .length = 1},
                                   {&bit, 1}) != 0;
  });
}

}  // namespace
}  // namespace fencevol::client

using namespace fencevol;
using namespace fencevol::client;

const char* fencevol_get_error_message() {
  return error_message.data();
}

fencevol_status fencevol_open(const char* socket_path, const char* disk_name, int64_t timeout_ms,
                              fencevol_disk** disk) {
  return run_call([&] {
    *require_pointer(disk, "disk") = nullptr;
    *disk = new fencevol_disk(require_pointer(socket_path, "socket_path"),
                              require_pointer(disk_name, "disk_name"), get_deadline(timeout_ms));
  });
}

void fencevol_close(fencevol_disk* disk) {
  delete disk;
}

uint64_t fencevol_get_size(const fencevol_disk* disk) {
  return disk == nullptr ? 0 : disk->get_size();
}

fencevol_status fencevol_read(fencevol_disk* disk, uint64_t offset, void* buffer, size_t length) {
  return run_call([&] {
    require_bytes(buffer, length, "buffer");
    const MutableByteView output(static_cast<uint8_t*>(buffer), length);
    split_transfer(*require_pointer(disk, "disk"), nbd::command_read, offset, length,
                   [&](const nbd::RequestHeader& header, size_t position) {
                     disk->run_request(header, {}, output.subspan(position, header.length));
                   });
  });
}

fencevol_status fencevol_write(fencevol_disk* disk, uint64_t offset, const void* data,
                               size_t length) {
  return run_call([&] {
    const ByteView input = require_bytes(data, length, "data");
    split_transfer(*require_pointer(disk, "disk"), nbd::command_write, offset, length,
                   [&](const nbd::RequestHeader& header, size_t position) {
                     disk->run_request(header, input.subspan(position, header.length));
                   });
  });
}

fencevol_status fencevol_flush(fencevol_disk* disk) {
  return run_call(
      [&] { require_pointer(disk, "disk")->run_request({.command = nbd::command_flush}); });
}

fencevol_status fencevol_lock(fencevol_disk* disk, uint64_t offset, uint64_t length,
                              fencevol_lock_mode mode, int64_t timeout_ms, fencevol_lock_id* lock) {
  return run_call([&] {
    require_pointer(lock, "lock");
    if (mode != FENCEVOL_LOCK_SHARED && mode != FENCEVOL_LOCK_EXCLUSIVE) {
      reject_value("mode", std::to_string(mode), "0 or 1");
    }
    const bool is_try = timeout_ms == FENCEVOL_NO_WAIT;
    const uint16_t flags = (mode == FENCEVOL_LOCK_SHARED ? nbd::lock_flag_shared : 0) |
                           (is_try ? nbd::lock_flag_try : 0);
    *lock =
        require_pointer(disk, "disk")
            ->acquire_lock(offset, length, flags, is_try ? no_deadline : get_deadline(timeout_ms));
  });
}

fencevol_status fencevol_get_lock_token(fencevol_disk* disk, fencevol_lock_id lock,
                                        char token[FENCEVOL_TOKEN_SIZE]) {
  static_assert(FENCEVOL_TOKEN_SIZE == client_token_digit_count + 1);
  return run_call([&] {
    require_pointer(token, "token");
    const ClientToken value{
        require_pointer(disk, "disk")
            ->run_request({.command = nbd::command_get_lock_token, .offset = lock})};
    std::copy_n(format_client_token(value).c_str(), FENCEVOL_TOKEN_SIZE, token);
  });
}

fencevol_status fencevol_unlock(fencevol_disk* disk, fencevol_lock_id lock) {
  return run_call([&] { require_pointer(disk, "disk")->release_lock(lock); });
}

fencevol_status fencevol_check_locks(fencevol_disk* disk) {
  return run_call([&] { require_pointer(disk, "disk")->check_locks(); });
}

int fencevol_get_loss_descriptor(const fencevol_disk* disk) {
  return disk == nullptr ? -1 : disk->get_loss_descriptor();
}

fencevol_status fencevol_compare_and_write(fencevol_disk* disk, uint64_t offset,
                                           const void* expected, const void* replacement,
                                           size_t length, bool* is_written) {
  return run_call([&] {
    require_pointer(is_written, "is_written");
    if (length == 0 || length > nbd::max_compare_length) {
      reject_value("length", std::to_string(length), "1 to 4096");
    }
    Bytes payload(2 * length);
    std::ranges::copy(require_bytes(expected, length, "expected"), payload.data());
    std::ranges::copy(require_bytes(replacement, length, "replacement"), payload.data() + length);
    const nbd::RequestHeader header{.command = nbd::command_compare_and_write,
                                    .offset = offset,
                                    .length = static_cast<uint32_t>(payload.size())};
    *is_written = require_pointer(disk, "disk")->run_request(header, payload) != 0;
  });
}

fencevol_status fencevol_set_bit(fencevol_disk* disk, uint64_t bit_index, bool* old_value) {
  return assign_bit(disk, nbd::command_set_bit, bit_index, old_value);
}

fencevol_status fencevol_clear_bit(fencevol_disk* disk, uint64_t bit_index, bool* old_value) {
  return assign_bit(disk, nbd::command_clear_bit, bit_index, old_value);
}
