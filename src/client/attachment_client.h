// A host's attachment commands (docs/reference/attachments.md). Each call blocks and uses its own
// connection, so threads may share a client.
#pragma once

#include "base/time.h"
#include "protocol/attachment_wire.h"

namespace fencevol::client {

class AttachmentClient {
 public:
  // Outlasts the fencing of a host, with the default settings.
  static constexpr Duration default_timeout = std::chrono::seconds(120);

  explicit AttachmentClient(std::string socket_path, Duration timeout = default_timeout)
      : socket_path_(std::move(socket_path)), timeout_(timeout) {}

  // Attaches all of the disks or none.
  Result<ClientToken> attach_disks(const AttachRequest& request) const;
  // In these four, `client` is a token or an alias. After a timeout, the first two continue in the
  // host.
  Status hand_over_disks(const std::string& client) const;
  Status detach_disks(const std::string& client, const std::vector<std::string>& disk_names = {},
                      DetachReason reason = DetachReason::ended) const;
  Status disconnect_disk(const std::string& client, const std::string& disk_name) const;
  Result<std::vector<TokenStatus>> list_tokens(const std::string& client = "") const;

 private:
  AttachmentReply send_request(const AttachmentRequest& request) const;

  std::string socket_path_;
  Duration timeout_;
};

}  // namespace fencevol::client
