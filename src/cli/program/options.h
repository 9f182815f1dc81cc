// Option types that several commands share.
#pragma once

#include <CLI/CLI.hpp>

#include "base/units.h"

namespace fencevol {

// Lets an option of type uint64_t accept the text that `parse` does.
template <class Parser>
CLI::Validator make_unit_transformer(Parser parse) {
  return {[parse](std::string& text) {
            const Result<uint64_t> value = parse(text);
            text = std::to_string(value.value_or(0));
            return value ? std::string() : value.error().message;
          },
          ""};
}

// `value` is a Duration or an optional one.
template <class Value>
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Value& value,
                                 const std::string& description) {
  return command
      .add_option_function<uint64_t>(
          name, [&value](uint64_t ticks) { value = Duration(ticks); }, description)
      ->type_name("DURATION")
      ->transform(make_unit_transformer([](const std::string& text) {
        return parse_duration(text).map([](Duration time) -> uint64_t { return time.count(); });
      }));
}

}  // namespace fencevol
