#include "host/disk/catalog/disk_name.h"

#include <boost/locale/utf.hpp>

namespace fencevol {
namespace {

// C0 and C1, and the characters that hide or reorder text: the zero-width space, the direction
// marks, the line separators and the byte order mark. Some scripts need the joiners.
bool is_control_character(uint32_t character) {
  const auto is_between = [=](uint32_t first, uint32_t last) {
    return character >= first && character <= last;
  };
  return character < 0x20 || is_between(0x7f, 0x9f) || character == 0x200b ||
         is_between(0x200e, 0x200f) || is_between(0x2028, 0x202e) || is_between(0x2066, 0x2069) ||
         character == 0xfeff;
}

}  // namespace

Status validate_stored_disk_name(std::string_view name) {
  namespace utf = boost::locale::utf;
  if (name.empty() || name.size() > max_disk_name_size) {
    return make_error(ErrorCode::invalid_argument, "disk name has {} bytes, expected 1 to {}",
                      name.size(), max_disk_name_size);
  }
  for (const auto* next = name.begin(); next != name.end();) {
    const auto offset = next - name.begin();
    const utf::code_point character = utf::utf_traits<char>::decode(next, name.end());
    if (character == utf::illegal || character == utf::incomplete) {
      return make_error(ErrorCode::invalid_argument, "disk name has invalid UTF-8 at byte {}",
                        offset);
    }
    if (is_control_character(character)) {
      return make_error(ErrorCode::invalid_argument,
                        "disk name has the control character U+{:04X} at byte {}", character,
                        offset);
    }
  }
  if (name.front() == '-' || name.front() == '/') {
    return make_error(ErrorCode::invalid_argument, "disk name '{}' starts with '{}'", name,
                      name.front());
  }
  if (name.front() == ' ' || name.back() == ' ') {
    return make_error(ErrorCode::invalid_argument, "disk name '{}' starts or ends with a space",
                      name);
  }
  return {};
}

Status validate_disk_name(std::string_view name) {
  constexpr std::string_view arabic_letter_mark = "\xd8\x9c";
  if (const size_t offset = name.find(arabic_letter_mark); offset != std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "disk name has the control character U+061C at byte {}", offset);
  }
  return validate_stored_disk_name(name);
}

Result<SnapshotName> parse_snapshot_name(std::string_view text) {
  const size_t separator = text.rfind('@');
  SnapshotName name{std::string(text.substr(0, separator)),
                    std::string(text.substr(separator + 1))};
  if (const Status status = validate_stored_disk_name(name.disk); !status) {
    return forward_error(status);
  }
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument, "'{}' has no '@'; expected DISK@SNAPSHOT", text);
  }
  if (!validate_disk_name(name.snapshot) || name.snapshot.size() > max_snapshot_name_size ||
      name.snapshot.find('/') != std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "the snapshot name after '{}@' is invalid; expected 1 to {} bytes of UTF-8 "
                      "without '/', control characters, a leading '-' or a space at either end",
                      name.disk, max_snapshot_name_size);
  }
  return name;
}

std::string make_snapshot_entry_name(uint64_t disk_id, std::string_view snapshot) {
  return fmt::format("/{}@{}", disk_id, snapshot);
}

std::string_view get_snapshot_name(std::string_view entry_name) {
  return entry_name.substr(entry_name.find('@') + 1);
}

}  // namespace fencevol
