// Versions of the messages between nodes. docs/internals/formats.md has the rules for adding one.
#pragma once

#include <cstdint>
#include <optional>

namespace fencevol {

using WireVersion = uint16_t;

// This release decodes every version in this range.
inline constexpr WireVersion min_wire_version = 6;
inline constexpr WireVersion max_wire_version = 6;

// A field that exists from `Version`. It is empty after decoding an earlier version. A message is
// sent at the lowest version that has all of its nonempty fields, so no value is ever dropped. Set
// it only once View::wire_level has reached `Version`, because older nodes reject the message.
template <WireVersion Version, class Value>
struct Since : std::optional<Value> {
  static constexpr WireVersion first_version = Version;

  using std::optional<Value>::optional;
};

}  // namespace fencevol
