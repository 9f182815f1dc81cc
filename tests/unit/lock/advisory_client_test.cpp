#include "host/locks/advisory_client.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

class MessageLog final : public PrimarySender {
 public:
  void send_message(HostMessageBody body) override { messages.push_back(std::move(body)); }
  void send_write(uint64_t, std::span<const BlockIndex>, std::span<const ByteView>) override {
    ADD_FAILURE();
  }

  std::vector<HostMessageBody> messages;
};

TEST(AdvisoryClient, QueuesABoundedNumberOfWithdrawals) {
  constexpr AdvisoryLock lock{{AdvisoryNamespace::application, 1}, 0, 1, LockMode::exclusive};
  MessageLog log;
  AdvisoryClient client(log);
  for (int index = 0; index < 10000; ++index) {
    client.release_lock(client.acquire_lock(lock, true, [](bool) { ADD_FAILURE(); }));
  }
  bool is_granted = false;
  const uint64_t id = client.acquire_lock(lock, true, [&](bool result) { is_granted = result; });
  ASSERT_LT(log.messages.size(), 1000U);

  const uint64_t probe_id = std::get<Probe>(log.messages.back()).id;
  log.messages.clear();
  client.handle_probe_answer({probe_id});
  ASSERT_EQ(log.messages.size(), 1U);
  EXPECT_EQ(std::get<AdvisoryRequest>(log.messages[0]).id, id);
  client.handle_reply({id, true});
  EXPECT_TRUE(is_granted);
}

}  // namespace
}  // namespace fencevol
