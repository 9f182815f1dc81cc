// A monitor's connections from hosts and targets.
#pragma once

#include <map>
#include <memory>

#include "monitor/identity_conflicts.h"
#include "monitor/policy/member_registry.h"
#include "protocol/connection.h"

namespace fencevol {

// Returns the address that the monitor's file has for the target with `entry` and `index`. For a
// spare that the file lacks, it is the entry's.
const std::string& get_file_address(const ClusterConfig& cluster, const TargetEntry& entry,
                                    size_t index);

class HeartbeatServer {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    virtual const View& get_accepted_view() const = 0;
    virtual bool is_view_unconfirmed() const = 0;
    // `heartbeat` is valid, and recorded in the registry. The call must not wait for a disk.
    virtual HeartbeatAcknowledgement on_heartbeat(const Heartbeat& heartbeat) = 0;
    virtual void on_offered_view(View view) = 0;
    virtual void on_target_disconnect() = 0;
  };

  HeartbeatServer(const NodeContext& context, MonitorIdentity identity, MemberRegistry& registry,
                  IdentityConflicts& conflicts, Observer& observer)
      : context_(context),
        identity_(identity),
        registry_(registry),
        conflicts_(conflicts),
        observer_(observer) {}

  Status listen();
  void accept_stream(std::unique_ptr<Stream> stream);
  // Checks the parts that do not depend on the receiver, so it also serves relayed heartbeats.
  // Fails with ErrorCode::inconclusive for a spare whose logs may show that the view is old.
  Status validate_heartbeat(const Heartbeat& heartbeat);
  // Sends the committed `view` to the members that need it at once, and to all if there is time.
  void publish_view(ViewPointer view);
  const ViewPointer& get_published_view() const { return history_.get_view(); }
  void close_idle_sessions();

  // Accepts the heartbeats of this replaced target for a few seconds, as evidence for `force`.
  void readmit_target(std::string name);
  // See Evidence::unnamed_targets. Most of them are refused, and so are not in the registry.
  std::vector<const TargetHeartbeat*> list_unnamed_targets(const View& view) const;

 private:
  struct Session {
    std::unique_ptr<Connection<MemberMessage, MonitorMessage>> connection;
    TimePoint receive_time;
    Incarnation incarnation{};  // Zero until its first heartbeat.
    ViewId view_id;             // The member has this view, or it is on its way.
    bool is_target = false;
  };

  void handle_message(uint64_t session_id, MemberMessage& message);
  Status check_target_identity(const Heartbeat& heartbeat);
  void record_unnamed_target(const TargetHeartbeat& target, const std::string& expected_name);
  Status register_heartbeat(Session& session, const Heartbeat& heartbeat);
  void send_view_update(Session& session);
  void close_session(uint64_t session_id, bool is_closed_by_member);

  const NodeContext context_;
  const MonitorIdentity identity_;
  MemberRegistry& registry_;
  IdentityConflicts& conflicts_;
  Observer& observer_;
  ViewHistory history_;
  std::map<uint64_t, Session> sessions_;
  std::map<std::string, std::pair<TargetHeartbeat, TimePoint>> unnamed_targets_;
  std::string readmitted_name_;
  TimePoint readmission_end_time_;
  uint64_t next_session_id_ = 0;
  TimePoint next_broadcast_time_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace fencevol
