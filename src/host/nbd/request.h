// The validation of NBD requests.
#pragma once

#include "base/error.h"
#include "host/nbd/meta_contexts.h"
#include "protocol/nbd_wire.h"

namespace fencevol::nbd {

struct NegotiatedFeatures {
  uint64_t disk_size = 0;
  bool has_structured_replies = false;
  MetaContexts contexts;
  bool has_application_commands = false;
  bool is_read_only = false;
  bool is_write_through = false;  // Every modification is treated as if it had FUA.
};

Status validate_flags(const RequestHeader& header, uint16_t valid_flags);
// Fails with `excess_code` if the range extends beyond the disk.
Status validate_range(uint64_t offset, uint64_t length, uint64_t disk_size,
                      ErrorCode excess_code = ErrorCode::invalid_argument);

// The error's code selects the error value of the reply.
Status validate_request(const RequestHeader& header, const NegotiatedFeatures& features);

}  // namespace fencevol::nbd
