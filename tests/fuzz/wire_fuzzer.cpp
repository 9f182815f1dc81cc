// Decodes the input as a message of each protocol between nodes, alone and as a stream of frames.
#include "fuzz/fuzz_target.h"
#include "host/host_admin.h"
#include "host/host_transfer.h"
#include "monitor/monitor_admin.h"
#include "monitor/peer_links.h"
#include "protocol/shard_messages.h"
#include "target/replication/messages.h"
#include "target/target_admin.h"

namespace fencevol {
namespace {

// Lets the fuzzer call the handler of a connection.
class ManualStream final : public Stream {
 public:
  void set_handler(StreamHandler& new_handler) override { handler = &new_handler; }
  bool is_established() const override { return true; }
  MutableByteView append_output(size_t size) override {
    output.resize(output.size() + size);
    return MutableByteView(output).last(size);
  }
  size_t get_queued_bytes() const override { return 0; }
  void pause_input() override {}
  void resume_input() override {}
  bool is_peer_closed() const override { return false; }
  Result<ProcessIdentity> get_peer_process() const override { return ProcessIdentity{}; }

  StreamHandler* handler = nullptr;
  Bytes output;
};

// Whatever decodes must survive being sent, in two parts, through a connection.
template <class Message>
void check_protocol(ByteView bytes, size_t split_offset) {
  auto owned_stream = std::make_unique<ManualStream>();
  ManualStream& stream = *owned_stream;
  std::vector<Bytes> received;
  Connection<Message, Message> connection(
      std::move(owned_stream), [&](Message& message) { received.push_back(encode(message)); },
      [](const Error&) {});
  if (Message message{}; Decoder(bytes).read(message)) {
    connection.send(message);
    const ByteView frame = stream.output;
    FENCEVOL_CHECK(stream.handler->on_data(frame.first(split_offset % frame.size())) == 0);
    FENCEVOL_CHECK(stream.handler->on_data(frame) == frame.size());
    FENCEVOL_CHECK(received.size() == 1 && received.front() == encode(message));
  }
  FENCEVOL_CHECK(stream.handler->on_data(bytes) <= bytes.size());
}

template <class... Messages>
constexpr std::array protocol_checks{check_protocol<Messages>...};

}  // namespace

void run_fuzz_case(FuzzedDataProvider& input) {
  const auto check = input.PickValueInArray(
      protocol_checks<HostMessage, PrimaryMessage, PeerRequest, Result<PeerReply>, MemberMessage,
                      MonitorMessage, PeerPayload, HostAdminRequest, Result<HostAdminResponse>,
                      MonitorRequest, Result<MonitorResponse>, TargetAdminRequest,
                      Result<TargetAdminResponse>, TransferRequest, TransferReply>);
  const auto split_offset = input.ConsumeIntegral<uint8_t>();
  // Zeros complete most messages, so that a short input reaches their last fields.
  const size_t padding_size = input.ConsumeIntegral<uint8_t>();
  Bytes bytes = input.ConsumeRemainingBytes<uint8_t>();
  bytes.resize(bytes.size() + padding_size);
  check(bytes, split_offset);
}

}  // namespace fencevol
