// Streams whose loop has a send thread.
#include "unit/runtime/send_mock.h"
#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

class SendThreadTest : public SystemTest {
 public:
  static constexpr size_t stream_count = 24;  // More than the thread's queue holds.

  void SetUp() override {
    // No thread can move to this CPU, so none is pinned beside other tests.
    constexpr uint32_t absent_cpu = CPU_SETSIZE - 1;
    restart_runtime({.exclusive_cpus = {absent_cpu, absent_cpu}});
    runtime->start_send_thread(1, 1h);
    loop->claim_cpu();
    size_t accepted_count = 0;
    const auto listener = loop->listen({port.address, 7}, [&](std::unique_ptr<Stream> stream) {
      receivers[accepted_count++].attach_stream(std::move(stream));
    });
    for (size_t index = 0; index < stream_count; ++index) {
      senders[index].attach_stream(loop->connect({port.address, 7}));
      wait_until([&] { return accepted_count > index; });
    }
    send_on_all_streams(Bytes(1));  // Wakes the thread.
    wait_until([&] { return have_all_received(1); });
    for (RecordingHandler& receiver : receivers) {
      receiver.received.clear();
    }
  }

  void send_on_all_streams(ByteView data) const {
    for (const RecordingHandler& sender : senders) {
      sender.send(data);
    }
  }

  bool have_all_received(size_t size) const {
    for (size_t index = 0; index < stream_count; ++index) {
      if (receivers[index].received.size() != size ||
          senders[index].stream->get_queued_bytes() != 0) {
        return false;
      }
    }
    return true;
  }

  std::array<RecordingHandler, stream_count> senders;
  std::array<RecordingHandler, stream_count> receivers;
};

TEST_F(SendThreadTest, PerformsASmallSend) {
  const SendMock send_mock;
  const int drain_count = senders[0].drain_count;
  senders[0].send(Bytes(100, 1));
  wait_until([&] { return !receivers[0].received.empty() && senders[0].drain_count > drain_count; });
  EXPECT_EQ(receivers[0].received, Bytes(100, 1));
  EXPECT_EQ(send_mock.sent_size, 0);
}

TEST_F(SendThreadTest, KeepsTheOrderOfSmallAndLargeMessages) {
  const Bytes data = make_random_bytes(mebibyte);
  ByteView remaining = data;
  for (size_t size = 1; !remaining.empty(); size = size * 3 % 12007) {
    const ByteView message = remaining.first(std::min(size, remaining.size()));
    send_on_all_streams(message);
    remaining = remaining.subspan(message.size());
    run_iteration();
  }
  wait_until([&] { return have_all_received(data.size()); });
  for (const RecordingHandler& receiver : receivers) {
    EXPECT_TRUE(receiver.received == data);
  }
}

TEST_F(SendThreadTest, ResumesASendThatFindsTheSocketFull) {
  const Bytes message = make_random_bytes(7000);
  Bytes expected;
  receivers[0].stream->pause_input();
  const auto is_drained = [&] { return senders[0].stream->get_queued_bytes() == 0; };
  while (is_drained()) {
    senders[0].send(message);
    expected.insert(expected.end(), message.begin(), message.end());
    const TimePoint deadline = loop->get_time() + 200ms;
    wait_until([&] { return is_drained() || loop->get_time() >= deadline; });
  }
  receivers[0].stream->resume_input();
  wait_until([&] { return receivers[0].received.size() == expected.size(); });
  EXPECT_TRUE(receivers[0].received == expected);
}

TEST_F(SendThreadTest, AStreamMayBeDestroyedDuringItsSend) {
  send_on_all_streams(Bytes(100, 1));
  run_iteration();
  for (RecordingHandler& sender : senders) {
    sender.stream.reset();
  }
  for (const RecordingHandler& receiver : receivers) {
    wait_until([&] { return receiver.close_error.has_value(); });
  }
  EXPECT_EQ(receivers[0].received, Bytes(100, 1));
}

}  // namespace
}  // namespace fencevol
