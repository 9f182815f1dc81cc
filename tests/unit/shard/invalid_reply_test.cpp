// K1190: a primary answers a host's request with a message that does not fit it.
#include "protocol/channels.h"
#include "protocol/connection.h"
#include "shard_fixture.h"

namespace fencevol {
namespace {

class InvalidReply : public ShardFixture, public testing::WithParamInterface<size_t> {
 protected:
  PrimaryMessage make_invalid_reply(const DirectRequest& request) const {
    const std::array<PrimaryMessage, 9> replies{
        LockGrant{.id = 77},
        CommitNotice{.sequence = 77},
        ReadReply{1, BlockData{BlockMask::make_full(), {}}},
        DirectReply{request.slot + 1, DirectResult{}},
        DirectReply{request.slot, DirectResult{}},
        DirectReply{request.slot, make_error(ErrorCode::io_error, "injected")},
        DirectReply{request.slot, DirectResult{}},
        DirectReply{request.slot, DirectResult{}},
        DirectReply{request.slot, DirectResult{0, empty_counts}}};
    return replies.at(GetParam());
  }

  // Returns the request, and the reply of a correct primary. The last two are those of K1532.
  static std::pair<DirectOperation, Bytes> make_query() {
    if (GetParam() < 6) {
      return {ReadBlockMask{}, encode(BlockMask{})};
    }
    if (GetParam() == 6) {
      return {ListOccupiedExtents{}, Bytes(extents_per_group / 8)};
    }
    return {CountMappedBlocks{}, encode(std::vector<uint16_t>(extents_per_group))};
  }

  void answer_message(const HostMessageBody& body) {
    if (std::holds_alternative<Hello>(body)) {
      connection->send(Welcome{});
    } else if (std::holds_alternative<Ping>(body)) {
      connection->send(Pong{});
    } else if (const auto* request = std::get_if<DirectRequest>(&body)) {
      connection->send(make_invalid_reply(*request));
    }
  }

  const Bytes empty_counts = encode(std::vector<uint16_t>{});
  std::unique_ptr<Connection<HostMessage, PrimaryMessage>> connection;
};

TEST_P(InvalidReply, EndsTheSessionAndNotTheHost) {
  start_cluster();
  View faulty_view = view;
  faulty_view.targets[0].address = simulator.get_cluster_config().monitors[0].address;
  EventLoop& loop = simulator.start_process("monitor-0").get_context().loop;
  size_t close_count = 0;
  const auto listener = loop.listen(
      {faulty_view.targets[0].address, get_shard_channel(data_shard)},
      [&](std::unique_ptr<Stream> stream) {
        connection = std::make_unique<Connection<HostMessage, PrimaryMessage>>(
            std::move(stream), [this](HostMessage& message) { answer_message(message.body); },
            [&](const Error&) { ++close_count; });
      });
  ASSERT_TRUE(listener);
  hosts[0].volume->set_view(std::make_shared<View>(faulty_view));
  const auto reply = start_operation<Result<Bytes>>([&](auto done) {
    hosts[0].volume->execute_direct(extent, {0, extent_size}, make_query().first, done);
  });
  ASSERT_TRUE(simulator.run_until([&] { return close_count == 2 || reply->has_value(); }, 1s));
  ASSERT_FALSE(reply->has_value());
  hosts[0].volume->set_view(std::make_shared<View>(view));
  EXPECT_EQ(wait_for_result(reply), make_query().second);
}

INSTANTIATE_TEST_SUITE_P(Replies, InvalidReply, testing::Range<size_t>(0, 9));

}  // namespace
}  // namespace fencevol
