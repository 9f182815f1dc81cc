#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"

namespace fencevol {
namespace {

std::string format_cell(const std::string& key, const Json& value) {
  if (value.is_string()) {
    return value.get<std::string>();
  }
  if (value.is_boolean()) {
    return value.get<bool>() ? "yes" : "no";
  }
  if (value.is_array()) {
    std::vector<std::string> elements;
    for (const Json& element : value) {
      elements.push_back(format_cell(key, element));
    }
    return fmt::to_string(fmt::join(elements, ","));
  }
  if (key == "offset" || key == "length") {
    return format_size(value.get<uint64_t>());
  }
  if (value.is_number_float()) {
    return fmt::format("{:.0f}", value.get<double>());
  }
  return key.ends_with("_bytes") ? format_rounded_size(value.get<uint64_t>()) : value.dump();
}

}  // namespace

void print_table(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths.at(column) = std::max(widths.at(column), row[column].size());
    }
  }
  for (const auto& row : table) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&line);
    fmt::print("{}\n", line);
  }
}

void print_json_table(const Json& entries, std::initializer_list<Column> columns) {
  Table table(entries.size() + 1);
  for (const Column& column : columns) {
    table.front().emplace_back(column.title);
    for (size_t index = 0; index < entries.size(); ++index) {
      table[index + 1].push_back(format_cell(column.key, entries[index][column.key]));
    }
  }
  print_table(table);
}

void print_json(const Json& value) {
  fmt::print("{}\n", value.dump(2, ' ', false, Json::error_handler_t::replace));
}

void print_note(const std::string& message) {
  fmt::print(stderr, "fencevol: {}\n", message);
}

}  // namespace fencevol
