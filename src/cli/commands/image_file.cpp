#include "cli/commands/image_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>

#include "protocol/geometry.h"
#include "runtime/file/exclusive_rename.h"
#include "runtime/file/mount_points.h"

namespace fencevol {
namespace {

tl::unexpected<Error> make_file_type_error(const std::string& path) {
  return make_error(ErrorCode::invalid_argument, "{} is neither a regular file nor a block device",
                    path);
}

Result<uint64_t> get_file_size(const FileDescriptor& file, const std::string& path) {
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  if (size < 0) {
    return make_system_error("cannot determine the size of", path);
  }
  return size;
}

}  // namespace

std::vector<ImageRange> find_nonzero_runs(ByteView data) {
  static constexpr std::array<uint8_t, block_size> zero_block{};
  std::vector<ImageRange> runs;
  for (size_t offset = 0; offset < data.size(); offset += block_size) {
    const size_t length = std::min<size_t>(block_size, data.size() - offset);
    if (std::memcmp(&data[offset], zero_block.data(), length) == 0) {
      continue;
    }
    if (runs.empty() || runs.back().offset + runs.back().length != offset) {
      runs.push_back({offset, 0});
    }
    runs.back().length += length;
  }
  return runs;
}

Result<SourceImage> SourceImage::open_image(const std::string& path) {
  // Without O_NONBLOCK, opening a FIFO would wait for a writer. O_EXCL refuses a mounted device.
  Result<FileDescriptor> file = open_descriptor(path, O_RDONLY | O_NONBLOCK | O_EXCL);
  if (!file) {
    return forward_error(file);
  }
  struct stat attributes {};
  if (::fstat(file->get(), &attributes) != 0 ||
      !(S_ISREG(attributes.st_mode) || S_ISBLK(attributes.st_mode))) {
    return make_file_type_error(path);
  }
  Result<WriteDetector> detector = WriteDetector::start_detector(*file, path);
  if (!detector) {
    return forward_error(detector);
  }
  return get_file_size(*file, path).map([&](uint64_t size) {
    SourceImage image;
    image.path_ = path;
    image.file_ = std::move(*file);
    image.size_ = size;
    image.is_device_ = S_ISBLK(attributes.st_mode);
    image.write_detector_ = std::move(*detector);
    return image;
  });
}

uint64_t SourceImage::skip_hole(uint64_t offset) const {
  const off_t next = ::lseek(file_.get(), static_cast<off_t>(offset), SEEK_DATA);
  if (next >= 0) {
    return std::min<uint64_t>(next, size_);
  }
  // Any other error means that the file does not report its holes.
  return errno == ENXIO ? size_ : offset;
}

Result<Bytes> SourceImage::read_range(ImageRange range) const {
  Bytes data(range.length);
  return read_bytes(range.offset, data).map([&data] { return std::move(data); });
}

Status SourceImage::read_bytes(uint64_t offset, MutableByteView output) const {
  for (size_t done = 0; done < output.size();) {
    const ssize_t count = ::pread(file_.get(), &output[done], output.size() - done,
                                  static_cast<off_t>(offset + done));
    if (count < 0) {
      return make_system_error("cannot read", path_);
    }
    if (count == 0) {
      return make_error(ErrorCode::io_error, "{} was truncated to {} bytes during the import",
                        path_, offset + done);
    }
    done += count;
  }
  return {};
}

Status SourceImage::drop_device_cache() const {
  if (is_device_) {
    if (const int error = ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED); error != 0) {
      return make_system_error("cannot drop the cache of", path_, error);
    }
  }
  return {};
}

Status SourceImage::check_unchanged() const {
  return write_detector_.check_unchanged(file_, path_);
}

DestinationImage::~DestinationImage() {
  if (!temporary_path_.empty()) {
    ::unlink(temporary_path_.c_str());
  }
}

Status DestinationImage::create_image(const std::string& path, uint64_t size, bool may_overwrite) {
  path_ = path;
  may_overwrite_ = may_overwrite;
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (!std::filesystem::exists(status)) {
    return check_location_is_attached(path, "").and_then(
        [&] { return create_temporary_file(size); });
  }
  if (!std::filesystem::is_regular_file(status) && !std::filesystem::is_block_file(status)) {
    return make_file_type_error(path);
  }
  if (!may_overwrite) {
    return make_error(ErrorCode::already_exists, "{} exists; add --overwrite to replace its data",
                      path);
  }
  if (std::filesystem::is_block_file(status)) {
    return open_device(size);
  }
  // The rename must replace the target of a symbolic link, not the link.
  path_ = std::filesystem::canonical(path);
  return create_temporary_file(size);
}

Status DestinationImage::open_device(uint64_t size) {
  // O_EXCL refuses a device that is mounted.
  return open_descriptor(path_, O_WRONLY | O_EXCL)
      .and_then([this](FileDescriptor file) {
        file_ = std::move(file);
        return get_file_size(file_, path_);
      })
      .and_then([&](uint64_t device_size) -> Status {
        if (device_size < size) {
          return make_error(ErrorCode::no_space, "{} has {} bytes, but the disk has {}", path_,
                            device_size, size);
        }
        return {};
      });
}

Status DestinationImage::create_temporary_file(uint64_t size) {
  std::string path = get_parent_directory(path_) + "/incomplete-export-XXXXXX";
  file_ = FileDescriptor(::mkostemp(path.data(), O_CLOEXEC));
  if (!file_) {
    return make_system_error("cannot create", path_);
  }
  temporary_path_ = path;
  if (::ftruncate(file_.get(), static_cast<off_t>(size)) != 0) {
    return make_system_error("cannot set the size of", path_);
  }
  return {};
}

Status DestinationImage::write_range(uint64_t offset, ByteView data) const {
  if (!is_sparse()) {
    return write_bytes(offset, data);
  }
  Status status;
  for (const ImageRange& run : find_nonzero_runs(data)) {
    status = status.and_then(
        [&] { return write_bytes(offset + run.offset, data.subspan(run.offset, run.length)); });
  }
  return status;
}

Status DestinationImage::write_bytes(uint64_t offset, ByteView data) const {
  for (size_t done = 0; done < data.size();) {
    const ssize_t count =
        ::pwrite(file_.get(), &data[done], data.size() - done, static_cast<off_t>(offset + done));
    if (count <= 0) {
      return make_system_error("cannot write", path_);
    }
    done += count;
  }
  return {};
}

Status DestinationImage::commit_image() {
  if (::fsync(file_.get()) != 0) {
    return make_system_error("cannot write", path_);
  }
  if (temporary_path_.empty()) {
    return {};
  }
  if (!may_overwrite_) {
    if (Status status = rename_exclusively(temporary_path_, path_); !status) {
      return status;
    }
  } else if (::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return make_system_error("cannot create", path_);
  }
  temporary_path_.clear();
  return sync_directory(get_parent_directory(path_));
}

}  // namespace fencevol
