// TLS 1.3 with the cluster key as an external pre-shared key, an X25519 key exchange for forward
// secrecy, and AES-128-GCM. No certificates are involved.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "runtime/net/byte_queue.h"
#include "runtime/net/stream.h"

namespace fencevol {

// The two functions that handle a key file exclude the process's memory from core dumps.

// Writes a new random key, readable by its owner only. Fails if `path` exists.
Status generate_key_file(const std::string& path);

// Thread-safe.
class TlsContext {
 public:
  // Refuses a key file that is accessible to other users than its owner and group. The file has
  // one key, or two during a rotation. A client uses the first, and a server accepts both.
  static Result<std::unique_ptr<TlsContext>> load(const std::string& key_file);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  size_t get_key_count() const { return keys_.size(); }

 private:
  friend class TlsSession;

  struct Key {
    std::array<uint8_t, 32> secret{};
    std::string identity_suffix;
  };

  TlsContext() = default;

  std::vector<Key> keys_;
  SSL_CTX* context_ = nullptr;
};

enum class TlsRole : uint8_t { client, server };

// One end of a connection. It performs no I/O: what it sends is appended to `wire_output`.
class TlsSession {
 public:
  // RFC 8446 allows 2^24.5 records for each AES-GCM key.
  static constexpr uint64_t default_records_per_key = 1 << 23;

  // The handshake succeeds only if the server has the client's key, and the client's one endpoint
  // is among the server's `endpoints`. All nodes share the key, so without the endpoint a
  // connection could be redirected to any node, or back to the one that opened it.
  TlsSession(const TlsContext& context, TlsRole role, std::span<const Endpoint> endpoints,
             ByteQueue& wire_output, uint64_t records_per_key = default_records_per_key);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  bool is_established() const { return is_established_; }

  // Consumes all of `wire_input`: advances the handshake, then appends to `plaintext`. A client
  // starts the handshake with empty input.
  Status decrypt(ByteView wire_input, ByteQueue& plaintext);
  Status encrypt(ByteView plaintext);

 private:
  friend class TlsContext;
  struct Callbacks;

  Status advance_handshake();

  const TlsContext& context_;
  const std::vector<std::string> identities_;  // Of the pre-shared key, one for each endpoint.
  std::string offered_identity_;               // By a client.
  const uint64_t records_per_key_;
  ByteQueue& wire_output_;
  ByteView wire_input_;
  SSL* session_;
  uint64_t record_count_ = 0;
  bool is_established_ = false;
};

}  // namespace fencevol
