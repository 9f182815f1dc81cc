// Sends decodable but arbitrary messages, under valid epochs, to a primary. It may close the
// session; it must not fail.
#include "fuzz/fuzz_target.h"
#include "protocol/channels.h"
#include "protocol/connection.h"
#include "protocol/shard_messages.h"
#include "unit/shard/shard_fixture.h"

namespace fencevol {
namespace {

constexpr HostEpoch host_epoch{1};
constexpr ShardEpoch shard_epoch{1};
constexpr uint32_t host_count = 2;

using HostConnection = Connection<PrimaryMessage, HostMessage>;

View make_view(const ClusterConfig& config) {
  View view{.cluster_id = config.cluster_id, .volume_size = config.volume_size};
  view.targets = {{config.targets[0].name, config.targets[0].address}};
  view.shards.resize(2, {.epoch = shard_epoch, .primary_incarnation = Incarnation{1}});
  for (const NodeConfig& host : config.hosts) {
    view.hosts.push_back({host.name, host.address, HostState::active, host_epoch});
  }
  return view;
}

// The encoding of a message is all zeros except for a few patches.
void send_message(HostConnection& connection, FuzzedDataProvider& input) {
  constexpr size_t patched_size = 96;
  Bytes bytes(patched_size + 2 * block_size);
  bytes[0] = input.ConsumeIntegralInRange<uint8_t>(0, std::variant_size_v<HostMessageBody> - 1);
  for (int count = input.ConsumeIntegralInRange(0, 7); count > 0; --count) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(1, patched_size);
    bytes[offset] = input.ConsumeBool() ? 1 : input.ConsumeIntegral<uint8_t>();
  }
  if (HostMessageBody body; Decoder(bytes).read(body)) {
    connection.send({host_epoch, shard_epoch, std::move(body)});
  }
}

}  // namespace

void run_fuzz_case(FuzzedDataProvider& input) {
  Simulator simulator;
  const ClusterConfig& config = simulator.get_cluster_config() =
      make_cluster_config(1, 1, host_count);
  const ShardId shard{input.ConsumeIntegralInRange<uint32_t>(0, 1)};
  const NodeContext target = simulator.start_process("target-0").get_context();
  const HeldLease lease;
  MemoryLog log(target.loop);
  log.start_epoch(true);
  log.start_service(target, shard, lease, make_view(config));

  std::vector<std::unique_ptr<HostConnection>> hosts;
  for (uint32_t host = 0; host < host_count; ++host) {
    EventLoop& loop = simulator.start_process(config.hosts[host].name).get_main_loop();
    hosts.push_back(std::make_unique<HostConnection>(
        loop.connect({target.node.address, get_shard_channel(shard)}), [](PrimaryMessage&) {},
        [](const Error&) {}));
    hosts.back()->send({host_epoch, shard_epoch, Hello{config.cluster_id, shard, HostId{host}, 1}});
  }
  simulator.run_for(10ms);
  for (const auto& host : hosts) {
    if (!input.ConsumeBool()) {
      host->send({host_epoch, shard_epoch, ReclaimDone{}});
    }
  }
  while (input.remaining_bytes() > 0) {
    send_message(*hosts[input.ConsumeIntegral<uint8_t>() % host_count], input);
    simulator.run_for(input.ConsumeBool() ? 1ms : 0ms);
  }
  simulator.run_for(10ms);
  log.service.reset();
}

}  // namespace fencevol
