#include "bench/tool/disk_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "bench/load/failure_log.h"
#include "bench/verify/sector_content.h"

namespace fencevol::bench {
namespace {

constexpr uint64_t file_size = 128 * mebibyte;
constexpr uint64_t large_write_size = 8 * mebibyte;
constexpr uint64_t max_small_write_count = 1000;
constexpr Duration max_small_write_time = 1s;

Duration time_file_write(const FileDescriptor& file, ByteView data) {
  Duration total{};
  for (uint64_t offset = 0; offset < file_size; offset += data.size()) {
    total += time_write(file, data, offset);
  }
  return total;
}

}  // namespace

FileDescriptor create_probe_file(const std::filesystem::path& directory) {
  std::string path = directory / "disk-probe-XXXXXX";
  FileDescriptor file(mkostemp(path.data(), O_DIRECT | O_DSYNC | O_CLOEXEC));
  const int error = errno;
  unlink(path.c_str());
  if (file.get() < 0) {
    throw SetupError("the disk probe cannot create a file for direct I/O in {}: {}",
                     directory.string(), std::strerror(error));
  }
  return file;
}

AlignedBuffer make_probe_data(size_t size) {
  AlignedBuffer buffer = AlignedBuffer::make_contiguous(size);
  DiskContent(0, 0).generate_sectors(0, 1, buffer.get_bytes());
  return buffer;
}

Duration time_write(const FileDescriptor& file, ByteView data, uint64_t offset) {
  const auto start_time = std::chrono::steady_clock::now();
  const ssize_t size = pwrite(file.get(), data.data(), data.size(), static_cast<off_t>(offset));
  if (size != static_cast<ssize_t>(data.size())) {
    throw SetupError("the disk probe cannot write {} bytes: {}", data.size(),
                     std::strerror(size < 0 ? errno : ENOSPC));
  }
  return std::chrono::steady_clock::now() - start_time;
}

DiskMeasurement measure_disk(const std::filesystem::path& directory) {
  const FileDescriptor file = create_probe_file(directory);
  const AlignedBuffer buffer = make_probe_data(large_write_size);

  // The first pass allocates the file. Stores are only ever overwritten.
  time_file_write(file, buffer.get_bytes());
  DiskMeasurement measurement{
      .bytes_per_second = file_size / to_seconds(time_file_write(file, buffer.get_bytes()))};
  Duration total{};
  for (uint64_t index = 0; index < max_small_write_count && total < max_small_write_time; ++index) {
    const Duration latency =
        time_write(file, buffer.get_bytes().first(bytes_per_block), index * bytes_per_block);
    measurement.sync_latency.record_value(latency);
    total += latency;
  }
  return measurement;
}

}  // namespace fencevol::bench
