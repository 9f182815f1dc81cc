// What commands print: results on standard output, notes on standard error.
#pragma once

#include <nlohmann/json.hpp>

#include <string>
#include <vector>

namespace fencevol {

using Json = nlohmann::ordered_json;

enum class OutputFormat : uint8_t { text, json };

// The first row is the header.
using Table = std::vector<std::vector<std::string>>;

void print_table(const Table& table);

struct Column {
  const char* title;
  const char* key;
};
// Prints a row for each object of the array `entries`. A size is recognized by its key.
void print_json_table(const Json& entries, std::initializer_list<Column> columns);

void print_json(const Json& value);
void print_note(const std::string& message);

}  // namespace fencevol
