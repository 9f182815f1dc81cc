#include "runtime/net/idle_stream.h"

namespace fencevol {

IdleStream::IdleStream(std::unique_ptr<Stream> stream, Callback<> on_change)
    : stream_(std::move(stream)), on_change_(std::make_shared<Callback<>>(std::move(on_change))) {
  stream_->set_handler(*this);
}

std::unique_ptr<Stream> IdleStream::take_stream() {
  // The end of a pause makes the stream present its unconsumed input again.
  stream_->pause_input();
  stream_->resume_input();
  return std::move(stream_);
}

size_t IdleStream::on_data(ByteView data) {
  has_input_ = true;
  if (data.size() > max_input_size) {
    stream_.reset();
  }
  report_change();
  return 0;
}

void IdleStream::on_close(const Error& /*error*/) {
  stream_.reset();
  report_change();
}

void IdleStream::report_change() {
  const std::shared_ptr<Callback<>> on_change = on_change_;
  (*on_change)();
}

}  // namespace fencevol
