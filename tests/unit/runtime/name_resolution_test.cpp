// Connections to a host name, with a mock of getaddrinfo() that answers for that name only.
#include <netdb.h>

#include <atomic>
#include <thread>

#include "runtime/net/tcp_connector.h"
#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

constexpr std::string_view mocked_name = "node.test";

std::atomic<const char*> mocked_address = nullptr;  // Null makes the lookup fail.
std::atomic<const char*> second_mocked_address = nullptr;
std::atomic<bool> is_resolver_stalled = false;
std::atomic<int> finished_lookup_count = 0;

class NameResolution : public SystemTest {
 public:
  NameResolution() {
    mocked_address = "127.0.0.1";
    second_mocked_address = nullptr;
    finished_lookup_count = 0;
    restart_runtime({.listen_address = port.address});
    listener = std::move(loop->listen(endpoint,
                                      [this](auto stream) {
                                        server.close_error.reset();
                                        server.attach_stream(std::move(stream));
                                      })
                             .value());
  }

  bool try_connect() {
    RecordingHandler client;
    client.attach_stream(loop->connect(endpoint));
    wait_until([&] { return client.close_error || client.stream->is_established(); });
    return !client.close_error;
  }

  // Connects every 100 ms, as a node does, for up to 30 s.
  bool connect_until(Function<bool(bool)> is_expected) {
    for (int attempt = 0; attempt < 300; ++attempt, run_for(100ms)) {
      if (is_expected(try_connect())) {
        return true;
      }
    }
    return false;
  }

  const Endpoint endpoint{std::string(mocked_name) + port.address.substr(port.address.find(':')),
                          1};
  RecordingHandler server;
  std::unique_ptr<Listener> listener;
};

TEST_F(NameResolution, AChangedAddressIsUsed) {
  mocked_address = "127.0.0.2";
  EXPECT_FALSE(try_connect());
  mocked_address = "127.0.0.1";
  EXPECT_TRUE(connect_until([](bool is_connected) { return is_connected; }));
}

TEST_F(NameResolution, OneConnectionTriesEveryAddress) {
  mocked_address = "127.0.0.2";
  second_mocked_address = "127.0.0.1";
  EXPECT_TRUE(try_connect());
}

TEST_F(NameResolution, AnIpv6AddressDoesNotHideAnIpv4Listener) {
  mocked_address = "::1";
  second_mocked_address = "127.0.0.1";
  EXPECT_TRUE(try_connect());
}

TEST_F(NameResolution, AnAbandonedAddressStaysLastAfterARefresh) {
  second_mocked_address = "127.0.0.2";
  NameResolver resolver;
  wait_until([&] { return resolver.find_addresses(endpoint.address).has_value(); });
  ASSERT_EQ(resolver.find_addresses(endpoint.address)->size(), 2U);
  const SocketAddress first_address = resolver.find_addresses(endpoint.address)->front();
  ASSERT_TRUE(TcpConnector(resolver, endpoint.address).start_connection());
  wait_until([&] {
    EXPECT_TRUE(resolver.find_addresses(endpoint.address)->back() == first_address);
    return finished_lookup_count >= 3;
  });
}

TEST_F(NameResolution, AListenerSkipsAnAddressThatThisMachineLacks) {
  mocked_address = "2001:db8::1";
  second_mocked_address = "127.0.0.2";
  EXPECT_TRUE(listen_on_tcp(endpoint.address));
}

TEST_F(NameResolution, AFailedLookupIsReportedAndRepeated) {
  mocked_address = nullptr;
  EXPECT_FALSE(try_connect());
  mocked_address = "127.0.0.1";
  EXPECT_TRUE(connect_until([](bool is_connected) { return is_connected; }));
}

TEST_F(NameResolution, AFailedLookupKeepsTheKnownAddress) {
  ASSERT_TRUE(try_connect());
  mocked_address = nullptr;
  EXPECT_TRUE(connect_until([](bool is_connected) {
    EXPECT_TRUE(is_connected);
    return finished_lookup_count >= 3;
  }));
}

TEST_F(NameResolution, AStalledResolverBlocksNoLoop) {
  is_resolver_stalled = true;
  RecordingHandler client;
  client.attach_stream(loop->connect(endpoint));
  const Bytes data = make_random_bytes(100);
  client.send(data);
  run_for(50ms);
  EXPECT_EQ(finished_lookup_count, 0);
  is_resolver_stalled = false;
  wait_until([&] { return server.received == data; });
}

}  // namespace

int call_resolver(const char* name, const char* service, const addrinfo* hints,
                  addrinfo** entries) asm("__real_getaddrinfo");
int intercept_lookup(const char* name, const char* service, const addrinfo* hints,
                     addrinfo** entries) asm("__wrap_getaddrinfo");

int intercept_lookup(const char* name, const char* service, const addrinfo* hints,
                     addrinfo** entries) {
  if (name != mocked_name || (hints->ai_flags & AI_NUMERICHOST) != 0) {
    return call_resolver(name, service, hints, entries);
  }
  for (int count = 0; is_resolver_stalled && count < 3000; ++count) {
    std::this_thread::sleep_for(10ms);
  }
  const char* address = mocked_address;
  ++finished_lookup_count;
  const int result =
      address == nullptr ? EAI_AGAIN : call_resolver(address, service, hints, entries);
  const char* second_address = second_mocked_address;
  return result != 0 || second_address == nullptr
             ? result
             : call_resolver(second_address, service, hints, &(*entries)->ai_next);
}

}  // namespace fencevol
