#include "bench/load/worker.h"

namespace fencevol::bench {
namespace {

constexpr Duration stall_check_interval = 250ms;
// Bounds the time without I/O polling when the thread cannot sustain the rate.
constexpr uint32_t max_arrivals_per_wakeup = 1024;
constexpr uint32_t evacuated_host = 0;
constexpr uint32_t dirtying_depth = 4;

// Returns the fraction of the private traffic that goes to `disk_index`. The busy disks come first.
double compute_traffic_fraction(const Workload& workload, uint32_t disk_index) {
  const double busy_count = workload.get_busy_disk_count();
  if (busy_count == 0 || busy_count >= workload.disk_count) {
    return 1.0 / workload.disk_count;
  }
  return disk_index < busy_count
             ? workload.busy_traffic_fraction / busy_count
             : (1 - workload.busy_traffic_fraction) / (workload.disk_count - busy_count);
}

uint32_t choose_host(const ClientContext& context, uint32_t index) {
  return index % context.local_host_count;
}

}  // namespace

PrivateDisk::PrivateDisk(ClientContext& context, const WeightedSampler& region_sampler,
                         const FleetState& state, uint32_t disk_index)
    : index(disk_index),
      model(DiskContent(state.seed, state.disks[index].content_index), state.disks[index].snapshot),
      pattern(index >= context.workload.disk_count
                  ? nullptr
                  : std::make_unique<PrivateAccessPattern>(
                        context.workload, region_sampler,
                        choose_regions(context.workload, state.seed, index),
                        state.disks[index].snapshot)),
      client(context,
             {.disk_name = state.disks[index].name,
              .min_disk_size = state.disks[index].size,
              .host_index = choose_host(context, state.disks[index].host_index.value_or(index)),
              .is_attached = context.attachments != nullptr && index < state.layout.disk_count,
              .is_busy = index < context.workload.get_busy_disk_count()},
             model, pattern.get()) {}

SharedDiskClient::SharedDiskClient(ClientContext& context, SharedHistory& history,
                                   const FleetState& state, uint32_t client_index)
    : index(client_index),
      model(history),
      pattern(context.workload, index),
      client(context,
             {.disk_name = state.shared_disk_name,
              .min_disk_size = state.shared_disk_size,
              .host_index = choose_host(context, index),
              .is_shared = true},
             model, &pattern) {}

Worker::Worker(ClientContext context, Duration stall_timeout)
    : context_(std::move(context)),
      stall_timeout_(stall_timeout),
      arrival_timer_(context_.loop.create_timer([this] { process_arrivals(); })),
      evacuation_timer_(context_.loop.create_timer([this] { evacuate_host(); })),
      stall_timer_(context_.loop.create_timer([this] { check_for_stalls(); })) {
  context_.statistics.completed_count_by_host.resize(context_.socket_paths.size());
  stall_timer_->start(stall_check_interval);
}

std::vector<Client*> Worker::list_clients() {
  std::vector<Client*> clients;
  clients.reserve(private_disks_.size() + shared_clients_.size());
  for (PrivateDisk& disk : private_disks_) {
    clients.push_back(&disk.client);
  }
  for (SharedDiskClient& shared_client : shared_clients_) {
    clients.push_back(&shared_client.client);
  }
  return clients;
}

void Worker::start_load(TimePoint start_time, uint32_t shared_client_count, Duration warmup) {
  context_.is_load_running = true;
  context_.load_start_time = start_time;
  prepare_arrivals(shared_client_count);
  if (kind_sampler_.get_total_weight() > 0) {
    const TimePoint now = context_.loop.get_time();
    next_arrival_time_ = now + draw_arrival_gap(now);
    process_arrivals();
  }
  if (context_.workload.evacuate_after > 0s) {
    evacuation_timer_->start(warmup + context_.workload.evacuate_after);
  }
  for (Client* client : list_clients()) {
    client->start_closed_loop();
  }
}

void Worker::stop_load() {
  context_.is_load_running = false;
  arrival_timer_->cancel();
  evacuation_timer_->cancel();
}

void Worker::prepare_arrivals(uint32_t shared_client_count) {
  const Workload& workload = context_.workload;
  std::vector<double> disk_weights;
  for (const PrivateDisk& disk : private_disks_) {
    if (disk.pattern) {
      disk_weights.push_back(compute_traffic_fraction(workload, disk.index));
    }
  }
  loaded_disk_count_ = disk_weights.size();
  disk_sampler_ = WeightedSampler(std::move(disk_weights));

  // First writes are part of both the rate and the write fraction.
  const double private_rate = workload.rate * (1 - workload.shared_fraction);
  const double working_set_rate = private_rate - workload.first_write_rate;
  if (working_set_rate > 0) {
    overwrite_fraction_ =
        (private_rate * workload.write_fraction - workload.first_write_rate) / working_set_rate;
  }
  const double disk_fraction =
      static_cast<double>(loaded_disk_count_) / std::max(workload.disk_count, 1U);
  std::vector<double> rates(kind_count);
  rates[private_access] = working_set_rate * disk_sampler_.get_total_weight() * bytes_per_block /
                          compute_mean_request_size(workload);
  rates[shared_access] = workload.rate * workload.shared_fraction *
                         static_cast<double>(shared_clients_.size()) /
                         std::max(shared_client_count, 1U);
  rates[first_write] = workload.first_write_rate * disk_fraction;
  rates[migration] = workload.migration_rate * disk_fraction;
  kind_sampler_ = WeightedSampler(std::move(rates));
}

Duration Worker::draw_arrival_gap(TimePoint time) {
  const Workload& workload = context_.workload;
  const bool is_burst =
      (time - context_.load_start_time) % workload.burst_period < workload.burst_length;
  const double rate =
      kind_sampler_.get_total_weight() * rate_factor_ * (is_burst ? workload.burst_factor : 1);
  return Duration(std::llround(context_.random.draw_exponential() * 1e9 / rate));
}

void Worker::process_arrivals() {
  const TimePoint now = context_.loop.get_time();
  Histogram& lag = context_.statistics.get_histogram(LatencyClass::scheduling_lag);
  for (uint32_t count = 0; next_arrival_time_ <= now && count < max_arrivals_per_wakeup; ++count) {
    lag.record_value(now - next_arrival_time_);
    start_arrival(static_cast<ArrivalKind>(kind_sampler_.draw_index(context_.random)),
                  next_arrival_time_);
    next_arrival_time_ += draw_arrival_gap(next_arrival_time_);
  }
  const Duration delay = next_arrival_time_ - context_.loop.get_time();
  arrival_timer_->start(delay > context_.workload.poll_time ? delay : 0s);
}

void Worker::start_arrival(ArrivalKind kind, TimePoint scheduled_time) {
  Random& random = context_.random;
  const auto draw_command = [&random](double write_fraction) {
    return random.draw_bool(write_fraction) ? Command::write : Command::read;
  };
  if (kind == private_access) {
    private_disks_[disk_sampler_.draw_index(random)].client.schedule_access(
        draw_command(overwrite_fraction_), scheduled_time);
  } else if (kind == shared_access) {
    shared_clients_[random.draw_below(shared_clients_.size())].client.schedule_access(
        draw_command(context_.workload.write_fraction), scheduled_time);
  } else if (PrivateDisk& disk = private_disks_[random.draw_below(loaded_disk_count_)];
             kind == migration) {
    migrate_next_disk(disk);
  } else {
    disk.client.schedule_first_write(scheduled_time);
  }
}

std::optional<uint32_t> Worker::draw_destination(uint32_t current_host) {
  std::vector<uint32_t> candidates;
  for (uint32_t host = 0; host < context_.socket_paths.size(); ++host) {
    if (host != current_host && !excluded_hosts_.contains(host)) {
      candidates.push_back(host);
    }
  }
  const auto is_on_same_machine = [&](uint32_t host) {
    return (host < context_.local_host_count) == (current_host < context_.local_host_count);
  };
  if (!std::ranges::all_of(candidates, is_on_same_machine)) {
    std::erase_if(candidates, is_on_same_machine);
  }
  if (candidates.empty()) {
    return std::nullopt;
  }
  return candidates[context_.random.draw_below(candidates.size())];
}

// A relay adds a round trip to each request, so a disk on another machine is the next to migrate.
void Worker::migrate_next_disk(PrivateDisk& drawn_disk) {
  if (last_migrated_disk_ == nullptr ||
      last_migrated_disk_->client.get_host_index() < context_.local_host_count) {
    last_migrated_disk_ = &drawn_disk;
  }
  migrate_disk(*last_migrated_disk_, LatencyClass::migration_pause);
}

void Worker::migrate_disk(PrivateDisk& disk, LatencyClass pause_class) {
  const std::optional<uint32_t> destination = draw_destination(disk.client.get_host_index());
  if (destination && disk.client.can_migrate() && !context_.are_migrations_suspended) {
    disk.client.migrate_to(*destination, disk.pattern->get_hottest_block(), pause_class);
  }
}

void Worker::evacuate_host() {
  exclude_host(evacuated_host);
  for (PrivateDisk& disk : private_disks_) {
    if (disk.pattern && disk.client.get_host_index() == evacuated_host &&
        disk.client.can_migrate()) {
      const std::vector<SectorRange> dirty_ranges =
          disk.pattern->list_sequential_writes(context_.workload.evacuation_dirty_size);
      disk.client.run_batch(make_operations(Command::write, dirty_ranges), dirtying_depth,
                            [this, &disk] { migrate_disk(disk, LatencyClass::evacuation_pause); });
    }
  }
}

void Worker::check_for_stalls() {
  const TimePoint now = context_.loop.get_time();
  for (Client* client : list_clients()) {
    if (now - client->find_oldest_send_time().value_or(now) > stall_timeout_) {
      client->report_failure(
          "stall", fmt::format("no reply within --stall-timeout {} s", to_seconds(stall_timeout_)),
          client->get_host_index());
    }
  }
  stall_timer_->start(stall_check_interval);
}

Statistics Worker::take_statistics() {
  Statistics statistics = std::exchange(context_.statistics, {});
  context_.statistics.completed_count_by_host.resize(context_.socket_paths.size());
  const TimePoint now = context_.loop.get_time();
  for (const Client* client : list_clients()) {
    statistics.oldest_request_age = std::max(statistics.oldest_request_age,
                                             now - client->find_oldest_send_time().value_or(now));
  }
  return statistics;
}

}  // namespace fencevol::bench
