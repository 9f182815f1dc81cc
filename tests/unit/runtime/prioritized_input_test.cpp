// The order in which a loop serves its streams. Both transports run on Unix socket pairs, where the
// input is at the receiver when send() returns. Loopback TCP can delay it, or drop it.
#include <deque>

#include "runtime/net/preamble.h"
#include "runtime/net/socket_stream.h"
#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

// The parameter says whether the streams use TLS.
class PrioritizedInputTest : public SystemTest, public testing::WithParamInterface<bool> {
 public:
  // Never blocks.
  static void run_reactor_iteration(Reactor& reactor) {
    reactor.post([] {});
    reactor.run_iteration();
  }

  void connect_pair(Reactor& sender_reactor, RecordingHandler& sender, RecordingHandler& receiver) {
    std::array<int, 2> sockets{};
    FENCEVOL_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    auto connector = std::make_unique<SocketStream>(sender_reactor, "receiver");
    auto acceptor = std::make_unique<SocketStream>(*reactor, "sender");
    if (GetParam()) {
      connector->connect_remote(FileDescriptor(sockets[0]), *tls, endpoint);
      run_reactor_iteration(sender_reactor);
      Preamble preamble;
      FENCEVOL_CHECK(::recv(sockets[1], &preamble, preamble_size, 0) == preamble_size);
      acceptor->accept_remote(FileDescriptor(sockets[1]), *tls, std::span(&endpoint, 1), nullptr);
    } else {
      connector->accept_local(FileDescriptor(sockets[0]));
      acceptor->accept_local(FileDescriptor(sockets[1]));
    }
    sender.attach_stream(std::move(connector));
    receiver.attach_stream(std::move(acceptor));
    run_reactors_until([&] { return receiver.stream->is_established(); });
  }

  void run_reactors_until(Function<bool()> condition) {
    for (int iteration_count = 0; !condition(); ++iteration_count) {
      FENCEVOL_CHECK(iteration_count < 1000, "the condition was not met within 1000 iterations");
      run_reactor_iteration(*client_reactor);
      run_reactor_iteration(*reactor);
    }
  }

  const Endpoint endpoint{"node:1", 1};
  const std::unique_ptr<TlsContext> tls = std::move(TlsContext::load(get_path("key")).value());
  const std::atomic<bool> has_failed = false;
  const std::unique_ptr<Reactor> reactor = std::move(Reactor::create(has_failed).value());
  // Its only stream never has to hand a send to a worker thread.
  const std::unique_ptr<Reactor> client_reactor = std::move(Reactor::create(has_failed).value());
};

TEST_P(PrioritizedInputTest, DoesNotWaitForATurnBehindOtherStreams) {
  constexpr size_t stream_count = 128;
  RecordingHandler client;
  RecordingHandler server;
  connect_pair(*client_reactor, client, server);
  std::deque<RecordingHandler> senders(stream_count);
  std::deque<RecordingHandler> receivers(stream_count);
  size_t other_size = 0;
  for (size_t index = 0; index < stream_count; ++index) {
    connect_pair(*reactor, senders[index], receivers[index]);
    receivers[index].on_data_hook = [&](ByteView input) {
      other_size += input.size();
      return input.size();
    };
  }
  server.stream->prioritize_traffic();
  const Bytes data(mebibyte);
  for (RecordingHandler& sender : senders) {
    sender.send(data);
  }
  run_reactors_until([&] { return other_size > 8 * mebibyte; });
  const size_t size_at_send = other_size;
  client.send(Bytes{1});
  run_reactors_until([&] { return !server.received.empty(); });
  // One iteration takes 2 MiB from the other streams, and completes their partial TLS records.
  EXPECT_LE(other_size - size_at_send, 4 * mebibyte);
}

INSTANTIATE_TEST_SUITE_P(Transports, PrioritizedInputTest, testing::Bool());

// Many remote streams get a backlog at once, and then the prioritized stream gets one byte.
class InputBurstTest : public PrioritizedInputTest {
 public:
  static constexpr size_t stream_count = 256;
  static constexpr size_t backlog_size = 128 * kibibyte;  // One send() takes all of it.

  InputBurstTest() {
    connect_pair(*client_reactor, client, server);
    server.stream->prioritize_traffic();
    for (size_t index = 0; index < stream_count; ++index) {
      connect_pair(*reactor, senders[index], receivers[index]);
      receivers[index].on_data_hook = [this, index](ByteView input) {
        received_sizes[index] += input.size();
        total_size += input.size();
        return input.size();
      };
    }
    const Bytes data(backlog_size);
    for (RecordingHandler& sender : senders) {
      sender.send(data);
    }
    run_reactors_until([&] { return total_size != 0; });
    client.send(Bytes{1});
  }

  RecordingHandler client;
  RecordingHandler server;
  std::deque<RecordingHandler> senders{stream_count};
  std::deque<RecordingHandler> receivers{stream_count};
  std::array<size_t, stream_count> received_sizes{};
  size_t total_size = 0;
};

TEST_P(InputBurstTest, PrioritizedInputArrivesInTheNextIteration) {
  const size_t size_at_send = total_size;
  run_reactors_until([&] { return !server.received.empty(); });
  EXPECT_LE(total_size - size_at_send, 4 * mebibyte);
}

TEST_P(InputBurstTest, EveryStreamIsHeardWithinAFewBuffersForEach) {
  run_reactors_until([&] { return std::ranges::min(received_sizes) != 0; });
  // A TLS record needs two buffers, and the first 2 MiB precede the turns.
  EXPECT_LE(total_size, 3 * stream_count * ReceiveBuffers::buffer_size);
  run_reactors_until([&] { return total_size == stream_count * backlog_size; });
}

INSTANTIATE_TEST_SUITE_P(Tls, InputBurstTest, testing::Values(true));

}  // namespace
}  // namespace fencevol
