// The bounds that protect a host, and its other clients, from one NBD client.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace fencevol::nbd {

// For metadata that the targets cannot read at the moment.
inline constexpr Duration metadata_retry_interval = 200ms;

struct Limits {
  size_t max_connections = 8192;
  size_t max_connections_per_process = 4096;
  size_t max_requests_per_connection = 512;
  size_t max_locks_per_connection = 256;  // Held or waiting.

  // Request buffers and unsent replies. A connection is bounded by `connection_memory`, and all
  // connections together by `host_memory`. Beyond that each may use `guaranteed_memory` until
  // `reserve_memory` is taken too, and then one operation of one block.
  size_t guaranteed_memory = 32 * kibibyte;
  size_t connection_memory = 4 * mebibyte;
  size_t host_memory = 16 * mebibyte;
  size_t reserve_memory = 2 * mebibyte;
  // This much of other processes' memory does not count, so one of them cannot slow the rest.
  size_t isolation_memory = 16 * mebibyte;
  // No read starts while this much output is unsent. More would only lengthen the queue, and its
  // buffers would cost page faults (journal/nbd-memory.md).
  size_t output_backlog = mebibyte;

  // How long a client may take to read one option's reply and send its next option.
  Duration handshake_timeout = 30s;
  // How long, in all, a closing connection waits for the client to send or to read.
  Duration close_timeout = 2s;
  // How long a modifying request may make no progress while the release of a lock waits for it.
  Duration submission_timeout = 2s;

  // The server derives these two from the node's settings. A lock's holder is told a time that is
  // `promise_margin` before the end of the lease, which leaves it that long to stop its work.
  Duration promise_interval{};
  Duration promise_margin{};
};

}  // namespace fencevol::nbd
