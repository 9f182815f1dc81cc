#pragma once

#include <boost/locale/utf.hpp>

#include <string>
#include <string_view>

namespace fencevol::nbd {

// Returns `message` shortened, with '?' for each control character and each invalid UTF-8 sequence.
// A message may quote a client's bytes, which must neither forge log lines nor violate the
// protocol's rules for strings.
inline std::string make_printable(std::string_view message) {
  namespace utf = boost::locale::utf;
  constexpr size_t max_message_length = 512;
  message = message.substr(0, max_message_length);
  std::string text;
  for (const auto* next = message.begin(); next != message.end();) {
    const auto* begin = next;
    const utf::code_point character = utf::utf_traits<char>::decode(next, message.end());
    const bool is_control = character < 0x20 || (character >= 0x7f && character <= 0x9f);
    text += is_control || !utf::is_valid_codepoint(character) ? "?" : std::string_view(begin, next);
  }
  return text;
}

}  // namespace fencevol::nbd
