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
void print_json(const Json& value);
void print_note(const std::string& message);

}  // namespace fencevol
