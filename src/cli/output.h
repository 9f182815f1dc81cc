// What commands print: results on standard output, notes on standard error.
#pragma once

#include <nlohmann/json.hpp>

#include <string>
#include <vector>

#include "base/error.h"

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
void print_json_table(const Json& entries, const std::vector<Column>& columns);

// Prints a command's report, which then is all of the standard output.
void print_json(const Json& value);
// The same in one line, for a command that prints several reports.
void print_json_line(const Json& value);

// From this call on, the lines that are written to `stdout` become the outcome's "messages".
void capture_text_output();
// Adds a result of the command to its outcome.
void set_outcome_field(const std::string& key, Json value);
// Prints {"ok": true, ...}, or {"ok": false, "error": {"code": ..., "message": ...}, ...}. After a
// report, it prints only a failure. That goes to the standard error, in one line, as does any
// outcome if `is_output_reserved`.
void print_json_outcome(const Status& status, bool is_output_reserved);

// These two ignore errors, so that a closed terminal does not end a command.
void print_note(const std::string& message);
void print_to_standard_error(std::string_view text);

// Call it first. No file takes the number of a closed standard descriptor, and a write to `stdout`
// never fails: fmt::print would throw, which a coroutine cannot pass on. SIGPIPE has no effect, so
// that a closed pipe does not end a command between two of its steps.
void prepare_standard_streams();
// Fails if any write to `stdout` has failed.
Status flush_output();

}  // namespace fencevol
