#include "simulation/simulate/worker_pool.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <list>

#include "base/check.h"
#include "base/codec.h"

namespace fencevol {
namespace {

constexpr size_t max_message_size = 128 * kibibyte;

// SIGPROF ends this process after `seconds` of CPU time, whatever the load. 0 cancels the timer.
void set_cpu_timeout(unsigned seconds) {
  const itimerval timer{.it_value = {.tv_sec = seconds}};
  FENCEVOL_CHECK(setitimer(ITIMER_PROF, &timer, nullptr) == 0);
}

// A child process that receives seeds and sends outcomes.
class Worker {
 public:
  Worker(Function<SeedOutcome(uint64_t)>& run_seed, unsigned seed_timeout_seconds) {
    std::array<int, 2> sockets{};
    FENCEVOL_CHECK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()) == 0 && error_file_ >= 0);
    std::fflush(nullptr);
    pid_ = fork();
    FENCEVOL_CHECK(pid_ >= 0, "fork: {}", std::strerror(errno));
    if (pid_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      dup2(error_file_, STDERR_FILENO);
      serve_seeds(sockets[1], run_seed, seed_timeout_seconds);
    }
    close(sockets[1]);
    socket_ = sockets[0];
  }

  Worker(const Worker&) = delete;
  ~Worker() {
    if (!has_exited_) {
      kill(pid_, SIGKILL);
      waitpid(pid_, nullptr, 0);
    }
    close(socket_);
    close(error_file_);
  }

  int get_socket() const { return socket_; }
  bool has_exited() const { return has_exited_; }

  void start_seed(uint64_t seed) {
    seed_ = seed;
    send(socket_, &seed, sizeof(seed), MSG_NOSIGNAL);
  }

  SeedOutcome receive_outcome() {
    Bytes message(max_message_size);
    const ssize_t size = recv(socket_, message.data(), message.size(), 0);
    if (size > 0) {
      return *decode<SeedOutcome>(ByteView(message).first(size));
    }
    int status = 0;
    waitpid(pid_, &status, 0);
    has_exited_ = true;
    const std::string cause = WIFSIGNALED(status) ? strsignal(WTERMSIG(status))
                                                  : fmt::format("exit {}", WEXITSTATUS(status));
    return {seed_, fmt::format("crash: {}: {}", cause, read_first_error_line())};
  }

 private:
  [[noreturn]] static void serve_seeds(int socket, Function<SeedOutcome(uint64_t)>& run_seed,
                                       unsigned seed_timeout_seconds) {
    uint64_t seed = 0;
    while (recv(socket, &seed, sizeof(seed), 0) == sizeof(seed)) {
      set_cpu_timeout(seed_timeout_seconds);
      const Bytes message = encode(run_seed(seed));
      set_cpu_timeout(0);
      FENCEVOL_CHECK(send(socket, message.data(), message.size(), 0) > 0);
    }
    _exit(0);
  }

  std::string read_first_error_line() const {
    std::string text(1024, '\0');
    text.resize(std::max<ssize_t>(0, pread(error_file_, text.data(), text.size(), 0)));
    // A sanitizer's report starts with a row of '='.
    text.erase(0, text.find_first_not_of("=\n"));
    return text.substr(0, text.find('\n'));
  }

  int error_file_ = memfd_create("stderr", 0);
  int socket_ = -1;
  pid_t pid_ = 0;
  uint64_t seed_ = 0;
  bool has_exited_ = false;
};

std::list<Worker>::iterator wait_for_worker(std::list<Worker>& workers) {
  std::vector<pollfd> entries;
  entries.reserve(workers.size());
  for (const Worker& worker : workers) {
    entries.push_back({.fd = worker.get_socket(), .events = POLLIN});
  }
  while (poll(entries.data(), entries.size(), -1) < 0) {
    FENCEVOL_CHECK(errno == EINTR, "poll: {}", std::strerror(errno));
  }
  return std::next(workers.begin(),
                   std::ranges::find_if(entries, &pollfd::revents) - entries.begin());
}

}  // namespace

void run_worker_pool(const PoolOptions& options, Function<SeedOutcome(uint64_t)> run_seed,
                     Function<bool(const SeedOutcome&)> on_outcome) {
  std::list<Worker> workers;
  uint64_t started_count = 0;
  while (true) {
    while (workers.size() < options.worker_count && started_count < options.seed_count) {
      workers.emplace_back(run_seed, options.seed_timeout_seconds)
          .start_seed(options.first_seed + started_count++);
    }
    if (workers.empty()) {
      return;
    }
    const auto worker = wait_for_worker(workers);
    if (!on_outcome(worker->receive_outcome())) {
      return;
    }
    if (worker->has_exited() || started_count == options.seed_count) {
      workers.erase(worker);
    } else {
      worker->start_seed(options.first_seed + started_count++);
    }
  }
}

}  // namespace fencevol
