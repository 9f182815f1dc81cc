// The fixed newstyle handshake of one connection. Options are handled one at a time, and the next
// is read only after the previous reply is sent.
#pragma once

#include <optional>
#include <string>

#include "host/nbd/attachment_service.h"
#include "host/nbd/client_socket.h"
#include "host/nbd/connection_control.h"
#include "host/nbd/disk_session.h"
#include "host/nbd/pair_router.h"
#include "host/nbd/request.h"

namespace fencevol::nbd {

class Handshake {
 public:
  // Sends the greeting.
  Handshake(EventLoop& loop, ConnectionControl& control, ClientSocket& socket, DiskSession& session,
            PairRouter& router, AttachmentService& attachments);

  // Handles the start of `data` and returns its length. An option whose pair has lost its epoch
  // waits for a later call.
  size_t consume_input(ByteView data);
  bool is_accepting_input() const;

  bool is_waiting_for_client() const {
    return (!option_ && !result_) || (option_ && socket_.has_queued_output());
  }
  // Call it when output has been sent, or the socket has closed.
  void resume_output() { output_sent_.notify_all(); }
  // Whether the pending option uses the DiskManager now. The handshake must then not be destroyed.
  bool is_running_option() const { return !tasks_.is_empty(); }
  // Whether the pending option searches or lists the pairs. The handshake may then be destroyed.
  bool is_waiting_for_pair() const { return !router_tasks_.is_empty() && !is_running_option(); }
  // For the end of the epoch. The pending option starts again when there is a DiskManager.
  void cancel_running_option() { tasks_.cancel_all(); }

  // Set once the session's disk is open and the client has been told so.
  const std::optional<NegotiatedFeatures>& get_result() const { return result_; }

 private:
  enum class State : uint8_t { client_flags, options, ended };

  struct Option {
    uint32_t type = 0;
    uint32_t length = 0;
    Bytes data;          // Empty if the option is too long to be kept.
    PairReference pair;  // Of the disk that the option names, once it is known.
    std::string disk_name;
    std::optional<ClientToken> token;                    // Of the attachment that the option names.
    std::optional<uint64_t> min_start_time;              // As in its AttachmentRoute.
    std::optional<std::pair<PairIndex, Error>> failure;  // See PairRouter::may_have_moved().
    bool has_awaited_settlement = false;
    LockTokenScope lock_token;
  };

  size_t consume_client_flags(ByteView data);
  size_t consume_skipped_data(ByteView data);
  size_t consume_option(ByteView data);
  void start_option();
  void start_disk_option();
  Result<std::string> get_export_name() const;
  Task<Result<PairReference>> route_export(std::string text);
  Task<> route_option();
  // Answers the option with `error`, unless it is to be routed again.
  void fail_disk_option(const Error& error);
  void send_export_error(const Error& error);
  void refuse_long_option();

  void enable_structured_replies();
  void enable_application_commands();
  bool is_meta_context_option() const;
  // Whether the pending option is valid, and its answer depends on the export's dirty bitmaps.
  bool needs_dirty_bitmaps() const;
  Task<> negotiate_dirty_bitmaps(DiskManager& disks);
  void negotiate_meta_contexts(const std::vector<std::string>& older_names);
  Task<> run_disk_option(DiskManager& disks);
  Task<> run_attachment_request();
  uint16_t get_export_flags(const DiskInfo& disk) const;
  Task<> list_exports();
  Task<> send_export_names(DiskList disks, std::span<const DiskList> sent_lists);
  Task<> describe_export(DiskManager& disks);
  Task<> open_export_by_name(DiskManager& disks);
  Task<Status> open_disk(DiskManager& disks);
  void enter_transmission(const std::string& export_name);

  void send_reply(uint32_t type, ByteView head = {}, ByteView tail = {});
  // By default the error's code selects the reply type.
  void send_error(const Error& error, std::optional<uint32_t> type = {});
  void end_with_error(const Error& error);

  EventLoop& loop_;
  ConnectionControl& control_;
  ClientSocket& socket_;
  DiskSession& session_;
  PairRouter& router_;
  AttachmentService& attachments_;
  Condition output_sent_;
  State state_ = State::client_flags;
  std::optional<Option> option_;
  size_t skipped_length_ = 0;  // The unread data of an option that is too long to be kept.
  bool omits_padding_ = false;
  bool has_structured_replies_ = false;
  bool has_application_commands_ = false;
  MetaContexts contexts_;
  std::string context_export_;  // The export that `contexts_` are set for.
  std::optional<NegotiatedFeatures> result_;
  TaskScope router_tasks_;  // They span epochs, and may be cancelled at any time.
  TaskScope tasks_;
};

}  // namespace fencevol::nbd
