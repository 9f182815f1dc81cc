#include "simulation/application_workload.h"

#include "base/counters.h"
#include "protocol/geometry.h"

namespace fencevol {
namespace {

constexpr uint64_t disk_size = 4 * extent_size;
constexpr uint64_t bitmap_offset = 2 * extent_size;
constexpr Duration supervision_interval = 100ms;
constexpr Duration progress_timeout = 60s;

// The first two counters share a block. The others have one each, and the last its own extent.
uint64_t get_counter_offset(size_t index) {
  return std::array<uint64_t, 4>{0, 8, block_size, extent_size}.at(index);
}

Bytes encode_values(std::initializer_list<uint64_t> values) {
  Bytes bytes;
  for (const nbd::Big64 value : values) {
    std::ranges::copy(nbd::get_wire_bytes(value), std::back_inserter(bytes));
  }
  return bytes;
}

}  // namespace

Task<Status> ApplicationWorkload::start_applications() {
  const size_t index = co_await cluster_.create_disk(0, disk_size, progress_timeout);
  DiskRecord& disk = cluster_.get_history().disks[index];
  disk.has_cells = false;
  if (!disk.is_created()) {
    co_return make_error(ErrorCode::unavailable, "cannot create the applications' disk");
  }
  disk_name_ = disk.name;
  // One more than there are hosts, so that two share a host.
  while (applications_.size() <= cluster_.get_config().hosts.size()) {
    applications_.push_back({applications_.size()});
    tasks_.spawn(supervise_application(applications_.back()));
  }
  co_return {};
}

Task<Status> ApplicationWorkload::stop_applications() {
  const Duration deadline = cluster_.get_time() + progress_timeout;
  phase_ = Phase::contention;
  for (Application& application : applications_) {
    application.exclusive_grant_count = 0;
  }
  workload_.start_burst(0);
  for (const Application& application : applications_) {
    while (application.exclusive_grant_count < 3) {
      if (cluster_.get_time() > deadline) {
        co_return make_error(ErrorCode::timeout, "application {} starves", application.index);
      }
      co_await cluster_.sleep(1ms);
    }
  }
  phase_ = Phase::stopping;
  while (!tasks_.is_empty()) {
    co_await cluster_.sleep(supervision_interval);
  }
  while (!has_read_back_) {
    start_process(applications_[0], &ApplicationWorkload::read_back);
    while (applications_[0].process->is_alive()) {
      co_await cluster_.sleep(supervision_interval);
    }
  }
  co_return {};
}

Task<> ApplicationWorkload::supervise_application(Application& application) {
  const size_t host = application.index % cluster_.get_config().hosts.size();
  while (true) {
    if (application.process != nullptr && application.process->is_alive()) {
      if (phase_ == Phase::faults && random_.draw_chance(0.01)) {
        application.process->kill_process();
      }
    } else if (phase_ == Phase::stopping) {
      co_return;
    } else if (cluster_.get_node(Role::host, host).machine.has_power()) {
      start_process(application, &ApplicationWorkload::run_application);
    }
    co_await cluster_.sleep(supervision_interval);
  }
}

void ApplicationWorkload::start_process(Application& application,
                                        Task<> (ApplicationWorkload::*run)(Application&)) {
  const size_t host = application.index % cluster_.get_config().hosts.size();
  SimulatedProcess& process =
      cluster_.get_node(Role::host, host)
          .machine.start_process(fmt::format("application-{}", application.index));
  application.process = &process;
  application.client = &process.create_object<ApplicationClient>(process);
  application.lock.reset();
  process.get_main_loop().post([this, &application, run] {
    application.client->get_tasks().spawn((this->*run)(application));
  });
}

Task<> ApplicationWorkload::run_application(Application& application) {
  ApplicationClient& client = *application.client;
  bool is_usable = co_await client.open_disk(disk_name_);
  while (is_usable && phase_ != Phase::stopping) {
    if (phase_ == Phase::faults) {
      co_await workload_.wait_for_turn(client.get_loop());
    }
    const size_t action = phase_ == Phase::faults ? random_.draw_index(3) : 0;
    Task<bool> task = action == 0   ? use_lock(application)
                      : action == 1 ? change_bit(application)
                                    : increment_atomically(client);
    is_usable = co_await task;
  }
  client.get_loop().post([&client] { client.get_process().kill_process(); });
}

Task<> ApplicationWorkload::read_back(Application& application) {
  ApplicationClient& client = *application.client;
  bool is_usable = co_await client.open_disk(disk_name_);
  for (size_t index = 0; is_usable && index < counters_.size(); ++index) {
    is_usable = (co_await read_counter(client, index)).has_value();
  }
  const ApplicationReply bitmap = co_await client.run_request(
      {.command = nbd::command_read, .offset = bitmap_offset, .length = sizeof(uint64_t)});
  has_read_back_ = is_usable && is_successful(bitmap);
  for (size_t index = 0; has_read_back_ && index < bit_count; ++index) {
    const Bit& bit = bits_[index];
    const bool is_set = ((__builtin_bswap64(bitmap.value) >> index) & 1) != 0;
    require(is_set == bit.owner.has_value() || (is_set && bit.pending_count > 0),
            fmt::format("bit {} is {:d} at the end", index, is_set));
  }
  client.get_loop().post([&client] { client.get_process().kill_process(); });
}

// Only the owner clears a bit. A request that is never answered stays pending.
Task<bool> ApplicationWorkload::change_bit(Application& application) {
  const auto owned = std::ranges::find(bits_, application.index, &Bit::owner);
  const bool is_clear = owned != bits_.end() && random_.draw_chance(0.5);
  const size_t index = is_clear ? owned - bits_.begin() : random_.draw_index(bit_count);
  Bit& bit = bits_[index];
  if (is_clear) {
    bit.owner.reset();
  }
  ++bit.pending_count;
  const ApplicationReply reply = co_await application.client->run_request(
      {.command = is_clear ? nbd::command_clear_bit : nbd::command_set_bit,
       .offset = bitmap_offset + index / 8},
      Bytes(1, index % 8));
  if (!is_successful(reply)) {
    co_return false;
  }
  --bit.pending_count;
  if (is_clear) {
    require(reply.value == 1, fmt::format("bit {} was clear although it had an owner", index));
  } else if (reply.value == 0) {
    increment_counter<"application.bit_allocated">();
    require(!bit.owner, fmt::format("bit {} is allocated twice", index));
    bit.owner = application.index;
  }
  co_return true;
}

Task<bool> ApplicationWorkload::increment_atomically(ApplicationClient& client) {
  constexpr size_t index = locked_counter_count;
  const std::optional<uint64_t> value = co_await read_counter(client, index);
  if (!value) {
    co_return false;
  }
  ++counters_[index].sent_count;
  const ApplicationReply reply = co_await client.run_request(
      {.command = nbd::command_compare_and_write, .offset = get_counter_offset(index)},
      encode_values({*value, *value + 1}));
  if (!is_successful(reply)) {
    co_return false;
  }
  if (reply.value == 1) {
    record_increment(index, *value + 1);
  } else {
    increment_counter<"application.compare_failed">();
    --counters_[index].sent_count;
  }
  co_return true;
}

// During the contention phase, half of the requests are shared, and all cover every counter.
Task<bool> ApplicationWorkload::use_lock(Application& application) {
  ApplicationClient& client = *application.client;
  HeldLock lock{0, locked_counter_count,
                random_.draw_chance(0.5) ? LockMode::shared : LockMode::exclusive};
  uint16_t flags = lock.mode == LockMode::shared ? nbd::lock_flag_shared : 0;
  Duration timeout = 1h;
  if (phase_ == Phase::faults) {
    lock.begin = random_.draw_index(locked_counter_count);
    lock.end = lock.begin + 1 + random_.draw_index(locked_counter_count - lock.begin);
    flags |= random_.draw_chance(0.2) ? nbd::lock_flag_try : 0;
    timeout = random_.draw_one_of<Duration>({200us, 20ms, 500ms, 5s});
  }
  const uint64_t offset = get_counter_offset(lock.begin);
  const uint64_t cookie = client.send_request(
      {.flags = flags, .command = nbd::command_lock, .offset = offset},
      encode_values({get_counter_offset(lock.end - 1) + sizeof(uint64_t) - offset}));
  const std::optional<ApplicationReply> reply = co_await client.wait_for_reply(cookie, timeout);
  if (!reply) {
    // The unlock is invalid if a refusal of the try-lock is on its way.
    const ApplicationReply cancellation =
        co_await client.run_request({.command = nbd::command_unlock, .offset = cookie});
    co_return cancellation.error == nbd::error_invalid ? (flags & nbd::lock_flag_try) != 0
                                                       : is_successful(cancellation);
  }
  if (!is_successful(*reply) || reply->value == 0) {
    require(reply->error != 0 || (flags & nbd::lock_flag_try) != 0, "a waiting lock was refused");
    co_return reply->error == 0;
  }
  increment_counter<"application.lock_granted">();
  application.lock = lock;
  application.exclusive_grant_count += lock.mode == LockMode::exclusive ? 1 : 0;
  check_holders(application);
  co_return co_await use_locked_counter(application, cookie);
}

// The application ignores the end of its promise: fencing alone must protect the counter.
Task<bool> ApplicationWorkload::use_locked_counter(Application& application, uint64_t lock_cookie) {
  ApplicationClient& client = *application.client;
  const HeldLock lock = *application.lock;
  const size_t index = lock.begin + random_.draw_index(lock.end - lock.begin);
  const std::optional<uint64_t> value = co_await read_counter(client, index);
  if (!value) {
    co_await sleep_for(client.get_loop(), 1s);  // Remains a holder until its promise has ended.
    co_return false;
  }
  if (lock.mode == LockMode::exclusive) {
    ++counters_[index].sent_count;
    if (!is_successful(co_await client.run_request(
            {.command = nbd::command_write, .offset = get_counter_offset(index)},
            encode_values({*value + 1})))) {
      co_await sleep_for(client.get_loop(), 1s);
      co_return false;
    }
  }
  if (phase_ == Phase::faults && random_.draw_chance(0.05)) {
    co_await sleep_for(client.get_loop(), random_.draw_duration(10ms, 3s));
  }
  check_holders(application);
  application.lock.reset();
  const bool is_released = is_successful(
      co_await client.run_request({.command = nbd::command_unlock, .offset = lock_cookie}));
  if (is_released && lock.mode == LockMode::exclusive) {
    record_increment(index, *value + 1);
  }
  co_return is_released;
}

Task<std::optional<uint64_t>> ApplicationWorkload::read_counter(ApplicationClient& client,
                                                                size_t index) {
  const uint64_t minimum = counters_[index].acknowledged_value;
  const ApplicationReply reply = co_await client.run_request({.command = nbd::command_read,
                                                              .offset = get_counter_offset(index),
                                                              .length = sizeof(uint64_t)});
  if (!is_successful(reply)) {
    co_return std::nullopt;
  }
  require(reply.value >= minimum && reply.value <= counters_[index].sent_count,
          fmt::format("counter {} is {}; expected {} to {}", index, reply.value, minimum,
                      counters_[index].sent_count));
  co_return reply.value;
}

void ApplicationWorkload::record_increment(size_t index, uint64_t value) {
  Counter& counter = counters_[index];
  require(counter.acknowledged_values.insert(value).second,
          fmt::format("two increments of counter {} wrote {}", index, value));
  counter.acknowledged_value = std::max(counter.acknowledged_value, value);
}

void ApplicationWorkload::check_holders(const Application& application) {
  const auto is_holder = [](const Application& other) {
    return other.lock && other.process->is_alive() && other.client->has_promise();
  };
  for (const Application& other : applications_) {
    if (&other != &application && is_holder(application) && is_holder(other)) {
      const HeldLock& first = *application.lock;
      const HeldLock& second = *other.lock;
      require(first.begin >= second.end || second.begin >= first.end ||
                  (first.mode == LockMode::shared && second.mode == LockMode::shared),
              fmt::format("applications {} and {} hold conflicting locks", application.index,
                          other.index));
    }
  }
}

bool ApplicationWorkload::is_successful(const ApplicationReply& reply) {
  require(reply.error == 0 || reply.error == nbd::error_io || reply.error == nbd::error_stale,
          fmt::format("a valid request got NBD error {}", reply.error));
  return reply.error == 0;
}

void ApplicationWorkload::require(bool condition, const std::string& message) {
  if (!condition) {
    cluster_.report_violation({"applications", message});
  }
}

}  // namespace fencevol
