#include "bench/tool/disk_roofline.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <future>
#include <map>
#include <numeric>

#include "bench/load/failure_log.h"
#include "bench/tool/disk_probe.h"
#include "bench/verify/random.h"

namespace fencevol::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t segment_size = 4 * mebibyte;
// A record is the five writes of one flush. A batch is at most 1 MiB, as in a store.
constexpr uint64_t record_size = 20 * kibibyte;
constexpr uint64_t max_batch_record_count = mebibyte / record_size;

struct LogResult {
  Histogram latency;  // From the arrival of a record until it is durable.
  std::map<int64_t, uint64_t> bytes_by_second;
};

class LogSet {
 public:
  explicit LogSet(const DiskRooflineOptions& options)
      : options_(options),
        segment_count_(options.file_size / segment_size),
        file_(create_probe_file(options.directory)) {
    if (segment_count_ < options.log_count) {
      throw SetupError("--size must be at least {} bytes", options.log_count * segment_size);
    }
    if (const int error = posix_fallocate(file_.get(), 0, static_cast<off_t>(options.file_size))) {
      throw SetupError("cannot allocate {} bytes in {}: {}", options.file_size,
                       options.directory.string(), std::strerror(error));
    }
  }

  // Returns MB/s.
  double fill_file() {
    const AlignedBuffer data = make_probe_data(segment_size);
    Duration total{};
    for (uint64_t segment = 0; segment < segment_count_; ++segment) {
      failures_.throw_if_failed();
      total += time_write(file_, data.get_bytes(), segment * segment_size);
    }
    return static_cast<double>(segment_count_ * segment_size) / 1e6 / to_seconds(total);
  }

  // A `bytes_per_second` of infinity is a closed loop.
  LogResult run_logs(double bytes_per_second) {
    std::vector<std::future<LogResult>> logs;
    logs.reserve(options_.log_count);
    for (uint32_t index = 0; index < options_.log_count; ++index) {
      logs.push_back(std::async(std::launch::async, &LogSet::run_log, this, Random(index),
                                bytes_per_second / record_size / options_.log_count));
    }
    LogResult total;
    for (std::future<LogResult>& log : logs) {
      const LogResult result = log.get();
      total.latency.merge_from(result.latency);
      for (const auto& [second, byte_count] : result.bytes_by_second) {
        total.bytes_by_second[second] += byte_count;
      }
    }
    return total;
  }

 private:
  // Group commit of Poisson arrivals. The thread polls for them, so no wake-up is measured.
  LogResult run_log(Random random, double records_per_second) {
    const AlignedBuffer data = make_probe_data(max_batch_record_count * record_size);
    LogResult result;
    std::vector<Clock::time_point> batch;
    uint64_t offset = 0;
    uint64_t segment_end = 0;
    const Clock::time_point start_time = Clock::now();
    Clock::time_point arrival_time = start_time;
    for (auto now = start_time; now - start_time < options_.duration; now = Clock::now()) {
      while (arrival_time <= now && batch.size() < max_batch_record_count) {
        batch.push_back(arrival_time);
        arrival_time +=
            Duration(std::llround(random.draw_exponential() * 1e9 / records_per_second));
      }
      if (batch.empty()) {
        continue;
      }
      const ByteView bytes = data.get_bytes().first(batch.size() * record_size);
      if (offset + bytes.size() > segment_end) {
        failures_.throw_if_failed();
        offset = next_segment_++ % segment_count_ * segment_size;
        segment_end = offset + segment_size;
      }
      const Clock::time_point end_time = now + time_write(file_, bytes, offset);
      offset += bytes.size();
      result.bytes_by_second[(now - start_time) / 1s] += bytes.size();
      for (const Clock::time_point time : std::exchange(batch, {})) {
        result.latency.record_value(end_time - time);
      }
    }
    return result;
  }

  const DiskRooflineOptions& options_;
  const uint64_t segment_count_;
  const FileDescriptor file_;
  const FailureLog failures_;
  std::atomic<uint64_t> next_segment_ = 0;
};

std::string format_throughput(LogResult& result, Duration duration) {
  std::vector<uint64_t> rates;
  for (int64_t second = 0; second < duration / 1s; ++second) {
    rates.push_back(result.bytes_by_second[second] / 1000000);
  }
  std::ranges::sort(rates);
  return fmt::format("{} MB/s (slowest second {}, median {}, fastest {})",
                     std::reduce(rates.begin(), rates.end()) / rates.size(), rates.front(),
                     rates[rates.size() / 2], rates.back());
}

}  // namespace

void measure_disk_roofline(const DiskRooflineOptions& options) {
  LogSet logs(options);
  fmt::print("first write: {:.0f} MB/s\n", logs.fill_file());
  LogResult result = logs.run_logs(std::numeric_limits<double>::infinity());
  fmt::print("closed loop: {}\n", format_throughput(result, options.duration));
  for (const uint32_t rate : options.rates) {
    result = logs.run_logs(rate * 1e6);
    const auto get_percentile = [&result](double percent) {
      return to_seconds(result.latency.compute_percentile(percent)) * 1e3;
    };
    fmt::print("offered {}: {}; p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms\n", rate,
               format_throughput(result, options.duration), get_percentile(50), get_percentile(99),
               get_percentile(99.9));
  }
}

}  // namespace fencevol::bench
