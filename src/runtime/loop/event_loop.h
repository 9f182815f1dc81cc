// The only path from protocol code to the clock, the network, disks and randomness. Production
// uses io_uring; the tests also run the same code on a seeded, single-threaded simulator.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/identifiers.h"
#include "base/time.h"
#include "runtime/file/file.h"
#include "runtime/net/stream.h"

namespace fencevol {

// A reusable one-shot timer. Destruction cancels it, also from inside its own callback.
class Timer {
 public:
  virtual ~Timer() = default;

  // Replaces any pending expiry. A zero `delay` costs no system call: the callback runs after the
  // current batch of events and before stream output is sent, which makes it the batching point.
  virtual void start(Duration delay) = 0;
  // The same, but expires in the first iteration that has no other work, or else after `max_delay`.
  // One such timer runs in each idle iteration, so work in short steps delays a request by one
  // step.
  virtual void start_when_idle(Duration max_delay) = 0;
  virtual void cancel() = 0;
  virtual bool is_pending() const = 0;

  void start_unless_pending(Duration delay) {
    if (!is_pending()) {
      start(delay);
    }
  }
};

// What the streams between nodes have exchanged with the operating system.
struct NetworkTraffic {
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
};

inline constexpr uint32_t channels_per_pair = 256;

using AcceptHandler = Callback<std::unique_ptr<Stream>>;

// One thread's event loop. Except for post() and the clocks, a loop and the objects that it
// creates are used from that thread only.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  // Returns this thread's loop for the components of `pair`: its connect() and listen() use that
  // pair's channels. The runtime's own loops are those of pair 0. Thread-safe.
  virtual EventLoop& get_pair_loop(PairIndex pair);

  // Reads CLOCK_BOOTTIME at each call; the value is never cached (I1).
  virtual TimePoint get_time() const = 0;
  // Time since the Unix epoch. It can jump, so it serves for display only.
  virtual Duration get_wall_time() const = 0;
  virtual uint64_t get_random() = 0;

  // While most events arrive within `poll_time` of the last one, the loop polls for that long
  // before it sleeps, which saves the wake-up. An idle loop does not poll. The default is zero.
  virtual void set_poll_time(Duration /*poll_time*/) {}
  // Moves the loop's thread to a CPU of its own, if the process was given one that is still free.
  virtual void claim_cpu() {}
  // Returns the duration of the longest iteration of the last 15 to 30 s, without its wait for
  // events. An event that arrives during an iteration waits for its end.
  virtual Duration get_longest_turn() const { return {}; }
  // Returns the processor time that the loop's thread has used. Thread-safe.
  virtual Duration get_cpu_time() const { return {}; }

  virtual std::unique_ptr<Timer> create_timer(Callback<> on_expiry) = 0;

  // Runs `callback` on this loop. Thread-safe, and FIFO for each calling thread.
  virtual void post(Callback<> callback) = 0;

  // Streams between nodes are encrypted with the cluster key, and reach only the listener of
  // `endpoint`. A stream has no timeout of its own: a silent peer is the caller's to detect.
  virtual std::unique_ptr<Stream> connect(const Endpoint& endpoint) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint,
                                                   AcceptHandler on_accept) = 0;

  // Unix sockets. listen_local() replaces a socket file that no process listens on.
  virtual std::unique_ptr<Stream> connect_local(const std::string& path) = 0;
  virtual Result<std::unique_ptr<Listener>> listen_local(const std::string& path,
                                                         AcceptHandler on_accept) = 0;

  // Takes ownership of `descriptor`, a nonblocking Unix socket that is connected to `path`.
  virtual std::unique_ptr<Stream> adopt_local_socket(int descriptor, const std::string& path) = 0;

  // Fails with ErrorCode::not_found if `path` does not exist. Several loops may open one file.
  virtual Result<std::unique_ptr<File>> open_file(const std::string& path) = 0;

 private:
  std::mutex pair_loop_mutex_;
  std::map<PairIndex, std::unique_ptr<EventLoop>> pair_loops_;
};

// The services of one process. Thread-safe.
//
// At exit every loop is stopped first; then the node is destroyed, on one thread, while the loops
// still exist and run no more callbacks.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual EventLoop& get_main_loop() = 0;
  // Starts a thread with its own loop. Construct that thread's objects through post().
  virtual EventLoop& create_loop(const std::string& thread_name) = 0;

  // Returns how many CPUs the threads of the process may use.
  virtual size_t get_cpu_count() const { return SIZE_MAX; }
  // Returns the totals since the start of the process.
  virtual NetworkTraffic get_network_traffic() = 0;

  // Durably creates a zero-filled, preallocated file and its parent directories. Fails with
  // ErrorCode::already_exists if `path` exists.
  virtual Status create_file(const std::string& path, uint64_t size) = 0;
  // Durably removes the name of a file, if it exists.
  virtual Status remove_file(const std::string& path) = 0;
  // Durably renames a file within its directory, replacing `new_path`.
  virtual Status rename_file(const std::string& path, const std::string& new_path) = 0;
  // Durably adds the hard link `new_path`, which does not exist, to a regular file.
  virtual Status link_file(const std::string& path, const std::string& new_path) = 0;
  virtual Result<FileAttributes> inspect_file(const std::string& path) const = 0;
  // By any process. Known only for a regular file that this process owns, or as root.
  virtual bool is_open_for_writing(const std::string& /*path*/) const { return false; }
  // Fails if `path`, which does not exist, may yet appear: it is a dangling link, a device, or
  // below `mount_point` while that is not mounted.
  virtual Status check_file_location(const std::string& /*path*/,
                                     const std::string& /*mount_point*/) const {
    return {};
  }
  // Maps the region at `path`, creating it and its parent directories if necessary.
  virtual Result<std::unique_ptr<VolatileRegion>> map_volatile_region(const std::string& path,
                                                                      size_t size) = 0;
  // Maps the region that belongs to the existing `directory`, but is no file, so that it cannot be
  // copied or restored. It starts as kernel_region_size zeros.
  virtual Result<std::unique_ptr<VolatileRegion>> map_kernel_region(
      const std::string& directory) = 0;
  virtual bool is_process_alive(const ProcessIdentity& process) const = 0;
  virtual ProcessIdentity get_process_identity() const = 0;
  // Comes from the kernel, so it changes only with a reboot.
  virtual BootId get_boot_id() const = 0;

  // Returns the command line of `process`; empty if it has exited.
  virtual Result<std::vector<std::string>> get_process_arguments(
      const ProcessIdentity& process) const = 0;

  // The same without blocking: returns nothing while the read, which it starts, is still running.
  virtual std::optional<Result<std::vector<std::string>>> poll_process_arguments(
      const ProcessIdentity& process) {
    return get_process_arguments(process);
  }
  // Starts with the parent. A process that has exited has none.
  virtual Result<std::vector<ProcessIdentity>> list_ancestors(
      const ProcessIdentity& /*process*/) const {
    return {};
  }
  // Whether `process` has received SIGKILL. It may keep its descriptors for a long time.
  virtual bool is_process_killed(const ProcessIdentity& /*process*/) const { return false; }
  // Returns each command of a `fencevol lock` whose process group includes pid 1 of a PID namespace
  // that is `process` or an ancestor of it. An exited command has the start time 0.
  virtual Result<std::vector<ProcessIdentity>> list_namespace_commands(
      const ProcessIdentity& /*process*/) const {
    return {};
  }

  // Ends the process with a failure status, for faults that it cannot continue after, such as a
  // failed sync. The call returns; no loop runs another callback after its current one.
  virtual void exit_with_error(const Error& error) = 0;
};

}  // namespace fencevol
