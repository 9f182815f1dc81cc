// Measures atomic operations and application locks through libfencevol, with one thread and one
// request in flight for each socket, and checks the outcome of each workload.
#include <fencevol.h>
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <functional>
#include <thread>
#include <utility>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t counter_offset = 1 << 20;

struct Client {
  size_t index = 0;
  fencevol_disk* disk = nullptr;
  bool is_bit_set = false;
  std::vector<Clock::duration> latencies;
};

void require(bool condition, const char* message) {
  if (!condition) {
    fmt::print(stderr, "{}\n", message);
    std::_Exit(EXIT_FAILURE);
  }
}

void require_success(fencevol_status status) {
  require(status == FENCEVOL_OK, fencevol_get_error_message());
}

uint64_t read_counter(const Client& client) {
  uint64_t value = 0;
  require_success(fencevol_read(client.disk, counter_offset, &value, sizeof(value)));
  return value;
}

// All clients' bits are in one block.
void toggle_bit(Client& client) {
  bool old_value = false;
  require_success((client.is_bit_set ? fencevol_clear_bit : fencevol_set_bit)(
      client.disk, client.index, &old_value));
  require(old_value == client.is_bit_set, "a bit has the wrong old value");
  client.is_bit_set = !old_value;
}

void run_locked(const Client& client, uint64_t offset, const std::function<void()>& action) {
  fencevol_lock_id lock = 0;
  require_success(
      fencevol_lock(client.disk, offset, 1, FENCEVOL_LOCK_EXCLUSIVE, FENCEVOL_WAIT_FOREVER, &lock));
  action();
  require_success(fencevol_unlock(client.disk, lock));
}

void lock_own_range(Client& client) {
  run_locked(client, client.index, [] {});
}

void lock_common_range(Client& client) {
  static std::atomic<int> holder_count;
  run_locked(client, 0, [] {
    require(++holder_count == 1, "two clients hold the lock");
    --holder_count;
  });
}

void increment_under_lock(Client& client) {
  run_locked(client, counter_offset, [&client] {
    const uint64_t value = read_counter(client) + 1;
    require_success(fencevol_write(client.disk, counter_offset, &value, sizeof(value)));
  });
}

// Prints one row, and returns the number of operations.
size_t run_workload(const char* name, std::vector<Client>& clients, int seconds,
                    void (*operation)(Client&)) {
  const Clock::time_point start_time = Clock::now();
  std::vector<std::jthread> threads;
  threads.reserve(clients.size());
  for (Client& client : clients) {
    threads.emplace_back([&client, operation, end = start_time + std::chrono::seconds(seconds)] {
      client.latencies.clear();
      for (Clock::time_point time = Clock::now(); time < end || client.latencies.empty();) {
        operation(client);
        const Clock::time_point previous_time = std::exchange(time, Clock::now());
        client.latencies.push_back(time - previous_time);
      }
    });
  }
  threads.clear();
  const double duration = std::chrono::duration<double>(Clock::now() - start_time).count();
  std::vector<Clock::duration> latencies;
  size_t min_count = SIZE_MAX;
  for (const Client& client : clients) {
    latencies.insert(latencies.end(), client.latencies.begin(), client.latencies.end());
    min_count = std::min(min_count, client.latencies.size());
  }
  std::ranges::sort(latencies);
  const size_t count = latencies.size();
  fmt::print("{:<22}{:>9.0f}{:>9}{:>9}{:>12.2f}\n", name, static_cast<double>(count) / duration,
             latencies[count / 2] / std::chrono::microseconds(1),
             latencies[count * 99 / 100] / std::chrono::microseconds(1),
             static_cast<double>(min_count * clients.size()) / static_cast<double>(count));
  return count;
}

}  // namespace

int main(int argument_count, char** arguments) try {
  require(argument_count > 3, "usage: fencevol-application-bench DISK SECONDS SOCKET...");
  const int seconds = std::stoi(arguments[2]);
  std::vector<Client> clients(argument_count - 3);
  for (size_t index = 0; index < clients.size(); ++index) {
    Client& client = clients[index];
    client.index = index;
    require_success(
        fencevol_open(arguments[3 + index], arguments[1], FENCEVOL_WAIT_FOREVER, &client.disk));
    bool old_value = false;
    require_success(fencevol_clear_bit(client.disk, index, &old_value));
  }
  fmt::print("{:<22}{:>9}{:>9}{:>9}{:>12}\n", "workload", "per s", "p50 us", "p99 us",
             "least/mean");
  run_workload("bit set or clear", clients, seconds, toggle_bit);
  run_workload("lock, own range", clients, seconds, lock_own_range);
  run_workload("lock, one range", clients, seconds, lock_common_range);
  const uint64_t initial_value = read_counter(clients[0]);
  const size_t count = run_workload("increment under lock", clients, seconds, increment_under_lock);
  require(read_counter(clients[0]) == initial_value + count, "an increment was lost");
  for (const Client& client : clients) {
    fencevol_close(client.disk);
  }
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
