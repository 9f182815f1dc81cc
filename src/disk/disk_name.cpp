#include "disk/disk_name.h"

#include <boost/locale/utf.hpp>

namespace fencevol {

Status validate_disk_name(std::string_view name) {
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
    if (character < 0x20 || (character >= 0x7f && character <= 0x9f)) {
      return make_error(ErrorCode::invalid_argument,
                        "disk name has the control character U+{:04X} at byte {}", character,
                        offset);
    }
  }
  if (name.front() == '-' || name.front() == '/') {
    return make_error(ErrorCode::invalid_argument, "disk name '{}' starts with '{}'", name,
                      name.front());
  }
  return {};
}

}  // namespace fencevol
