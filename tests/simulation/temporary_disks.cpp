#include "simulation/temporary_disks.h"

#include "base/counters.h"
#include "protocol/geometry.h"

namespace fencevol {
namespace {

constexpr int max_attempt_count = 3;

class TemporaryDisk {
 public:
  TemporaryDisk(SimulatedCluster& cluster, Workload& workload, const DiskPlan& plan)
      : cluster_(cluster), random_(cluster.get_random()), workload_(workload), plan_(plan) {
    plan_.immediate_request_count = 4 * plan.extent_count;
    plan_.whole_read_probability = 0.5;
  }

  // Returns whether the disk is deleted, and no command for its name can still take effect.
  Task<bool> run_until_deletion() {
    co_await run_client();
    while (!workload_.is_stopping() && random_.draw_chance(0.5)) {
      if (co_await run_command(Command::shrink)) {
        increment_counter<"workload.disk_shrunk">();
      }
      if (random_.draw_chance(0.3)) {
        co_await run_client();
      }
      co_await run_command(Command::regrowth);
      co_await run_client();
    }
    if (!co_await run_command(Command::deletion)) {
      co_return false;
    }
    increment_counter<"workload.disk_deleted">();
    co_return !has_indefinite_command_;
  }

 private:
  enum class Command : uint8_t { shrink, regrowth, deletion };

  // Some clients run concurrently with the next command.
  Task<> run_client() {
    if (workload_.is_stopping()) {
      co_return;
    }
    Task<> client = workload_.supervise_client(
        {.disk = plan_, .max_client_lifetime = random_.draw_one_of<Duration>({100ms, 2s})});
    if (random_.draw_chance(0.2)) {
      concurrent_clients_.spawn(std::move(client));
    } else {
      co_await client;
    }
  }

  // Returns a size among the cells that the clients use, aligned to a cell, a block or an extent.
  CellIndex choose_cell_count() {
    const uint64_t boundary = random_.draw_between(1, plan_.extent_count - 1) * blocks_per_extent;
    const CellRange cells = CellRange::make_blocks(boundary - plan_.span / 2, plan_.span);
    const CellIndex cell = random_.draw_between(cells.begin, cells.end - 1);
    return random_.draw_one_of(
        {cell, cell, cell - cell % cells_per_block, boundary * cells_per_block});
  }

  Task<Status> send_command(Command command) {
    const size_t host = workload_.draw_host();
    if (command == Command::shrink) {
      return cluster_.shrink_disk(host, plan_.disk, choose_cell_count(), admin_timeout);
    }
    return command == Command::regrowth ? cluster_.regrow_disk(host, plan_.disk, admin_timeout)
                                        : cluster_.delete_disk(host, plan_.disk, admin_timeout);
  }

  // Commands take part in the bursts, so that faults interrupt them.
  Task<bool> run_command(Command command) {
    for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
      co_await workload_.wait_for_turn(cluster_.get_controller_loop());
      const Status status = co_await send_command(command);
      if (status) {
        co_return true;
      }
      if (status.error().code == ErrorCode::busy) {
        increment_counter<"workload.disk_command_refused">();
      } else {
        increment_counter<"workload.disk_command_interrupted">();
        has_indefinite_command_ = true;
      }
    }
    co_return false;
  }

  SimulatedCluster& cluster_;
  Random& random_;
  Workload& workload_;
  DiskPlan plan_;
  bool has_indefinite_command_ = false;
  TaskScope concurrent_clients_;
};

}  // namespace

Task<> run_temporary_disks(SimulatedCluster& cluster, Workload& workload) {
  std::optional<size_t> disk_with_same_name;
  while (!workload.is_stopping()) {
    const std::optional<DiskPlan> plan = co_await workload.create_disk(
        4, 8, DiskPolicy::shared, std::exchange(disk_with_same_name, {}));
    if (!plan) {
      co_await cluster.sleep(cluster.get_random().draw_duration(1ms, 1s));
      continue;
    }
    TemporaryDisk disk(cluster, workload, *plan);
    const bool is_name_free = co_await disk.run_until_deletion();
    if (is_name_free && cluster.get_random().draw_chance(0.4)) {
      increment_counter<"workload.disk_name_reused">();
      disk_with_same_name = plan->disk;
    }
  }
}

Task<> run_large_temporary_disk(SimulatedCluster& cluster, Workload& workload) {
  co_await workload.wait_for_turn(cluster.get_controller_loop());
  if (std::optional<DiskPlan> plan = co_await workload.create_disk(20, 2)) {
    plan->write_probability = 0.9;
    TemporaryDisk disk(cluster, workload, *plan);
    co_await disk.run_until_deletion();
  }
}

}  // namespace fencevol
