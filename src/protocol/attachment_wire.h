// The private NBD option that manages attachments, which docs/reference/attachments.md describes.
// Header-only: the client library includes it as well.
#pragma once

#include <array>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "protocol/export_name.h"

namespace fencevol {

enum class AttachMode : uint8_t {
  start,
  force,
  after,
  from_token,
  // Release 0.3.0 has used 4 and 5 for `--from plain`.
  read_only = 6
};

// In these requests, `client` is a token of the host or its alias.
struct AttachRequest {
  std::vector<std::string> disk_names;
  AttachMode mode{};
  ClientToken predecessor{};  // For `after` and `from_token`. It makes `read_only` a restore.
  std::string client;         // If it is empty, the host creates a token.
  std::string alias;          // Of the new token; may be empty.
};

struct HandoverRequest {
  std::string client;
};

struct DetachRequest {
  std::string client;
  std::vector<std::string> disk_names;  // If it is empty, the token ends with all its attachments.
};

enum class DetachReason : uint8_t {
  ended,     // The successors become stale, and the token permits no restore.
  migrated,  // The successors get their handover.
  saved      // As `ended`, but `attach --after` accepts the token.
};

// A DetachRequest alone has DetachReason::ended.
struct DetachWithReasonRequest {
  DetachRequest detach;
  DetachReason reason{};
};

struct ListTokensRequest {
  std::string client;  // If it is empty, all tokens are listed.
};

// Closes the connection of an attachment, which stays. Answered once the client can reconnect.
struct DisconnectRequest {
  std::string client;
  std::string disk_name;
};

using AttachmentRequest =
    std::variant<AttachRequest, HandoverRequest, DetachRequest, ListTokensRequest,
                 DisconnectRequest, DetachWithReasonRequest>;

// The values are part of the client registry's format.
enum class AttachmentState : uint8_t { stale, owner, successor, read_only, shared };

constexpr std::string_view get_attachment_state_name(AttachmentState state) {
  constexpr auto names =
      std::to_array<std::string_view>({"stale", "owner", "successor", "read_only", "shared"});
  const auto index = static_cast<size_t>(state);
  return index < names.size() ? names[index] : "unknown";
}

struct AttachmentStatus {
  std::string disk_name;
  AttachmentState state{};
  bool is_connected = false;
  std::string stale_reason;
};

struct TokenStatus {
  ClientToken token{};
  std::string alias;
  std::vector<AttachmentStatus> attachments;  // Sorted by disk name.
};

// The request's token, unless it has ended, or the listed ones.
using AttachmentReply = Result<std::vector<TokenStatus>>;

namespace nbd {

// Its data is an AttachmentRequest, in the encoding of base/codec.h. The host answers with the
// consecutive parts of an AttachmentReply, each in a reply_attachments, and then reply_ack.
inline constexpr uint32_t option_attachments = 0x46560010;
inline constexpr uint32_t reply_attachments = 0x46560010;
inline constexpr uint32_t max_attachment_request_size = 16384;

}  // namespace nbd
}  // namespace fencevol
