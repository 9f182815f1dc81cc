#include "host/nbd/registry_file.h"

#include <atomic>

#include "base/checksum.h"
#include "base/codec.h"

namespace fencevol::nbd {
namespace {

constexpr uint64_t registry_magic = 0x544e45494c435646;  // "FVCLIENT"
constexpr uint32_t registry_version = 4;
constexpr size_t max_payload_size = 64 * mebibyte;

struct Header {
  static constexpr size_t encoded_size = 24;

  uint64_t magic = 0;
  uint32_t version = 0;
  uint32_t size = 0;      // Of the payload in bytes.
  uint64_t checksum = 0;  // CRC-64 of the payload.
};

Result<size_t> get_payload_size(const Header& header, const std::string& path) {
  if (header.magic == 0) {
    return make_error(ErrorCode::not_found, "{} is missing or empty", path);
  }
  const size_t size = header.size;
  if (header.magic != registry_magic || header.version != registry_version ||
      size > max_payload_size) {
    return make_error(ErrorCode::corruption, "{} has magic {:#x}, version {} and size {}", path,
                      header.magic, header.version, header.size);
  }
  return size;
}

Header decode_header(ByteView bytes) {
  return bytes.size() < Header::encoded_size ? Header{}
                                             : *decode<Header>(bytes.first(Header::encoded_size));
}

template <class Snapshot>
Result<Snapshot> decode_file(ByteView bytes, const std::string& path) {
  const Header header = decode_header(bytes);
  const Result<size_t> size = get_payload_size(header, path);
  if (!size) {
    return forward_error(size);
  }
  if (bytes.size() < Header::encoded_size + *size) {
    return make_error(ErrorCode::corruption, "{} is truncated", path);
  }
  const ByteView payload = bytes.subspan(Header::encoded_size, *size);
  std::optional<Snapshot> snapshot;
  if (compute_crc64(payload) == header.checksum) {
    snapshot = decode<Snapshot>(payload);
  }
  if (!snapshot) {
    return make_error(ErrorCode::corruption, "{} has a wrong checksum", path);
  }
  return std::move(*snapshot);
}

template <class Snapshot>
Result<Snapshot> read_copy(Runtime& runtime, const std::string& path) {
  auto region = runtime.map_volatile_region(path, Header::encoded_size);
  // Only a file without a header needs space for this mapping.
  if (!region && region.error().code == ErrorCode::no_space) {
    return make_error(ErrorCode::not_found, "{} is missing or empty", path);
  }
  if (!region) {
    return forward_error(region);
  }
  const Result<size_t> size = get_payload_size(decode_header((*region)->get_bytes()), path);
  if (!size) {
    return forward_error(size);
  }
  region = runtime.map_volatile_region(path, Header::encoded_size + *size);
  if (!region) {
    return forward_error(region);
  }
  return decode_file<Snapshot>((*region)->get_bytes(), path);
}

// The file is mapped anew each time, which recreates it if it was deleted or truncated.
Result<std::unique_ptr<VolatileRegion>> write_copy(Runtime& runtime, const std::string& path,
                                                   const Header& header, ByteView payload,
                                                   size_t reserve_size) {
  auto region =
      runtime.map_volatile_region(path, Header::encoded_size + payload.size() + reserve_size);
  if (region) {
    std::ranges::copy(payload, encode_into((*region)->get_bytes().data(), header));
  }
  return region;
}

Header make_header(ByteView payload) {
  return {registry_magic, registry_version, static_cast<uint32_t>(payload.size()),
          compute_crc64(payload)};
}

// That file is valid only while `path` is being overwritten, and then has its new content.
std::string get_redo_path(const std::string& path) {
  return path + ".redo";
}

Status write_file(Runtime& runtime, const std::string& path, ByteView payload,
                  size_t reserve_size) {
  const Header header = make_header(payload);
  const auto redo_region = write_copy(runtime, get_redo_path(path), header, payload, reserve_size);
  if (!redo_region) {
    return forward_error(redo_region);
  }
  const auto region = write_copy(runtime, path, header, payload, reserve_size);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  encode_into((*redo_region)->get_bytes().data(), Header{});
  return region.map([](const auto&) {});
}

// Completes a write that a crash has interrupted, before the next one overwrites the redo file.
template <class Snapshot>
Result<Snapshot> read_file(Runtime& runtime, const std::string& path) {
  Result<Snapshot> snapshot = read_copy<Snapshot>(runtime, path);
  if (snapshot || snapshot.error().code != ErrorCode::corruption) {
    return snapshot;
  }
  Result<Snapshot> redo_snapshot = read_copy<Snapshot>(runtime, get_redo_path(path));
  if (!redo_snapshot) {
    return snapshot;
  }
  const Bytes payload = encode(*redo_snapshot);
  return write_copy(runtime, path, make_header(payload), payload, 0).and_then([&](const auto&) {
    return std::move(redo_snapshot);
  });
}

// Each mark of the disk starts with it. No disk name has a null character.
std::string get_mark_prefix(const std::string& disk_name) {
  return disk_name + '\0';
}

std::string get_ending_mark(const std::string& disk_name) {
  return get_mark_prefix(disk_name) + 'E';
}

// An encoded vector of ProcessIdentity follows it.
std::string get_vm_mark_prefix(const std::string& disk_name) {
  return get_mark_prefix(disk_name) + 'V';
}

void remove_marks(std::vector<std::string>& entries, const std::string& prefix) {
  std::erase_if(entries, [&](const std::string& entry) { return entry.starts_with(prefix); });
}

}  // namespace

void SavedToken::mark_disk_ending(const std::string& disk_name) {
  if (!is_disk_ending(disk_name)) {
    detached_disk_names.push_back(get_ending_mark(disk_name));
  }
}

bool SavedToken::is_disk_ending(const std::string& disk_name) const {
  return is_ending() || std::ranges::count(detached_disk_names, get_ending_mark(disk_name)) != 0;
}

std::optional<std::vector<ProcessIdentity>> SavedToken::find_vms(
    const std::string& disk_name) const {
  const std::string prefix = get_vm_mark_prefix(disk_name);
  for (const std::string& entry : detached_disk_names) {
    if (entry.starts_with(prefix)) {
      const Bytes bytes(entry.begin() + std::ssize(prefix), entry.end());
      return decode<std::vector<ProcessIdentity>>(bytes);
    }
  }
  return std::nullopt;
}

void SavedToken::set_vms(const std::string& disk_name,
                         const std::vector<ProcessIdentity>& processes) {
  const std::string prefix = get_vm_mark_prefix(disk_name);
  const Bytes bytes = encode(processes);
  remove_marks(detached_disk_names, prefix);
  detached_disk_names.push_back(prefix + std::string(bytes.begin(), bytes.end()));
}

void SavedToken::remove_disk_marks(const std::string& disk_name) {
  remove_marks(detached_disk_names, get_mark_prefix(disk_name));
}

Result<RegistrySnapshot> read_registry_file(Runtime& runtime, const std::string& path) {
  return read_file<RegistrySnapshot>(runtime, path);
}

Result<RegistrySnapshot> decode_registry_file(ByteView bytes, const std::string& path) {
  return decode_file<RegistrySnapshot>(bytes, path);
}

Status write_registry_file(Runtime& runtime, const std::string& path,
                           const RegistrySnapshot& snapshot) {
  const size_t reserve_size = get_encoded_size(WriterState{}) *
                              std::ranges::count_if(snapshot.clients, [](const SavedClient& saved) {
                                return !saved.writer;
                              });
  return write_file(runtime, path, encode(snapshot), reserve_size);
}

Result<TokenSnapshot> read_token_file(Runtime& runtime, const std::string& path) {
  return read_file<TokenSnapshot>(runtime, path);
}

Status write_token_file(Runtime& runtime, const std::string& path, const TokenSnapshot& snapshot) {
  return write_file(runtime, path, encode(snapshot), 0);
}

}  // namespace fencevol::nbd
