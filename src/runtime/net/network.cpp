#include "runtime/net/network.h"

#include <poll.h>

#include <list>

#include "base/codec.h"
#include "base/log.h"
#include "runtime/net/acceptor.h"
#include "runtime/net/preamble.h"
#include "runtime/net/socket_stream.h"

namespace fencevol {
namespace {

constexpr Duration rejection_log_interval = 1s;
constexpr size_t max_evicted_handshake_count = 32;

tl::unexpected<Error> make_missing_key_error(const std::string& address) {
  return make_error(ErrorCode::unauthenticated, "cannot use {} without a cluster key", address);
}

}  // namespace

// Runs on the main loop.
class Network::Port {
 public:
  Port(Network& network, std::string address) : network_(network), address_(std::move(address)) {}

  void start_accepting(FileDescriptor socket) {
    acceptor_.emplace(network_.main_reactor_, std::move(socket), address_,
                      [this](FileDescriptor peer) { add_connection(std::move(peer)); });
  }

 private:
  struct PreambleReader {
    FileDescriptor socket;
    std::optional<Operation> poll;
    std::optional<ReactorTimer> timeout;
    std::array<uint8_t, preamble_size> bytes{};
    size_t size = 0;
  };
  using Position = std::list<PreambleReader>::iterator;

  void add_connection(FileDescriptor socket) {
    if (pending_.size() >= network_.options_.max_pending_handshakes) {
      pending_.pop_front();
    }
    const auto position = pending_.emplace(pending_.end());
    position->socket = std::move(socket);
    position->poll.emplace(network_.main_reactor_.get_ring(),
                           [this, position](int, ByteView) { read_preamble(position); });
    position->timeout.emplace(network_.main_reactor_,
                              [this, position] { pending_.erase(position); });
    position->timeout->start(network_.options_.handshake_timeout);
    read_preamble(position);
  }

  void read_preamble(Position position) {
    PreambleReader& reader = *position;
    const ssize_t size = ::recv(reader.socket.get(), reader.bytes.data() + reader.size,
                                preamble_size - reader.size, 0);
    const bool is_open = size > 0 || (size < 0 && errno == EAGAIN);
    reader.size += std::max<ssize_t>(size, 0);
    if (is_open && reader.size < preamble_size) {
      reader.poll->start_poll(reader.socket.get(), POLLIN);
      return;
    }
    if (is_open) {
      const Preamble preamble = *decode<Preamble>(reader.bytes);
      if (preamble.magic == preamble_magic) {
        network_.route_connection(network_.main_reactor_, {address_, preamble.channel},
                                  std::move(reader.socket));
      } else {
        network_.log_rejection(get_peer_address(reader.socket.get()) +
                               ": not a fencevol node of this protocol version");
      }
    }
    pending_.erase(position);
  }

  Network& network_;
  const std::string address_;
  std::list<PreambleReader> pending_;  // Oldest first.
  std::optional<Acceptor> acceptor_;
};

class Network::ChannelListener final : public Listener {
 public:
  ChannelListener(Network& network, Reactor& reactor, ChannelKey key, const Endpoint& endpoint,
                  AcceptHandler on_accept)
      : network_(network),
        reactor_(reactor),
        key_(std::move(key)),
        endpoints_{endpoint, {key_.first, key_.second}},
        on_accept_(std::make_shared<AcceptHandler>(std::move(on_accept))) {}

  ~ChannelListener() override {
    const std::scoped_lock lock(network_.mutex_);
    network_.listeners_.erase(key_);
    for (const auto& [id, handshake] : pending_) {
      network_.handshakes_.erase(id);
    }
  }

  Reactor& get_reactor() const { return reactor_; }

  void start_handshake(uint64_t id, FileDescriptor socket) {
    Handshake& handshake = pending_[id];
    handshake.timeout.emplace(reactor_, [this, id] { remove_handshake(id); });
    handshake.timeout->start(network_.options_.handshake_timeout);
    handshake.on_failure = [this, id](const Error& error) {
      if (error.code == ErrorCode::unauthenticated) {
        network_.log_rejection(error.message);
      }
      remove_handshake(id);
    };
    handshake.stream = std::make_unique<SocketStream>(reactor_, get_peer_address(socket.get()));
    handshake.stream->set_handler(handshake);
    handshake.stream->accept_remote(std::move(socket), *network_.tls_, endpoints_, [this, id] {
      std::unique_ptr<Stream> stream = std::move(pending_.at(id).stream);
      remove_handshake(id);
      const auto on_accept = on_accept_;
      (*on_accept)(std::move(stream));
    });
  }

  void remove_handshake(uint64_t id) {
    pending_.erase(id);
    network_.erase_handshake(id);
  }

 private:
  struct Handshake final : StreamHandler {
    size_t on_data(ByteView /*data*/) override { return 0; }
    void on_close(const Error& error) override { std::exchange(on_failure, nullptr)(error); }

    std::unique_ptr<SocketStream> stream;
    Callback<const Error&> on_failure;
    std::optional<ReactorTimer> timeout;
  };

  Network& network_;
  Reactor& reactor_;
  const ChannelKey key_;
  const std::vector<Endpoint> endpoints_;  // With the advertised and with the bound address.
  const std::shared_ptr<AcceptHandler> on_accept_;  // Outlives a call that destroys the listener.
  std::map<uint64_t, Handshake> pending_;
};

Network::Network(Reactor& main_reactor, RuntimeOptions options, std::unique_ptr<TlsContext> tls)
    : main_reactor_(main_reactor), options_(std::move(options)), tls_(std::move(tls)) {}

Network::~Network() = default;

std::unique_ptr<Stream> Network::connect(Reactor& reactor, const Endpoint& endpoint) {
  const auto found = options_.address_overrides.find(endpoint.address);
  const std::string& address =
      found == options_.address_overrides.end() ? endpoint.address : found->second;
  auto stream = std::make_unique<SocketStream>(reactor, address);
  if (tls_) {
    stream->connect_remote(resolver_, *tls_, endpoint);
  } else {
    stream->fail_connection(make_missing_key_error(address).value());
  }
  return stream;
}

Result<std::unique_ptr<Listener>> Network::listen(Reactor& reactor, const Endpoint& endpoint,
                                                  AcceptHandler on_accept) {
  if (!tls_) {
    return make_missing_key_error(endpoint.address);
  }
  const ChannelKey key{options_.listen_address.empty() ? endpoint.address : options_.listen_address,
                       endpoint.channel};
  const std::scoped_lock lock(mutex_);
  if (listeners_.contains(key)) {
    return make_error(ErrorCode::busy, "channel {} of {} already has a listener", key.second,
                      key.first);
  }
  if (const Status status = bind_port(key.first); !status) {
    return forward_error(status);
  }
  auto listener =
      std::make_unique<ChannelListener>(*this, reactor, key, endpoint, std::move(on_accept));
  listeners_[key] = listener.get();
  return listener;
}

Status Network::bind_port(const std::string& address) {
  if (ports_.contains(address)) {
    return {};
  }
  return listen_on_tcp(address).map([&](FileDescriptor socket) {
    Port& port = *(ports_[address] = std::make_unique<Port>(*this, address));
    main_reactor_.post(
        [&port, socket = std::move(socket)]() mutable { port.start_accepting(std::move(socket)); });
  });
}

void Network::route_connection(Reactor& current_reactor, const ChannelKey& key,
                               FileDescriptor socket) {
  const std::optional<uint64_t> id = add_handshake(current_reactor, key);
  if (!id) {
    return;
  }
  run_with_listener(
      current_reactor, key,
      [this, id = *id, socket = std::move(socket)](ChannelListener* listener) mutable {
        if (listener == nullptr) {
          erase_handshake(id);
          const PreambleReply reply = PreambleReply::no_listener;
          ::send(socket.get(), &reply, sizeof(reply), MSG_NOSIGNAL);
        } else {
          listener->start_handshake(id, std::move(socket));
        }
      });
}

void Network::run_with_listener(Reactor& current_reactor, const ChannelKey& key,
                                Callback<ChannelListener*> action) {
  std::unique_lock lock(mutex_);
  const auto found = listeners_.find(key);
  ChannelListener* listener = found == listeners_.end() ? nullptr : found->second;
  Reactor* reactor = listener != nullptr ? &listener->get_reactor() : &current_reactor;
  lock.unlock();

  if (reactor == &current_reactor) {
    action(listener);
  } else {
    // The listener may be gone when its thread runs the callback, so it is looked up again.
    reactor->post([this, reactor, key, action = std::move(action)]() mutable {
      run_with_listener(*reactor, key, std::move(action));
    });
  }
}

std::optional<uint64_t> Network::add_handshake(Reactor& current_reactor, const ChannelKey& key) {
  std::unique_lock lock(mutex_);
  const bool is_full = handshakes_.size() >= options_.max_pending_handshakes;
  const bool may_evict = evicted_handshakes_.size() < max_evicted_handshake_count;
  // One handshake for each channel is always admitted, so a stalled thread blocks no other one.
  if (is_full && !may_evict &&
      std::ranges::any_of(handshakes_, [&](const auto& entry) { return entry.second == key; })) {
    return std::nullopt;
  }
  const uint64_t id = ++last_handshake_id_;
  handshakes_[id] = key;
  if (is_full && may_evict) {
    const auto [oldest_id, oldest_key] =
        *evicted_handshakes_.insert(handshakes_.extract(handshakes_.begin())).position;
    lock.unlock();
    run_with_listener(current_reactor, oldest_key,
                      [this, evicted_id = oldest_id](ChannelListener* listener) {
                        if (listener != nullptr) {
                          listener->remove_handshake(evicted_id);
                        } else {
                          erase_handshake(evicted_id);
                        }
                      });
  }
  return id;
}

void Network::erase_handshake(uint64_t id) {
  const std::scoped_lock lock(mutex_);
  handshakes_.erase(id);
  evicted_handshakes_.erase(id);
}

void Network::log_rejection(const std::string& message) {
  const TimePoint now = read_boot_clock();
  const std::scoped_lock lock(mutex_);
  if (now >= next_rejection_log_time_) {
    next_rejection_log_time_ = now + rejection_log_interval;
    log_warning("rejected an unauthenticated connection from {}", message);
  }
}

}  // namespace fencevol
