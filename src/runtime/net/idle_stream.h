// Keeps a stream open, without consuming its input, until its owner has a use for it.
#pragma once

#include <memory>

#include "base/callback.h"
#include "runtime/net/stream.h"

namespace fencevol {

class IdleStream final : StreamHandler {
 public:
  // `on_change` is called when input arrives or the stream closes. It may destroy this object.
  IdleStream(std::unique_ptr<Stream> stream, Callback<> on_change);
  IdleStream(const IdleStream&) = delete;
  IdleStream& operator=(const IdleStream&) = delete;

  // A stream that has received more than max_input_size counts as closed.
  bool is_closed() const { return stream_ == nullptr; }
  bool is_established() const { return !is_closed() && stream_->is_established(); }
  bool is_connecting() const { return !is_closed() && stream_->is_connecting(); }
  bool has_input() const { return has_input_; }
  // Requires that it is not closed, which it is afterwards. The next handler gets all the input.
  std::unique_ptr<Stream> take_stream();

  static constexpr size_t max_input_size = 4 * kibibyte;

 private:
  size_t on_data(ByteView data) override;
  void on_close(const Error& error) override;
  void report_change();

  std::unique_ptr<Stream> stream_;
  std::shared_ptr<Callback<>> on_change_;  // Outlives a call that destroys this object.
  bool has_input_ = false;
};

}  // namespace fencevol
