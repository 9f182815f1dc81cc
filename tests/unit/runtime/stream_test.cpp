// The Stream contract, on both transports.
#include <deque>

#include "runtime/net/local_input_budget.h"
#include "unit/runtime/send_mock.h"
#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

enum class Transport : uint8_t { local, tls };

class StreamTest : public SystemTest, public testing::WithParamInterface<Transport> {
 public:
  void SetUp() override {
    auto on_accept = [this](std::unique_ptr<Stream> stream) {
      accepted = std::move(stream);
      accepted->set_handler(server);
    };
    listener = std::move((GetParam() == Transport::local
                              ? loop->listen_local(get_path("socket"), on_accept)
                              : loop->listen({port.address, 7}, on_accept))
                             .value());
    connect_pair(client, server);
  }

  std::unique_ptr<Stream> connect() {
    return GetParam() == Transport::local ? loop->connect_local(get_path("socket"))
                                          : loop->connect({port.address, 7});
  }

  void connect_pair(RecordingHandler& connector, RecordingHandler& acceptor) {
    connector.attach_stream(connect());
    wait_until([this] { return accepted != nullptr; });
    acceptor.attach_stream(std::move(accepted));
  }

  std::unique_ptr<Listener> listener;
  std::unique_ptr<Stream> accepted;
  RecordingHandler client;
  RecordingHandler server;
};

TEST_P(StreamTest, TransfersLargeAndSmallMessagesInBothDirections) {
  const Bytes data = make_random_bytes(20 * mebibyte);
  ByteView remaining = data;
  for (size_t size = 1; !remaining.empty(); size = size * 3 % 3000017) {
    const ByteView message = remaining.first(std::min(size, remaining.size()));
    client.send(message);
    server.send(message);
    remaining = remaining.subspan(message.size());
  }
  EXPECT_EQ(client.stream->get_queued_bytes(), data.size());
  wait_until([&] { return client.received.size() + server.received.size() == 2 * data.size(); });
  EXPECT_TRUE(client.received == data && server.received == data);
  EXPECT_EQ(client.stream->get_queued_bytes(), 0);
  EXPECT_EQ(client.drain_count, 1);
}

TEST_P(StreamTest, PrioritizingDuringATransferKeepsItsOrder) {
  const Bytes data = make_random_bytes(20 * mebibyte);
  client.send(data);
  wait_until([&] { return !server.received.empty(); });
  client.stream->prioritize_traffic();
  server.stream->prioritize_traffic();
  wait_until([&] { return server.received.size() == data.size(); });
  EXPECT_TRUE(server.received == data);
}

TEST_P(StreamTest, PrioritizedOutputKeepsUpWithTheInputOfOtherStreams) {
  constexpr size_t max_input_size = ReceiveBuffers::buffer_count * ReceiveBuffers::buffer_size;
  client.stream->prioritize_traffic();
  const SendMock send_mock;
  // A message of 129 KiB is the worst case: it leaves half of an output chunk unused.
  for (const size_t message_size : {4 * kibibyte, 129 * kibibyte, max_input_size}) {
    while (client.stream->get_queued_bytes() < max_input_size) {
      client.send(Bytes(message_size));
    }
    const size_t expected_size = send_mock.sent_size + client.stream->get_queued_bytes();
    run_iteration();
    ASSERT_EQ(client.stream->get_queued_bytes(), 0) << "message_size " << message_size;
    ASSERT_GE(send_mock.sent_size, expected_size);
  }
}

TEST_P(StreamTest, PresentsUnconsumedInputContiguously) {
  constexpr size_t message_size = 100003;
  const Bytes data = make_random_bytes(30 * message_size);
  server.on_data_hook = [](ByteView input) { return input.size() - input.size() % message_size; };
  client.send(data);
  wait_until([&] { return server.received.size() == data.size(); });
  EXPECT_TRUE(server.received == data);
}

TEST_P(StreamTest, PausedInputAppliesBackpressureAndResumes) {
  const Bytes data = make_random_bytes(64 * mebibyte);
  server.stream->pause_input();
  client.send(data);
  run_for(300ms);
  EXPECT_TRUE(server.received.empty());
  EXPECT_GT(client.stream->get_queued_bytes(), 0);
  server.stream->resume_input();
  wait_until([&] { return server.received.size() == data.size(); });
  EXPECT_TRUE(server.received == data);
}

TEST_P(StreamTest, PauseDelaysUnconsumedInputAndTheEndOfStream) {
  server.on_data_hook = [this](ByteView) {
    server.stream->pause_input();
    return 1;
  };
  client.send(Bytes{1, 2});
  wait_until([this] { return server.received.size() == 1; });
  client.stream.reset();
  run_for(50ms);
  server.stream->resume_input();
  wait_until([this] { return server.received.size() == 2; });
  run_for(50ms);
  EXPECT_FALSE(server.close_error);
  server.stream->resume_input();
  wait_until([this] { return server.close_error.has_value(); });
  EXPECT_EQ(server.received, (Bytes{1, 2}));
  EXPECT_EQ(server.close_error->code, ErrorCode::connection_closed);
}

TEST_P(StreamTest, PausedStreamWithBlockedOutputReportsTheClose) {
  client.stream->pause_input();
  server.stream->pause_input();
  client.send(make_random_bytes(32 * mebibyte));
  server.send(make_random_bytes(32 * mebibyte));
  run_for(100ms);
  client.stream.reset();
  wait_until([this] { return server.close_error.has_value(); });
}

TEST_P(StreamTest, ReportsAResetThatFollowsMuchUnreadInput) {
  // The first transfer makes the kernel enlarge the receive buffer.
  const Bytes data = make_random_bytes(16 * mebibyte);
  client.send(data);
  wait_until([&] { return server.received.size() == data.size(); });
  client.stream->pause_input();
  server.stream->pause_input();
  client.send(data);
  run_for(200ms);
  // Input that the client has not read turns its close into a reset.
  for (int count = 0; count < 2; ++count) {
    server.send(ByteView(data).first(80 * kibibyte));
    run_for(50ms);
  }
  client.stream.reset();
  run_for(50ms);
  server.stream->resume_input();
  wait_until([this] { return server.close_error.has_value(); });
}

TEST_P(StreamTest, HandlerMayDestroyTheStreamWhileInputIsQueued) {
  server.on_data_hook = [this](ByteView input) {
    server.stream.reset();
    return input.size();
  };
  const Bytes data = make_random_bytes(mebibyte);
  client.send(data);
  wait_until([this] { return client.close_error.has_value(); });
  EXPECT_TRUE(std::ranges::equal(server.received, ByteView(data).first(server.received.size())));
  EXPECT_FALSE(server.close_error);
}

TEST_P(StreamTest, OutputBeforeTheConnectionIsUpArrives) {
  client.attach_stream(connect());
  client.send(Bytes{4, 5, 6});
  server.stream.reset();
  wait_until([this] { return server.received.size() == 3; });
}

TEST_P(StreamTest, DestroyedListenerRefusesConnections) {
  listener.reset();
  client.attach_stream(connect());
  wait_until([this] { return client.close_error.has_value(); });
  EXPECT_EQ(client.close_error->code, ErrorCode::connection_refused);
}

// 300 streams exceed the submission queue, the completion queue and the buffer ring.
TEST_P(StreamTest, ManyStreamsProgressBesideOneThatNeverStops) {
  std::deque<RecordingHandler> senders(300);
  std::deque<RecordingHandler> receivers(senders.size());
  for (size_t index = 0; index < senders.size(); ++index) {
    connect_pair(senders[index], receivers[index]);
  }
  const Bytes data = make_random_bytes(100 * kibibyte);
  for (const RecordingHandler& sender : senders) {
    sender.send(data);
  }
  wait_until([&] {
    while (client.stream->get_queued_bytes() < 4 * mebibyte) {
      client.send(data);
    }
    server.received.clear();
    return std::ranges::all_of(receivers, [&](auto& peer) { return peer.received == data; });
  });
}

using LocalStreamTest = StreamTest;

TEST_P(LocalStreamTest, ManyPausedStreamsLeaveTheirInputInTheKernel) {
  constexpr size_t stream_count = 256;
  const Bytes data = make_random_bytes(128 * kibibyte);
  std::deque<RecordingHandler> senders(stream_count);
  std::deque<RecordingHandler> receivers(stream_count);
  size_t presented_count = 0;
  size_t presented_size = 0;
  for (size_t index = 0; index < stream_count; ++index) {
    connect_pair(senders[index], receivers[index]);
    receivers[index].on_data_hook = [&, index](ByteView input) {
      receivers[index].stream->pause_input();
      ++presented_count;
      presented_size += input.size();
      return 0;
    };
  }
  for (size_t index = 0; index < stream_count; ++index) {
    senders[index].send(data);
    wait_until([&] { return presented_count > index; });
  }

  // A resumed stream first presents all that it holds.
  presented_size = 0;
  for (size_t index = 0; index < stream_count; ++index) {
    receivers[index].stream->resume_input();
    wait_until([&] { return presented_count > stream_count + index; });
  }
  EXPECT_LE(presented_size, 3 * LocalInputBudget::limit);

  for (RecordingHandler& receiver : receivers) {
    receiver.on_data_hook = nullptr;
    receiver.stream->resume_input();
    wait_until([&] { return receiver.received.size() == data.size(); });
    EXPECT_TRUE(receiver.received == data);
  }
}

INSTANTIATE_TEST_SUITE_P(Transports, LocalStreamTest, testing::Values(Transport::local));
INSTANTIATE_TEST_SUITE_P(Transports, StreamTest, testing::Values(Transport::local, Transport::tls));

}  // namespace
}  // namespace fencevol
