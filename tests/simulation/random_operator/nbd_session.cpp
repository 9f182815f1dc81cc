#include "simulation/random_operator/nbd_session.h"

#include "base/counters.h"
#include "base/log.h"
#include "simulation/client_call.h"

namespace fencevol {
namespace {

constexpr Duration reconnect_interval = 50ms;
// A client that learns of its replies later cannot keep a lock busy.
constexpr Duration max_poll_interval = 3ms;

// Runs a command of its own process. Fails with ErrorCode::unavailable if the host does not answer.
Task<AttachmentReply> send_attachment_request(OperatorContext& context, size_t host,
                                              AttachmentRequest request) {
  SimulatedMachine& machine = context.cluster.get_node(Role::host, host).machine;
  NbdReply reply;
  if (machine.has_power()) {
    context.faults.start_operation(host);
    SimulatedProcess& process = machine.start_process("attachment-command");
    const auto send = [path = context.cluster.get_config().hosts[host].nbd_socket,
                       bytes = encode(request)](NbdClient& client, auto done) {
      client.send_attachment_request(path, bytes, std::move(done));
    };
    reply = co_await run_in_client_process(
        context.cluster, process, process.create_object<NbdClient>(process.get_main_loop(), [] {}),
        send);
    process.kill_process();
  }
  if (reply.outcome != Outcome::success) {
    co_return make_error(ErrorCode::unavailable, "host-{} has not answered", host);
  }
  co_return decode<AttachmentReply>(reply.data).value();
}

}  // namespace

NbdSession::NbdSession(OperatorContext& context, ImagePointer image, size_t host)
    : context_(context),
      image_(std::move(image)),
      host_(host),
      start_time_(context.cluster.get_time()) {
  SimulatedMachine& machine = context.cluster.get_node(Role::host, host).machine;
  if (machine.has_power()) {
    process_ = &machine.start_process("vm");
    client_ = &process_->create_object<NbdClient>(process_->get_main_loop(), [] {});
  }
}

NbdSession::~NbdSession() {
  end_process();
}

Task<bool> NbdSession::attach_disk(AttachMode mode, ClientToken predecessor) {
  const std::string description = fmt::format("attach {} on host-{}", image_->name, host_);
  const OperatorContext::Deadline deadline(context_, description);
  const AttachRequest request{{image_->name}, mode, predecessor};
  const AttachmentReply reply = co_await send_attachment_request(context_, host_, request);
  log_info("operator: {} with mode {}: {}", description, static_cast<int>(mode),
           reply ? "success" : reply.error().message);
  if (reply) {
    token_ = reply->at(0).token;
  } else if (reply.error().code == ErrorCode::not_found && mode == AttachMode::force) {
    context_.report_violation(*image_, "name", reply.error().message);
  }
  co_return reply.has_value();
}

Task<bool> NbdSession::connect_to_host() {
  const std::string description = fmt::format("open {} on host-{}", image_->name, host_);
  const OperatorContext::Deadline deadline(context_, description);
  const std::string name = token_ == ClientToken{}
                               ? image_->name
                               : format_export_name({format_client_token(token_), image_->name});
  const auto connect = [path = context_.cluster.get_config().hosts[host_].nbd_socket, name](
                           NbdClient& client, auto done) {
    client.close_socket();
    client.select_allocation_context();
    client.open_export(path, name, /*use_structured_replies=*/true, std::move(done));
  };
  context_.faults.start_operation(host_, image_->former_writer_host);
  is_connecting_ = true;
  Outcome outcome = Outcome::unanswered;
  while (outcome == Outcome::unanswered && is_alive() && !has_opener_exited_) {
    outcome =
        (co_await run_in_client_process(context_.cluster, *process_, *client_, connect)).outcome;
    co_await context_.cluster.sleep(outcome == Outcome::unanswered ? reconnect_interval : 0s);
  }
  is_connecting_ = false;
  log_info("operator: {}: {}", description, get_outcome_name(outcome));
  if (outcome == Outcome::success && is_alive()) {
    size_ = size_ == 0 ? client_->get_export_size() - context_.base_offset : size_;
    co_return true;
  }
  if (is_alive() && outcome == Outcome::not_found && token_ == ClientToken{}) {
    context_.report_violation(*image_, "name", client_->get_open_message());
  }
  check_cause(fmt::format("{} failed: {}", description,
                          is_alive() ? client_->get_open_message() : "no power"));
  has_failed_ = true;
  co_return false;
}

Task<bool> NbdSession::detach_disk(DetachReason reason) {
  const OperatorContext::Deadline deadline(
      context_, fmt::format("detach {} on host-{}", image_->name, host_));
  if (is_alive()) {
    co_await send_request({.command = nbd::command_disconnect}, {});
  }
  end_process();
  const DetachWithReasonRequest request{{format_client_token(token_)}, reason};
  co_return (co_await send_attachment_request(context_, host_, request)).has_value();
}

Task<std::optional<Bytes>> NbdSession::run_request(nbd::RequestHeader header, Bytes payload) {
  const std::string description =
      fmt::format("command {} at offset {} of {} on host-{}", header.command.value(),
                  header.offset.value(), image_->name, host_);
  const OperatorContext::Deadline deadline(context_, description);
  header.offset = header.offset + (header.length == 0 ? 0 : context_.base_offset);
  while (!has_failed_) {
    if (is_connecting_) {
      co_await context_.cluster.sleep(reconnect_interval);
    } else if (!is_alive() || !client_->is_open()) {
      increment_counter<"operator.reconnect">();
      co_await connect_to_host();
      check_cause("its connection ended before " + description);
    } else {
      ++image_->running_request_count;
      NbdReply reply = co_await send_request(header, payload);
      --image_->running_request_count;
      log_debug("operator: {}: {}", description, get_outcome_name(reply.outcome));
      if (reply.outcome == Outcome::success) {
        increment_counter<"operator.request_succeeded">();
        co_return std::move(reply.data);
      }
      if (reply.outcome != Outcome::unanswered) {
        increment_counter<"operator.request_failed">();
        check_cause(fmt::format("{} got {}", description, get_outcome_name(reply.outcome)));
        has_failed_ = true;
      }
    }
  }
  co_return std::nullopt;
}

void NbdSession::exit_opener() {
  if (is_alive()) {
    increment_counter<"operator.opener_exited">();
    has_opener_exited_ = true;
    process_->replace_by_child();
  }
}

Task<NbdReply> NbdSession::send_request(nbd::RequestHeader header, Bytes payload) {
  const auto send = [header, payload = std::move(payload)](NbdClient& client, auto done) {
    client.is_open() ? client.send_request(header, payload, std::move(done)) : done(NbdReply{});
  };
  return run_in_client_process(context_.cluster, *process_, *client_, send, Duration::max(),
                               max_poll_interval);
}

void NbdSession::end_process() {
  if (is_alive()) {
    process_->kill_process();
  }
}

void NbdSession::check_cause(const std::string& event) {
  if (!context_.is_host_disturbed(host_, start_time_) &&
      !(may_be_superseded_ && image_->last_write_time >= start_time_)) {
    context_.report_violation(*image_, "error", event);
  }
}

Task<> detach_tokens(OperatorContext& context, size_t host, std::string disk_name) {
  const OperatorContext::Deadline deadline(
      context, fmt::format("detach of '{}' on host-{}", disk_name, host));
  const auto has_disk = [&](const TokenStatus& token) {
    return disk_name.empty() ||
           std::ranges::count(token.attachments, disk_name, &AttachmentStatus::disk_name) != 0;
  };
  while (true) {
    AttachmentReply reply = co_await send_attachment_request(context, host, ListTokensRequest{});
    if (reply) {
      const auto token = std::ranges::find_if(*reply, has_disk);
      if (token == reply->end()) {
        co_return;
      }
      const DetachRequest request{format_client_token(token->token)};
      reply = co_await send_attachment_request(context, host, request);
    }
    co_await context.cluster.sleep(reply ? 0s : reconnect_interval);
  }
}

}  // namespace fencevol
