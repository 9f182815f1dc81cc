#include "cli/commands/image_format.h"

#include <archive.h>

#include <array>
#include <cstring>
#include <memory>

#include "protocol/geometry.h"

namespace fencevol {
namespace {

using namespace std::string_view_literals;

struct Signature {
  const char* format;
  int64_t offset;  // From the end of the file if it is negative.
  std::string_view bytes;
};

// The formats that QEMU reads, and Proxmox backups. LUKS is omitted, because a guest's own
// encrypted disk has the same header. No library knows them all: see journal/safe-recipes.md.
constexpr std::array image_signatures{
    Signature{"bochs", 0, "Bochs Virtual HD Image"sv},
    Signature{"cloop", 0, "#!/bin/sh\n#V2.0 Format\n"sv},
    Signature{"dmg", -512, "koly\0\0\0\4"sv},
    Signature{"parallels", 0, "WithoutFreeSpace"sv},
    Signature{"parallels", 0, "WithouFreSpacExt"sv},
    Signature{"qcow", 0, "QFI\xfb\0\0\0\1"sv},
    Signature{"qcow2", 0, "QFI\xfb"sv},
    Signature{"qed", 0, "QED\0"sv},
    Signature{"vdi", 64, "\x7f\x10\xda\xbe"sv},
    Signature{"vhdx", 0, "vhdxfile"sv},
    Signature{"vma", 0, "VMA\0\0\0\0\1"sv},
    Signature{"vmdk", 0, "KDMV"sv},
    Signature{"vmdk", 0, "COWD"sv},
    Signature{"vmdk", 0, "# Disk DescriptorFile"sv},
    Signature{"vpc", 0, "conectix"sv},
    Signature{"vpc", -512, "conectix"sv},
};

std::optional<std::string> detect_archive_format(const std::string& path) {
  const std::unique_ptr<archive, int (*)(archive*)> owner(archive_read_new(), archive_read_free);
  archive* reader = owner.get();
  archive_read_support_filter_all(reader);
  archive_read_support_format_all(reader);
  archive_read_support_format_raw(reader);
  // The raw format accepts any bytes, so only a decompressor can reject them.
  if (archive_read_open_filename(reader, path.c_str(), block_size) < ARCHIVE_WARN) {
    const char* message = archive_error_string(reader);
    return fmt::format("damaged compressed data ({})", message != nullptr ? message : "truncated");
  }
  if (archive_filter_code(reader, 0) != ARCHIVE_FILTER_NONE) {
    return archive_filter_name(reader, 0);
  }
  archive_entry* entry = nullptr;
  // Leading zeros are a tar archive without entries.
  if (archive_read_next_header(reader, &entry) == ARCHIVE_EOF) {
    return std::nullopt;
  }
  switch (archive_format(reader) & ARCHIVE_FORMAT_BASE_MASK) {
    case ARCHIVE_FORMAT_RAW:
    case ARCHIVE_FORMAT_MTREE:    // Matches plain text, and contains no data.
    case ARCHIVE_FORMAT_ISO9660:  // A file system, which a guest reads as it is.
      return std::nullopt;
    default:
      const char* name = archive_format_name(reader);
      return name != nullptr ? name : "damaged archive";
  }
}

}  // namespace

Result<std::optional<std::string>> detect_container_format(const SourceImage& image) {
  const auto size = static_cast<int64_t>(image.get_size());
  for (const Signature& signature : image_signatures) {
    const int64_t offset = signature.offset < 0 ? size + signature.offset : signature.offset;
    if (offset < 0 || offset + std::ssize(signature.bytes) > size) {
      continue;
    }
    const Result<Bytes> bytes =
        image.read_range({static_cast<uint64_t>(offset), signature.bytes.size()});
    if (!bytes) {
      return forward_error(bytes);
    }
    if (std::memcmp(bytes->data(), signature.bytes.data(), bytes->size()) == 0) {
      return signature.format;
    }
  }
  return detect_archive_format(image.get_path());
}

}  // namespace fencevol
