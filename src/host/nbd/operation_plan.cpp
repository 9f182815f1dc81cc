#include "host/nbd/operation_plan.h"

#include "protocol/geometry.h"
#include "runtime/net/byte_queue.h"

namespace fencevol::nbd {
namespace {

// Multiples of block_size, so that a split never divides a block.
constexpr uint32_t max_operation_length = extent_size;
constexpr uint32_t low_memory_operation_length = 16 * kibibyte;

// Operations without a buffer have state, or a reply, for each extent that they cover.
constexpr size_t extent_overhead = 256;
// A zeroing and a bitmap query also have a task for each of up to this many extents.
constexpr uint64_t max_task_count = 64;
constexpr size_t zeroing_task_memory = 4 * kibibyte;
// It looks up every layer, and yields up to one run for each block.
constexpr size_t bitmap_task_memory = 16 * kibibyte;

uint32_t get_minimal_memory(const ClientSocket& socket) {
  return socket.exceeds_reserve_memory(low_memory_operation_length) ? block_size
                                                                    : low_memory_operation_length;
}

size_t estimate_memory(OperationKind kind, uint64_t extent_count) {
  const size_t task_memory = kind == OperationKind::zeroing        ? zeroing_task_memory
                             : kind == OperationKind::bitmap_query ? bitmap_task_memory
                                                                   : 0;
  return extent_count * extent_overhead + std::min(extent_count, max_task_count) * task_memory;
}

}  // namespace

uint32_t get_operation_length_limit(const ClientSocket& socket) {
  return socket.exceeds_host_memory(max_operation_length) ? get_minimal_memory(socket)
                                                          : max_operation_length;
}

OperationPlan plan_operation(const ClientSocket& socket, OperationKind kind, uint64_t offset,
                             uint32_t length, bool is_minimal) {
  if (kind == OperationKind::transfer) {
    const uint32_t limit =
        is_minimal ? get_minimal_memory(socket) : get_operation_length_limit(socket);
    if (length > limit) {
      length = std::min<uint64_t>(length, limit - offset % limit);
    }
    // However short the transfer is, it can pin a whole block in the cache.
    return {length, operation_overhead + BufferPool::get_capacity(std::max(length, block_size))};
  }
  uint64_t extent_count = divide_round_up(offset % extent_size + length, extent_size);
  size_t memory = estimate_memory(kind, extent_count);
  while (extent_count > 1 && memory > get_minimal_memory(socket) &&
         (is_minimal || socket.exceeds_host_memory(memory))) {
    extent_count /= 2;
    memory = estimate_memory(kind, extent_count);
  }
  length = std::min<uint64_t>(length, extent_count * extent_size - offset % extent_size);
  return {length, operation_overhead + memory};
}

}  // namespace fencevol::nbd
