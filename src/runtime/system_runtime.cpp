#include "runtime/system_runtime.h"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/checksum.h"
#include "base/log.h"
#include "runtime/argument_reader.h"
#include "runtime/file/file_names.h"
#include "runtime/file/kernel_region.h"
#include "runtime/file/mapped_region.h"
#include "runtime/file/mount_points.h"
#include "runtime/file/system_files.h"
#include "runtime/loop/work_scheduler.h"
#include "runtime/net/acceptor.h"
#include "runtime/net/network.h"
#include "runtime/net/socket_stream.h"
#include "runtime/process.h"

namespace fencevol {
namespace {

constexpr size_t max_thread_name_size = 15;

struct CpuPool {
  cpu_set_t shared_cpus{};
  CpuList exclusive_cpus;
  std::atomic<size_t> claim_count = 0;
};

class SystemLoop final : public ScheduledLoop {
 public:
  SystemLoop(Reactor& reactor, Network& network, FileTable& files, CpuPool& cpus)
      : reactor_(reactor), network_(network), files_(files), cpus_(cpus) {
    std::random_device device;
    std::seed_seq seed{device(), device(), device(), device()};
    random_.seed(seed);
    FENCEVOL_CHECK(::pthread_getcpuclockid(::pthread_self(), &cpu_clock_) == 0);
  }

  TimePoint get_time() const override { return read_boot_clock(); }
  Duration get_wall_time() const override {
    return std::chrono::system_clock::now().time_since_epoch();
  }
  uint64_t get_random() override { return random_(); }

  void set_poll_time(Duration poll_time) override { reactor_.set_poll_time(poll_time); }
  void claim_cpu() override {
    const size_t index = cpus_.claim_count++;
    if (index >= cpus_.exclusive_cpus.size()) {
      return;
    }
    const Status status = reactor_.get_ring().set_worker_cpus(cpus_.shared_cpus).and_then([&] {
      return set_thread_cpus({cpus_.exclusive_cpus[index]});
    });
    if (!status) {
      log_warning("a thread keeps sharing its CPUs: {}", status.error().message);
    }
  }
  Duration get_longest_turn() const override { return reactor_.get_longest_turn(); }
  Duration get_cpu_time() const override { return read_clock(cpu_clock_); }

  std::unique_ptr<Timer> create_timer(Callback<> on_expiry) override {
    return std::make_unique<ReactorTimer>(reactor_, std::move(on_expiry));
  }
  void post(Callback<> callback) override { reactor_.post(std::move(callback)); }

  std::unique_ptr<Stream> connect(const Endpoint& endpoint) override {
    return network_.connect(reactor_, endpoint);
  }
  Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint,
                                           AcceptHandler on_accept) override {
    return network_.listen(reactor_, endpoint, std::move(on_accept));
  }

  std::unique_ptr<Stream> connect_local(const std::string& path) override {
    auto stream = std::make_unique<SocketStream>(reactor_, path);
    stream->connect_local();
    return stream;
  }
  std::unique_ptr<Stream> adopt_local_socket(int descriptor, const std::string& path) override {
    auto stream = std::make_unique<SocketStream>(reactor_, path);
    stream->accept_local(FileDescriptor(descriptor));
    return stream;
  }
  Result<std::unique_ptr<Listener>> listen_local(const std::string& path,
                                                 AcceptHandler on_accept) override {
    return create_local_listener(reactor_, path, std::move(on_accept));
  }

  Result<std::unique_ptr<File>> open_file(const std::string& path) override {
    return files_.open_file(reactor_, path);
  }

 private:
  Reactor& reactor_;
  Network& network_;
  FileTable& files_;
  CpuPool& cpus_;
  std::mt19937_64 random_;
  clockid_t cpu_clock_{};
};

// Returns the eventfd that the signal handler writes. It is never closed.
int get_signal_event() {
  static const int event = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  return event;
}

class UringRuntime final : public SystemRuntime {
 public:
  Status initialize(const RuntimeOptions& options) {
    files_.set_keeps_files_sparse(options.keeps_files_sparse);
    cpus_.shared_cpus = make_cpu_set(get_thread_cpus());
    cpus_.exclusive_cpus = options.exclusive_cpus;
    Result<std::unique_ptr<TlsContext>> tls =
        options.key_file.empty() ? nullptr : TlsContext::load(options.key_file);
    if (!tls) {
      return forward_error(tls);
    }
    key_count_ = *tls ? (*tls)->get_key_count() : 0;
    const Result<std::string> boot_id = read_boot_id();
    const Result<ProcessIdentity> identity = read_process_identity(::getpid());
    if (!boot_id || !identity) {
      return boot_id ? forward_error(identity) : forward_error(boot_id);
    }
    boot_id_ = BootId{compute_crc64(Bytes(boot_id->begin(), boot_id->end()))};
    identity_ = *identity;
    return Reactor::create(has_failed_).map([&](std::unique_ptr<Reactor> reactor) {
      main_reactor_ = reactor.get();
      network_ = std::make_unique<Network>(*reactor, options, std::move(*tls));
      main_loop_ = &add_loop(std::move(reactor));
    });
  }

  size_t get_key_count() const override { return key_count_; }

  ~UringRuntime() override {
    stop();
    join_threads();
    // Callbacks that never ran can own streams and listeners.
    for (const auto& reactor : reactors_) {
      reactor->discard_posted_callbacks();
    }
  }

  EventLoop& get_main_loop() override { return *main_loop_; }

  EventLoop& create_loop(const std::string& thread_name) override {
    std::promise<EventLoop*> started;
    std::future<EventLoop*> loop = started.get_future();
    {
      const std::scoped_lock lock(mutex_);
      threads_.emplace_back([this, thread_name, started = std::move(started)]() mutable {
        run_thread(thread_name, started);
      });
    }
    return *loop.get();
  }

  size_t get_cpu_count() const override {
    return CPU_COUNT(&cpus_.shared_cpus) + cpus_.exclusive_cpus.size();
  }

  NetworkTraffic get_network_traffic() override {
    const std::scoped_lock lock(mutex_);
    NetworkTraffic traffic;
    for (const auto& reactor : reactors_) {
      traffic.received_bytes += reactor->get_traffic().received_bytes;
      traffic.sent_bytes += reactor->get_traffic().sent_bytes;
    }
    return traffic;
  }

  Status create_file(const std::string& path, uint64_t size) override {
    return create_zeroed_file(path, size);
  }
  Status remove_file(const std::string& path) override { return remove_file_durably(path); }
  Status rename_file(const std::string& path, const std::string& new_path) override {
    return rename_file_durably(path, new_path);
  }
  Status link_file(const std::string& path, const std::string& new_path) override {
    return link_file_durably(path, new_path);
  }
  Result<FileAttributes> inspect_file(const std::string& path) const override {
    return read_file_attributes(path);
  }
  bool is_open_for_writing(const std::string& path) const override {
    return has_writing_process(path);
  }
  Status check_file_location(const std::string& path,
                             const std::string& mount_point) const override {
    return check_location_is_attached(path, mount_point);
  }
  Result<std::unique_ptr<VolatileRegion>> map_volatile_region(const std::string& path,
                                                              size_t size) override {
    return map_region_file(path, size);
  }
  Result<std::unique_ptr<VolatileRegion>> map_kernel_region(const std::string& directory) override {
    return map_directory_segment(directory);
  }
  bool is_process_alive(const ProcessIdentity& process) const override {
    return is_process_running(process);
  }
  ProcessIdentity get_process_identity() const override { return identity_; }
  BootId get_boot_id() const override { return boot_id_; }

  Result<std::vector<std::string>> get_process_arguments(
      const ProcessIdentity& process) const override {
    return read_process_arguments(process);
  }

  std::optional<Result<std::vector<std::string>>> poll_process_arguments(
      const ProcessIdentity& process) override {
    return argument_reader_.poll_arguments(process);
  }

  Result<std::vector<ProcessIdentity>> list_ancestors(
      const ProcessIdentity& process) const override {
    return read_ancestors(process);
  }

  bool is_process_killed(const ProcessIdentity& process) const override {
    return has_pending_kill(process);
  }

  Result<std::vector<ProcessIdentity>> list_namespace_commands(
      const ProcessIdentity& process) const override {
    return read_namespace_commands(process);
  }

  void exit_with_error(const Error& error) override {
    {
      const std::scoped_lock lock(mutex_);
      if (exit_status_) {
        // Logged here, because a failed disk can keep run() from returning.
        log_error("{}", error.message);
        exit_status_ = tl::unexpected(error);
      }
    }
    has_failed_ = true;
    stop();
  }

  Status run() override {
    while (!is_stopping_) {
      main_reactor_->run_iteration();
    }
    join_threads();
    return get_exit_status();
  }

  void stop() override {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    for (const auto& reactor : reactors_) {
      reactor->post([] {});
    }
  }

  void handle_termination_signals(Callback<> on_signal) override {
    signal_poll_ = std::make_unique<Operation>(
        main_reactor_->get_ring(), [this, on_signal = std::move(on_signal)](int, ByteView) mutable {
          eventfd_t signal_count = 0;
          ::eventfd_read(get_signal_event(), &signal_count);
          signal_poll_->start_poll(get_signal_event(), POLLIN);
          if (signal_count != 0) {
            on_signal();
          }
        });
    signal_poll_->start_poll(get_signal_event(), POLLIN);
    for (const int signal_number : {SIGTERM, SIGINT}) {
      std::signal(signal_number, [](int) { ::eventfd_write(get_signal_event(), 1); });
    }
  }

  Status run_until(Function<bool()> is_done) override {
    while (!is_stopping_) {
      if (is_done()) {
        return {};
      }
      main_reactor_->run_iteration();
    }
    join_threads();
    return get_exit_status().and_then(
        []() -> Status { return make_error(ErrorCode::unavailable, "interrupted"); });
  }

 private:
  EventLoop& add_loop(std::unique_ptr<Reactor> reactor) {
    const std::scoped_lock lock(mutex_);
    loops_.push_back(std::make_unique<SystemLoop>(*reactor, *network_, files_, cpus_));
    reactors_.push_back(std::move(reactor));
    return *loops_.back();
  }

  void run_thread(const std::string& thread_name, std::promise<EventLoop*>& started) {
    ::pthread_setname_np(::pthread_self(), thread_name.substr(0, max_thread_name_size).c_str());
    Result<std::unique_ptr<Reactor>> created = Reactor::create(has_failed_);
    if (!created) {
      // create_loop() has no loop to return.
      log_error("cannot start thread {}: {}", thread_name, created.error().message);
      std::_Exit(EXIT_FAILURE);
    }
    Reactor& reactor = **created;
    started.set_value(&add_loop(std::move(*created)));
    while (!is_stopping_) {
      reactor.run_iteration();
    }
    // Only this thread can wait for the ring's requests.
    reactor.get_ring().shut_down();
  }

  void join_threads() {
    std::unique_lock lock(mutex_);
    while (!threads_.empty()) {
      std::thread thread = std::move(threads_.back());
      threads_.pop_back();
      lock.unlock();
      thread.join();
      lock.lock();
    }
  }

  Status get_exit_status() {
    const std::scoped_lock lock(mutex_);
    return exit_status_;
  }

  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_failed_ = false;
  std::mutex mutex_;
  Status exit_status_;
  std::vector<std::thread> threads_;
  std::vector<std::unique_ptr<Reactor>> reactors_;
  std::vector<std::unique_ptr<SystemLoop>> loops_;
  Reactor* main_reactor_ = nullptr;
  EventLoop* main_loop_ = nullptr;
  BootId boot_id_{};
  ArgumentReader argument_reader_;
  ProcessIdentity identity_;
  size_t key_count_ = 0;
  FileTable files_;
  CpuPool cpus_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Operation> signal_poll_;
};

}  // namespace

Result<std::unique_ptr<SystemRuntime>> create_system_runtime(const RuntimeOptions& options) {
  auto runtime = std::make_unique<UringRuntime>();
  if (const Status status = runtime->initialize(options); !status) {
    return forward_error(status);
  }
  return runtime;
}

void raise_resource_limits() {
  for (const auto resource : {RLIMIT_NOFILE, RLIMIT_MEMLOCK}) {
    rlimit limit{};
    if (::getrlimit(resource, &limit) == 0) {
      limit.rlim_cur = limit.rlim_max;
      ::setrlimit(resource, &limit);
    }
  }
}

}  // namespace fencevol
