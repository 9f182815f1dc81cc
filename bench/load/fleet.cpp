#include "bench/load/fleet.h"

#include <algorithm>

#include "bench/load/attachment_controller.h"

namespace fencevol::bench {
namespace {

constexpr Duration client_poll_interval = 1ms;
constexpr uint32_t max_sweep_sector_count = 256 * kibibyte / sector_size;
// A disk's depth in a prefill or a read-back grows with its data, so that all finish together.
constexpr size_t sweep_ranges_per_slot = 512;
constexpr size_t max_sweep_depth = 64;
constexpr uint32_t shared_disk_index = std::numeric_limits<uint32_t>::max();

std::unique_ptr<SystemRuntime> create_runtime() {
  Result<std::unique_ptr<SystemRuntime>> runtime = create_system_runtime();
  if (!runtime) {
    throw SetupError("{}", runtime.error().message);
  }
  return std::move(*runtime);
}

Fleet::PendingCount make_pending_count() {
  return std::make_shared<std::atomic<size_t>>(0);
}

// Increments `pending`, and returns the callback that decrements it.
Callback<> add_pending(const Fleet::PendingCount& pending) {
  ++*pending;
  return [pending] { --*pending; };
}

}  // namespace

Fleet::Fleet(const Workload& workload, FleetState state, FleetOptions options)
    : workload_(workload),
      state_(std::move(state)),
      options_(std::move(options)),
      region_sampler_(
          WeightedSampler::make_zipf(workload.get_regions_per_disk(), workload.zipf_exponent)),
      shared_history_(DiskContent(state_.seed, shared_disk_index), state_.shared_snapshot),
      runtime_(create_runtime()),
      attachments_(options_.uses_attachments ? std::make_unique<AttachmentController>() : nullptr) {
  const uint32_t local_host_count = options_.socket_paths.size() - options_.remote_host_count;
  if (!state_.shared_disk_name.empty()) {
    shared_client_count_ =
        workload.shared_client_count != 0 ? workload.shared_client_count : local_host_count;
  }
  const size_t worker_count = std::clamp<size_t>(
      std::max<size_t>(state_.disks.size(), shared_client_count_), 1, options_.thread_count);
  for (size_t index = 0; index < worker_count; ++index) {
    EventLoop& loop = *loops_.emplace_back(&runtime_->create_loop(fmt::format("load-{}", index)));
    const Random random(combine_hash(combine_hash(state_.seed, state_.run_count), index));
    workers_.push_back(call_on_loop(loop, [&] {
      return std::make_unique<Worker>(
          ClientContext{loop, workload_, options_.socket_paths, local_host_count, failures_,
                        attachments_.get(), random},
          options_.stall_timeout);
    }));
  }
  run_on_workers([&](Worker& worker) {
    ClientContext& context = worker.get_context();
    const auto first =
        static_cast<uint32_t>(std::ranges::find(loops_, &context.loop) - loops_.begin());
    for (uint32_t index = first; index < state_.disks.size(); index += worker_count) {
      worker.get_private_disks().emplace_back(context, region_sampler_, state_, index);
      state_.disks[index].snapshot = {};
    }
    for (uint32_t index = first; index < shared_client_count_; index += worker_count) {
      worker.get_shared_clients().emplace_back(context, shared_history_, state_, index);
    }
  });
}

Fleet::~Fleet() {
  if (attachments_) {
    attachments_->stop_threads();
  }
  runtime_->stop();
  static_cast<void>(runtime_->run());  // Joins the threads. Nothing here calls exit_with_error().
}

void Fleet::run_on_workers(const std::function<void(Worker&)>& action) {
  std::vector<std::future<void>> results;
  for (size_t index = 0; index < workers_.size(); ++index) {
    std::packaged_task task([&action, &worker = *workers_[index]] { action(worker); });
    results.push_back(task.get_future());
    loops_[index]->post(std::move(task));
  }
  for (std::future<void>& result : results) {
    result.get();
  }
}

bool Fleet::wait_until(const std::function<bool()>& is_satisfied, Duration timeout,
                       Duration poll_interval) {
  const TimePoint start_time = get_time();
  while (true) {
    const bool result = is_satisfied();
    failures_.throw_if_failed();
    if (result || get_time() - start_time >= timeout) {
      return result;
    }
    std::this_thread::sleep_for(poll_interval);
  }
}

void Fleet::wait_for_duration(Duration duration) {
  wait_until([] { return false; }, duration, 5ms);
}

void Fleet::wait_for_clients(const PendingCount& pending) {
  wait_until([&pending] { return *pending == 0; }, Duration::max(), client_poll_interval);
}

void Fleet::open_disks() {
  const PendingCount pending = make_pending_count();
  run_on_workers([&](Worker& worker) {
    for (Client* client : worker.list_clients()) {
      client->open_disk(add_pending(pending));
    }
  });
  wait_for_clients(pending);
}

void Fleet::prefill_disks() {
  sweep_private_disks(Command::write, workload_.disk_count);
  sweep_shared_disk(Command::write);
}

void Fleet::read_back_disks() {
  sweep_private_disks(Command::read, state_.disks.size());
  sweep_shared_disk(Command::read);
  check_shared_history();
}

void Fleet::check_shared_history() {
  if (const Status status = shared_history_.get_violation(); !status) {
    flush_disks();  // Fails with an I/O error if a fence has dropped a write.
    throw CheckError("wrong answer: the shared disk: {}", status.error().message);
  }
}

void Fleet::sweep_private_disks(Command command, uint32_t disk_count) {
  const PendingCount pending = make_pending_count();
  run_on_workers([&](Worker& worker) {
    for (PrivateDisk& disk : worker.get_private_disks()) {
      if (disk.index < disk_count) {
        const auto ranges = list_ranges(disk.model.take_snapshot(), max_sweep_sector_count);
        const size_t depth = std::min(ranges.size() / sweep_ranges_per_slot + 1, max_sweep_depth);
        disk.client.run_batch(make_operations(command, ranges), depth, add_pending(pending));
      }
    }
  });
  wait_for_clients(pending);
}

void Fleet::sweep_shared_disk(Command command) {
  if (shared_client_count_ == 0) {
    return;
  }
  const PendingCount pending = make_pending_count();
  call_on_loop(*loops_.front(), [&] {
    workers_.front()->get_shared_clients().front().client.run_batch(
        make_operations(command, shared_history_.list_registers()), 16, add_pending(pending));
  });
  wait_for_clients(pending);
}

void Fleet::flush_disks() {
  const PendingCount pending = make_pending_count();
  run_on_workers([&](Worker& worker) {
    for (Client* client : worker.list_clients()) {
      client->run_batch({{.command = Command::flush}}, 1, add_pending(pending));
    }
  });
  wait_for_clients(pending);
}

void Fleet::shut_down_clients() {
  flush_disks();
  const PendingCount pending = make_pending_count();
  run_on_workers([&](Worker& worker) {
    for (PrivateDisk& disk : worker.get_private_disks()) {
      disk.client.shut_down(add_pending(pending));
    }
  });
  wait_for_clients(pending);
}

void Fleet::boot_clients() {
  const TimePoint start_time = get_time();
  run_on_workers([&](Worker& worker) {
    for (PrivateDisk& disk : worker.get_private_disks()) {
      const uint32_t host_index = disk.client.get_host_index();
      disk.client.boot_on(worker.draw_destination(host_index).value_or(host_index));
    }
    worker.start_load(start_time, shared_client_count_, {});
  });
}

void Fleet::start_load(Duration warmup) {
  const TimePoint start_time = get_time();
  run_on_workers(
      [&](Worker& worker) { worker.start_load(start_time, shared_client_count_, warmup); });
}

void Fleet::set_rate_factor(double factor) {
  const TimePoint start_time = get_time();
  run_on_workers([&](Worker& worker) {
    worker.set_rate_factor(factor);
    if (!worker.get_context().is_load_running) {
      worker.start_load(start_time, shared_client_count_, {});
    }
  });
}

void Fleet::stop_load() {
  run_on_workers([](Worker& worker) { worker.stop_load(); });
  wait_for_all_clients(&Client::is_idle);
}

size_t Fleet::count_clients(const std::function<bool(const Client&)>& is_counted) {
  std::atomic<size_t> count = 0;
  run_on_workers([&](Worker& worker) {
    count += std::ranges::count_if(worker.list_clients(),
                                   [&](const Client* client) { return is_counted(*client); });
  });
  return count;
}

void Fleet::wait_for_all_clients(const std::function<bool(const Client&)>& condition) {
  wait_until([&] { return count_clients(std::not_fn(condition)) == 0; }, Duration::max(),
             client_poll_interval);
}

Statistics Fleet::take_statistics() {
  std::mutex mutex;
  std::vector<Statistics> parts;
  run_on_workers([&](Worker& worker) {
    Statistics part = worker.take_statistics();
    const std::lock_guard lock(mutex);
    parts.push_back(std::move(part));
  });
  Statistics total;
  for (const Statistics& part : parts) {
    total.merge_from(part);
  }
  return total;
}

FleetState Fleet::take_state() {
  flush_disks();
  // The last writes of a shared register were concurrent; a read determines which one remains.
  sweep_shared_disk(Command::read);
  FleetState state = state_;
  ++state.run_count;
  state.shared_snapshot = shared_history_.take_snapshot();
  run_on_workers([&state](Worker& worker) {
    for (const PrivateDisk& disk : worker.get_private_disks()) {
      state.disks[disk.index].snapshot = disk.model.take_snapshot();
    }
  });
  return state;
}

Fleet::PendingCount Fleet::start_batch(uint32_t disk_index, std::vector<Operation> operations,
                                       uint32_t depth) {
  PendingCount pending = make_pending_count();
  const size_t worker_index = disk_index % workers_.size();
  call_on_loop(*loops_[worker_index], [&] {
    workers_[worker_index]->get_private_disks()[disk_index / workers_.size()].client.run_batch(
        std::move(operations), depth, add_pending(pending));
  });
  return pending;
}

void Fleet::visit_private_disks(const std::function<void(PrivateDisk&)>& visit) {
  for (size_t index = 0; index < state_.disks.size(); ++index) {
    const size_t worker_index = index % workers_.size();
    call_on_loop(*loops_[worker_index], [&] {
      visit(workers_[worker_index]->get_private_disks()[index / workers_.size()]);
    });
  }
}

void Fleet::expect_host_loss(uint32_t host_index) {
  run_on_workers([host_index](Worker& worker) {
    worker.exclude_host(host_index);
    for (Client* client : worker.list_clients()) {
      if (client->get_host_index() == host_index) {
        client->expect_host_loss();
      }
    }
  });
}

void Fleet::begin_host_loss() {
  run_on_workers([](Worker& worker) { worker.get_context().has_host_loss_begun = true; });
}

Fleet::PendingCount Fleet::restart_clients(uint32_t lost_host_index) {
  return restart_selected_clients([lost_host_index](const Client& client) {
    return client.get_host_index() == lost_host_index;
  });
}

Fleet::PendingCount Fleet::restart_selected_clients(
    const std::function<bool(const Client&)>& is_selected) {
  PendingCount pending = make_pending_count();
  run_on_workers([&](Worker& worker) {
    for (Client* client : worker.list_clients()) {
      if (is_selected(*client)) {
        client->restart_on(worker.draw_destination(client->get_host_index()).value(),
                           add_pending(pending));
      }
    }
  });
  return pending;
}

void Fleet::begin_reconnects(std::optional<uint32_t> interrupted_host_index) {
  run_on_workers([interrupted_host_index](Worker& worker) {
    worker.get_context().should_reconnect = true;
    worker.get_context().interrupted_host_index = interrupted_host_index;
  });
}

void Fleet::suspend_migrations() {
  run_on_workers([](Worker& worker) { worker.get_context().are_migrations_suspended = true; });
  wait_for_all_clients(&Client::is_running);
}

void Fleet::end_fault() {
  run_on_workers([](Worker& worker) {
    ClientContext& context = worker.get_context();
    context.has_host_loss_begun = false;
    context.should_reconnect = false;
    context.are_migrations_suspended = false;
    context.interrupted_host_index.reset();
    std::ranges::for_each(worker.list_clients(), &Client::end_fault);
  });
}

}  // namespace fencevol::bench
