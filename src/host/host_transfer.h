// The protocol of the commands that import and export: a Connection on a host's transfer_channel.
//
// A connection opens one disk, and then has concurrent requests. The host closes the connection at
// a protocol violation, and when its epoch ends or it stops.
#pragma once

#include <variant>

#include "host/disk/disk_manager.h"

namespace fencevol {

inline constexpr uint32_t max_transfer_length = 1 * mebibyte;

// Each command names the alternative of TransferResult that answers it.

struct TransferOpen {
  using Response = DiskInfo;
  std::string name;
  bool is_writable = false;
};

struct TransferRead {
  using Response = Bytes;
  uint64_t offset = 0;
  uint32_t length = 0;
  std::optional<uint64_t> digest_key;  // Announces a TransferDigest of the same range.
};

// Returns the current compute_transfer_digest() of the range. It reads the range, unless that is
// known to be unchanged since a TransferRead that announced this request.
struct TransferDigest {
  using Response = uint64_t;
  uint64_t offset = 0;
  uint32_t length = 0;
  uint64_t key = 0;
};

// As DiskHandle::verify_stored_range().
struct TransferVerify {
  using Response = std::monostate;
  uint64_t offset = 0;
  uint32_t length = 0;
};

struct TransferWrite {
  using Response = std::monostate;
  uint64_t offset = 0;
  ByteView data;
};

// Frees the extents that the range covers.
struct TransferZero {
  using Response = std::monostate;
  uint64_t offset = 0;
  uint32_t length = 0;
};

struct TransferFlush {
  using Response = std::monostate;
};

// As DiskHandle::get_allocation(), up to the end of the disk.
struct TransferAllocation {
  using Response = std::vector<AllocationRun>;
  uint64_t offset = 0;
};

// As DiskHandle::get_changed_ranges(), up to the end of the disk.
struct TransferChanges {
  using Response = std::vector<AllocationRun>;
  std::string older_name;
  uint64_t offset = 0;
};

// As DiskManager::get_write_revision().
struct TransferWriteRevision {
  using Response = uint64_t;
};

// The last command. It is answered when the disk is flushed and closed.
struct TransferClose {
  using Response = std::monostate;
};

struct TransferRequest {
  uint64_t id = 0;
  std::variant<TransferOpen, TransferRead, TransferWrite, TransferFlush, TransferAllocation,
               TransferClose, TransferWriteRevision, TransferVerify, TransferZero, TransferChanges,
               TransferDigest>
      command;
};

using TransferResult =
    std::variant<std::monostate, DiskInfo, Bytes, std::vector<AllocationRun>, uint64_t>;

struct TransferReply {
  uint64_t id = 0;
  Result<TransferResult> result;
};

// `data` belongs at `offset`, a multiple of block_size. The sum over a disk depends neither on the
// size or the order of its pieces, nor on whether its holes are among them.
uint64_t compute_transfer_digest(uint64_t offset, ByteView data, uint64_t key);

}  // namespace fencevol
