// Decides how much of a request its next operation covers, from the memory that is left.
#pragma once

#include "host/nbd/client_socket.h"

namespace fencevol::nbd {

// The memory charged for any operation: its state here and in the lower layers.
inline constexpr size_t operation_overhead = 512;

enum class OperationKind : uint8_t { transfer, zeroing, allocation_query, bitmap_query };

struct OperationPlan {
  uint32_t length = 0;
  size_t memory = 0;  // An estimate that includes the buffer and the reply.
};

// The longest read or write operation.
uint32_t get_operation_length_limit(const ClientSocket& socket);

// Returns an operation on a prefix of the range. With `is_minimal`, or if the host's memory is
// taken, it needs about 16 KiB. Once the reserve is taken too, it covers one block or one extent.
OperationPlan plan_operation(const ClientSocket& socket, OperationKind kind, uint64_t offset,
                             uint32_t length, bool is_minimal);

}  // namespace fencevol::nbd
