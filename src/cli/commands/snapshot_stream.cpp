#include "cli/commands/snapshot_stream.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/posix.h"
#include "host/host_transfer.h"

namespace fencevol {
namespace {

constexpr std::string_view stream_signature = "fencevol stream 1\n";
// The encoded FrameHeader.
constexpr size_t frame_header_size = sizeof(uint32_t) + sizeof(uint64_t);
constexpr size_t max_record_size = max_transfer_length + 64;
constexpr size_t min_write_size = 256 * kibibyte;
constexpr size_t read_buffer_size = 4 * max_record_size;
// The event loop waits this long at most, and only while the pipe limits the rate.
constexpr int poll_timeout_ms = 5;

struct FrameHeader {
  uint32_t record_size = 0;
  uint64_t checksum = 0;  // Its key is the previous checksum, so it covers the records' order.
};

bool wait_until_ready(int descriptor, int16_t events) {
  pollfd request{descriptor, events};
  return ::poll(&request, 1, poll_timeout_ms) > 0;
}

// The default of 64 KiB costs a context switch for each 64 KiB. It fails for any other file type.
void enlarge_pipe(int descriptor) {
  ::fcntl(descriptor, F_SETPIPE_SZ, int{mebibyte});
}

Task<Status> continue_waiting() {
  co_return {};
}

}  // namespace

StreamWriter::StreamWriter(int descriptor)
    : descriptor_(descriptor),
      original_flags_(::fcntl(descriptor, F_GETFL)),
      buffer_(stream_signature.begin(), stream_signature.end()) {
  ::fcntl(descriptor_, F_SETFL, original_flags_ | O_NONBLOCK);
  enlarge_pipe(descriptor_);
}

StreamWriter::~StreamWriter() {
  ::fcntl(descriptor_, F_SETFL, original_flags_);
}

Task<Status> StreamWriter::write_record(StreamRecord record, IdleHandler on_idle) {
  buffer_.erase(buffer_.begin(),
                buffer_.begin() + static_cast<ptrdiff_t>(std::exchange(written_size_, 0)));
  const auto record_size = static_cast<uint32_t>(get_encoded_size(record));
  buffer_.resize(buffer_.size() + frame_header_size + record_size);
  const MutableByteView encoded = MutableByteView(buffer_).last(record_size);
  encode_into(encoded.data(), record);
  checksum_ = compute_keyed_checksum(encoded, checksum_);
  encode_into(encoded.data() - frame_header_size, FrameHeader{record_size, checksum_});

  const bool is_last = std::holds_alternative<StreamEnd>(record);
  while (buffer_.size() - written_size_ >= (is_last ? 1 : min_write_size)) {
    const ssize_t size =
        ::write(descriptor_, &buffer_[written_size_], buffer_.size() - written_size_);
    if (size >= 0) {
      written_size_ += size;
    } else if (errno != EAGAIN) {
      co_return make_system_error("write", "the stream");
    } else if (!wait_until_ready(descriptor_, POLLOUT)) {
      if (Status status = co_await on_idle(); !status) {
        co_return status;
      }
    }
  }
  if (is_last && ::fsync(descriptor_) != 0 && errno != EINVAL) {
    co_return make_system_error("sync", "the stream");
  }
  co_return {};
}

Task<Result<StreamHeader>> StreamReader::read_header() {
  enlarge_pipe(descriptor_);
  buffer_.resize(read_buffer_size);
  IdleHandler on_idle = continue_waiting;
  while (filled_size_ < stream_signature.size() && !has_input_ended_) {
    if (const Status status = co_await read_input(on_idle); !status) {
      co_return forward_error(status);
    }
  }
  if (filled_size_ < stream_signature.size() ||
      !std::ranges::equal(ByteView(buffer_).first(stream_signature.size()), stream_signature)) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the input is {}; expected a stream of `fencevol snapshot export`",
                         filled_size_ == 0 ? "empty" : "of another format or version");
  }
  parsed_size_ = stream_signature.size();
  const Result<StreamRecord> record = co_await read_record(continue_waiting);
  if (record && !std::holds_alternative<StreamHeader>(*record)) {
    co_return make_error(ErrorCode::corruption, "the first record of the stream is no header");
  }
  co_return record.map([](const StreamRecord& value) { return std::get<StreamHeader>(value); });
}

Task<Result<StreamRecord>> StreamReader::read_record(IdleHandler on_idle) {
  while (true) {
    Result<std::optional<StreamRecord>> record = parse_record();
    if (!record) {
      co_return forward_error(record);
    }
    if (has_end_record_ && !get_unparsed_bytes().empty()) {
      co_return make_error(ErrorCode::corruption,
                           "the input continues after the end of the stream, at byte {}; import "
                           "one stream at a time",
                           input_size_ - get_unparsed_bytes().size());
    }
    if (*record && !has_end_record_) {
      co_return std::move(**record);
    }
    if (has_input_ended_) {
      co_return has_end_record_
          ? Result<StreamRecord>(StreamEnd{})
          : make_error(ErrorCode::corruption, "the stream is truncated at byte {}", input_size_);
    }
    if (const Status status = co_await read_input(on_idle); !status) {
      co_return forward_error(status);
    }
  }
}

Result<std::optional<StreamRecord>> StreamReader::parse_record() {
  Decoder decoder(get_unparsed_bytes());
  FrameHeader header;
  if (has_end_record_ || !decoder.read(header) ||
      (header.record_size <= max_record_size &&
       header.record_size > decoder.get_remaining().size())) {
    return std::nullopt;
  }
  if (header.record_size <= max_record_size) {
    const ByteView encoded = decoder.get_remaining().first(header.record_size);
    auto record = decode<StreamRecord>(encoded);
    if (record && compute_keyed_checksum(encoded, checksum_) == header.checksum) {
      checksum_ = header.checksum;
      parsed_size_ += frame_header_size + encoded.size();
      has_end_record_ = std::holds_alternative<StreamEnd>(*record);
      return std::move(*record);
    }
  }
  return make_error(ErrorCode::corruption,
                    "the stream's record at byte {} is damaged or out of order",
                    input_size_ - get_unparsed_bytes().size());
}

Task<Status> StreamReader::read_input(IdleHandler& on_idle) {
  if (!wait_until_ready(descriptor_, POLLIN)) {
    co_return co_await on_idle();
  }
  if (parsed_size_ > buffer_.size() / 2) {
    std::ranges::copy(get_unparsed_bytes(), buffer_.begin());
    filled_size_ -= std::exchange(parsed_size_, 0);
  }
  const ssize_t size = ::read(descriptor_, &buffer_[filled_size_], buffer_.size() - filled_size_);
  if (size < 0) {
    co_return errno == EAGAIN ? Status{} : make_system_error("read", "the stream");
  }
  has_input_ended_ = size == 0;
  filled_size_ += size;
  input_size_ += size;
  co_return {};
}

}  // namespace fencevol
