// Sends the messages of replicated writes over plain TCP, without a store, locks or encryption. It
// measures what the machines and their network allow; bench/machines/measure_network.py runs it.
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <deque>
#include <functional>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>
#include <span>
#include <system_error>
#include <thread>
#include <utility>

namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr size_t write_bytes = 4200;  // A block, with fencevol's headers.
constexpr size_t reply_bytes = 64;
constexpr size_t max_connect_attempts = 300;

enum class MessageKind : uint64_t { write, forwarded_write, reply };

struct Header {
  MessageKind kind = MessageKind::write;
  uint64_t flush_index = 0;
};

size_t get_message_size(MessageKind kind) {
  return kind == MessageKind::reply ? reply_bytes : write_bytes;
}

int check_result(int result, const char* call) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), call);
  }
  return result;
}

// `address` is HOST:PORT.
sockaddr resolve_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (colon == std::string::npos || getaddrinfo(address.substr(0, colon).c_str(),
                                                address.c_str() + colon + 1, &hints, &results)) {
    throw std::runtime_error("cannot resolve the address '" + address + "'");
  }
  const sockaddr result = *results->ai_addr;
  freeaddrinfo(results);
  return result;
}

struct Connection {
  int descriptor = -1;  // -1 once it is closed.
  std::string input;
  std::string output;
  size_t sent_bytes = 0;  // Of `output`.
};

// The connections of one process. Each iteration sends a connection's new messages together.
class ConnectionSet {
 public:
  using Handler = std::function<void(Connection&, Header)>;

  void listen_on_address(const std::string& address) {
    const sockaddr resolved = resolve_address(address);
    listener_ = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
    const int one = 1;
    check_result(setsockopt(listener_, SOL_SOCKET, SO_REUSEADDR, &one, sizeof(one)), "setsockopt");
    check_result(bind(listener_, &resolved, sizeof(resolved)), "bind");
    check_result(listen(listener_, SOMAXCONN), "listen");
    epoll_event event{.events = EPOLLIN, .data = {.ptr = nullptr}};
    check_result(epoll_ctl(epoll_, EPOLL_CTL_ADD, listener_, &event), "epoll_ctl");
  }

  // Retries while the connection is refused, because the processes start in any order.
  Connection& connect_to_address(const std::string& address) {
    const sockaddr resolved = resolve_address(address);
    for (size_t attempt = 0; attempt < max_connect_attempts; ++attempt) {
      const int descriptor = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
      if (connect(descriptor, &resolved, sizeof(resolved)) == 0) {
        return add_connection(descriptor);
      }
      if (errno != ECONNREFUSED) {
        break;
      }
      close(descriptor);
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    throw std::runtime_error("cannot connect to " + address);
  }

  void send_message(Connection& connection, Header header) {
    const size_t offset = connection.output.size();
    if (offset == 0) {
      unsent_.push_back(&connection);
    }
    connection.output.resize(offset + get_message_size(header.kind));
    std::memcpy(&connection.output[offset], &header, sizeof(header));
  }

  void run_iteration(int timeout_ms, const Handler& handle_message) {
    for (Connection* connection : std::exchange(unsent_, {})) {
      send_output(*connection);
    }
    std::array<epoll_event, 256> events{};
    const int count = epoll_wait(epoll_, events.data(), events.size(), timeout_ms);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      auto* connection = static_cast<Connection*>(event.data.ptr);
      if (connection == nullptr) {
        add_connection(check_result(accept(listener_, nullptr, nullptr), "accept"));
      } else {
        send_output(*connection);
        receive_messages(*connection, handle_message);
      }
    }
  }

 private:
  Connection& add_connection(int descriptor) {
    const int one = 1;
    check_result(setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &one, sizeof(one)), "setsockopt");
    Connection& connection = connections_.emplace_back();
    connection.descriptor = descriptor;
    epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.ptr = &connection}};
    check_result(epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
    return connection;
  }

  static void send_output(Connection& connection) {
    while (connection.sent_bytes < connection.output.size()) {
      const ssize_t size =
          send(connection.descriptor, &connection.output[connection.sent_bytes],
               connection.output.size() - connection.sent_bytes, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (size < 0) {
        return;
      }
      connection.sent_bytes += static_cast<size_t>(size);
    }
    connection.output.clear();
    connection.sent_bytes = 0;
  }

  void receive_messages(Connection& connection, const Handler& handle_message) {
    ssize_t size = 0;
    do {
      size = recv(connection.descriptor, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
      connection.input.append(buffer_.data(), static_cast<size_t>(std::max<ssize_t>(size, 0)));
    } while (size == std::ssize(buffer_));
    if (size == 0) {
      close(std::exchange(connection.descriptor, -1));
    }
    std::string_view input = connection.input;
    for (Header header; input.size() >= sizeof(header);) {
      std::memcpy(&header, input.data(), sizeof(header));
      if (input.size() < get_message_size(header.kind)) {
        break;
      }
      input.remove_prefix(get_message_size(header.kind));
      handle_message(connection, header);
    }
    connection.input.erase(0, connection.input.size() - input.size());
  }

  const int epoll_ = check_result(epoll_create1(0), "epoll_create1");
  int listener_ = -1;
  std::deque<Connection> connections_;
  std::vector<Connection*> unsent_;
  std::vector<char> buffer_ = std::vector<char>(1 << 20);
};

// Answers each write once the peer has answered its copy.
[[noreturn]] void run_target(const std::string& address, const std::string& peer_address) {
  ConnectionSet connections;
  connections.listen_on_address(address);
  Connection& peer = connections.connect_to_address(peer_address);
  std::deque<Connection*> writers;
  const ConnectionSet::Handler handle_message = [&](Connection& sender, Header header) {
    if (header.kind == MessageKind::write) {
      writers.push_back(&sender);
      connections.send_message(peer, {MessageKind::forwarded_write, header.flush_index});
    } else if (header.kind == MessageKind::forwarded_write) {
      connections.send_message(sender, {MessageKind::reply, header.flush_index});
    } else if (!writers.empty()) {
      connections.send_message(*writers.front(), header);
      writers.pop_front();
    }
  };
  while (true) {
    connections.run_iteration(-1, handle_message);
  }
}

struct SourceOptions {
  std::vector<std::vector<std::string>> pairs;  // The addresses of each pair.
  size_t host_count = 1;
  size_t writes_per_flush = 5;
};

// Each flush sends its writes from one host, to random addresses of one pair.
class Source {
 public:
  explicit Source(SourceOptions options) : options_(std::move(options)) {
    for (size_t host = 0; host < options_.host_count; ++host) {
      for (const std::vector<std::string>& addresses : options_.pairs) {
        std::vector<Connection*>& membership = memberships_.emplace_back();
        for (const std::string& address : addresses) {
          membership.push_back(&connections_.connect_to_address(address));
        }
      }
    }
  }

  // Returns once every flush has completed, with each pair's latencies in ms.
  std::vector<std::vector<double>> run_step(double write_rate, Seconds duration) {
    std::vector<std::vector<double>> latencies(options_.pairs.size());
    size_t completed_count = 0;
    const ConnectionSet::Handler handle_reply = [&](Connection&, Header header) {
      Flush& flush = flushes_.at(header.flush_index);
      if (--flush.pending_count == 0) {
        const Seconds latency = Clock::now() - flush.scheduled_time;
        latencies[flush.pair].push_back(std::round(latency.count() * 1e5) / 100);
        ++completed_count;
      }
    };
    flushes_.clear();
    std::exponential_distribution<double> gaps(write_rate /
                                               static_cast<double>(options_.writes_per_flush));
    const Clock::time_point start_time = Clock::now();
    for (Seconds offset{}; offset < duration || completed_count < flushes_.size();) {
      while (offset < std::min<Seconds>(duration, Clock::now() - start_time)) {
        start_flush(start_time + std::chrono::duration_cast<Clock::duration>(offset));
        offset += Seconds(gaps(random_));
      }
      connections_.run_iteration(1, handle_reply);
    }
    return latencies;
  }

 private:
  struct Flush {
    Clock::time_point scheduled_time;
    size_t pair = 0;
    size_t pending_count = 0;
  };

  void start_flush(Clock::time_point scheduled_time) {
    const size_t membership_index = random_() % memberships_.size();
    const std::vector<Connection*>& membership = memberships_[membership_index];
    for (size_t index = 0; index < options_.writes_per_flush; ++index) {
      connections_.send_message(*membership[random_() % membership.size()],
                                {MessageKind::write, flushes_.size()});
    }
    flushes_.push_back(
        {scheduled_time, membership_index % options_.pairs.size(), options_.writes_per_flush});
  }

  const SourceOptions options_;
  ConnectionSet connections_;
  std::vector<std::vector<Connection*>> memberships_;  // For each host, and then each pair.
  std::vector<Flush> flushes_;
  std::mt19937_64 random_{std::random_device{}()};
};

void run_source(SourceOptions options) {
  Source source(std::move(options));
  std::cout << "[]\n" << std::flush;
  for (double write_rate = 0, seconds = 0; std::cin >> write_rate >> seconds;) {
    std::cout << nlohmann::json(source.run_step(write_rate, Seconds(seconds))) << '\n'
              << std::flush;
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  CLI::App application("Replicated writes over plain TCP, to measure machines without fencevol");
  application.require_subcommand(1);
  std::string address;
  std::string peer_address;
  CLI::App* target = application.add_subcommand("target", "Forward writes to the peer, forever");
  target->add_option("address", address, "HOST:PORT")->required();
  target->add_option("peer", peer_address, "HOST:PORT")->required();
  target->callback([&] { run_target(address, peer_address); });
  SourceOptions options;
  CLI::App* source = application.add_subcommand(
      "source", "For each input line WRITE_RATE SECONDS, print each pair's flush latencies in ms");
  source->add_option("--pair", options.pairs, "The addresses of one pair; repeatable")->required();
  source->add_option("--hosts", options.host_count)->check(CLI::PositiveNumber);
  source->add_option("--writes-per-flush", options.writes_per_flush)->check(CLI::PositiveNumber);
  source->callback([&] { run_source(options); });
  CLI11_PARSE(application, argument_count, arguments);
  return 0;
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
