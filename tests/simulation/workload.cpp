#include "simulation/workload.h"

#include <algorithm>

#include "protocol/geometry.h"
#include "simulation/temporary_disks.h"

namespace fencevol {
namespace {

constexpr Duration max_think_time = 1500ms;
constexpr Duration supervision_interval = 100ms;
// A stale client reconnects this many times before it gives up.
constexpr int max_failed_connection_count = 3;

// Returns the part of `cells` within the client's disk or, if there is none, the disk's last cell.
CellRange clamp_cells(CellRange cells, const Client& client) {
  const CellIndex cell_count = client.get_cell_count();
  return {std::min(cells.begin, cell_count - 1), std::min(cells.end, cell_count)};
}

}  // namespace

Task<Status> Workload::start_clients() {
  Random& random = cluster_.get_random();
  const size_t host_count = cluster_.get_config().hosts.size();
  std::vector<Task<Status>> starts;
  for (size_t count = random.draw_between(1, host_count); count > 0; --count) {
    starts.push_back(start_slots(1, 5, 24, 1h));  // Private.
  }
  if (random.draw_chance(0.7)) {
    starts.push_back(start_slots(1, 4, 8, 2s));  // Migrating.
  }
  if (random.draw_chance(0.7)) {
    starts.push_back(start_slots(random.draw_between(2, 3), 4, 8, 20s));  // Shared.
  }
  if (random.draw_chance(0.6)) {
    starts.push_back(start_slots(host_count, 2, 2, 1h));  // Hot.
  }
  if (random.draw_chance(0.5)) {
    starts.push_back(start_competing_slots());
  }
  const uint64_t store_size = cluster_.get_config().targets[0].settings.target.store_size;
  if (fills_store_) {
    starts.push_back(start_bulk_slot(store_size / extent_size + 2, 32));
  } else if (store_size >= 32 * mebibyte && random.draw_chance(0.1)) {
    starts.push_back(start_bulk_slot(3, blocks_per_extent));
  }
  const Status status = co_await run_concurrently(std::move(starts));
  permanent_disk_count_ = cluster_.get_history().disks.size();
  for (size_t count = random.draw_one_of({0, 1, 1, 2}); count > 0; --count) {
    tasks_.spawn(run_temporary_disks(cluster_, *this));
  }
  co_return status;
}

void Workload::start_burst(uint64_t request_count) {
  burst_request_count_ = std::max(burst_request_count_, request_count);
  for (const std::weak_ptr<Timer>& entry : std::exchange(think_timers_, {})) {
    if (const std::shared_ptr<Timer> timer = entry.lock()) {
      timer->start(cluster_.get_random().draw_duration(1us, 500us));
    }
  }
}

Task<Status> Workload::stop_clients(Duration timeout) {
  is_stopping_ = true;
  start_burst(0);
  const Duration deadline = cluster_.get_time() + timeout;
  for (const ClientState& state : clients_) {
    while (state.process->is_alive()) {
      if (cluster_.get_time() > deadline) {
        co_return make_error(
            ErrorCode::timeout, "{} on {} waits for disk-{} since {}", state.process->get_name(),
            state.process->get_machine().get_name(), state.plan.disk,
            format_time(state.request_start_times.empty() ? never
                                                          : *state.request_start_times.begin()));
      }
      co_await cluster_.sleep(supervision_interval);
    }
  }
  while (!tasks_.is_empty()) {
    co_await cluster_.sleep(supervision_interval);
  }
  co_return Status{};
}

Task<std::optional<DiskPlan>> Workload::create_disk(uint64_t max_extent_count, uint64_t max_span,
                                                    DiskPolicy policy,
                                                    std::optional<size_t> disk_with_same_name) {
  Random& random = cluster_.get_random();
  DiskPlan plan{.extent_count = random.draw_between(2, max_extent_count),
                .span = random.draw_between(1, max_span),
                .max_request_block_count = random.draw_one_of<uint64_t>({1, 2, 4, 8}),
                .flush_probability = random.draw_one_of({0.01, 0.1, 0.25}),
                .zero_probability = random.draw_one_of({0.0, 0.03, 0.1}),
                .write_probability = random.draw_one_of({0.2, 0.5, 0.7})};
  plan.disk = co_await cluster_.create_disk(draw_host(), plan.extent_count * extent_size,
                                            admin_timeout, policy, disk_with_same_name);
  co_return cluster_.get_history().disks[plan.disk].is_created() ? std::optional(plan)
                                                                 : std::nullopt;
}

Task<Status> Workload::start_slots(size_t slot_count, uint64_t max_extent_count, uint64_t max_span,
                                   Duration max_client_lifetime) {
  const std::optional<DiskPlan> disk = co_await create_disk(max_extent_count, max_span);
  if (!disk) {
    co_return make_error(ErrorCode::unavailable, "disk creation failed in a healthy cluster");
  }
  const size_t host_count = cluster_.get_config().hosts.size();
  for (size_t slot = 0; slot < slot_count; ++slot) {
    const std::optional<size_t> host =
        max_client_lifetime < 1h ? std::nullopt : std::optional((disk->disk + slot) % host_count);
    tasks_.spawn(run_slot({*disk, host, max_client_lifetime}));
  }
  co_return Status{};
}

Task<Status> Workload::start_competing_slots() {
  Random& random = cluster_.get_random();
  const bool is_policy_delayed = random.draw_chance(0.3);
  const std::optional<DiskPlan> disk = co_await create_disk(
      3, 6, is_policy_delayed ? DiskPolicy::shared : DiskPolicy::single_writer);
  if (!disk) {
    co_return make_error(ErrorCode::unavailable, "disk creation failed in a healthy cluster");
  }
  for (size_t count = random.draw_between(2, 3); count > 0; --count) {
    // A slot that never writes is the destination of migrations that fail.
    DiskPlan plan = *disk;
    plan.max_initial_read_count = random.draw_one_of<uint64_t>({0, 4, 40});
    if (count == 1 && random.draw_chance(0.3)) {
      plan.write_probability = plan.zero_probability = 0;
    }
    tasks_.spawn(run_slot({.disk = plan, .max_client_lifetime = 10s}));
  }
  if (is_policy_delayed) {
    tasks_.spawn(enable_single_writer(disk->disk));
  }
  co_return Status{};
}

Task<> Workload::enable_single_writer(size_t disk) {
  Random& random = cluster_.get_random();
  for (bool is_enabled = false; !is_enabled && !is_stopping_;) {
    co_await cluster_.sleep(random.draw_duration(1ms, 5s));
    start_burst(50);
    const size_t host = random.draw_index(cluster_.get_config().hosts.size());
    is_enabled = (co_await cluster_.enable_single_writer(host, disk, admin_timeout)).has_value();
  }
}

Task<Status> Workload::start_bulk_slot(uint64_t extent_count, uint64_t max_request_block_count) {
  const size_t disk = co_await cluster_.create_disk(0, extent_count * extent_size, admin_timeout);
  if (!cluster_.get_history().disks[disk].is_created()) {
    co_return make_error(ErrorCode::unavailable, "disk creation failed in a healthy cluster");
  }
  tasks_.spawn(run_slot({.disk = {.disk = disk,
                                  .extent_count = extent_count,
                                  .span = blocks_per_extent,
                                  .max_request_block_count = max_request_block_count,
                                  .flush_probability = 0.1,
                                  .zero_probability = 0.03,
                                  .write_probability = 0.9},
                         .max_client_lifetime = 10s}));
  co_return Status{};
}

std::map<size_t, DiskPlan> Workload::list_disk_plans() const {
  std::map<size_t, DiskPlan> plans;
  for (const ClientState& state : clients_) {
    if (!cluster_.get_history().must_be_deleted(state.plan.disk)) {
      plans.try_emplace(state.plan.disk, state.plan);
    }
  }
  return plans;
}

void Workload::start_readers(size_t client_count, Duration max_client_lifetime) {
  for (auto& [disk, plan] : list_disk_plans()) {
    plan.write_probability = plan.zero_probability = 0;
    plan.whole_read_probability = 1;
    for (size_t count = client_count; count > 0; --count) {
      tasks_.spawn(supervise_client({.disk = plan, .max_client_lifetime = max_client_lifetime}));
    }
  }
}

void Workload::start_extent_reuse() {
  for (auto& [disk, plan] : list_disk_plans()) {
    if (cluster_.get_random().draw_chance(0.5)) {
      plan.zero_probability = 1;
      plan.immediate_request_count = 8;
      tasks_.spawn(supervise_client({.disk = plan, .max_client_lifetime = 1s}));
    }
  }
  tasks_.spawn(run_large_temporary_disk(cluster_, *this));
}

Task<> Workload::run_slot(SlotPlan plan) {
  while (!is_stopping_) {
    co_await supervise_client(plan);
  }
}

Task<> Workload::supervise_client(SlotPlan plan) {
  Random& random = cluster_.get_random();
  const std::optional<size_t> host = choose_host(plan.preferred_host);
  if (!host) {
    co_await cluster_.sleep(supervision_interval);
    co_return;
  }
  Client& client = cluster_.start_client(*host, plan.disk.disk);
  ClientState& state = clients_.emplace_back(ClientState{
      .plan = plan.disk,
      .stop_time = cluster_.get_time() +
                   random.draw_duration(plan.max_client_lifetime / 10, plan.max_client_lifetime),
      .process = &client.get_process(),
      .immediate_request_count = plan.disk.immediate_request_count});
  if (plan.disk.max_initial_read_count > 0) {
    state.initial_read_count = random.draw_between(0, plan.disk.max_initial_read_count);
    start_burst(2 * state.initial_read_count);
  }
  state.process->get_main_loop().post(
      [this, &client, &state] { client.get_tasks().spawn(run_client(client, state)); });
  const auto stall_timeout = random.draw_one_of<Duration>({300ms, 1s, 3s, 1h});
  while (state.process->is_alive() && !state.has_failed) {
    co_await cluster_.sleep(random.draw_duration(1ms, supervision_interval));
    if (!state.request_start_times.empty() &&
        cluster_.get_time() - *state.request_start_times.begin() > stall_timeout) {
      // The VM is restarted, and its predecessor is either killed (I7) or left running (S3).
      if (random.draw_chance(0.5)) {
        state.process->kill_process();
      }
      state.stop_time = std::min(state.stop_time, cluster_.get_time() + 8s);
      break;
    }
  }
}

size_t Workload::draw_host() {
  const size_t host_count = cluster_.get_config().hosts.size();
  const size_t host = cluster_.get_random().draw_index(host_count);
  return host == read_only_host_ ? (host + 1) % host_count : host;
}

std::optional<size_t> Workload::choose_host(std::optional<size_t> preferred_host) {
  Random& random = cluster_.get_random();
  const size_t host = preferred_host && random.draw_chance(0.6)
                          ? *preferred_host
                          : random.draw_index(cluster_.get_config().hosts.size());
  return cluster_.get_node(Role::host, host).machine.has_power() && host != read_only_host_
             ? std::optional(host)
             : std::nullopt;
}

Task<> Workload::run_client(Client& client, ClientState& state) {
  Random& random = cluster_.get_random();
  EventLoop& loop = state.process->get_main_loop();
  int failed_connection_count = 0;
  while (!should_stop(state) && failed_connection_count < max_failed_connection_count) {
    const Outcome outcome = co_await track_request(state, client.open_disk());
    bool has_failed = outcome == Outcome::failure || outcome == Outcome::not_found;
    if (outcome == Outcome::success) {
      std::vector<Task<Status>> workers;
      if (random.draw_chance(state.plan.whole_read_probability)) {
        workers.push_back(read_whole_disk(client, state));
      }
      for (size_t count = random.draw_between(1, 3); count > 0; --count) {
        workers.push_back(run_requests(client, state));
      }
      has_failed = !co_await run_concurrently(std::move(workers));
      if (should_stop(state) && random.draw_chance(0.7)) {
        co_await track_request(state, client.execute_request(OperationKind::flush));
      }
      client.close_socket();
    }
    state.has_failed = state.has_failed || has_failed;
    failed_connection_count += has_failed ? 1 : 0;
    if (!should_stop(state)) {
      co_await sleep_for(loop, random.draw_duration(1us, random.draw_one_of<Duration>({1ms, 1s})));
    }
  }
  state.process->kill_process();
}

Task<Status> Workload::run_requests(Client& client, ClientState& state) {
  Random& random = cluster_.get_random();
  Status status;
  while (client.is_connected() && (status || random.draw_chance(0.5))) {
    if (state.immediate_request_count > 0) {
      --state.immediate_request_count;
    } else {
      co_await wait_for_turn(state.process->get_main_loop());
    }
    if (should_stop(state)) {
      break;
    }
    if (random.draw_chance(0.004)) {
      client.close_socket();
    } else if (co_await track_request(state, make_random_request(client, state)) ==
               Outcome::failure) {
      status = make_error(ErrorCode::io_error, "the request failed");
      state.has_failed = true;
    }
  }
  co_return status;
}

Task<Status> Workload::read_whole_disk(Client& client, ClientState& state) {
  // The client's first writes allocate extents meanwhile.
  co_await sleep_for(state.process->get_main_loop(),
                     cluster_.get_random().draw_duration(1us, 20ms));
  if (co_await track_request(state, client.read_whole_disk()) == Outcome::failure) {
    co_return make_error(ErrorCode::io_error, "the request failed");
  }
  co_return Status{};
}

Task<Outcome> Workload::track_request(ClientState& state, Task<Outcome> request) {
  const auto entry = state.request_start_times.insert(cluster_.get_time());
  const Outcome outcome = co_await request;
  state.request_start_times.erase(entry);
  co_return outcome;
}

Task<Outcome> Workload::make_random_request(Client& client, ClientState& state) {
  Random& random = cluster_.get_random();
  const DiskPlan& plan = state.plan;
  if (state.initial_read_count > 0) {
    --state.initial_read_count;
    return client.execute_request(OperationKind::read, clamp_cells(choose_cells(plan), client));
  }
  if (random.draw_chance(plan.flush_probability)) {
    return client.execute_request(OperationKind::flush);
  }
  const bool is_fua = random.draw_chance(plan.flush_probability / 2);
  CellRange cells = clamp_cells(choose_cells(plan), client);
  if (client.get_host() == read_only_host_) {
    return client.execute_request(OperationKind::read, cells);
  }
  if (random.draw_chance(plan.zero_probability)) {
    if (random.draw_chance(0.3)) {
      const uint64_t extent = random.draw_index(plan.extent_count);
      cells = clamp_cells(CellRange::make_blocks(extent * blocks_per_extent, blocks_per_extent),
                          client);
    }
    return client.execute_request(random.draw_one_of({OperationKind::zero, OperationKind::trim}),
                                  cells, is_fua);
  }
  return random.draw_chance(plan.write_probability)
             ? client.execute_request(OperationKind::write, cells, is_fua)
             : client.execute_request(OperationKind::read, cells);
}

CellRange Workload::choose_cells(const DiskPlan& plan) {
  Random& random = cluster_.get_random();
  const uint64_t offset = random.draw_index(plan.span);
  const uint64_t boundary = random.draw_between(1, plan.extent_count - 1) * blocks_per_extent;
  CellRange cells = CellRange::make_blocks(
      boundary - plan.span / 2 + offset,
      random.draw_between(1, std::min(plan.max_request_block_count, plan.span - offset)));
  if (random.draw_chance(0.4)) {
    cells.begin += random.draw_index(cells_per_block);
    cells.end = std::max(cells.begin + 1, cells.end - random.draw_index(cells_per_block));
  }
  return cells;
}

Task<> Workload::wait_for_turn(EventLoop& loop) {
  const bool is_burst = burst_request_count_ > 0 || is_stopping_;
  burst_request_count_ -= burst_request_count_ > 0 ? 1 : 0;
  std::shared_ptr<Timer> timer;
  co_await await_callback([&](auto done) {
    timer = loop.create_timer(std::move(done));
    timer->start(cluster_.get_random().draw_duration(1us, is_burst ? 100us : max_think_time));
    if (!is_burst) {
      think_timers_.push_back(timer);
    }
  });
}

bool Workload::should_stop(const ClientState& state) const {
  return is_stopping_ || cluster_.get_time() >= state.stop_time;
}

}  // namespace fencevol
