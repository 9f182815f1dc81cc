#include "cli/commands/application_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <future>

#include "base/config_loader.h"
#include "cli/commands/supervised_command.h"
#include "cli/output.h"
#include "client/fencevol.h"
#include "protocol/application_wire.h"
#include "protocol/export_name.h"

namespace fencevol {
namespace {

constexpr int64_t default_open_timeout_ms = 120'000;
// Outlasts a failover and the fencing of a host, with the default settings.
constexpr Duration try_timeout = 10s;
constexpr const char* token_variable = "FENCEVOL_TOKEN";
constexpr const char* socket_variable = "FENCEVOL_SOCKET";

struct DiskCloser {
  void operator()(fencevol_disk* disk) const { fencevol_close(disk); }
};
using DiskPointer = std::unique_ptr<fencevol_disk, DiskCloser>;

Status convert_status(fencevol_status status) {
  if (status == FENCEVOL_OK) {
    return {};
  }
  const ErrorCode code = status == FENCEVOL_ERROR_BUSY || status == FENCEVOL_ERROR_TIMEOUT
                             ? ErrorCode::busy
                         : status == FENCEVOL_ERROR_INVALID_ARGUMENT ? ErrorCode::invalid_argument
                         : status == FENCEVOL_ERROR_NO_SPACE         ? ErrorCode::no_space
                                                                     : ErrorCode::unavailable;
  return make_error(code, "{}", fencevol_get_error_message());
}

Status convert_atomic_status(fencevol_status status) {
  Status result = convert_status(status);
  if (!result && result.error().code == ErrorCode::unavailable) {
    result.error().message += "; the operation may or may not have taken effect";
  }
  return result;
}

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread uses the environment.

// Adds the token of an enclosing `fencevol lock`, unless that lock is known to be on another host.
std::string make_export_name(const DiskLocation& location) {
  const char* token = std::getenv(token_variable);
  const char* socket_path = std::getenv(socket_variable);
  std::error_code error;
  const bool uses_token =
      token != nullptr && (socket_path == nullptr ||
                           std::filesystem::equivalent(socket_path, location.socket_path, error));
  return format_export_name({uses_token ? token : "", location.disk_name});
}

Status export_lock_token(const DiskLocation& location, fencevol_disk* disk, fencevol_lock_id lock) {
  std::array<char, FENCEVOL_TOKEN_SIZE> token{};
  if (Status status = convert_status(fencevol_get_lock_token(disk, lock, token.data())); !status) {
    return status;
  }
  if (setenv(token_variable, token.data(), 1) != 0 ||
      setenv(socket_variable, std::filesystem::absolute(location.socket_path).c_str(), 1) != 0) {
    return make_system_error("cannot set", token_variable);
  }
  return {};
}

// NOLINTEND(concurrency-mt-unsafe)

Result<DiskPointer> open_disk(const DiskLocation& location,
                              int64_t timeout_ms = default_open_timeout_ms) {
  fencevol_disk* disk = nullptr;
  return convert_status(fencevol_open(location.socket_path.c_str(),
                                      make_export_name(location).c_str(), timeout_ms, &disk))
      .map([&] { return DiskPointer(disk); });
}

Result<std::string> parse_hexadecimal(const char* name, const std::string& text) {
  if (text.empty() || text.size() % 2 != 0 || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is \"{}\"; expected two hexadecimal digits for each byte", name, text);
  }
  return absl::HexStringToBytes(text);
}

struct HeldLock {
  DiskPointer disk;
  fencevol_lock_id id = 0;
};

// The timeout covers the open and the lock together.
Result<HeldLock> acquire_lock(const DiskLocation& location, const LockOptions& options) {
  const bool is_try = options.is_try || options.timeout == 0ns;
  const auto start_time = std::chrono::steady_clock::now();
  const auto get_timeout_ms = [&]() -> int64_t {
    if (!options.timeout) {
      return FENCEVOL_WAIT_FOREVER;
    }
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    return std::max<int64_t>((*options.timeout - elapsed) / 1ms, 1);
  };
  Result<DiskPointer> disk = open_disk(location, is_try ? try_timeout / 1ms : get_timeout_ms());
  if (!disk) {
    return forward_error(disk);
  }
  HeldLock lock{std::move(*disk)};
  const uint64_t length = options.length.value_or(nbd::unbounded_lock_end - options.offset);
  std::future<Status> status = std::async(is_try ? std::launch::async : std::launch::deferred, [&] {
    return convert_status(
        fencevol_lock(lock.disk.get(), options.offset, length,
                      options.is_shared ? FENCEVOL_LOCK_SHARED : FENCEVOL_LOCK_EXCLUSIVE,
                      is_try ? FENCEVOL_NO_WAIT : get_timeout_ms(), &lock.id));
  });
  // The library's try-lock has no timeout, and only the end of the process cancels it.
  if (status.wait_for(try_timeout) == std::future_status::timeout) {
    print_note(fmt::format("cannot lock {}: the lock master does not answer", location.disk_name));
    std::_Exit(lock_conflict_exit_status);
  }
  return status.get().map([&] { return std::move(lock); });
}

}  // namespace

Result<std::string> find_host_socket(const ClusterConfig& cluster, const std::string& host_name) {
  if (!host_name.empty()) {
    return find_node(cluster, NodeRole::host, host_name).map(&NodeConfig::nbd_socket);
  }
  for (const NodeConfig& host : cluster.hosts) {
    if (access(host.nbd_socket.c_str(), F_OK) == 0) {
      return host.nbd_socket;
    }
  }
  return make_error(ErrorCode::not_found, "no host has an NBD socket on this machine");
}

Result<int> run_under_lock(const DiskLocation& disk, const LockOptions& options) {
  SupervisedCommand command;
  const Result<HeldLock> lock =
      command.prepare().and_then([&] { return acquire_lock(disk, options); });
  if (!lock) {
    if (lock.error().code != ErrorCode::busy) {
      return forward_error(lock);
    }
    print_note(fmt::format("cannot lock {}: {}", disk.disk_name, lock.error().message));
    return lock_conflict_exit_status;
  }
  if (const Status status = export_lock_token(disk, lock->disk.get(), lock->id); !status) {
    print_note(fmt::format("{}; the command was not started", status.error().message));
    return lock_lost_exit_status;
  }
  const Result<std::optional<int>> exit_status =
      command.run_command(options.command, fencevol_get_loss_descriptor(lock->disk.get()));
  if (!exit_status) {
    return forward_error(exit_status);
  }
  // The unlock succeeds only if the lock was held throughout and the writes are committed.
  if (const Status status = convert_status(fencevol_unlock(lock->disk.get(), lock->id)); !status) {
    print_note(fmt::format(
        "{}; {}", status.error().message,
        *exit_status ? "the command's unflushed writes may be lost" : "the command was killed"));
    return lock_lost_exit_status;
  }
  return exit_status->value();
}

Result<int> compare_and_write(const DiskLocation& disk, uint64_t offset,
                              const std::string& expected, const std::string& replacement) {
  const Result<std::string> expected_bytes = parse_hexadecimal("EXPECTED", expected);
  const Result<std::string> new_bytes = parse_hexadecimal("REPLACEMENT", replacement);
  if (!expected_bytes || !new_bytes) {
    return forward_error(expected_bytes ? new_bytes : expected_bytes);
  }
  if (expected_bytes->size() != new_bytes->size()) {
    return make_error(ErrorCode::invalid_argument, "EXPECTED has {} bytes, but REPLACEMENT has {}",
                      expected_bytes->size(), new_bytes->size());
  }
  bool is_written = false;
  return open_disk(disk)
      .and_then([&](const DiskPointer& handle) {
        return convert_atomic_status(
            fencevol_compare_and_write(handle.get(), offset, expected_bytes->data(),
                                       new_bytes->data(), new_bytes->size(), &is_written));
      })
      .map([&] {
        set_outcome_field("is_written", is_written);
        if (!is_written) {
          print_note(fmt::format("the bytes at offset {} differ from EXPECTED", offset));
        }
        return is_written ? EXIT_SUCCESS : mismatch_exit_status;
      });
}

Result<int> assign_bit(const DiskLocation& disk, uint64_t bit_index, bool value) {
  bool old_value = false;
  return open_disk(disk)
      .and_then([&](const DiskPointer& handle) {
        const auto assign = value ? fencevol_set_bit : fencevol_clear_bit;
        return convert_atomic_status(assign(handle.get(), bit_index, &old_value));
      })
      .map([&] {
        set_outcome_field("old_value", old_value ? 1 : 0);
        fmt::print("{:d}\n", old_value);
        return EXIT_SUCCESS;
      });
}

}  // namespace fencevol
