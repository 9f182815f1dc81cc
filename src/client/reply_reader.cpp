#include "client/reply_reader.h"

#include "client/failure.h"

namespace fencevol::client {

void require_valid_reply(bool is_valid, const char* field) {
  if (!is_valid) {
    throw Failure(FENCEVOL_ERROR_PROTOCOL, std::string("a reply has an invalid ") + field);
  }
}

MutableByteView ReplyReader::reserve_input() {
  if (begin_ != 0) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  buffer_.resize(std::max(buffer_.size(), required_capacity_));
  return MutableByteView(buffer_).subspan(end_);
}

std::optional<Chunk> ReplyReader::take_chunk() {
  ByteView input = ByteView(buffer_).subspan(begin_, end_ - begin_);
  if (input.size() >= sizeof(nbd::SimpleReply) &&
      nbd::load_structure<nbd::Big32>(input) == nbd::simple_reply_magic) {
    const auto reply = nbd::load_structure<nbd::SimpleReply>(input);
    require_valid_reply(reply.error == 0, "error");
    begin_ += sizeof(reply);
    return Chunk{.header = {.flags = nbd::chunk_flag_done, .cookie = reply.cookie}};
  }
  if (input.size() < sizeof(nbd::ChunkHeader)) {
    return std::nullopt;
  }
  const auto header = consume_structure<nbd::ChunkHeader>(input);
  require_valid_reply(header.magic == nbd::structured_reply_magic, "magic");
  require_valid_reply(header.length <= sizeof(nbd::Big64) + max_transfer_size, "length");
  const size_t size = sizeof(header) + header.length;
  if (input.size() < header.length) {
    required_capacity_ = std::max(required_capacity_, size);
    return std::nullopt;
  }
  begin_ += size;
  return Chunk{header, input.first(header.length)};
}

}  // namespace fencevol::client
