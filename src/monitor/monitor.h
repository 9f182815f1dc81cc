// A monitor: connects consensus, its state file, the leases and the policy. It runs on one loop,
// and nothing on that loop waits for the disk.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <set>
#include <vector>

#include "monitor/address_announcer.h"
#include "monitor/consensus/consensus.h"
#include "monitor/heartbeat_server.h"
#include "monitor/lease_grantor.h"
#include "monitor/peer_links.h"
#include "monitor/policy/leadership.h"
#include "monitor/recovery/floor_server.h"
#include "monitor/recovery/member_views.h"
#include "monitor/recovery/state_file.h"

namespace fencevol {

// Which idle hosts are to join a pair: one for a rebuild of its name filter, or all for their
// records of moves (I22).
enum class HostDemand : uint8_t { none, one, all };

// What the monitors of one process share; see HeartbeatAcknowledgement.
struct MonitorProcessState {
  // From one accepted view of pair 0. `pair_count` is zero while that is not current.
  struct alignas(uint64_t) Counts {
    uint32_t pair_count;
    uint32_t monitor_count;
  };

  std::atomic<Counts> counts = Counts{};
  std::array<std::atomic<HostDemand>, max_pair_count> host_demands{};  // Indexed by PairIndex.
};

class Monitor final : private HeartbeatServer::Observer, private PeerLinks::Observer {
 public:
  // Writes the state of a new cluster (I3).
  static Task<Status> format(NodeContext context);
  // Loads the state and starts to listen. A later disk failure ends the process.
  static Task<Result<std::unique_ptr<Monitor>>> start(NodeContext context);

  // Every acknowledgement carries the current values of `state`, which outlives this object.
  void set_process_state(MonitorProcessState& state) { process_state_ = &state; }
  // `on_step` is called after the views may have changed, and before an accepted one is durable.
  void set_step_handler(Callback<> on_step) { on_step_ = std::move(on_step); }

  void accept_heartbeat_stream(std::unique_ptr<Stream> stream) {
    server_.accept_stream(std::move(stream));
  }

  MonitorId get_id() const { return identity_.monitor; }
  const Consensus& get_consensus() const { return consensus_; }
  const MemberRegistry& get_registry() const { return registry_; }
  // Describes the processes that this monitor or a peer refuses.
  std::set<std::string> list_conflicts(TimePoint now) const;
  // The committed view, or the accepted one while this process knows of no commit.
  const View& get_view() const;
  // Describes get_view(). Valid until control returns to the loop.
  Evidence collect_current_evidence(std::string_view readmitted_name = {});
  // Returns a target that has no recent report here, although not every reachable monitor finds it
  // absent. Heartbeats are relayed only to the leader, so a new leader can lack them.
  std::optional<TargetId> find_target_with_pending_report(const Evidence& evidence);
  // Empty unless `monitor` is connected.
  std::string_view get_observed_address(MonitorId monitor) const;
  // The monitors with which this one exchanges its state. During a recovery they include those that
  // only the file has, because the view on an old disk may lack them.
  uint32_t count_known_monitors() const;
  std::string get_name(MonitorId monitor) const {
    return get_monitor_name(&get_accepted_view(), context_.cluster, monitor);
  }
  // For how long this monitor has led with a quorum, and with the present number of monitors.
  Duration get_stable_duration() const { return context_.loop.get_time() - stable_since_; }
  // Unknown unless `monitor` is connected.
  const Release& get_release(MonitorId monitor) const;
  // What a monitor that is not current waits for.
  std::string describe_wait() const;

  // Holds until the epoch ends or this monitor stops leading.
  void request_fence(HostIdentity host);
  // Lets the targets at these addresses end the current cold start, which `config apply` awaits.
  void accept_target_addresses(std::vector<TargetEntry> targets);
  // They count like the addresses in this monitor's file, until its recovery has ended.
  void accept_monitor_addresses(std::vector<MonitorEntry> monitors);
  void record_spare_offer(SpareOffer offer);
  // See HeartbeatServer::readmit_target().
  void readmit_target(std::string name) { server_.readmit_target(std::move(name)); }
  // Requires Consensus::can_propose().
  void propose_decision(Decision decision);
  // Requires Consensus::can_propose(). The next leader commits the same view again.
  void start_election();
  void resign_leadership();
  // A waiting monitor has collected the views of the running members by this time.
  TimePoint get_view_collection_time() const { return member_views_.get_offer_deadline(); }
  Status force_recovery();

 private:
  struct PeerRecord {
    Observation observation;
    std::vector<std::string> conflicts;
    std::optional<ConsensusStatus> sent_status;  // Reset to have the state sent again.
    bool is_heard = false;                       // On the current connection.
    Release release;
  };

  struct RequestedTargets {
    Generation cold_start;
    std::vector<TargetEntry> entries;
  };

  Monitor(const NodeContext& context, MonitorIdentity identity, std::unique_ptr<StateFile> file,
          LoadedState loaded);

  const View& get_accepted_view() const override { return *consensus_.get_accepted_view(); }
  bool is_view_unconfirmed() const override { return consensus_.is_view_unconfirmed(); }
  HeartbeatAcknowledgement on_heartbeat(const Heartbeat& heartbeat) override;
  void on_offered_view(View view) override;
  void on_target_disconnect() override;
  void on_peer_message(MonitorId peer, PeerPayload& payload) override;
  void on_peer_disconnect(MonitorId peer) override;
  std::vector<std::string> list_peer_addresses(MonitorId peer) const override;
  bool is_peer_admitted(MonitorId peer, const std::string& address,
                        const ConsensusStatus& status) const override;

  Task<Status> reload_state();
  void run_tick();
  void schedule_step(bool is_policy_due);
  // Draws the consequences of every input since the last step.
  void run_step();
  void record_applied_file_addresses();
  // Returns the view with the address of a current monitor that runs elsewhere, if there is one.
  std::optional<Decision> find_address_correction(TimePoint now) const;
  void track_leadership();
  void publish_committed_view();
  void save_state(TimePoint now);
  void send_peer_states(TimePoint now);
  void resend_peer_states();
  void relay_heartbeat(const Heartbeat& heartbeat, TimePoint now);
  Observation make_observation(TimePoint now);

  const NodeContext context_;
  const MonitorIdentity identity_;
  const std::unique_ptr<StateFile> file_;
  std::string disk_description_;
  bool is_reloading_ = false;         // Nothing is written meanwhile.
  bool has_discarded_state_ = false;  // No reload may bring it back.
  Consensus consensus_;
  LeaseGrantor grantor_;
  MemberRegistry registry_;
  IdentityConflicts conflicts_;
  HeartbeatServer server_;
  PeerLinks links_;
  FloorServer floors_;
  std::vector<PeerRecord> peers_;  // Indexed by MonitorId.
  std::optional<Leadership> leadership_;
  MemberViews member_views_;
  RequestedTargets requested_targets_;
  std::vector<MonitorEntry> requested_monitors_;
  std::map<std::string, std::pair<SpareOffer, TimePoint>> spare_offers_;  // By name.
  // The targets whose address in the file a view has had. Any other address in the view is newer.
  std::set<size_t> applied_file_addresses_;
  // This process has had a current view, which has every move from before the file was read.
  bool has_had_confirmed_view_ = false;
  MonitorLocator locator_;
  AddressAnnouncer announcer_;
  MonitorProcessState* process_state_ = nullptr;
  Callback<> on_step_ = [] {};
  bool is_policy_due_ = false;
  uint64_t tick_count_ = 0;
  TimePoint stable_since_;
  const std::unique_ptr<Timer> tick_timer_;
  const std::unique_ptr<Timer> step_timer_;
  TaskScope tasks_;
};

}  // namespace fencevol
