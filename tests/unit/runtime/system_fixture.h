// Runs tests on the production runtime, with real sockets and files in a temporary directory.
#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "base/check.h"
#include "runtime/net/sockets.h"
#include "runtime/net/tls.h"
#include "runtime/system_runtime.h"

namespace fencevol {

// Records what a stream reports. `on_data_hook` replaces the default of consuming everything.
struct RecordingHandler : StreamHandler {
  void attach_stream(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->set_handler(*this);
  }

  void send(ByteView data) const {
    std::ranges::copy(data, stream->append_output(data.size()).data());
  }

  size_t on_data(ByteView data) override {
    const size_t size = on_data_hook ? on_data_hook(data) : data.size();
    received.insert(received.end(), data.begin(), data.begin() + static_cast<ptrdiff_t>(size));
    return size;
  }
  void on_close(const Error& error) override {
    EXPECT_FALSE(close_error.has_value());
    close_error = error;
  }
  void on_drain() override { ++drain_count; }

  std::unique_ptr<Stream> stream;
  Function<size_t(ByteView)> on_data_hook;
  Bytes received;
  std::optional<Error> close_error;
  int drain_count = 0;
};

inline Bytes make_random_bytes(size_t size) {
  std::minstd_rand random(size + 1);
  Bytes bytes(size);
  std::ranges::generate(bytes, [&random] { return static_cast<uint8_t>(random() >> 8); });
  return bytes;
}

// Binds a loopback port without listening. The port stays reserved, and a runtime can listen on it.
struct ReservedPort {
  ReservedPort() : socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const int enabled = 1;
    sockaddr_in bound{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* pointer = reinterpret_cast<sockaddr*>(&bound);
    socklen_t size = sizeof(bound);
    FENCEVOL_CHECK(
        ::bind(socket.get(), pointer, size) == 0 &&
        ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) == 0 &&
        ::getsockname(socket.get(), pointer, &size) == 0);
    address = fmt::format("127.0.0.1:{}", ntohs(bound.sin_port));
  }

  FileDescriptor socket;
  std::string address;
};

class SystemTest : public testing::Test {
 public:
  SystemTest() {
    FENCEVOL_CHECK(::mkdtemp(directory.data()) != nullptr);
    FENCEVOL_CHECK(generate_key_file(get_path("key")));
    restart_runtime({});
  }
  ~SystemTest() override { std::filesystem::remove_all(directory); }

  void restart_runtime(RuntimeOptions options) {
    options.key_file = get_path("key");
    runtime.reset();
    runtime = std::move(create_system_runtime(options).value());
    loop = &runtime->get_main_loop();
  }

  std::string get_path(const std::string& name) const { return directory + "/" + name; }

  // Aborts after 3,000 timer periods. That is 60 s, or longer if the machine is so slow that loop
  // iterations exceed the period. The timer also rechecks conditions that other threads change.
  void wait_until(Function<bool()> condition) {
    int period_count = 0;
    const std::unique_ptr<Timer> timer = loop->create_timer([&] { ++period_count; });
    FENCEVOL_CHECK(runtime->run_until([&] {
      FENCEVOL_CHECK(period_count < 3000, "the condition was not met within 3000 periods of 20 ms");
      timer->start_unless_pending(20ms);
      return condition();
    }));
  }

  // Never blocks.
  void run_iteration() {
    loop->post([] {});
    FENCEVOL_CHECK(
        runtime->run_until([is_done = false]() mutable { return std::exchange(is_done, true); }));
  }

  void run_for(Duration duration) {
    const TimePoint deadline = loop->get_time() + duration;
    wait_until([&] { return loop->get_time() >= deadline; });
  }

  std::string directory = testing::TempDir() + "fencevol-runtime-XXXXXX";
  ReservedPort port;
  std::unique_ptr<SystemRuntime> runtime;
  EventLoop* loop = nullptr;
};

}  // namespace fencevol
