// The heartbeat thread of a host or target: renews its lease and receives views.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "cluster/heartbeat.h"
#include "cluster/loop_watchdog.h"
#include "cluster/monitor_locator.h"
#include "cluster/multiplexing/multiplexer.h"
#include "cluster/overload.h"
#include "cluster/renewable_lease.h"
#include "cluster/saturation_detector.h"
#include "protocol/connection.h"
#include "runtime/loop/recent_maximum.h"
#include "runtime/net/spare_streams.h"

namespace fencevol {

// Thread-safe. Destroyed only after stop(), or after the loops of the process have stopped.
class HeartbeatClient {
 public:
  struct Content {
    std::variant<HostHeartbeat, TargetHeartbeat> member;
    std::shared_ptr<RenewableLease> lease;  // Null while a host has no epoch.
  };

  HeartbeatClient(const NodeContext& context, Content content,
                  const HostMemberOptions& options = {});

  // Closes the connections, and calls `done` on `served_loop`, after every other callback for it.
  // Requires that it is the only served loop.
  void stop(EventLoop& served_loop, Callback<> done);
  ReportedPairs get_reported_pairs();

  Incarnation get_incarnation() const { return incarnation_; }
  // Whether the last answer of a connected monitor was that a cold start has not ended.
  bool is_view_unconfirmed() const { return unconfirmed_monitors_ != 0; }
  // Covers every floor that was saved before the process started. Requires a published view.
  const Floors& get_initial_floors() const { return initial_floors_; }

  // The delay is the wait of this process for a processor, or for its saturated link.
  OverloadEvidence get_overload() const { return {overload_delay_, is_saturated_}; }

  // Sends no heartbeats while `loop` is stuck. Calls `on_view`, unless it is null, on `loop` with
  // the current view and with newer ones, except for those that `is_usable` rejects.
  void serve_loop(EventLoop& loop, Callback<ViewPointer> on_view,
                  Function<bool(const View&)> is_usable = nullptr);

  // Calls `done`, on any thread and under a mutex, once a monitor has acknowledged a heartbeat.
  void wait_for_acceptance(Callback<> done);
  // The same for the next heartbeat that a monitor rejects.
  void wait_for_rejection(Callback<> done);

  // Sends a heartbeat soon. Unlike that of edit_content(), it does not make the leader act.
  void request_heartbeat();

  // Calls `edit` under a mutex. If it returns true, a heartbeat is sent at once.
  template <class Editor>
  void edit_content(Editor edit) {
    const std::scoped_lock lock(mutex_);
    if (edit(content_) && !is_stopped_ && !std::exchange(is_urgent_, true)) {
      context_.loop.post([this] { send_heartbeats(); });
    }
  }

 private:
  struct ServedLoop {
    EventLoop& loop;
    Callback<ViewPointer> on_view;
    Function<bool(const View&)> is_usable;
    LoopWatchdog watchdog{loop};
    bool is_view_posted = false;            // Guarded by mutex_, like the next.
    std::optional<ViewId> adopted_view_id;  // The oldest view that `on_view` may be using.
  };

  struct MonitorLink {
    std::unique_ptr<Connection<MonitorMessage, MemberMessage>> connection;
    std::unique_ptr<SpareStreams> spare_streams;  // To `address`, while the connection is silent.
    Multiplexer* multiplexer = nullptr;           // If it is set, it makes the spare attempts.
    std::unique_ptr<IdleStream> address_probe;    // See probe_other_address().
    std::string probed_address;
    std::string address;
    size_t connection_count = 0;
    // Timeouts count ticks, so that a pause of this process does not expire them.
    uint32_t silent_tick_count = 0;
    uint32_t unacknowledged_tick_count = 0;  // In which TCP has had unacknowledged output.
    uint32_t answering_tick_count = 0;
    uint32_t reconnect_tick_count = 0;  // Until the next connection.
    // The connections since the monitor last answered steadily, and the timeout of the last one.
    uint32_t retry_count = 0;
    Duration overload_timeout{};
    bool is_answering = true;
    bool has_accepted = false;  // A heartbeat on the present connection.
    bool is_current = false;    // As of the last acknowledgement (I16).
    // Since the monitor last answered as a current one that has this member's view.
    uint32_t outdated_tick_count = 0;
    Duration heartbeat_interval = Duration::max();  // Of the last acknowledgement.
    ViewId offered_view_id;
    std::string logged_error;
    LatencyHistory round_trips;
  };

  void run_tick();
  bool probe_served_loops(Duration tick_delay);
  void update_overload(Duration thread_delay, TimePoint now);
  void maintain_link(MonitorId monitor);
  void check_connection(MonitorId monitor);
  void probe_other_address(MonitorId monitor);
  std::string select_address(MonitorId monitor, bool has_majority);
  void connect_monitor(MonitorId monitor, const std::string& address);
  void attach_multiplexer(MonitorId monitor);
  void attach_stream(MonitorId monitor, std::unique_ptr<Stream> stream);
  void close_link(MonitorId monitor, const Error& error);
  void handle_stream_close(MonitorId monitor, const Error& error);
  // Follows the monitors of view_. `previous` may be null.
  void update_links(const View* previous);
  void send_heartbeats();
  void handle_message(MonitorId monitor, MonitorMessage& message);
  void handle_acknowledgement(MonitorId monitor, const HeartbeatAcknowledgement& acknowledgement);
  Status handle_view_update(ViewUpdate update);
  void post_view(ServedLoop& served);  // Requires mutex_.
  ViewId get_adopted_view_id() const;  // Requires mutex_.
  void publish_view_if_fresh();        // Requires mutex_.
  // The shortest of this node's setting and the monitors', which differ during a rolling change.
  Duration get_tick_interval() const;
  Duration compute_majority_round_trip(TimePoint now) const;
  uint32_t count_ticks(Duration duration) const;
  Duration get_link_timeout() const { return context_.node.settings.lease_timeout * 4 / 5; }
  Duration compute_silence_timeout(const MonitorLink& link, Duration timeout) const;

  const NodeContext context_;  // Of the heartbeat thread.
  const Incarnation incarnation_;
  const bool is_host_;
  MultiplexerTable* const multiplexers_;            // Null in a target.
  std::atomic<uint32_t> unconfirmed_monitors_ = 0;  // A bit for each MonitorId.
  std::atomic<Duration> overload_delay_{};
  std::atomic<bool> is_saturated_ = false;

  std::mutex mutex_;
  Content content_;
  bool is_urgent_ = false;
  bool is_heartbeat_requested_ = false;
  bool is_stopped_ = false;
  bool is_accepted_ = false;
  Callback<> on_acceptance_;
  Callback<> on_rejection_;
  ReportedPairs reported_pairs_;
  std::list<ServedLoop> served_loops_;
  ViewPointer view_;  // Written by the heartbeat thread only, which reads it without the mutex.
  bool is_view_fresh_ = false;
  Floors initial_floors_;  // Constant once is_view_fresh_.

  // Of the heartbeat thread.
  std::unique_ptr<MonitorLocator> locator_;
  std::vector<MonitorLink> links_;
  MonitorAnswers<uint64_t> accepted_versions_;  // Until is_view_fresh_.
  MonitorAnswers<Duration> pair_count_times_;   // Of the last heartbeat that got a pair count.
  std::unique_ptr<Timer> timer_;
  uint64_t sequence_ = 0;
  std::optional<TimePoint> last_tick_time_;
  RecentMaximum scheduling_delays_{delay_period};
  LatencyHistory thread_delays_;  // The longest of each tick.
  SaturationDetector saturation_{context_.node.settings.target_timeout};
  bool is_stuck_ = false;
};

}  // namespace fencevol
