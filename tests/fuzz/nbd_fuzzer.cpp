// Sends a mixture of well-framed options, well-framed requests and raw bytes to the NBD server. It
// must release every handle and all memory once the client has gone.
#include "fuzz/fuzz_target.h"
#include "host/nbd/application_request.h"
#include "host/nbd/server.h"
#include "simulation/simulator/simulator.h"
#include "unit/nbd/memory_disks.h"

namespace fencevol {
namespace {

using namespace nbd;

constexpr uint64_t disk_size = 16 * kibibyte + 1;
constexpr std::string_view disk_name = "d";

class DiscardingHandler final : public StreamHandler {
  size_t on_data(ByteView data) override { return data.size(); }
  void on_close(const Error& /*error*/) override {}
};

struct Host {
  ~Host() { disks->drop_operations(); }

  std::unique_ptr<MemoryDiskManager> disks;
  std::unique_ptr<Server> server;
};

void append_bytes(Bytes& output, ByteView bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

void append_string(Bytes& output, std::string_view text) {
  append_bytes(output, get_wire_bytes(Big32(static_cast<uint32_t>(text.size()))));
  append_bytes(output, get_string_bytes(text));
}

Bytes consume_bytes(FuzzedDataProvider& input) {
  return input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(0, 40));
}

Bytes make_option_data(uint32_t option, FuzzedDataProvider& input) {
  Bytes data;
  if (input.ConsumeBool()) {
    return consume_bytes(input);
  }
  if (option == option_go || option == option_info) {
    append_string(data, disk_name);
    append_bytes(data, get_wire_bytes(Big16(0)));
  } else if (option == option_set_meta_context || option == option_list_meta_context) {
    append_string(data, disk_name);
    append_bytes(data, get_wire_bytes(Big32(1)));
    append_string(data, allocation_context_name);
  } else if (option == option_export_name) {
    append_bytes(data, get_string_bytes(disk_name));
  }
  if (!data.empty() && input.ConsumeBool()) {
    data[input.ConsumeIntegral<uint8_t>() % data.size()] = input.ConsumeIntegral<uint8_t>();
  }
  return data;
}

Bytes make_option(FuzzedDataProvider& input) {
  const auto option = input.ConsumeIntegralInRange<uint32_t>(0, 15);
  const Bytes data = make_option_data(option, input);
  Bytes message;
  append_bytes(message, get_wire_bytes(OptionHeader{.option = option,
                                                    .length = static_cast<uint32_t>(data.size())}));
  append_bytes(message, data);
  return message;
}

template <class Integer>
Integer consume_position(FuzzedDataProvider& input) {
  return input.ConsumeBool() ? input.ConsumeIntegral<Integer>()
                             : input.ConsumeIntegralInRange<Integer>(0, disk_size + 1);
}

Bytes make_request(FuzzedDataProvider& input) {
  const RequestHeader header{.flags = input.ConsumeIntegralInRange<uint16_t>(0, 31),
                             .command = input.ConsumeIntegralInRange<uint16_t>(0, 8),
                             .cookie = input.ConsumeIntegral<uint8_t>(),
                             .offset = consume_position<uint64_t>(input),
                             .length = consume_position<uint32_t>(input)};
  Bytes message;
  append_bytes(message, get_wire_bytes(header));
  if (header.command == command_write) {
    message.resize(message.size() + std::min<size_t>(header.length, 2 * disk_size));
  }
  return message;
}

// MemoryDiskManager has no locks or atomic operations, so only their parser is called.
void parse_application_request(FuzzedDataProvider& input) {
  const Bytes payload = consume_bytes(input);
  const RequestHeader header{
      .flags = input.ConsumeIntegralInRange<uint16_t>(0, 7),
      .command = input.ConsumeIntegralInRange<uint16_t>(command_lock, command_clear_bit),
      .offset = consume_position<uint64_t>(input),
      .length = static_cast<uint32_t>(payload.size())};
  const auto command = parse_application_command(header, payload, disk_size);
  if (const auto* atomic = command ? std::get_if<AtomicCommand>(&*command) : nullptr) {
    FENCEVOL_CHECK(atomic->offset < disk_size &&
                   atomic->offset + get_operand_size(atomic->operation) <= disk_size);
  }
}

}  // namespace

void run_fuzz_case(FuzzedDataProvider& input) {
  MemoryVolume volume;
  volume[std::string(disk_name)] = {.info = {1, std::string(disk_name), disk_size},
                                    .data = Bytes(disk_size)};
  Simulator simulator;
  simulator.get_cluster_config() = make_cluster_config(1, 1, 1);
  SimulatedProcess& process = simulator.start_process("host-0");
  Host& host = process.create_object<Host>();
  host.disks = std::make_unique<MemoryDiskManager>(process.get_main_loop(), volume);
  host.server = Server::start_server(process.get_context()).value();
  host.server->get_router().get_pair(PairIndex{}).on_epoch_start(*host.disks);

  DiscardingHandler handler;
  auto stream = process.get_main_loop().connect_local(process.get_context().node.nbd_socket);
  stream->set_handler(handler);
  const auto send_bytes = [&](ByteView bytes) {
    std::ranges::copy(bytes, stream->append_output(bytes.size()).begin());
  };
  send_bytes(get_wire_bytes(ClientFlags{1U ^ input.ConsumeIntegralInRange<uint32_t>(0, 7)}));
  while (input.remaining_bytes() > 0) {
    switch (input.ConsumeIntegralInRange(0, 4)) {
      case 0:
        send_bytes(make_option(input));
        break;
      case 1:
        send_bytes(make_request(input));
        break;
      case 2:
        send_bytes(consume_bytes(input));
        break;
      case 3:
        parse_application_request(input);
        break;
      default:
        simulator.run_for(std::chrono::microseconds(input.ConsumeIntegral<uint8_t>()));
    }
  }
  simulator.run_for(100ms);
  stream.reset();
  FENCEVOL_CHECK(simulator.run_until([&] { return host.server->get_connection_count() == 0; }));
  FENCEVOL_CHECK(host.disks->get_handle_count() == 0 && host.server->get_memory_usage() == 0);
}

}  // namespace fencevol
