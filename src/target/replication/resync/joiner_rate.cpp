#include "target/replication/resync/joiner_rate.h"

#include <algorithm>

#include "protocol/geometry.h"
#include "target/replication/primary_log.h"

namespace fencevol {
namespace {

constexpr Duration copy_queue_delay = 10ms;
// Well above the pauses of a joiner that is starting, which must not slow any disk.
constexpr Duration writer_start_delay = 100ms;
constexpr Duration writer_queue_delay = 25ms;
constexpr Duration send_time_resolution = 100us;
constexpr Duration delivery_rate_period = 500ms;
// A shorter queue may be one write after an idle time, when the delivery rate means nothing.
constexpr uint64_t min_limited_queue_bytes = 2 * mebibyte;

}  // namespace

JoinerRate::JoinerRate(const EventLoop& loop)
    : loop_(loop),
      copy_controller_(loop, copy_queue_delay),
      writer_controller_(writer_start_delay, writer_queue_delay, lowest_rate_block_interval),
      delivery_rate_(delivery_rate_period) {}

void JoinerRate::record_sent_bytes(uint64_t byte_count) {
  const TimePoint now = loop_.get_time();
  if (!sends_.empty() && now - sends_.back().time < send_time_resolution) {
    sends_.back().end_byte_count = byte_count;
  } else {
    sends_.push_back({now, byte_count, durable_byte_count_});
  }
}

void JoinerRate::record_durable_bytes(uint64_t byte_count) {
  durable_byte_count_ = byte_count;
  std::optional<Send> send;
  for (; !sends_.empty() && sends_.front().end_byte_count <= byte_count; sends_.pop_front()) {
    send = sends_.front();
  }
  if (!send) {
    return;
  }
  const TimePoint now = loop_.get_time();
  copy_controller_.record_delay(send->time, now, now - send->time);
  writer_controller_.record_delay(now, now - send->time);
  const uint64_t block_count = (byte_count - send->durable_byte_count) / block_size;
  const std::chrono::duration<double> delay = std::max<Duration>(now - send->time, 1ns);
  delivery_rate_.record_sample(
      static_cast<double>(std::max<uint64_t>(block_count, 1)) / delay.count(), now);
}

// The controller learns of a queue only when it has drained, and a fast writer fills seconds of a
// slow link meanwhile. So a disk gets at most the delivery rate, divided by the queue's excess.
BlockInterval JoinerRate::get_block_interval() const {
  const uint64_t queue_bytes =
      sends_.empty() ? 0 : sends_.back().end_byte_count - durable_byte_count_;
  const double rate = delivery_rate_.get_maximum();
  const auto delivery_interval =
      rate == 0 ? BlockInterval{} : std::chrono::duration_cast<BlockInterval>(1s / rate);
  const Duration drain_time = delivery_interval * static_cast<int64_t>(queue_bytes / block_size);
  const int64_t excess_factor =
      queue_bytes < min_limited_queue_bytes || drain_time < 2 * writer_queue_delay
          ? 0
          : drain_time / writer_queue_delay;
  return std::clamp(delivery_interval * excess_factor, writer_controller_.get_block_interval(),
                    lowest_rate_block_interval);
}

uint64_t JoinerRate::get_window_bytes() const {
  return copy_controller_.get_window_block_count() * block_size;
}

}  // namespace fencevol
