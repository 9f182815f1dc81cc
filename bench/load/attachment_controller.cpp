#include "bench/load/attachment_controller.h"

#include <boost/asio/post.hpp>

#include <future>

#include "client/attachment_client.h"

namespace fencevol::bench {
namespace {

using client::AttachmentClient;

Status detach_host_disks(const AttachmentClient& host, const std::string& name_prefix) {
  const Result<std::vector<TokenStatus>> tokens = host.list_tokens();
  if (!tokens) {
    return forward_error(tokens);
  }
  const auto is_selected = [&](const AttachmentStatus& attachment) {
    return attachment.disk_name.starts_with(name_prefix);
  };
  for (const TokenStatus& token : *tokens) {
    if (!token.attachments.empty() && std::ranges::all_of(token.attachments, is_selected)) {
      if (Status status = host.detach_disks(format_client_token(token.token)); !status) {
        return status;
      }
    }
  }
  return {};
}

}  // namespace

template <class Command, class Done>
void AttachmentController::run_command(EventLoop& loop, const std::string& socket_path,
                                       Command command, Done done) {
  boost::asio::post(threads_, [&loop, host = AttachmentClient(socket_path),
                               command = std::move(command), done = std::move(done)]() mutable {
    loop.post([result = command(host), done = std::move(done)]() mutable { done(result); });
  });
}

void AttachmentController::attach_disk(EventLoop& loop, const std::string& socket_path,
                                       const std::string& disk_name,
                                       std::optional<ClientToken> source,
                                       Callback<Result<ClientToken>> done) {
  const AttachRequest request{.disk_names = {disk_name},
                              .mode = source ? AttachMode::from_token : AttachMode::start,
                              .predecessor = source.value_or(ClientToken{})};
  run_command(
      loop, socket_path,
      [request](const AttachmentClient& host) { return host.attach_disks(request); },
      std::move(done));
}

void AttachmentController::hand_over_disk(EventLoop& loop, const std::string& socket_path,
                                          ClientToken token, Callback<Status> done) {
  run_command(
      loop, socket_path,
      [token](const AttachmentClient& host) {
        return host.hand_over_disks(format_client_token(token));
      },
      std::move(done));
}

void AttachmentController::detach_disk(EventLoop& loop, const std::string& socket_path,
                                       ClientToken token, Callback<Status> done) {
  run_command(
      loop, socket_path,
      [token](const AttachmentClient& host) {
        return host.detach_disks(format_client_token(token));
      },
      std::move(done));
}

void AttachmentController::stop_threads() {
  threads_.stop();
  threads_.join();
}

Status detach_disks(const std::vector<std::string>& socket_paths, const std::string& name_prefix,
                    Duration timeout) {
  std::vector<std::future<Status>> results;
  results.reserve(socket_paths.size());
  for (const std::string& socket_path : socket_paths) {
    results.push_back(std::async(std::launch::async, detach_host_disks,
                                 AttachmentClient(socket_path, timeout), name_prefix));
  }
  for (std::future<Status>& result : results) {
    if (Status status = result.get(); !status) {
      return status;
    }
  }
  return {};
}

}  // namespace fencevol::bench
