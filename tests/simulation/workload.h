// Random clients. They are mostly idle, and issue bursts of requests around each fault.
#pragma once

#include <list>
#include <set>

#include "simulation/cluster.h"

namespace fencevol {

inline constexpr Duration admin_timeout = 15s;

// The blocks that clients use: `span` blocks around each of the disk's inner extent boundaries.
struct DiskPlan {
  size_t disk = 0;
  uint64_t extent_count = 0;
  uint64_t span = 0;
  uint64_t max_request_block_count = 0;
  double flush_probability = 0;
  double zero_probability = 0;
  double write_probability = 0;
  uint64_t max_initial_read_count = 0;   // A client starts with up to this many reads.
  uint64_t immediate_request_count = 0;  // A client sends this many without think time.
  double whole_read_probability = 0;     // For each connection.
};

struct SlotPlan {
  DiskPlan disk;
  std::optional<size_t> preferred_host;
  Duration max_client_lifetime{};
};

class Workload {
 public:
  // With `fills_store`, one disk is written in large requests until space runs out.
  Workload(SimulatedCluster& cluster, bool fills_store)
      : cluster_(cluster), fills_store_(fills_store) {}

  // Creates the disks and starts their clients.
  Task<Status> start_clients();
  // The next `request_count` requests are issued without think time.
  void start_burst(uint64_t request_count);
  // Waits for a random think time, or until a burst.
  Task<> wait_for_turn(EventLoop& loop);
  // Fails if some client still waits for an answer at the timeout.
  Task<Status> stop_clients(Duration timeout);
  bool is_stopping() const { return is_stopping_; }

  // The disks of start_clients() come first in the history, and are never shrunk or deleted.
  size_t get_permanent_disk_count() const { return permanent_disk_count_; }
  // Returns nothing unless the creation was acknowledged.
  Task<std::optional<DiskPlan>> create_disk(uint64_t max_extent_count, uint64_t max_span,
                                            DiskPolicy policy = DiskPolicy::shared,
                                            std::optional<size_t> disk_with_same_name = {});
  // Starts, for each disk that may exist, `client_count` clients that only read.
  void start_readers(size_t client_count, Duration max_client_lifetime);
  // The clients of `host` send only reads and flushes, and no further client or command starts
  // there.
  void set_read_only_host(std::optional<size_t> host) { read_only_host_ = host; }
  size_t draw_host();
  // Starts clients that trim extents of the existing disks, and a large temporary disk that uses up
  // the hosts' reservations and then takes those extents.
  void start_extent_reuse();
  // Starts one client, and returns when it ends, fails, or stalls for too long.
  Task<> supervise_client(SlotPlan plan);

  std::optional<size_t> vm_host;  // Of the AttachmentWorkload's current instance.

 private:
  struct ClientState {
    DiskPlan plan;
    Duration stop_time{};
    SimulatedProcess* process = nullptr;
    std::multiset<Duration> request_start_times;  // Of the outstanding requests and opens.
    uint64_t initial_read_count = 0;              // That remain.
    uint64_t immediate_request_count = 0;         // That remain.
    bool has_failed = false;                      // The client got an error, so it may be stale.
  };

  Task<Status> start_slots(size_t slot_count, uint64_t max_extent_count, uint64_t max_span,
                           Duration max_client_lifetime);
  // Several VMs use one single-writer disk, as after a double start or during a migration.
  Task<Status> start_competing_slots();
  Task<> enable_single_writer(size_t disk);
  Task<Status> start_bulk_slot(uint64_t extent_count, uint64_t max_request_block_count);
  // A slot is a VM: it replaces its client when that ends, fails, or stalls for too long.
  Task<> run_slot(SlotPlan plan);
  // Returns the plan of each disk that has had a client and may still exist.
  std::map<size_t, DiskPlan> list_disk_plans() const;
  std::optional<size_t> choose_host(std::optional<size_t> preferred_host);

  Task<> run_client(Client& client, ClientState& state);
  Task<Status> run_requests(Client& client, ClientState& state);
  Task<Status> read_whole_disk(Client& client, ClientState& state);
  Task<Outcome> track_request(ClientState& state, Task<Outcome> request);
  Task<Outcome> make_random_request(Client& client, ClientState& state);
  CellRange choose_cells(const DiskPlan& plan);
  bool should_stop(const ClientState& state) const;

  SimulatedCluster& cluster_;
  const bool fills_store_;
  bool is_stopping_ = false;
  std::optional<size_t> read_only_host_;
  size_t permanent_disk_count_ = 0;
  uint64_t burst_request_count_ = 0;
  std::list<std::weak_ptr<Timer>> think_timers_;
  std::deque<ClientState> clients_;
  TaskScope tasks_;
};

}  // namespace fencevol
