// The stream of `snapshot export` and `snapshot import`. docs/internals/formats.md has its format.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "runtime/loop/task.h"

namespace fencevol {

struct StreamSnapshot {
  std::string name;  // Without the disk's name.
  uint64_t content_id = 0;
};

struct StreamHeader {
  StreamSnapshot snapshot;
  uint64_t size = 0;
  std::optional<StreamSnapshot> base;  // Set if the stream is a difference.
};

struct StreamData {
  uint64_t offset = 0;
  Bytes data;
};

struct StreamZeros {
  uint64_t offset = 0;
  uint32_t length = 0;
};

struct StreamEnd {};

using StreamRecord = std::variant<StreamHeader, StreamData, StreamZeros, StreamEnd>;

// Runs every few milliseconds while the descriptor is not ready. Its error ends the wait.
using IdleHandler = Function<Task<Status>()>;

// Concurrent tasks can share a StreamWriter, or a StreamReader.
class StreamWriter {
 public:
  // Makes `descriptor` nonblocking until the destruction.
  explicit StreamWriter(int descriptor);
  StreamWriter(const StreamWriter&) = delete;
  StreamWriter& operator=(const StreamWriter&) = delete;
  ~StreamWriter();

  // A StreamEnd also writes the buffer, and syncs a regular file.
  Task<Status> write_record(StreamRecord record, IdleHandler on_idle);

 private:
  const int descriptor_;
  const int original_flags_;
  Bytes buffer_;
  size_t written_size_ = 0;  // Of `buffer_`.
  uint64_t checksum_ = 0;    // Of the previous record.
};

class StreamReader {
 public:
  explicit StreamReader(int descriptor) : descriptor_(descriptor) {}

  Task<Result<StreamHeader>> read_header();
  // Returns StreamEnd, also repeatedly, only if the input ends directly after that record.
  Task<Result<StreamRecord>> read_record(IdleHandler on_idle);

 private:
  ByteView get_unparsed_bytes() const {
    return ByteView(buffer_).first(filled_size_).subspan(parsed_size_);
  }
  // Returns nothing if the buffer has no complete record.
  Result<std::optional<StreamRecord>> parse_record();
  Task<Status> read_input(IdleHandler& on_idle);

  const int descriptor_;
  Bytes buffer_;
  size_t filled_size_ = 0;  // Both of `buffer_`.
  size_t parsed_size_ = 0;
  uint64_t input_size_ = 0;
  uint64_t checksum_ = 0;
  bool has_input_ended_ = false;
  bool has_end_record_ = false;
};

}  // namespace fencevol
