// `attach` and `attachments`. The other attachment commands are single calls of the client.
#pragma once

#include "cli/output.h"
#include "client/attachment_client.h"

namespace fencevol {

// At most one of the last four is set, except that `after` combines with `is_read_only`.
struct AttachOptions {
  std::vector<std::string> disk_names;
  std::optional<std::string> client;
  std::optional<std::string> alias;
  std::optional<std::string> from;
  std::optional<std::string> after;
  bool is_forced = false;
  bool is_read_only = false;
};

// Prints the token.
Status attach_disks(const client::AttachmentClient& host, const AttachOptions& options);
Status print_attachments(const client::AttachmentClient& host, const std::string& client,
                         OutputFormat format);

}  // namespace fencevol
