// The production runtime: one io_uring per loop, TLS over TCP, and direct file I/O.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "runtime/cpu_affinity.h"
#include "runtime/loop/event_loop.h"
#include "runtime/loop/task.h"

namespace fencevol {

struct RuntimeOptions {
  // The cluster key. If it is empty, only Unix sockets and files are available.
  std::string key_file;
  // If it is not empty, listen() binds this HOST:PORT instead of the endpoint's address.
  std::string listen_address;
  // connect() replaces an address that is a key of this map by its value.
  std::map<std::string, std::string> address_overrides;
  // An accepted TCP connection that is not authenticated after this time is closed.
  Duration handshake_timeout = 10s;
  // For each port and for each listener. A further connection closes the oldest one.
  size_t max_pending_handshakes = 1024;
  // Makes File::reserve_space() do nothing, so that a benchmark can open a store of many terabytes.
  bool keeps_files_sparse = false;
  // For EventLoop::claim_cpu(). Other threads, also the kernel's workers for those loops, keep the
  // affinity of the thread that creates the runtime.
  CpuList exclusive_cpus;
};

// The thread that creates the runtime runs its main loop and destroys it. Every object that a loop
// created is destroyed before the runtime.
class SystemRuntime : public Runtime {
 public:
  // Runs the main loop until stop() or exit_with_error(), then stops and joins the other loops.
  // Returns the first error that was passed to exit_with_error(), which has logged it.
  virtual Status run() = 0;

  // Makes run() return once each loop has finished its iteration. Thread-safe and permanent.
  virtual void stop() = 0;

  // The number of keys that RuntimeOptions::key_file had at the runtime's creation.
  virtual size_t get_key_count() const = 0;

  // Calls `on_signal` on the main loop after SIGTERM or SIGINT. For one runtime of a process.
  virtual void handle_termination_signals(Callback<> on_signal) = 0;

  // Runs the main loop until `is_done`, which is called between iterations, returns true. Other
  // loops keep running afterwards. Fails after stop() or exit_with_error().
  virtual Status run_until(Function<bool()> is_done) = 0;

  // Runs `task` on the main loop to completion; it is cancelled if run_until() fails.
  template <class Value>
  Result<Value> run_task(Task<Result<Value>> task) {
    std::optional<Result<Value>> result;
    TaskScope scope;
    scope.spawn(std::move(task), [&result](Result<Value> value) { result = std::move(value); });
    const Status status = run_until([&result] { return result.has_value(); });
    return status ? std::move(*result) : forward_error(status);
  }
};

Result<std::unique_ptr<SystemRuntime>> create_system_runtime(const RuntimeOptions& options = {});

// Raises the soft limits on open files and on locked memory to the hard limits.
void raise_resource_limits();

}  // namespace fencevol
