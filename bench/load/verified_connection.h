// A connection that takes its write data from a DiskModel and checks every reply against it.
#pragma once

#include <optional>

#include "bench/load/block_connection.h"
#include "bench/load/statistics.h"

namespace fencevol::bench {

struct Operation {
  enum class Origin : uint8_t {
    load,     // Measured.
    batch,    // Prefill, read-back and recovery.
    control,  // A step of a migration.
  };

  Command command{};
  Origin origin{};
  LatencyClass latency_class{};
  // The last write of a flush group. In a closed loop, the flush takes over its queue slot.
  bool triggers_flush = false;
  bool is_fua = false;  // Such a write belongs to no flush group.
  uint32_t flush_group = 0;
  SectorRange range;
  // Of a load flush: that of the write that triggered it.
  TimePoint scheduled_time;
};

std::vector<Operation> make_operations(Command command, const std::vector<SectorRange>& ranges);

class VerifiedConnection final : private BlockConnection::Handler {
 public:
  enum class FailureKind : uint8_t {
    wrong_answer,
    io_error,  // Includes the refusal of a stale client.
    disconnect,
  };

  // A handler may call close() or disconnect(), but must not destroy the connection.
  class Handler {
   public:
    virtual ~Handler() = default;

    virtual void on_open(VerifiedConnection& connection, uint64_t export_size) = 0;
    virtual void on_reconnect() = 0;
    virtual void on_complete(const Operation& operation, TimePoint send_time, bool is_cold) = 0;
    // The failed request, if there is one, stays unanswered.
    virtual void on_failure(VerifiedConnection& connection, FailureKind kind,
                            const std::string& message) = 0;
  };

  VerifiedConnection(EventLoop& loop, uint32_t host_index, std::string socket_path,
                     std::string disk_name, DiskModel& model, Handler& handler);

  uint32_t get_host_index() const { return host_index_; }
  bool is_open() const { return !handshake_start_time_; }
  uint32_t get_in_flight_count() const { return in_flight_count_; }
  uint64_t get_in_flight_bytes() const { return in_flight_sector_count_ * sector_size; }
  // Returns when the oldest unanswered request, or the unfinished handshake, began.
  std::optional<TimePoint> find_oldest_send_time() const;

  void send_operation(const Operation& operation, TimePoint now);

  // Follows a disconnect. Opens the export again after a delay, and resends the unanswered
  // requests, as QEMU does with `reconnect-delay`.
  void schedule_reconnect();

  // Requires that no request is in flight.
  void disconnect() { connection_->disconnect(); }
  // Closes the socket and returns the unanswered requests.
  std::vector<Access> close();

 private:
  struct Request {
    bool is_in_flight = false;
    Operation operation;
    TimePoint send_time;
    Access access;
  };

  void on_open(uint64_t export_size) override;
  void on_reply(BlockConnection::Slot slot, uint32_t error, ByteView data) override;
  void on_disconnect(const Error& error) override;

  void open_connection();
  // Returns the slot's request, and the payload that a write must fill.
  std::pair<Request&, MutableByteView> send_request(const Operation& operation);
  void resend_requests();
  Status complete_access(Access& access, ByteView data);

  EventLoop& loop_;
  uint32_t host_index_;
  std::string socket_path_;
  std::string disk_name_;
  DiskModel& model_;
  Handler& handler_;
  std::unique_ptr<BlockConnection> connection_;
  std::unique_ptr<Timer> reconnect_timer_;  // Null until the first disconnect.
  std::optional<TimePoint> handshake_start_time_;
  std::vector<Request> requests_;  // By slot.
  uint32_t in_flight_count_ = 0;
  uint64_t in_flight_sector_count_ = 0;
};

}  // namespace fencevol::bench
