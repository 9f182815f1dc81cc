#include "unit/nbd/test_client.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fencevol::nbd {
namespace {

template <class Integer>
void append_integer(Bytes& bytes, size_t value) {
  const Integer integer = static_cast<typename Integer::value_type>(value);
  std::ranges::copy(get_wire_bytes(integer), std::back_inserter(bytes));
}

void append_string(Bytes& bytes, std::string_view text) {
  append_integer<Big32>(bytes, text.size());
  bytes.insert(bytes.end(), text.begin(), text.end());
}

}  // namespace

Bytes make_export_query(std::string_view name, const std::vector<uint16_t>& requests) {
  Bytes bytes;
  append_string(bytes, name);
  append_integer<Big16>(bytes, requests.size());
  for (const uint16_t request : requests) {
    append_integer<Big16>(bytes, request);
  }
  return bytes;
}

Bytes make_context_query(std::string_view name, const std::vector<std::string>& queries) {
  Bytes bytes;
  append_string(bytes, name);
  append_integer<Big32>(bytes, queries.size());
  for (const std::string& query : queries) {
    append_string(bytes, query);
  }
  return bytes;
}

TestClient::TestClient(SimulatedProcess& process, const std::string& path)
    : simulator_(process.get_simulator()), stream_(process.get_main_loop().connect_local(path)) {
  stream_->set_handler(*this);
}

void TestClient::send_bytes(ByteView bytes) {
  std::ranges::copy(bytes, stream_->append_output(bytes.size()).data());
}

Bytes TestClient::receive_bytes(size_t size) {
  wait_for_input(size);
  const ByteView view = ByteView(input_).subspan(input_offset_, size);
  Bytes bytes(view.begin(), view.end());
  input_offset_ += size;
  if (!has_input()) {
    input_.clear();
    input_offset_ = 0;
  }
  return bytes;
}

bool TestClient::wait_for_close() {
  return simulator_.run_until([this] { return is_closed_; });
}

void TestClient::exchange_greeting(uint32_t flags) {
  const auto greeting = receive_structure<Greeting>();
  EXPECT_EQ(greeting.magic, greeting_magic);
  EXPECT_EQ(greeting.version_magic, option_magic);
  send_bytes(get_wire_bytes(ClientFlags{flags}));
}

void TestClient::send_option(uint32_t option, ByteView data) {
  send_bytes(
      get_wire_bytes(OptionHeader{.option = option, .length = static_cast<uint32_t>(data.size())}));
  send_bytes(data);
}

std::vector<OptionReply> TestClient::receive_option_replies() {
  std::vector<OptionReply> replies;
  do {
    const auto header = receive_structure<OptionReplyHeader>();
    EXPECT_EQ(header.magic, option_reply_magic);
    replies.push_back({header.type, receive_bytes(header.length)});
  } while (replies.back().type != reply_ack && (replies.back().type & reply_error_bit) == 0);
  return replies;
}

std::vector<OptionReply> TestClient::run_option(uint32_t option, ByteView data) {
  send_option(option, data);
  return receive_option_replies();
}

OptionReply TestClient::open_export(const std::string& name, bool is_structured) {
  exchange_greeting();
  if (is_structured) {
    run_option(option_structured_reply);
    run_option(option_set_meta_context, make_context_query(name, {allocation_context_name}));
  }
  return run_option(option_go, make_export_query(name)).back();
}

uint64_t TestClient::send_request(RequestHeader header, ByteView payload) {
  header.cookie = next_cookie_++;
  requests_[header.cookie].header = header;
  send_bytes(get_wire_bytes(header));
  send_bytes(payload);
  return header.cookie;
}

uint64_t TestClient::send_read(uint64_t offset, uint32_t length) {
  return send_request({.command = command_read, .offset = offset, .length = length});
}

uint64_t TestClient::send_write(uint64_t offset, ByteView data, uint16_t flags) {
  return send_request({.flags = flags,
                       .command = command_write,
                       .offset = offset,
                       .length = static_cast<uint32_t>(data.size())},
                      data);
}

Reply TestClient::receive_reply(uint64_t cookie) {
  while (!requests_.at(cookie).is_done) {
    wait_for_input(sizeof(Big32));
    if (load_structure<Big32>(ByteView(input_).subspan(input_offset_)) == simple_reply_magic) {
      receive_simple_reply();
    } else {
      receive_chunk();
    }
  }
  return std::move(requests_.extract(cookie).mapped().reply);
}

Reply TestClient::run_request(RequestHeader header, ByteView payload) {
  return receive_reply(send_request(header, payload));
}

Reply TestClient::run_read(uint64_t offset, uint32_t length) {
  return receive_reply(send_read(offset, length));
}

Reply TestClient::run_write(uint64_t offset, ByteView data, uint16_t flags) {
  return receive_reply(send_write(offset, data, flags));
}

size_t TestClient::on_data(ByteView data) {
  input_.insert(input_.end(), data.begin(), data.end());
  return data.size();
}

void TestClient::wait_for_input(size_t size) {
  const auto has_enough_input = [&] { return input_.size() - input_offset_ >= size; };
  if (!has_enough_input() && (!simulator_.run_until([&] {
        return has_enough_input() || is_closed_;
      }) || !has_enough_input())) {
    throw std::runtime_error(
        fmt::format("{} bytes did not arrive; is_closed={}", size, is_closed_));
  }
}

void TestClient::receive_simple_reply() {
  const auto reply = receive_structure<SimpleReply>();
  PendingRequest& request = requests_.at(reply.cookie);
  EXPECT_FALSE(std::exchange(request.is_done, true));
  request.reply.error = reply.error;
  if (request.header.command == command_read && reply.error == 0) {
    request.reply.data = receive_bytes(request.header.length);
  }
}

void TestClient::receive_chunk() {
  const auto header = receive_structure<ChunkHeader>();
  ASSERT_EQ(header.magic, structured_reply_magic);
  PendingRequest& request = requests_.at(header.cookie);
  EXPECT_FALSE(std::exchange(request.is_done, (header.flags & chunk_flag_done) != 0));
  if (header.type == chunk_error) {
    const auto chunk = receive_structure<ErrorChunk>();
    ASSERT_EQ(header.length, sizeof(chunk) + chunk.message_length);
    const Bytes message = receive_bytes(chunk.message_length);
    request.reply = {chunk.error, {message.begin(), message.end()}};
  } else if (header.type == chunk_block_status) {
    receive_structure<Big32>();
    for (size_t size = sizeof(Big32); size < header.length; size += sizeof(BlockDescriptor)) {
      const auto descriptor = receive_structure<BlockDescriptor>();
      request.reply.descriptors.emplace_back(descriptor.length, descriptor.flags);
    }
  } else {
    ASSERT_EQ(header.type, chunk_offset_data);
    const uint64_t offset = receive_structure<Big64>() - request.header.offset;
    const Bytes data = receive_bytes(header.length - sizeof(Big64));
    ASSERT_LE(offset + data.size(), request.header.length);
    request.reply.data.resize(request.header.length);
    std::ranges::copy(data, request.reply.data.data() + offset);
    request.received_size += data.size();
    EXPECT_TRUE(!request.is_done || request.received_size == request.header.length);
  }
}

}  // namespace fencevol::nbd
