// The encoding of the replies of the transmission phase.
#pragma once

#include <span>

#include "host/disk/disk_manager.h"
#include "host/nbd/client_socket.h"
#include "host/nbd/request.h"

namespace fencevol::nbd {

// The answer to every request of a connection whose epoch has ended (I6).
tl::unexpected<Error> make_stale_error();

void send_success_reply(ClientSocket& socket, uint64_t cookie, std::span<const ByteView> data = {});
void send_error_reply(ClientSocket& socket, uint64_t cookie, const Error& error,
                      const NegotiatedFeatures& features);
void send_data_chunk(ClientSocket& socket, uint64_t cookie, uint64_t offset,
                     std::span<const ByteView> data, bool is_last);
// Merges adjacent runs of one status. If `is_single` is set, sends only the first of the results.
void send_status_chunk(ClientSocket& socket, uint64_t cookie, const MetaContexts& contexts,
                       size_t context_index, std::span<const AllocationRun> runs, bool is_single,
                       bool is_last);

// The two chunks of protocol/application_wire.h.
void send_result_chunk(ClientSocket& socket, uint64_t cookie, uint64_t value);
void send_promise_chunk(ClientSocket& socket, uint64_t promise);

}  // namespace fencevol::nbd
