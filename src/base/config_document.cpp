#include "base/config_document.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/posix.h"

namespace fencevol {
namespace {

std::string normalize_key(std::string key) {
  const std::string lowercase = absl::AsciiStrToLower(key);
  return lowercase.starts_with(peer_address_prefix)
             ? key.replace(0, peer_address_prefix.size(), peer_address_prefix)
             : lowercase;
}

template <class Printable>
std::string print_toml(Printable value) {
  std::ostringstream text;
  text << value;
  return text.str();
}

Status add_values(const std::string& key, const toml::node& node, ConfigValues& values) {
  if (const toml::table* table = node.as_table()) {
    for (const auto& [name, child] : *table) {
      const std::string child_key = (key.empty() ? "" : key + ".") + std::string(name.str());
      if (Status status = add_values(child_key, child, values); !status) {
        return status;
      }
    }
    return {};
  }
  const auto line = node.source().begin.line;
  if (node.is_array()) {
    return make_error(ErrorCode::invalid_argument,
                      "line {}: {} cannot be an array; nodes are listed as [[monitors]], "
                      "[[targets]], [[spares]] and [[hosts]]",
                      line, key);
  }
  const std::string text = node.is_string()    ? node.as_string()->get()
                           : node.is_integer() ? std::to_string(node.as_integer()->get())
                                               : print_toml(toml::node_view(node));
  if (!values.emplace(normalize_key(key), text).second) {
    return make_error(ErrorCode::invalid_argument, "line {}: {} is set twice", line, key);
  }
  return {};
}

Status add_entry(const std::string& key, const toml::node& node, ConfigDocument& document) {
  const auto* role = std::ranges::find_if(node_roles, [&key](NodeRole candidate) {
    return absl::EqualsIgnoreCase(key, get_node_role_name(candidate) + "s");
  });
  if (role == node_roles.end() || !node.is_array()) {
    return add_values(key, node, document.values);
  }
  // The order of a role's nodes is their identity, and two spellings would leave it undefined.
  if (std::ranges::count(document.nodes, *role, &ConfigDocument::Node::role) != 0) {
    return make_error(ErrorCode::invalid_argument, "line {}: [[{}]] is spelled in two ways",
                      node.source().begin.line, key);
  }
  for (const toml::node& element : *node.as_array()) {
    if (!element.is_table()) {
      return make_error(ErrorCode::invalid_argument, "line {}: each of {} must be a table",
                        element.source().begin.line, key);
    }
    const auto position =
        std::ranges::upper_bound(document.nodes, *role, {}, &ConfigDocument::Node::role);
    ConfigValues& values = document.nodes.insert(position, {.role = *role})->values;
    if (Status status = add_values("", element, values); !status) {
      return status;
    }
  }
  return {};
}

// Returns the length of the string or comment at the start of `text`, or 1 if there is none.
size_t get_token_length(std::string_view text) {
  const char first = text.front();
  if (first != '"' && first != '\'') {
    return first == '#' ? text.find('\n') : 1;
  }
  const bool is_multiline = text.starts_with(std::string(3, first));
  const std::string_view delimiter = text.substr(0, is_multiline ? 3 : 1);
  size_t index = delimiter.size();
  while (index < text.size() && !text.substr(index).starts_with(delimiter)) {
    index += first == '"' && text[index] == '\\' ? 2 : 1;
  }
  // The content of a multiline string can end with quotes.
  return is_multiline ? text.find_first_not_of(first, index) : index + 1;
}

// The parser recurses once for each part of a dotted key, and limits only the nesting of values.
Status check_key_depths(std::string_view toml_text) {
  constexpr size_t max_key_part_count = 16;
  size_t part_count = 1;
  for (std::string_view rest = toml_text; !rest.empty();
       rest.remove_prefix(std::min(get_token_length(rest), rest.size()))) {
    if (std::string_view("=,\n").find(rest.front()) != std::string_view::npos) {
      part_count = 1;
    } else if (rest.front() == '.' && ++part_count > max_key_part_count) {
      return make_error(
          ErrorCode::invalid_argument, "line {}: a dotted key has over {} parts",
          std::ranges::count(toml_text.substr(0, toml_text.size() - rest.size()), '\n') + 1,
          max_key_part_count);
    }
  }
  return {};
}

bool is_valid_toml(const std::string& text) {
  if (!check_key_depths(text)) {
    return false;
  }
  try {
    std::ignore = toml::parse(text);
    return true;
  } catch (const toml::parse_error&) {
    return false;
  }
}

// Whether the line is an invalid assignment that quotes around its value make valid.
bool has_unquoted_string(const std::string& toml_text, size_t line_number) {
  const std::vector<std::string> lines = absl::StrSplit(toml_text, '\n');
  if (line_number == 0 || line_number > lines.size()) {
    return false;
  }
  const std::string assignment = lines[line_number - 1].substr(0, lines[line_number - 1].find('#'));
  const auto [key, value] =
      std::pair<std::string, std::string>(absl::StrSplit(assignment, absl::MaxSplits('=', 1)));
  const std::string text(absl::StripAsciiWhitespace(value));
  return key.find('[') == std::string::npos && !text.empty() && text.find_first_of("\"'[{") != 0 &&
         !is_valid_toml(fmt::format("{} = {}", key, text)) &&
         is_valid_toml(fmt::format("{} = '{}'", key, text));
}

std::string format_value(const std::string& text) {
  const bool is_integer = !text.empty() && text.size() < 16 && text[0] != '0' &&
                          std::ranges::all_of(text, absl::ascii_isdigit);
  if (is_integer || text == "true" || text == "false") {
    return text;
  }
  return print_toml(toml::toml_formatter(toml::value<std::string>(text),
                                         toml::format_flags::allow_unicode_strings));
}

std::string format_values(const ConfigValues& values) {
  std::string text;
  for (const auto& [key, value] : values) {
    const std::string line = fmt::format("{} = {}\n", key, format_value(value));
    text.insert(key == "name" ? 0 : text.size(), line);
  }
  return text;
}

}  // namespace

std::string get_node_role_name(NodeRole role) {
  static constexpr std::array names{"monitor", "target", "spare", "host"};
  return names.at(static_cast<size_t>(role));
}

Result<ConfigDocument> parse_config_document(const std::string& toml_text) {
  if (const Status status = check_key_depths(toml_text); !status) {
    return forward_error(status);
  }
  toml::table table;
  try {
    table = toml::parse(toml_text);
  } catch (const toml::parse_error& error) {
    const size_t line_number = error.source().begin.line;
    return make_error(ErrorCode::invalid_argument, "line {}: {}{}", line_number,
                      error.description(),
                      has_unquoted_string(toml_text, line_number)
                          ? " (sizes, durations and other strings need quotes)"
                          : "");
  }
  ConfigDocument document;
  for (const auto& [key, node] : table) {
    if (const Status status = add_entry(std::string(key.str()), node, document); !status) {
      return forward_error(status);
    }
  }
  return document;
}

Result<ConfigDocument> read_config_document(const std::string& path,
                                            const std::vector<std::string>& assignments) {
  Result<ConfigDocument> document = read_text_file(path).and_then([&path](const std::string& text) {
    return add_error_context(path, parse_config_document(text));
  });
  for (size_t index = 0; document && index < assignments.size(); ++index) {
    if (const Status status = apply_config_assignment(*document, assignments[index]); !status) {
      return forward_error(status);
    }
  }
  return document;
}

std::string format_config_document(const ConfigDocument& document) {
  std::string text = format_values(document.values);
  for (const ConfigDocument::Node& node : document.nodes) {
    text += fmt::format("\n[[{}s]]\n{}", get_node_role_name(node.role), format_values(node.values));
  }
  return text;
}

Status apply_config_assignment(ConfigDocument& document, const std::string& assignment) {
  const size_t equals_index = assignment.find('=');
  if (equals_index == std::string::npos) {
    return make_error(ErrorCode::invalid_argument, "--set {}: expected [NODE:]KEY=VALUE",
                      assignment);
  }
  std::string key(absl::StripAsciiWhitespace(assignment.substr(0, equals_index)));
  const std::string value(absl::StripAsciiWhitespace(assignment.substr(equals_index + 1)));
  ConfigValues* values = &document.values;
  if (const size_t colon_index = key.find(':'); colon_index != std::string::npos) {
    const std::string name = key.substr(0, colon_index);
    const auto node = std::ranges::find(document.nodes, name, &ConfigDocument::Node::get_name);
    if (node == document.nodes.end()) {
      return make_error(ErrorCode::invalid_argument, "--set {}: there is no node named \"{}\"",
                        assignment, name);
    }
    values = &node->values;
    key.erase(0, colon_index + 1);
  }
  if (!value.empty()) {
    (*values)[normalize_key(key)] = value;
  } else if (values->erase(normalize_key(key)) == 0) {
    return make_error(ErrorCode::invalid_argument,
                      "--set {}: an empty value removes a key, but {} is not set", assignment, key);
  }
  return {};
}

}  // namespace fencevol
