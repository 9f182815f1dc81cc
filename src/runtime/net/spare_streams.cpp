#include "runtime/net/spare_streams.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/counters.h"

namespace fencevol {
namespace {

// The earlier attempts stay open, because a handshake takes three round trips.
constexpr size_t max_attempt_count = 16;
constexpr int polls_per_interval = 4;
// A peer whose machine answers is probably slow, and more handshakes would add to its load.
constexpr int first_answered_interval_count = 4;
constexpr int max_answered_interval_count = 32;
// After max_attempt_count attempts each, all clients together connect as often as this many would.
// Otherwise their SYNs keep a congested peer congested (journal/scale-out.md).
constexpr size_t full_rate_client_count = 64;

}  // namespace

SpareStreams::SpareStreams(EventLoop& loop, Duration interval, AcceptHandler on_established)
    : loop_(loop),
      interval_(interval),
      on_established_(std::move(on_established)),
      timer_(loop.create_timer([this] { poll_attempts(); })) {}

void SpareStreams::start_attempts(const Endpoint& endpoint, size_t client_count) {
  endpoint_ = endpoint;
  rate_divisor_ = static_cast<int>(std::max<size_t>(client_count / full_rate_client_count, 1));
  timer_->start_unless_pending(0ns);
}

void SpareStreams::stop_attempts() {
  attempt_count_ = 0;
  if (timer_->is_pending()) {
    timer_->cancel();
    attempts_.clear();
  }
}

void SpareStreams::poll_attempts() {
  timer_->start(interval_ / polls_per_interval);
  const auto established = std::ranges::find_if(attempts_, &IdleStream::is_established);
  if (established != attempts_.end()) {
    increment_counter<"network.spare_stream_established">();
    std::unique_ptr<Stream> stream = established->take_stream();
    timer_->cancel();
    attempts_.clear();
    on_established_(std::move(stream));
    return;
  }
  const Backoff backoff{first_answered_interval_count * interval_,
                        max_answered_interval_count * interval_};
  const size_t handshake_count = std::ranges::count_if(attempts_, [](const IdleStream& attempt) {
    return !attempt.is_connecting() && !attempt.is_closed();
  });
  if (!attempts_.empty() &&
      loop_.get_time() - last_attempt_time_ <
          (attempts_.back().is_connecting()
               ? interval_
               : backoff.get_limit(std::max<size_t>(handshake_count, 1) - 1))) {
    return;
  }
  if (rate_divisor_ > 1 && attempt_count_ >= max_attempt_count) {
    if (loop_.get_time() - last_attempt_time_ < rate_divisor_ * interval_) {
      return;
    }
    // The kernel would repeat their SYNs.
    attempts_.remove_if([](const IdleStream& attempt) { return attempt.is_connecting(); });
  }
  ++attempt_count_;
  increment_counter<"network.spare_stream_attempted">();
  if (attempts_.size() == max_attempt_count) {
    attempts_.pop_front();
  }
  attempts_.emplace_back(loop_.connect(endpoint_), [] {});
  last_attempt_time_ = loop_.get_time();
}

}  // namespace fencevol
