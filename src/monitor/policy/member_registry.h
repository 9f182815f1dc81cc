// What one monitor has heard from hosts and targets.
#pragma once

#include <map>
#include <vector>

#include "cluster/heartbeat.h"

namespace fencevol {

// A monitor that has not run for longer was paused, and has observed nothing in that time.
constexpr Duration monitor_pause_threshold = 300ms;

struct Presence {
  Duration silence{};            // Time without a heartbeat while the monitor was listening.
  bool is_disconnected = false;  // The process closed its connection and has opened no other.
};

struct TargetPresence {
  Incarnation incarnation{};
  Presence presence;
  // The monitor has seen the process exit, or has listened for as long as a report is recent
  // without hearing it. Short runs between repeated pauses add up.
  bool is_absent = false;
};

// One monitor's part of the evidence, which it sends to the others.
struct Observation {
  std::map<Incarnation, Presence> absent_hosts;  // Active hosts that have missed a heartbeat.
  std::vector<TargetPresence> targets;           // Indexed by TargetId.
  // The `fencing` hosts of its durable view whose last grant by this monitor is over (I2).
  std::vector<HostIdentity> expired_leases;
  uint64_t view_version = 0;  // Of its durable view.
  Floors floors;
  std::vector<ViewId> leased_view_ids;  // Indexed by TargetId; see LeaseGrantor.
};

struct MemberRecord {
  Heartbeat heartbeat;           // The newest, direct or relayed.
  TimePoint report_time;         // When `heartbeat` arrived.
  TimePoint direct_time;         // When the last direct heartbeat arrived.
  TimePoint contact_start_time;  // The end of the last gap of lease_timeout between reports.
  Duration direct_run_time{};    // The monitor's run time at `direct_time`.
  uint32_t connection_count = 0;
  bool is_disconnected = false;
  bool is_unanswered = false;  // The last direct heartbeat reported this monitor as silent.
};

class MemberRegistry {
 public:
  static constexpr size_t max_record_count = 4 * size_t{max_host_count};

  MemberRegistry(const Settings& settings, size_t target_count, TimePoint now);

  // Call before any query, and at least every 100 ms. After a longer gap the monitor itself was
  // paused, and silence is counted anew.
  void advance_time(TimePoint now);

  // Returns false if the registry is full. A target's heartbeat displaces any other process of that
  // target.
  bool record_heartbeat(const Heartbeat& heartbeat, bool is_direct, TimePoint now);
  // Both require a record of `incarnation`.
  void add_connection(Incarnation incarnation);
  void remove_connection(Incarnation incarnation, bool is_closed_by_member);
  // Forgets processes that are long gone and that `view` does not name.
  void remove_old_records(const View& view, TimePoint now);

  const std::map<Incarnation, MemberRecord>& get_records() const { return records_; }
  const MemberRecord* find_record(Incarnation incarnation) const;
  // Returns the running, or the last, process of `target`; zero if none has been heard.
  Incarnation get_incarnation(TargetId target) const;
  // Returns the last heartbeat of a process other than `incarnation` that is running as `target`.
  const TargetHeartbeat* find_other_process(TargetId target, Incarnation incarnation,
                                            TimePoint now) const;
  bool is_recent(const MemberRecord& record, TimePoint now) const;
  // Returns the addresses of the hosts and targets in `view` or `cluster` that send this
  // monitor no heartbeats.
  std::vector<std::string> list_unobserved_addresses(const View& view, const ClusterConfig& cluster,
                                                     TimePoint now) const;
  // Fills in the presence of hosts and targets only.
  Observation make_observation(const View& view, TimePoint now) const;

 private:
  Presence get_presence(Incarnation incarnation, TimePoint now) const;
  bool is_absent(Incarnation incarnation) const;

  const Duration heartbeat_interval_;
  const Duration lease_timeout_;
  const Duration displacement_timeout_;
  std::map<Incarnation, MemberRecord> records_;
  std::vector<Incarnation> target_incarnations_;
  TimePoint last_run_time_;
  TimePoint listening_since_;
  Duration run_time_{};       // Time since the start, without the pauses.
  Duration absence_start_{};  // The run time from which is_absent() counts.
};

}  // namespace fencevol
