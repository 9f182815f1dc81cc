#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <optional>

#include "base/posix.h"
#include "base/units.h"

namespace fencevol {
namespace {

int output_error = 0;  // The errno of the first failed write to the standard output.

struct JsonOutput {
  std::optional<std::string> captured_text;
  Json outcome_fields = Json::object();
  bool has_report = false;
};

JsonOutput& get_json_output() {
  static JsonOutput output;
  return output;
}

std::string format_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace) + "\n";
}

void write_to_descriptor(std::string_view text) {
  for (size_t done = 0; done < text.size() && output_error == 0;) {
    if (const ssize_t count = ::write(STDOUT_FILENO, text.data() + done, text.size() - done);
        count >= 0) {
      done += count;
    } else if (errno != EINTR) {
      output_error = errno;
    }
  }
}

void write_report(std::string_view text) {
  std::fflush(stdout);
  get_json_output().has_report = true;
  write_to_descriptor(text);
}

ssize_t write_output(void* /*cookie*/, const char* data, size_t size) {
  if (std::optional<std::string>& text = get_json_output().captured_text) {
    text->append(data, size);
  } else {
    write_to_descriptor({data, size});
  }
  return static_cast<ssize_t>(size);
}

std::string format_cell(const std::string& key, const Json& value) {
  if (value.is_null()) {
    return "-";
  }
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

void print_json_table(const Json& entries, const std::vector<Column>& columns) {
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
  write_report(format_json(value, 2));
}

void print_json_line(const Json& value) {
  write_report(format_json(value, -1));
}

void capture_text_output() {
  get_json_output().captured_text.emplace();
}

void set_outcome_field(const std::string& key, Json value) {
  get_json_output().outcome_fields[key] = std::move(value);
}

void print_json_outcome(const Status& status, bool is_output_reserved) {
  // Indexed by ErrorCode. Programs rely on these names.
  constexpr std::array code_names{"invalid_argument",   "not_found",
                                  "already_exists",     "busy",
                                  "no_space",           "io_error",
                                  "corruption",         "timeout",
                                  "connection_refused", "connection_closed",
                                  "unauthenticated",    "protocol_violation",
                                  "unavailable",        "stale",
                                  "outdated",           "inconclusive",
                                  "connection_replaced"};
  Json outcome{{"ok", status.has_value()}};
  if (!status) {
    const auto index = static_cast<size_t>(status.error().code);
    outcome["error"] = {{"code", index < code_names.size() ? code_names[index] : "unknown"},
                        {"message", status.error().message}};
  }
  std::fflush(stdout);
  JsonOutput& output = get_json_output();
  outcome.update(output.outcome_fields);
  const std::string text = std::exchange(output.captured_text, std::nullopt).value_or("");
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    outcome["messages"].push_back(std::string(line));
  }
  if (!output.has_report && !is_output_reserved) {
    print_json(outcome);
  } else if (!output.has_report || !status) {
    print_to_standard_error(format_json(outcome, -1));
  }
}

void print_note(const std::string& message) {
  print_to_standard_error(fmt::format("fencevol: {}\n", message));
}

void print_to_standard_error(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stderr);
}

void prepare_standard_streams() {
  // Unlike SIG_IGN, a handler is not inherited by the programs that a command runs.
  if (std::signal(SIGPIPE, [](int) {}) == SIG_IGN) {
    std::signal(SIGPIPE, SIG_IGN);
  }
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) {
      ::open("/dev/null", O_RDONLY);  // Takes the lowest free number, and refuses writes.
    }
  }
  if (FILE* stream = ::fopencookie(nullptr, "w", {.write = write_output})) {
    std::setvbuf(stream, nullptr, ::isatty(STDOUT_FILENO) != 0 ? _IOLBF : _IOFBF, BUFSIZ);
    stdout = stream;
  }
}

Status flush_output() {
  std::fflush(stdout);
  return output_error == 0 ? Status{}
                           : make_system_error("cannot write", "the output", output_error);
}

}  // namespace fencevol
