// Connection setup: channels, authentication, limits and socket files.
#include <poll.h>
#include <sys/stat.h>

#include <atomic>

#include "base/codec.h"
#include "runtime/net/preamble.h"
#include "runtime/process.h"
#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

class NetworkTest : public SystemTest {
 public:
  std::unique_ptr<Listener> listen(uint32_t channel) {
    return std::move(loop->listen({port.address, channel}, get_accept_handler()).value());
  }

  AcceptHandler get_accept_handler() {
    return [this](auto stream) { server.attach_stream(std::move(stream)); };
  }

  ErrorCode wait_for_client_error() {
    wait_until([this] { return client.close_error.has_value(); });
    return std::exchange(client.close_error, {})->code;
  }

  // Connects to the test's port without TLS.
  FileDescriptor connect_raw(ByteView data) {
    FileDescriptor socket =
        std::move(start_tcp_connection(resolve_address(port.address)->front(), "").value());
    wait_until([&] { return ::send(socket.get(), data.data(), data.size(), MSG_NOSIGNAL) >= 0; });
    return socket;
  }

  static bool is_closed(const FileDescriptor& socket) {
    pollfd request{.fd = socket.get(), .events = POLLRDHUP};
    return ::poll(&request, 1, 0) > 0;
  }

  RecordingHandler client;
  RecordingHandler server;
};

TEST_F(NetworkTest, ChannelSelectsTheThread) {
  const auto main_listener = listen(1);
  EventLoop& worker = runtime->create_loop("worker");
  std::unique_ptr<Listener> worker_listener;
  RecordingHandler worker_server;
  worker.post([&] {
    worker_listener = std::move(worker
                                    .listen({port.address, 2},
                                            [&](auto stream) {
                                              worker_server.attach_stream(std::move(stream));
                                              worker_server.send(Bytes{2});
                                            })
                                    .value());
    loop->post([this] { client.attach_stream(loop->connect({port.address, 2})); });
  });
  wait_until([this] { return client.received == Bytes{2}; });
  EXPECT_EQ(server.stream, nullptr);
  runtime->stop();
  EXPECT_TRUE(runtime->run());
}

TEST_F(NetworkTest, ClosedPortAndUnknownChannelAreRefused) {
  client.attach_stream(loop->connect({port.address, 1}));
  EXPECT_EQ(wait_for_client_error(), ErrorCode::connection_refused);
  const auto listener = listen(1);
  client.attach_stream(loop->connect({port.address, 2}));
  EXPECT_EQ(wait_for_client_error(), ErrorCode::connection_refused);
  client.attach_stream(loop->connect({"no port", 2}));
  EXPECT_EQ(wait_for_client_error(), ErrorCode::invalid_argument);
  EXPECT_EQ(loop->listen({port.address, 1}, get_accept_handler()).error().code, ErrorCode::busy);
}

TEST_F(NetworkTest, WrongKeyIsUnauthenticated) {
  const auto listener = listen(1);
  ASSERT_TRUE(generate_key_file(get_path("other key")));
  const auto other = std::move(create_system_runtime({.key_file = get_path("other key")}).value());
  RecordingHandler unauthorized;
  const auto poll_other = [&] {
    other->get_main_loop().post([] {});
    EXPECT_TRUE(
        other->run_until([is_done = false]() mutable { return std::exchange(is_done, true); }));
    return unauthorized.close_error.has_value();
  };
  unauthorized.attach_stream(other->get_main_loop().connect({port.address, 1}));
  unauthorized.send(Bytes{1});
  wait_until(poll_other);
  EXPECT_EQ(unauthorized.close_error->code, ErrorCode::unauthenticated);
  EXPECT_EQ(server.stream, nullptr);
}

TEST_F(NetworkTest, KeyFileMustBePrivateAndWellFormed) {
  const auto load_key = [this](const std::string& text, mode_t mode) {
    EXPECT_TRUE(write_text_file(get_path("test key"), text, mode));
    return create_system_runtime({.key_file = get_path("test key")}).has_value();
  };
  EXPECT_TRUE(load_key(std::string(64, 'A') + "\r\n", 0640));
  EXPECT_FALSE(load_key(std::string(64, 'a'), 0604));
  EXPECT_FALSE(load_key(std::string(62, 'a'), 0600));
  EXPECT_FALSE(load_key(std::string(66, 'a'), 0600));
  EXPECT_FALSE(load_key(std::string(64, 'x'), 0600));
  const std::string line = std::string(64, 'a') + "\r\n";
  EXPECT_TRUE(load_key("\xef\xbb\xbf" + line + "\n" + line, 0600));
  EXPECT_FALSE(load_key(line + "a", 0600));
  EXPECT_FALSE(load_key(line + line + line, 0600));
  EXPECT_FALSE(load_key("\n", 0600));
  EXPECT_EQ(generate_key_file(get_path("key")).error().code, ErrorCode::already_exists);
}

TEST_F(NetworkTest, IncompleteHandshakesTimeOut) {
  restart_runtime({.handshake_timeout = 50ms});
  const auto listener = listen(1);
  const FileDescriptor without_preamble = connect_raw(Bytes{'F'});
  const FileDescriptor without_handshake = connect_raw(encode(Preamble{.channel = 1}));
  wait_until([&] { return is_closed(without_preamble) && is_closed(without_handshake); });
}

TEST_F(NetworkTest, PendingHandshakesAreBoundedAndHarmNoValidClient) {
  restart_runtime({.handshake_timeout = 1h, .max_pending_handshakes = 2});
  const auto listener = listen(1);
  std::vector<FileDescriptor> sockets;
  for (int index = 0; index < 5; ++index) {
    sockets.push_back(connect_raw(Bytes{'F'}));
    sockets.push_back(connect_raw(encode(Preamble{.channel = 1})));
    sockets.push_back(connect_raw(make_random_bytes(100)));
  }
  wait_until([&] { return std::ranges::count_if(sockets, is_closed) >= 11; });
  client.attach_stream(loop->connect({port.address, 1}));
  wait_until([this] { return server.stream != nullptr; });
}

TEST_F(NetworkTest, AllChannelsShareTheLimitOfPendingHandshakes) {
  restart_runtime({.handshake_timeout = 1h, .max_pending_handshakes = 2});
  std::vector<std::unique_ptr<Listener>> listeners;
  std::vector<FileDescriptor> sockets;
  for (uint32_t channel = 1; channel <= 5; ++channel) {
    listeners.push_back(listen(channel));
    sockets.push_back(connect_raw(encode(Preamble{.channel = channel})));
  }
  wait_until([&] { return std::ranges::count_if(sockets, is_closed) == 3; });
  client.attach_stream(loop->connect({port.address, 1}));
  wait_until([this] { return server.stream != nullptr; });
}

TEST_F(NetworkTest, StalledThreadNeitherAccumulatesHandshakesNorBlocksAnotherChannel) {
  restart_runtime({.handshake_timeout = 1h, .max_pending_handshakes = 2});
  const auto main_listener = listen(1);
  EventLoop& worker = runtime->create_loop("worker");
  std::unique_ptr<Listener> worker_listener;
  std::atomic<bool> is_stalled = false;
  worker.post([&] {
    worker_listener = std::move(worker.listen({port.address, 2}, [](auto) {}).value());
    is_stalled = true;
    loop->post([] {});
    is_stalled.wait(true);
  });
  wait_until([&] { return is_stalled.load(); });
  std::vector<FileDescriptor> sockets;
  sockets.reserve(100);
  for (int index = 0; index < 100; ++index) {
    sockets.push_back(connect_raw(encode(Preamble{.channel = 2})));
  }
  // The port reads the preambles in the order of their arrival.
  client.attach_stream(loop->connect({port.address, 1}));
  wait_until([this] { return server.stream != nullptr; });
  EXPECT_GE(std::ranges::count_if(sockets, is_closed), 60);
  is_stalled = false;
  is_stalled.notify_one();
  runtime->stop();
  EXPECT_TRUE(runtime->run());
}

TEST_F(NetworkTest, AddressesCanBeOverridden) {
  restart_runtime(
      {.listen_address = port.address, .address_overrides = {{"peer:1", port.address}}});
  const auto listener = loop->listen({"peer:1", 1}, get_accept_handler());
  for (const std::string& address : {std::string("peer:1"), port.address}) {
    server.stream.reset();
    client.attach_stream(loop->connect({address, 1}));
    wait_until([this] { return server.stream != nullptr; });
  }
}

// All nodes have the same key, so the key alone does not show which node has answered.
TEST_F(NetworkTest, ConnectionThatReachesAnotherNodeIsUnauthenticated) {
  restart_runtime({.address_overrides = {{"peer:1", port.address}}});
  const auto listener = listen(1);
  client.attach_stream(loop->connect({"peer:1", 1}));
  wait_until([this] { return client.close_error || server.stream; });
  ASSERT_EQ(server.stream, nullptr);
  EXPECT_EQ(client.close_error->code, ErrorCode::unauthenticated);
}

TEST_F(NetworkTest, PeerThatHasOnlyStoppedSendingIsNotClosed) {
  const auto listener = loop->listen_local(get_path("socket"), [this](auto stream) {
    server.attach_stream(std::move(stream));
    server.stream->pause_input();
  });
  const FileDescriptor peer = std::move(connect_to_unix_socket(get_path("socket")).value());
  wait_until([this] { return server.stream != nullptr; });
  ::shutdown(peer.get(), SHUT_WR);
  run_for(20ms);
  EXPECT_FALSE(server.stream->is_peer_closed());
  ::shutdown(peer.get(), SHUT_RD);
  EXPECT_TRUE(server.stream->is_peer_closed());
}

TEST_F(NetworkTest, UnixSocketIsPrivateAndWorksWithALongPath) {
  const std::string path = get_path(std::string(150, 'd') + "/socket");
  ASSERT_TRUE(create_directories(get_parent_directory(path)));
  const auto listener = loop->listen_local(path, get_accept_handler());
  struct stat attributes {};
  ASSERT_EQ(::stat(path.c_str(), &attributes), 0);
  EXPECT_EQ(attributes.st_mode & S_IRWXO, 0);

  client.attach_stream(loop->connect_local(path));
  wait_until([this] { return server.stream != nullptr; });
  EXPECT_EQ(server.stream->get_peer_process().value(), read_process_identity(::getpid()).value());
  EXPECT_FALSE(server.stream->is_peer_closed());
  client.stream.reset();
  wait_until([this] { return server.stream->is_peer_closed(); });
}

TEST_F(NetworkTest, OnlyAnUnusedSocketFileIsReplaced) {
  const std::string path = get_path("socket");
  Result<FileDescriptor> predecessor = listen_on_unix_socket(path);
  EXPECT_EQ(loop->listen_local(path, get_accept_handler()).error().code, ErrorCode::busy);
  predecessor = FileDescriptor();
  EXPECT_TRUE(loop->listen_local(path, get_accept_handler()));
  EXPECT_FALSE(loop->listen_local(get_path("key"), get_accept_handler()));
  EXPECT_TRUE(std::filesystem::is_regular_file(get_path("key")));
}

// One end of a TLS connection in memory.
struct TlsEnd {
  TlsEnd(const TlsContext& context, TlsRole role, uint32_t channel)
      : session(context, role, std::array{Endpoint{"node:1", channel}}, wire,
                /*records_per_key=*/2) {}

  // Passes the peer's output byte by byte.
  Status receive_from(TlsEnd& peer) {
    Status status = session.decrypt({}, plaintext);
    for (; status && !peer.wire.is_empty(); peer.wire.consume(1)) {
      status = session.decrypt(peer.wire.get_bytes().first(1), plaintext);
    }
    return status;
  }

  BufferPool pool;
  ByteQueue wire{pool};
  ByteQueue plaintext{pool};
  TlsSession session;
};

TEST_F(NetworkTest, TlsHidesDataUpdatesKeysAndDetectsModification) {
  const auto context = std::move(TlsContext::load(get_path("key")).value());
  TlsEnd sender(*context, TlsRole::client, 1);
  TlsEnd receiver(*context, TlsRole::server, 1);
  ASSERT_TRUE(sender.receive_from(receiver) && receiver.receive_from(sender) &&
              sender.receive_from(receiver) && receiver.receive_from(sender));
  const Bytes data = make_random_bytes(100);
  std::vector<size_t> wire_sizes;
  for (int index = 0; index < 1000; ++index) {
    ASSERT_TRUE(sender.session.encrypt(data));
    wire_sizes.push_back(sender.wire.get_size());
    EXPECT_TRUE(std::ranges::search(sender.wire.get_bytes(), data).empty());
    ASSERT_TRUE(receiver.receive_from(sender));
    EXPECT_TRUE(std::ranges::equal(receiver.plaintext.get_bytes(), data));
    receiver.plaintext.consume(data.size());
  }
  EXPECT_GT(wire_sizes[2], wire_sizes[1]) << "the third record follows a KeyUpdate message";

  ASSERT_TRUE(sender.session.encrypt(data));
  Bytes modified(sender.wire.get_bytes().begin(), sender.wire.get_bytes().end());
  modified[50] ^= 1;
  EXPECT_FALSE(receiver.session.decrypt(modified, receiver.plaintext));
  EXPECT_TRUE(receiver.plaintext.is_empty());
}

TEST_F(NetworkTest, OnlyAdjacentStepsOfAKeyRotationConnectInBothDirections) {
  const std::string old_key = std::string(64, 'a') + "\n";
  const std::string new_key = std::string(64, 'b') + "\n";
  std::vector<std::unique_ptr<TlsContext>> steps;
  for (const std::string& text : {old_key, old_key + new_key, new_key + old_key, new_key}) {
    ASSERT_TRUE(write_text_file(get_path("step key"), text, 0600));
    steps.push_back(std::move(TlsContext::load(get_path("step key")).value()));
  }
  const auto can_connect = [&steps](int client_step, int server_step, uint32_t channel = 1) {
    TlsEnd connector(*steps[client_step], TlsRole::client, channel);
    TlsEnd acceptor(*steps[server_step], TlsRole::server, 1);
    return connector.receive_from(acceptor) && acceptor.receive_from(connector) &&
           connector.receive_from(acceptor) && acceptor.receive_from(connector) &&
           acceptor.session.is_established();
  };
  for (int client_step = 0; client_step < 4; ++client_step) {
    for (int server_step = 0; server_step < 4; ++server_step) {
      EXPECT_EQ(can_connect(client_step, server_step), std::abs(client_step - server_step) <= 1)
          << client_step << " to " << server_step;
      EXPECT_FALSE(can_connect(client_step, server_step, /*channel=*/2));
    }
  }
}

TEST_F(NetworkTest, TlsAuthenticatesTheChannel) {
  const auto context = std::move(TlsContext::load(get_path("key")).value());
  TlsEnd connector(*context, TlsRole::client, 1);
  TlsEnd acceptor(*context, TlsRole::server, 2);
  ASSERT_TRUE(connector.receive_from(acceptor));
  EXPECT_EQ(acceptor.receive_from(connector).error().code, ErrorCode::unauthenticated);
  EXPECT_EQ(connector.receive_from(acceptor).error().code, ErrorCode::unauthenticated);
}

}  // namespace
}  // namespace fencevol
