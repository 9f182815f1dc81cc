// The tokens and aliases of a host, and the commands on them, which span all pairs.
#pragma once

#include <set>

#include "host/nbd/pair_router.h"
#include "runtime/emulator_scan.h"

namespace fencevol::nbd {

struct AttachmentRoute {
  AttachmentKey key;
  PairReference pair;
  std::optional<uint64_t> min_start_time;  // That of the SavedToken, if an alias has named it.
};

class AttachmentService {
 public:
  // Bounds both the tokens and the attachments of a host.
  static constexpr size_t capacity = 16384;

  AttachmentService(const NodeContext& context, PairRouter& router)
      : context_(context), router_(router), changes_(context.loop) {}

  // `handler` starts the close of each connection that has the attachment open.
  void set_disconnect_handler(Function<void(const AttachmentKey&)> handler) {
    disconnect_handler_ = std::move(handler);
  }
  // Reads the file in the runtime directory. If it is lost, every earlier token is unknown.
  Status load_tokens();
  // Leaves undecided moves to the next process, and writes the file again in case it was deleted.
  void shut_down();
  bool has_attachment(const AttachmentKey& key) const;
  // Requires that `name` has a client.
  Task<Result<AttachmentRoute>> route_export(ExportName name);
  // The requests of one token run one at a time, except beside the detach of other disks. An attach
  // undoes itself once `is_cancelled` returns true; any other request that has started runs to its
  // end.
  void start_request(AttachmentRequest request, std::function<bool()> is_cancelled,
                     Callback<AttachmentReply> done);

  // These three are in attachment_vms.cpp. A qemu-storage-daemon counts as a VM.
  // For a process that has opened a writable attachment. Fails while another VM of it still runs.
  Status admit_client(const AttachmentKey& key, const ProcessIdentity& process,
                      std::span<const std::string> arguments);
  // `process` has sent NBD_CMD_DISC, so it no longer relies on the disk's content.
  void record_disconnect(const AttachmentKey& key, const ProcessIdentity& process);
  // Call it after load_tokens(). Release 0.3.0 records no VM.
  void find_unrecorded_vms(EmulatorScanner scan_emulators);

  // Call it when a pair's epoch has ended. A token with several disks is then suspended until each
  // of them has resumed, or else all of them are stale.
  void suspend_tokens();
  // No request or open of a suspended token may start.
  bool is_suspended(ClientToken token) const { return suspended_tokens_.contains(token); }
  // `handler` is called when a token is no longer suspended.
  void set_resumption_handler(Callback<> handler) { resumption_handler_ = std::move(handler); }

  // The rest is in attachment_moves.cpp.
  // Whether the registry of `pair` should have a record of `key`.
  bool is_record_expected(const AttachmentKey& key, PairIndex pair) const;
  // No request of a locked token starts. Fails if it is locked, or a move of it is undecided.
  bool try_lock_token(ClientToken token);
  void unlock_token(ClientToken token);
  // Precedes the commit of a move. The attachment has no route until finish_move().
  void begin_move(const AttachmentKey& key, PairIndex destination);
  void finish_move(const AttachmentKey& key, bool has_moved);
  // Calls finish_move() once a search has found the disk, and removes the other pair's record.
  void decide_move(AttachmentKey key);

 private:
  using Predicate = std::function<bool()>;
  using Routes = std::vector<AttachmentRoute>;

  Task<AttachmentReply> run_request(AttachRequest request, Predicate is_cancelled);
  Task<AttachmentReply> run_request(HandoverRequest request, Predicate is_cancelled);
  Task<AttachmentReply> run_request(DetachRequest request, Predicate is_cancelled);
  Task<AttachmentReply> run_request(DetachWithReasonRequest request, Predicate is_cancelled);
  Task<AttachmentReply> run_request(ListTokensRequest request, Predicate is_cancelled);
  Task<AttachmentReply> run_request(DisconnectRequest request, Predicate is_cancelled);
  // Runs `task` once no other request uses the token or `disk_names`, unless that one has ended the
  // token. No names stand for all. With `locks_token` false, only those disks are locked meanwhile.
  Task<AttachmentReply> run_locked(ClientToken token, Task<Status> task, Predicate is_cancelled,
                                   std::vector<std::string> disk_names = {},
                                   bool locks_token = true);
  bool is_locked(ClientToken token, const std::vector<std::string>& disk_names) const;
  Task<Status> wait_for_unlock(ClientToken token, std::vector<std::string> disk_names);
  Task<Status> run_until_cancelled(Task<Status> task, Predicate is_cancelled);

  Task<Status> attach_disks(ClientToken token, AttachRequest request, Predicate is_cancelled);
  // Returns whether a search finds another pair for one of the disks.
  Task<bool> has_moved_disk(Routes routes, Predicate is_cancelled);
  Status validate_disk_names(ClientToken token, const std::vector<std::string>& disk_names) const;
  Task<Status> find_serving_pair(AttachmentRoute& route);
  Task<Status> hand_over_disks(ClientToken token, Predicate is_cancelled);
  Task<Status> detach_disks(ClientToken token, std::vector<std::string> disk_names,
                            DetachReason reason);
  Task<Status> detach_disk(AttachmentKey key, DetachReason reason, bool saves_tokens);
  Task<Status> disconnect_disk(AttachmentKey key);
  // These two require that the attachment exists. The second also waits for an epoch of its pair,
  // unless it is stale.
  Task<Result<AttachmentRoute>> route_attachment(AttachmentKey key);
  Task<Status> wait_for_attachment(AttachmentRoute& route);

  std::optional<ProcessIdentity> find_running_process(
      std::span<const ProcessIdentity> processes) const;

  // In token_resumption.cpp.
  void suspend_token(ClientToken token);
  void update_suspended_tokens();
  // Returns false while an attachment has yet to resume. If one cannot, it makes the others stale.
  bool try_decide_resumption(ClientToken token);

  bool is_moving(const AttachmentKey& key) const;
  Task<> run_move_decision(AttachmentKey key);

  Result<ClientToken> find_token(const std::string& client) const;
  Result<ClientToken> create_token(const std::string& alias);
  TokenStatus get_token_status(ClientToken token) const;
  std::string get_path() const { return context_.node.runtime_directory + "/tokens"; }
  void save_tokens();

  const NodeContext context_;
  PairRouter& router_;
  Function<void(const AttachmentKey&)> disconnect_handler_;
  std::map<ClientToken, SavedToken> tokens_;
  std::set<ClientToken> locked_tokens_;
  std::set<AttachmentKey> locked_keys_;
  bool has_unreadable_file_ = false;
  std::set<ClientToken> unconfirmed_tokens_;  // Their first attach is running; they are not saved.
  std::set<ClientToken> suspended_tokens_;
  Callback<> resumption_handler_;
  const std::unique_ptr<Timer> resumption_timer_ =
      context_.loop.create_timer([this] { update_suspended_tokens(); });
  ChangeNotifier changes_;
  TaskScope tasks_;
  std::optional<TaskScope> move_tasks_{std::in_place};
};

}  // namespace fencevol::nbd
