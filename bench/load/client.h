// One virtual machine: one disk, used through one host at a time.
#pragma once

#include <deque>

#include "bench/load/access_pattern.h"
#include "bench/load/failure_log.h"
#include "bench/load/flush_groups.h"
#include "bench/load/verified_connection.h"
#include "protocol/export_name.h"

namespace fencevol::bench {

class AttachmentController;

// What the clients of one thread have in common.
struct ClientContext {
  EventLoop& loop;
  const Workload& workload;
  const std::vector<std::string>& socket_paths;  // By host index.
  uint32_t local_host_count;                     // The other hosts are on other machines.
  FailureLog& failures;
  AttachmentController* attachments;  // Null if every client uses a plain export name.
  Random random;
  Statistics statistics;
  bool is_load_running = false;
  TimePoint load_start_time;
  bool has_host_loss_begun = false;
  std::optional<uint32_t> interrupted_host_index;  // Its clients have a latency class of their own.
  bool should_reconnect = false;                   // Otherwise a disconnect is an I/O error.
  bool are_migrations_suspended = false;
  size_t queued_count = 0;  // Operations that wait to be sent, over all clients.
};

struct ClientOptions {
  std::string disk_name;
  uint64_t min_disk_size = 0;
  uint32_t host_index = 0;
  bool is_shared = false;
  bool is_attached = false;
  bool is_busy = false;
};

// Used from the thread of its context. After a failure, no `done` callback is called.
class Client final : private VerifiedConnection::Handler {
 public:
  // `pattern` is null for a disk that only runs batches.
  Client(ClientContext& context, ClientOptions options, DiskModel& model, AccessPattern* pattern);

  uint32_t get_host_index() const { return host_index_; }
  const ClientOptions& get_options() const { return options_; }
  bool is_running() const { return state_ == State::running && running_detach_count_ == 0; }
  bool has_lost_host() const { return state_ == State::host_lost; }
  // These three describe the time since end_fault().
  bool has_reconnected() const { return has_reconnected_ && connection_->is_open(); }
  bool was_restarted() const { return was_restarted_; }
  bool has_lost_write() const { return has_lost_write_; }
  bool can_migrate() const {
    return state_ == State::running && !is_host_loss_expected_ && !batch_;
  }

  void open_disk(Callback<> done);
  // Disconnects and detaches the disk. Requires is_idle().
  void shut_down(Callback<> done);
  // Follows shut_down(). Arrivals are skipped until the disk is open on `host_index`.
  void boot_on(uint32_t host_index);

  // Adds one read or write of the client's access pattern to the measured load.
  void schedule_access(Command command, TimePoint scheduled_time);
  void schedule_first_write(TimePoint scheduled_time);
  void start_closed_loop();

  // Runs `operations` in order, `depth` at a time, outside the measured load.
  void run_batch(std::vector<Operation> operations, uint32_t depth, Callback<> done);

  // Moves to `host_index` in the order of a QEMU live migration. The measured pause ends when the
  // destination has answered a read of `hottest_block`.
  void migrate_to(uint32_t host_index, const SectorRange& hottest_block, LatencyClass pause_class);

  // Pins the client to its host. Once the context has_host_loss_begun, an I/O error or a
  // disconnect there is no failure.
  void expect_host_loss();
  // Discards all unfinished operations, opens the disk on `host_index`, and reads whatever the
  // loss of the previous host may have changed. Arrivals until `done` are skipped.
  void restart_on(uint32_t host_index, Callback<> done);

  // From now on, the requests count in their own latency classes again.
  void end_fault() { has_reconnected_ = was_restarted_ = has_lost_write_ = false; }

  bool is_idle() const;
  std::optional<TimePoint> find_oldest_send_time() const;
  void report_failure(std::string_view kind, std::string_view message, uint32_t host_index);

 private:
  enum class State : uint8_t {
    opening,
    running,
    opening_destination,  // The source still serves the load.
    draining,             // Nothing new is sent.
    flushing_source,
    handing_over,
    resuming,  // The destination serves the load; the first read there is unanswered.
    host_lost,
    recovering,
    failed,
  };

  struct Batch {
    std::vector<Operation> operations;
    size_t submitted_count = 0;
    size_t completed_count = 0;
    Callback<> done;
  };

  void on_open(VerifiedConnection& connection, uint64_t export_size) override;
  void on_reconnect() override;
  void on_complete(const Operation& operation, TimePoint send_time, bool is_cold) override;
  void on_failure(VerifiedConnection& connection, VerifiedConnection::FailureKind kind,
                  const std::string& message) override;

  // Replaces `connection`, and sets `token` if the disk is attached.
  void connect_to(uint32_t host_index, std::unique_ptr<VerifiedConnection>& connection,
                  ClientToken& token, Callback<> on_open);
  // Reports the failure of an attachment command, and returns whether the client continues.
  bool check_command(const Status& status, std::string_view command, uint32_t host_index);
  void detach_disk(ClientToken token, Callback<> done);
  void schedule_operation(Operation operation);
  void continue_closed_loop(TimePoint now);
  void submit_operation(const Operation& operation, TimePoint now);
  bool can_send() const;
  void send_or_block(const Operation& operation, TimePoint now);
  void send_queued_operations(TimePoint now);
  void complete_load_operation(const Operation& operation, TimePoint send_time, bool is_cold,
                               TimePoint now);
  void record_latency(LatencyClass latency_class, Duration latency);
  void submit_batch_operation(TimePoint now);
  void send_control(VerifiedConnection& connection, Command command, const SectorRange& range);
  void advance_migration(TimePoint now);
  void hand_over_disk();
  void resume_at_destination();

  ClientContext& context_;
  ClientOptions options_;
  DiskModel& model_;
  AccessPattern* pattern_;
  State state_ = State::opening;
  uint32_t host_index_;
  bool is_host_loss_expected_ = false;
  bool has_reconnected_ = false;
  bool was_restarted_ = false;
  bool has_lost_write_ = false;

  std::unique_ptr<VerifiedConnection> connection_;
  std::unique_ptr<VerifiedConnection> destination_;
  // The source of the last migration, which its own handler may not destroy.
  std::unique_ptr<VerifiedConnection> previous_connection_;
  ClientToken token_{};
  ClientToken destination_token_{};
  uint32_t running_detach_count_ = 0;
  Callback<> on_open_;

  std::deque<Operation> queue_;
  std::vector<Operation> blocked_writes_;  // Each overlaps a write in flight.
  FlushGroups flush_groups_;
  std::optional<Batch> batch_;

  SectorRange hottest_block_;
  LatencyClass pause_class_{};
  TimePoint pause_start_time_;
};

}  // namespace fencevol::bench
