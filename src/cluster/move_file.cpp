#include "cluster/move_file.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/log.h"

namespace fencevol {
namespace {

constexpr uint32_t move_format_version = 1;
constexpr Duration retry_delay = 10s;

// It fits in one sector, so no write tears it. A file of zeros has no move.
struct StoredMove {
  uint32_t version = 0;
  uint32_t checksum = 0;  // The CRC32C of `move`.
  RecordedView move;
  bool operator==(const StoredMove&) const = default;
};

StoredMove make_stored_move(const RecordedView& move) {
  return {move_format_version, compute_crc32c(encode(move)), move};
}

}  // namespace

MoveFile::MoveFile(const NodeContext& context, Callback<> on_change)
    : context_(context),
      path_(context.node.data_directory + "/last-move"),
      on_change_(std::move(on_change)) {
  tasks_.spawn(load_and_save_moves());
}

void MoveFile::record_view(const View& view, bool is_view_proven) {
  requested_move_ = {view.volume_id, view.last_move};
  is_request_proven_ = is_view_proven;
  has_request_.notify_all();
}

bool MoveFile::is_save_due() const {
  return requested_move_.volume_id == durable_move_->volume_id
             ? requested_move_.id > durable_move_->id
             : is_request_proven_ && requested_move_ != RecordedView{};
}

Task<> MoveFile::load_and_save_moves() {
  const Result<RecordedView> loaded = co_await read_move();
  if (!loaded) {
    log_warning("the last move of a target is unknown: {}", loaded.error().message);
  }
  durable_move_ = loaded.value_or(RecordedView{});
  on_change_();
  while (true) {
    while (!is_save_due()) {
      co_await has_request_.wait();
    }
    const RecordedView move = requested_move_;
    const Status status = co_await write_move(move);
    if (status) {
      durable_move_ = move;
      on_change_();
    } else {
      log_warning("cannot record the move of a target: {}", status.error().message);
      co_await sleep_for(context_.loop, retry_delay);
    }
  }
}

// The creation blocks, so the first read does it, before the host serves.
Result<std::unique_ptr<File>> MoveFile::open_or_create_file() const {
  Result<std::unique_ptr<File>> file = context_.loop.open_file(path_);
  if (file ? (*file)->get_size() >= file_alignment : file.error().code != ErrorCode::not_found) {
    return file;
  }
  return context_.runtime.remove_file(path_)
      .and_then([this] { return context_.runtime.create_file(path_, file_alignment); })
      .and_then([this] { return context_.loop.open_file(path_); });
}

Task<Result<RecordedView>> MoveFile::read_move() {
  const AlignedBuffer buffer(file_alignment);  // It outlives the file's operations.
  const Result<std::unique_ptr<File>> file = open_or_create_file();
  if (!file) {
    co_return forward_error(file);
  }
  const Status status = co_await await_callback<Status>(
      [&](auto done) { (*file)->read(0, buffer.get_bytes(), std::move(done)); });
  if (!status) {
    co_return forward_error(status);
  }
  StoredMove stored;
  if (!Decoder(buffer.get_bytes()).read(stored) ||
      (stored != StoredMove{} && stored != make_stored_move(stored.move))) {
    co_return make_error(ErrorCode::corruption, "{} is damaged", path_);
  }
  co_return stored.move;
}

Task<Status> MoveFile::write_move(RecordedView move) {
  const AlignedBuffer buffer(file_alignment);
  std::ranges::fill(buffer.get_bytes(), 0);
  encode_into(buffer.get_bytes().data(), make_stored_move(move));
  const Result<std::unique_ptr<File>> file = open_or_create_file();
  if (!file) {
    co_return forward_error(file);
  }
  co_return co_await await_callback<Status>([&](auto done) {
    (*file)->write(0, buffer.get_bytes(), WriteMode::durable, std::move(done));
  });
}

}  // namespace fencevol
