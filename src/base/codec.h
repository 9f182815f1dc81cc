// The binary encoding of messages and stored structures.
//
//   integer, enum, bool   fixed width, little endian
//   duration              its tick count
//   string, ByteView,
//   vector, map           uint32 element count, then the elements
//   array, pair, struct   the elements or fields in order (a struct must be an aggregate)
//   optional, expected    uint8 1 and the value, or uint8 0 (and the error)
//   Since<N, T>           nothing before version N, and from then on like optional
//   variant               uint8 index, then the alternative
//
// Field order and variant order are therefore part of each format. Decoding checks every count
// against the remaining input before it allocates. A decoded ByteView points into the input.
#pragma once

#include <boost/pfr/core.hpp>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstring>
#include <map>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "base/wire_version.h"

namespace fencevol {
namespace codec_detail {

static_assert(std::endian::native == std::endian::little);

template <class Type, template <class...> class Template>
inline constexpr bool is_instance = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool is_instance<Template<Arguments...>, Template> = true;

template <class Type>
inline constexpr bool is_array = false;
template <class Element, size_t Size>
inline constexpr bool is_array<std::array<Element, Size>> = true;

template <class Type>
concept Scalar = std::is_arithmetic_v<Type> || std::is_enum_v<Type>;

template <class Type>
concept Sequence = is_instance<Type, std::vector> || std::is_same_v<Type, std::string> ||
    std::is_same_v<Type, ByteView>;

template <class Type>
concept VersionedField = requires {
  Type::first_version;
};

struct SizeSink {
  void write(const void* /*data*/, size_t length) { size += length; }
  size_t size = 0;
};

struct MemorySink {
  void write(const void* data, size_t length) {
    if (length != 0) {
      std::memcpy(next, data, length);
      next += length;
    }
  }
  uint8_t* next;
};

// Only this sink accepts Since fields, so that none changes a stored format unnoticed.
template <class Sink>
struct VersionedSink : Sink {
  WireVersion version = 0;
  WireVersion required_version = 0;  // Of the newest nonempty field.
};

template <class Sink, class Type>
void write_value(Sink& sink, const Type& value) {
  const auto write_field = [&sink](const auto& field) { write_value(sink, field); };
  if constexpr (Scalar<Type>) {
    sink.write(&value, sizeof(value));
  } else if constexpr (is_instance<Type, std::chrono::duration>) {
    write_field(value.count());
  } else if constexpr (Sequence<Type> || is_instance<Type, std::map> || is_array<Type>) {
    if constexpr (!is_array<Type>) {
      write_field(static_cast<uint32_t>(value.size()));
    }
    if constexpr (Scalar<typename Type::value_type>) {
      sink.write(value.data(), value.size() * sizeof(typename Type::value_type));
    } else {
      for (const auto& element : value) {
        write_field(element);
      }
    }
  } else if constexpr (is_instance<Type, std::pair>) {
    write_field(value.first);
    write_field(value.second);
  } else if constexpr (VersionedField<Type>) {
    if (value) {
      sink.required_version = std::max(sink.required_version, Type::first_version);
    }
    if (sink.version >= Type::first_version) {
      write_value<Sink, std::optional<typename Type::value_type>>(sink, value);
    }
  } else if constexpr (is_instance<Type, std::optional>) {
    write_field(value.has_value());
    if (value) {
      write_field(*value);
    }
  } else if constexpr (is_instance<Type, tl::expected>) {
    write_field(value.has_value());
    if (!value) {
      write_field(value.error());
    } else if constexpr (!std::is_void_v<typename Type::value_type>) {
      write_field(*value);
    }
  } else if constexpr (is_instance<Type, std::variant>) {
    write_field(static_cast<uint8_t>(value.index()));
    std::visit(write_field, value);
  } else if constexpr (!std::is_empty_v<Type>) {
    boost::pfr::for_each_field(value, write_field);
  }
}

}  // namespace codec_detail

// Decodes consecutive values. After a failure every further read fails.
class Decoder {
 public:
  explicit Decoder(ByteView input, WireVersion version = min_wire_version)
      : input_(input), version_(version) {}

  template <class Type>
  [[nodiscard]] bool read(Type& value) {
    read_value(value);
    return !failed_;
  }

  ByteView get_remaining() const { return input_; }

 private:
  ByteView take_bytes(size_t length) {
    if (failed_ || length > input_.size()) {
      failed_ = true;
      return {};
    }
    const ByteView bytes = input_.first(length);
    input_ = input_.subspan(length);
    return bytes;
  }

  template <class Type>
  Type read_new() {
    Type value{};
    read_value(value);
    return value;
  }

  template <class Variant, size_t Index = 0>
  void read_alternative(Variant& value, size_t index) {
    if constexpr (Index == std::variant_size_v<Variant>) {
      failed_ = true;
    } else if (index == Index) {
      read_value(value.template emplace<Index>());
    } else {
      read_alternative<Variant, Index + 1>(value, index);
    }
  }

  template <class Type>
  void read_sequence(Type& value) {
    using Element = typename Type::value_type;
    const size_t count = read_new<uint32_t>();
    if constexpr (std::is_same_v<Type, ByteView>) {
      value = take_bytes(count);
    } else if constexpr (codec_detail::Scalar<Element>) {
      const ByteView bytes = take_bytes(count * sizeof(Element));
      value.resize(bytes.size() / sizeof(Element));
      if (!bytes.empty()) {
        std::memcpy(value.data(), bytes.data(), bytes.size());
      }
    } else {
      failed_ = failed_ || count > input_.size();
      value.clear();
      for (size_t index = 0; index < count && !failed_; ++index) {
        if constexpr (codec_detail::is_instance<Type, std::map>) {
          read_value(value[read_new<typename Type::key_type>()]);
        } else {
          read_value(value.emplace_back());
        }
      }
    }
  }

  template <class Type>
  void read_value(Type& value) {
    using namespace codec_detail;
    if constexpr (std::is_same_v<Type, bool>) {
      value = read_new<uint8_t>() != 0;
    } else if constexpr (Scalar<Type>) {
      if (const ByteView bytes = take_bytes(sizeof(value)); !failed_) {
        std::memcpy(&value, bytes.data(), sizeof(value));
      }
    } else if constexpr (is_instance<Type, std::chrono::duration>) {
      value = Type(read_new<typename Type::rep>());
    } else if constexpr (Sequence<Type> || is_instance<Type, std::map>) {
      read_sequence(value);
    } else if constexpr (is_array<Type>) {
      for (auto& element : value) {
        read_value(element);
      }
    } else if constexpr (is_instance<Type, std::pair>) {
      read_value(value.first);
      read_value(value.second);
    } else if constexpr (VersionedField<Type>) {
      value.reset();
      if (version_ >= Type::first_version) {
        read_value<std::optional<typename Type::value_type>>(value);
      }
    } else if constexpr (is_instance<Type, std::optional>) {
      value.reset();
      if (read_new<bool>()) {
        value = read_new<typename Type::value_type>();
      }
    } else if constexpr (is_instance<Type, tl::expected>) {
      if (!read_new<bool>()) {
        value = tl::unexpected(read_new<Error>());
      } else if constexpr (std::is_void_v<typename Type::value_type>) {
        value = Type{};
      } else {
        value = read_new<typename Type::value_type>();
      }
    } else if constexpr (is_instance<Type, std::variant>) {
      read_alternative(value, read_new<uint8_t>());
    } else if constexpr (!std::is_empty_v<Type>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read_value(field); });
    }
  }

  ByteView input_;
  WireVersion version_;
  bool failed_ = false;
};

template <class Type>
size_t get_encoded_size(const Type& value) {
  codec_detail::SizeSink sink;
  codec_detail::write_value(sink, value);
  return sink.size;
}

// Writes get_encoded_size(value) bytes at `output` and returns the address after them.
template <class Type>
uint8_t* encode_into(uint8_t* output, const Type& value) {
  codec_detail::MemorySink sink{output};
  codec_detail::write_value(sink, value);
  return sink.next;
}

template <class Type>
Bytes encode(const Type& value) {
  Bytes bytes(get_encoded_size(value));
  encode_into(bytes.data(), value);
  return bytes;
}

// The lowest version that has every nonempty Since field of a message, and its size in that
// version.
struct MessageLayout {
  WireVersion version = 0;
  size_t size = 0;
};

template <class Type>
MessageLayout get_message_layout(const Type& message) {
  codec_detail::VersionedSink<codec_detail::SizeSink> sink{{}, 0, min_wire_version};
  while (sink.version != sink.required_version) {
    sink = {{}, sink.required_version, sink.required_version};
    codec_detail::write_value(sink, message);
  }
  return {sink.version, sink.size};
}

// Writes layout.size bytes at `output`.
template <class Type>
void encode_message(uint8_t* output, const Type& message, MessageLayout layout) {
  codec_detail::VersionedSink<codec_detail::MemorySink> sink{{output}, layout.version};
  codec_detail::write_value(sink, message);
}

// Decodes a value that fills `input` exactly.
template <class Type>
[[nodiscard]] std::optional<Type> decode(ByteView input, WireVersion version = min_wire_version) {
  std::optional<Type> value = Type{};
  Decoder decoder(input, version);
  if (!decoder.read(*value) || !decoder.get_remaining().empty()) {
    value.reset();
  }
  return value;
}

}  // namespace fencevol
