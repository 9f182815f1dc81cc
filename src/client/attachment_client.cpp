#include "client/attachment_client.h"

#include "base/codec.h"
#include "client/failure.h"
#include "client/handshake.h"

namespace fencevol::client {
namespace {

tl::unexpected<Error> make_malformed_reply_error() {
  return tl::unexpected(Error{ErrorCode::protocol_violation, "the host's reply is malformed"});
}

Status discard_tokens(const AttachmentReply& reply) {
  return reply.map([](const std::vector<TokenStatus>&) {});
}

}  // namespace

Result<ClientToken> AttachmentClient::attach_disks(const AttachRequest& request) const {
  const AttachmentReply reply = send_request(request);
  // A host of release 0.3.0, which runs until its restart, has no restore points for readers.
  if (!reply && reply.error().code == ErrorCode::invalid_argument &&
      reply.error().message.starts_with("mode ") && request.mode == AttachMode::read_only &&
      request.predecessor != ClientToken{}) {
    return tl::unexpected(Error{
        reply.error().code,
        reply.error().message + "; a host of release 0.3.0 cannot check --read-only --after"});
  }
  if (!reply || reply->size() != 1) {
    return reply ? make_malformed_reply_error() : forward_error(reply);
  }
  return reply->front().token;
}

Status AttachmentClient::hand_over_disks(const std::string& client) const {
  return discard_tokens(send_request(HandoverRequest{client}));
}

Status AttachmentClient::detach_disks(const std::string& client,
                                      const std::vector<std::string>& disk_names,
                                      DetachReason reason) const {
  const DetachRequest request{client, disk_names};
  if (reason != DetachReason::ended) {
    const AttachmentReply reply = send_request(DetachWithReasonRequest{request, reason});
    // A host of release 0.3.0 cannot decode it. Its detach hands over, or else permits a restore.
    if (reply || reply.error().code != ErrorCode::protocol_violation) {
      return discard_tokens(reply);
    }
  }
  return discard_tokens(send_request(request));
}

Status AttachmentClient::disconnect_disk(const std::string& client,
                                         const std::string& disk_name) const {
  return discard_tokens(send_request(DisconnectRequest{client, disk_name}));
}

Result<std::vector<TokenStatus>> AttachmentClient::list_tokens(const std::string& client) const {
  return send_request(ListTokensRequest{client});
}

AttachmentReply AttachmentClient::send_request(const AttachmentRequest& request) const {
  const Bytes data = encode(request);
  if (data.size() > nbd::max_attachment_request_size) {
    return tl::unexpected(
        Error{ErrorCode::invalid_argument, "the request has " + std::to_string(data.size()) +
                                               " bytes, and the maximum is " +
                                               std::to_string(nbd::max_attachment_request_size) +
                                               "; name fewer disks in one command"});
  }
  try {
    const TimePoint start_time = read_clock();
    const TimePoint deadline = start_time + std::min(timeout_, no_deadline - start_time);
    Socket socket(socket_path_, deadline);
    std::optional<AttachmentReply> reply = decode<AttachmentReply>(
        run_command_option(socket, nbd::option_attachments, data, deadline));
    return reply ? std::move(*reply) : make_malformed_reply_error();
  } catch (const Failure& failure) {
    const bool is_timeout = failure.get_status() == FENCEVOL_ERROR_TIMEOUT;
    return tl::unexpected(
        Error{is_timeout ? ErrorCode::timeout : ErrorCode::connection_closed, failure.what()});
  }
}

}  // namespace fencevol::client
