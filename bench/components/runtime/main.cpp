// Echoes messages between two loops, and prints the round-trip time and the CPU time per message.
#include <CLI/CLI.hpp>

#include <ctime>
#include <deque>

#include "runtime/system_runtime.h"

namespace fencevol {
namespace {

struct Options {
  std::string key_file;
  std::string address;
  size_t message_size = 4096;
  size_t connection_count = 1;
  size_t depth = 1;
  size_t round_trip_count = 50000;
};

class EchoPeer final : private StreamHandler {
 public:
  // `on_message` runs before each echo.
  EchoPeer(std::unique_ptr<Stream> stream, size_t message_size, Callback<> on_message)
      : stream_(std::move(stream)),
        message_size_(message_size),
        on_message_(std::move(on_message)) {
    stream_->set_handler(*this);
  }

  void send(ByteView message) {
    std::ranges::copy(message, stream_->append_output(message.size()).data());
  }

 private:
  size_t on_data(ByteView data) override {
    const size_t size = data.size() - data.size() % message_size_;
    for (size_t offset = 0; offset < size; offset += message_size_) {
      on_message_();
      send(data.subspan(offset, message_size_));
    }
    return size;
  }

  void on_close(const Error& error) override {
    fmt::print(stderr, "{}\n", error.message);
    std::_Exit(EXIT_FAILURE);
  }

  std::unique_ptr<Stream> stream_;
  size_t message_size_;
  Callback<> on_message_;
};

void run_benchmark(const Options& options) {
  const auto runtime = std::move(create_system_runtime({.key_file = options.key_file}).value());
  EventLoop& server_loop = runtime->get_main_loop();
  EventLoop& client_loop = runtime->create_loop("client");
  const bool is_local = options.key_file.empty();
  std::deque<EchoPeer> servers;
  const auto on_accept = [&](auto stream) {
    servers.emplace_back(std::move(stream), options.message_size, [] {});
  };
  const auto listener = std::move((is_local ? server_loop.listen_local(options.address, on_accept)
                                            : server_loop.listen({options.address}, on_accept))
                                      .value());

  std::vector<Duration> round_trips;
  std::deque<EchoPeer> clients;
  client_loop.post([&] {
    while (clients.size() < options.connection_count) {
      std::deque<TimePoint> send_times(options.depth, client_loop.get_time());
      clients.emplace_back(is_local ? client_loop.connect_local(options.address)
                                    : client_loop.connect({options.address}),
                           options.message_size, [&, send_times]() mutable {
                             send_times.push_back(client_loop.get_time());
                             round_trips.push_back(send_times.back() - send_times.front());
                             send_times.pop_front();
                             if (round_trips.size() == options.round_trip_count) {
                               runtime->stop();
                             }
                           });
      for (size_t index = 0; index < options.depth; ++index) {
        clients.back().send(Bytes(options.message_size));
      }
    }
  });
  const std::clock_t start_clock = std::clock();
  const TimePoint start_time = server_loop.get_time();
  runtime->run();

  const double message_count = 2.0 * static_cast<double>(round_trips.size());
  const double cpu_seconds = static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
  std::ranges::sort(round_trips);
  fmt::print(
      "round trip p50 {:.1f} us, p99 {:.1f} us; {:.2f} us CPU per message; {:.0f} messages/s\n",
      round_trips[round_trips.size() / 2] / 1.0us,
      round_trips[round_trips.size() * 99 / 100] / 1.0us, cpu_seconds * 1e6 / message_count,
      message_count / ((server_loop.get_time() - start_time) / 1.0s));
}

}  // namespace
}  // namespace fencevol

int main(int argument_count, char** arguments) try {
  fencevol::Options options;
  CLI::App application("Measures the production streams");
  application.add_option("ADDRESS", options.address, "A socket path, or HOST:PORT with --key")
      ->required();
  application.add_option("--key", options.key_file, "A key file; selects TLS over TCP");
  application.add_option("--size", options.message_size)->check(CLI::PositiveNumber);
  application.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  application.add_option("--depth", options.depth)->check(CLI::PositiveNumber);
  application.add_option("--count", options.round_trip_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  fencevol::run_benchmark(options);
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
