// Framing and remote calls, over real TLS connections.
#include "protocol/rpc.h"
#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

using BytesConnection = Connection<Bytes, Bytes>;

class ConnectionTest : public SystemTest {
 public:
  void SetUp() override {
    listener = std::move(
        loop->listen(endpoint,
                     [this](auto stream) {
                       server = std::make_unique<BytesConnection>(
                           std::move(stream), [this](Bytes& message) { handle_message(message); },
                           [this](const Error& error) { errors.push_back(error.code); });
                     })
            .value());
  }

  void handle_message(Bytes& message) {
    if (message.empty()) {
      server.reset();
    }
    messages.push_back(std::move(message));
  }

  const Endpoint endpoint{port.address, 1};
  std::unique_ptr<Listener> listener;
  std::unique_ptr<BytesConnection> server;
  std::vector<Bytes> messages;
  std::vector<ErrorCode> errors;
};

TEST_F(ConnectionTest, MessagesArriveUntilTheHandlerDestroysTheConnection) {
  bool is_closed = false;
  BytesConnection client(
      loop->connect(endpoint), [](Bytes&) {}, [&](const Error&) { is_closed = true; });
  const std::vector<Bytes> expected{{1}, make_random_bytes(max_frame_size - 4), {2, 3}, {}};
  for (const Bytes& message : expected) {
    client.send(message);
  }
  client.send({4});
  wait_until([&] { return is_closed; });
  EXPECT_TRUE(messages == expected);
  EXPECT_TRUE(errors.empty());
}

TEST_F(ConnectionTest, GatheredPartsArriveAsOneField) {
  Connection<Bytes, ByteView> client(
      loop->connect(endpoint), [](Bytes&) {}, [](const Error&) {});
  const Bytes first{1, 2};
  const Bytes second{3};
  client.send_gathered({}, std::array<ByteView, 3>{first, {}, second});
  client.send(second);
  wait_until([&] { return messages.size() == 2; });
  EXPECT_EQ(messages, (std::vector<Bytes>{{1, 2, 3}, {3}}));
}

TEST_F(ConnectionTest, MalformedFramesAreProtocolViolations) {
  using Header = std::pair<uint16_t, uint32_t>;
  for (const Header& header :
       {Header{max_wire_version + 1, 4}, Header{max_wire_version, max_frame_size + 1},
        Header{max_wire_version, 0}}) {
    RecordingHandler client;
    client.attach_stream(loop->connect(endpoint));
    client.send(encode(header));
    wait_until([this] { return !errors.empty(); });
    EXPECT_EQ(std::exchange(errors, {}), std::vector{ErrorCode::protocol_violation});
    server.reset();
  }
  EXPECT_TRUE(messages.empty());
}

Task<Result<Bytes>> echo_bytes(Bytes bytes) {
  co_return bytes;
}

TEST_F(ConnectionTest, RequestsAndResponsesMayExceedAFrame) {
  const Endpoint service{port.address, 2};
  RpcServer<Bytes, Bytes> rpc_server([](Bytes bytes) { return echo_bytes(std::move(bytes)); });
  ASSERT_TRUE(rpc_server.listen(*loop, service));
  // The first request exceeds a frame by one byte, and the second one fills two.
  for (const size_t size : {max_frame_size - 3, 2 * max_frame_size - 4}) {
    const Bytes request = make_random_bytes(size);
    EXPECT_TRUE(runtime->run_task(call_remote<Bytes>(*loop, service, request, 60s)) == request);
  }
}

// Doubles a positive value, fails for a negative one, and never answers zero.
Task<Result<int>> double_value(EventLoop& loop, int value) {
  co_await sleep_for(loop, value == 0 ? 1h : 0h);
  if (value < 0) {
    co_return make_error(ErrorCode::invalid_argument, "negative");
  }
  co_return 2 * value;
}

TEST_F(ConnectionTest, RemoteCallReturnsTheValueTheErrorOrATimeout) {
  const Endpoint service{port.address, 2};
  const auto call = [&](int value, Duration timeout = 60s) {
    return runtime->run_task(call_remote<int>(*loop, service, value, timeout));
  };
  EXPECT_EQ(call(1).error().code, ErrorCode::connection_refused);
  RpcServer<int, int> rpc_server([this](int value) { return double_value(*loop, value); });
  ASSERT_TRUE(rpc_server.listen(*loop, service));
  EXPECT_EQ(call(21).value(), 42);
  EXPECT_EQ(call(-1).error().message, "negative");
  EXPECT_EQ(call(0, 50ms).error().code, ErrorCode::timeout);
}

}  // namespace
}  // namespace fencevol
