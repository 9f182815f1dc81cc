// A client process that the controller drives. Like QEMU, it reconnects and repeats its unanswered
// requests, until one fails. An error or a disconnection without a cause fails the run.
#pragma once

#include "simulation/random_operator/operator_context.h"

namespace fencevol {

class NbdSession {
 public:
  NbdSession(OperatorContext& context, ImagePointer image, size_t host);
  NbdSession(const NbdSession&) = delete;
  NbdSession& operator=(const NbdSession&) = delete;
  ~NbdSession();

  // Each of these returns whether it has succeeded.
  Task<bool> attach_disk(AttachMode mode, ClientToken predecessor = {});
  Task<bool> connect_to_host();
  // Disconnects and ends the process first.
  Task<bool> detach_disk(DetachReason reason);

  // Returns nothing if this request or an earlier one has failed.
  Task<std::optional<Bytes>> run_request(nbd::RequestHeader header, Bytes payload = {});
  // The process leaves its connection to a child, and exits. The child does not reconnect.
  void exit_opener();

  // The single-writer policy fails a plain reader once another client has changed what it has read.
  void allow_takeover() { may_be_superseded_ = true; }

  size_t get_host() const { return host_; }
  ClientToken get_token() const { return token_; }
  uint64_t get_size() const { return size_; }
  bool has_failed() const { return has_failed_; }

 private:
  bool is_alive() const { return process_ != nullptr && process_->is_alive(); }
  Task<NbdReply> send_request(nbd::RequestHeader header, Bytes payload);
  void end_process();
  void check_cause(const std::string& event);

  OperatorContext& context_;
  const ImagePointer image_;
  const size_t host_;
  const Duration start_time_;
  SimulatedProcess* process_ = nullptr;
  NbdClient* client_ = nullptr;
  ClientToken token_{};
  uint64_t size_ = 0;
  bool is_connecting_ = false;
  bool has_opener_exited_ = false;
  bool may_be_superseded_ = false;
  bool has_failed_ = false;
};

// Ends the tokens of `host` that have `disk_name` attached, or all if it is empty.
Task<> detach_tokens(OperatorContext& context, size_t host, std::string disk_name);

}  // namespace fencevol
