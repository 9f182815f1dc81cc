// Applications on every host that share one disk. They allocate bits, increment a counter by
// compare-and-write, and increment other counters by unflushed writes under range locks.
//
//   no bit allocated twice   a set returns 0 only for a bit without an owner
//   exactly once             the owner's clear returns 1; no bit or increment is unaccounted for
//   no lost update           a counter is never below a value that was acknowledged earlier
//   no two holders           no grant conflicts with a lock whose promise is still running
//   no starvation            after the faults, every application gets the lock that all contend for
#pragma once

#include <set>

#include "protocol/operations.h"
#include "simulation/application_client.h"
#include "simulation/workload.h"

namespace fencevol {

class ApplicationWorkload {
 public:
  // The applications are mostly idle, and take part in the bursts of `workload`.
  ApplicationWorkload(SimulatedCluster& cluster, Workload& workload)
      : cluster_(cluster), random_(cluster.get_random()), workload_(workload) {}

  Task<Status> start_applications();
  // Requires a healthy cluster. Checks for starvation, stops the applications, and reads back.
  Task<Status> stop_applications();

 private:
  static constexpr size_t bit_count = 48;
  static constexpr size_t locked_counter_count = 3;

  struct Bit {
    std::optional<size_t> owner;
    size_t pending_count = 0;  // Requests without an answer.
  };

  struct Counter {
    uint64_t acknowledged_value = 0;  // The highest.
    uint64_t sent_count = 0;          // Increments that may have taken effect.
    std::set<uint64_t> acknowledged_values;
  };

  struct HeldLock {
    size_t begin = 0;  // Indexes of counters.
    size_t end = 0;
    LockMode mode{};
  };

  // It outlives its processes, and keeps the bits that they allocated.
  struct Application {
    size_t index = 0;
    SimulatedProcess* process = nullptr;
    ApplicationClient* client = nullptr;  // Valid while the process is alive.
    std::optional<HeldLock> lock;
    uint64_t exclusive_grant_count = 0;
  };

  enum class Phase : uint8_t { faults, contention, stopping };

  Task<> supervise_application(Application& application);
  void start_process(Application& application, Task<> (ApplicationWorkload::*run)(Application&));
  Task<> run_application(Application& application);
  Task<> read_back(Application& application);

  // Each returns false if the client must end.
  Task<bool> change_bit(Application& application);
  Task<bool> increment_atomically(ApplicationClient& client);
  Task<bool> use_lock(Application& application);
  Task<bool> use_locked_counter(Application& application, uint64_t lock_cookie);

  Task<std::optional<uint64_t>> read_counter(ApplicationClient& client, size_t index);
  void record_increment(size_t index, uint64_t value);
  void check_holders(const Application& application);
  bool is_successful(const ApplicationReply& reply);
  void require(bool condition, const std::string& message);

  SimulatedCluster& cluster_;
  Random& random_;
  Workload& workload_;
  std::string disk_name_;
  Phase phase_ = Phase::faults;
  bool has_read_back_ = false;
  std::array<Bit, bit_count> bits_;
  std::array<Counter, locked_counter_count + 1> counters_;  // The last is updated atomically.
  std::deque<Application> applications_;
  TaskScope tasks_;
};

}  // namespace fencevol
