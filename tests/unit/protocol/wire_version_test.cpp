// A release that adds a field at wire version 7 and one that knows only version 6.
#include <absl/strings/escaping.h>

#include "protocol/connection.h"
#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

struct OldEntry {
  uint16_t first = 0;
  uint8_t last = 0;
  bool operator==(const OldEntry&) const = default;
};

struct NewEntry {
  uint16_t first = 0;
  Since<7, std::string> label;
  uint8_t last = 0;
};

using OldMessage = std::vector<OldEntry>;
using NewMessage = std::vector<NewEntry>;

template <class Message>
std::string encode_as_hex(const Message& message) {
  const MessageLayout layout = get_message_layout(message);
  Bytes bytes(layout.size);
  encode_message(bytes.data(), message, layout);
  return fmt::format("{}:{}", layout.version,
                     absl::BytesToHexString(std::string(bytes.begin(), bytes.end())));
}

TEST(WireVersion, MessageHasTheLowestVersionThatKeepsEveryValue) {
  EXPECT_EQ(encode_as_hex(OldMessage{{1, 2}, {3, 4}}), "6:02000000010002030004");
  EXPECT_EQ(encode_as_hex(NewMessage{{1, {}, 2}, {3, {}, 4}}), "6:02000000010002030004");
  EXPECT_EQ(encode_as_hex(NewMessage{{1, {}, 2}, {3, "a", 4}}),
            "7:0200000001000002030001010000006104");
}

TEST(WireVersion, RecordedBytesDecodeOnlyInTheirOwnVersion) {
  const Bytes old_bytes{1, 0, 2};
  const Bytes new_bytes{1, 0, 1, 1, 0, 0, 0, 'a', 2};
  const NewEntry old_entry = decode<NewEntry>(old_bytes, 6).value();
  EXPECT_FALSE(old_entry.label);
  EXPECT_EQ(old_entry.last, 2);
  const NewEntry new_entry = decode<NewEntry>(new_bytes, 7).value();
  EXPECT_EQ(new_entry.label.value_or(""), "a");
  EXPECT_EQ(new_entry.last, 2);
  EXPECT_FALSE(decode<NewEntry>(old_bytes, 7));
  EXPECT_FALSE(decode<NewEntry>(new_bytes, 6));
}

class MixedReleaseTest : public SystemTest {
 public:
  void SetUp() override {
    const auto accept_stream = [this](std::unique_ptr<Stream> stream) {
      old_node.emplace(
          std::move(stream), [this](OldMessage& message) { old_node->send(message); },
          [this](const Error& error) {
            old_error = error.message;
            old_node.reset();
          },
          6);
    };
    listener = std::move(loop->listen(endpoint, accept_stream).value());
    new_node.emplace(
        loop->connect(endpoint), [this](NewMessage& message) { answer = message; },
        [this](const Error& error) { new_error = error.message; }, 7);
  }

  const Endpoint endpoint{port.address, 1};
  std::unique_ptr<Listener> listener;
  std::optional<Connection<OldMessage, OldMessage>> old_node;
  std::optional<Connection<NewMessage, NewMessage>> new_node;
  NewMessage answer;
  std::string old_error;
  std::string new_error;
};

TEST_F(MixedReleaseTest, ReleasesUnderstandEachOtherWhileTheNewFieldIsEmpty) {
  new_node->send({{1, {}, 2}});
  wait_until([this] { return !answer.empty(); });
  EXPECT_EQ(encode_as_hex(answer), "6:01000000010002");
}

TEST_F(MixedReleaseTest, BothSidesReportAReleaseMismatch) {
  new_node->send({{1, "a", 2}});
  wait_until([this] { return !new_error.empty(); });
  EXPECT_NE(old_error.find("a newer release of fencevol: it uses wire version 7"),
            std::string::npos)
      << old_error;
  EXPECT_NE(new_error.find("incompatible release"), std::string::npos) << new_error;
}

TEST_F(MixedReleaseTest, UpgradedNodeReceivesTheNewField) {
  const Endpoint upgraded_endpoint{port.address, 2};
  const auto upgraded_listener = loop->listen(upgraded_endpoint, [this](auto stream) {
    new_node.emplace(
        std::move(stream), [this](NewMessage& message) { answer = message; }, [](const Error&) {},
        7);
  });
  Connection<NewMessage, NewMessage> sender(
      loop->connect(upgraded_endpoint), [](NewMessage&) {}, [](const Error&) {}, 7);
  sender.send({{1, "a", 2}});
  wait_until([this] { return !answer.empty(); });
  EXPECT_EQ(answer.front().label.value_or(""), "a");
}

}  // namespace
}  // namespace fencevol
