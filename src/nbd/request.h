// The validation of NBD requests, and the encoding of their replies.
#pragma once

#include <span>

#include "disk/disk_manager.h"
#include "nbd/client_socket.h"
#include "nbd/wire.h"

namespace fencevol::nbd {

inline constexpr uint32_t allocation_context_id = 1;

struct NegotiatedFeatures {
  uint64_t disk_size = 0;
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  bool has_application_commands = false;
};

// The answer to every request of a connection whose epoch has ended (I6).
tl::unexpected<Error> make_stale_error();

// The error's code selects the error value of the reply.
Status validate_request(const RequestHeader& header, const NegotiatedFeatures& features);

void send_success_reply(ClientSocket& socket, uint64_t cookie, ByteView data = {});
void send_error_reply(ClientSocket& socket, uint64_t cookie, const Error& error,
                      const NegotiatedFeatures& features);
void send_data_chunk(ClientSocket& socket, uint64_t cookie, uint64_t offset, ByteView data,
                     bool is_last);
// Merges adjacent runs of one status. If `is_single` is set, sends only the first of the results.
void send_allocation_chunk(ClientSocket& socket, uint64_t cookie,
                           std::span<const AllocationRun> runs, bool is_single);

}  // namespace fencevol::nbd
