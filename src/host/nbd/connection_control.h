#pragma once

#include <memory>

#include "base/error.h"
#include "base/holder_marker.h"
#include "base/time.h"
#include "protocol/export_name.h"

namespace fencevol::nbd {

class PairServer;

// What the token of a lock opens.
struct LockTokenScope {
  const PairServer* pair = nullptr;  // Null if no lock has the token.
  bool is_read_only = false;         // The lock was taken through a read-only attachment.
};

// What the two protocol phases ask of their connection. No call destroys the caller.
class ConnectionControl {
 public:
  // Makes the connection call consume_input() again, from the event loop.
  virtual void schedule_progress() = 0;
  // As WorkScheduler::try_start_step(). After a failure, consume_input() is called again in a slice
  // of the client's process, and is_waiting_for_slice() until then.
  virtual bool try_start_step(TimePoint now) = 0;
  virtual bool is_waiting_for_slice() const = 0;
  // Stops reading. The connection closes once the started requests are answered.
  virtual void start_close() = 0;
  // Replaces the connection's DiskSession, which has no open disk, by one of `pair`.
  virtual void bind_pair(const std::shared_ptr<PairServer>& /*pair*/) {}
  // Ends the connection if only another process, such as a forked child, keeps its socket open.
  virtual void close_if_client_exited() {}
  // Discards the unread requests of a client that has received SIGKILL, and closes the connection.
  virtual void close_if_client_killed() {}
  // Fails if the client or an ancestor still relies on a lock that this host no longer has for it.
  virtual Status check_lost_locks(const std::string& /*disk_name*/) { return {}; }
  // Called before the client's request for a lock starts.
  virtual Status prepare_lock_request() = 0;
  // Called before the release of a lock starts. It then covers what the holder's other connections
  // and its descendants have sent.
  virtual void prepare_lock_release() = 0;
  // For a lock that the connection holds.
  virtual ClientToken create_lock_token() = 0;
  // Makes the connection end with the lock of `token`, instead of that of an earlier call.
  virtual LockTokenScope use_lock_token(std::optional<ClientToken> token) = 0;
  virtual void on_lock_token_revoked() = 0;
  // Fails if a write could follow the next grant of a lock that is lost, or is in another pair.
  virtual Status check_lock_protection() = 0;
  // As AttachmentService::is_suspended(), for the attachment that the connection has open.
  virtual bool is_token_suspended() const = 0;
  // As compute_marker_offset(), for the client.
  virtual uint64_t get_marker_offset() const { return 0; }
  virtual std::optional<MarkerDirectoryId> get_marker_directory() const { return std::nullopt; }
  // Unique among the connections of this host process.
  virtual uint64_t get_connection_id() const { return 0; }
  // Logs, at a limited rate, an error that was caused by the client or returned to it.
  virtual void log_client_error(const Error& error) = 0;

 protected:
  ~ConnectionControl() = default;
};

}  // namespace fencevol::nbd
