#pragma once

#include <string>
#include <string_view>

namespace fencevol::nbd {

// Returns `message` shortened and reduced to printable ASCII. A message may quote a client's bytes,
// which must neither forge log lines nor violate the protocol's rules for strings.
inline std::string make_printable(std::string_view message) {
  constexpr size_t max_message_length = 512;
  std::string text(message.substr(0, max_message_length));
  for (char& character : text) {
    if (character < ' ' || character > '~') {
      character = '?';
    }
  }
  return text;
}

}  // namespace fencevol::nbd
