// The decoding and validation of the commands in protocol/application_wire.h.
#pragma once

#include "host/disk/disk_manager.h"
#include "protocol/application_wire.h"

namespace fencevol::nbd {

struct LockCommand {
  RangeLock lock;
  bool wait = false;
};

struct UnlockCommand {
  uint64_t lock_cookie = 0;
};

struct TokenCommand {
  uint64_t lock_cookie = 0;
};

struct AtomicCommand {
  uint64_t offset = 0;
  AtomicOperation operation;
};

using ApplicationCommand = std::variant<LockCommand, UnlockCommand, TokenCommand, AtomicCommand>;

// Requires is_application_command(header.command).
Result<ApplicationCommand> parse_application_command(const RequestHeader& header, ByteView payload,
                                                     uint64_t disk_size);

}  // namespace fencevol::nbd
