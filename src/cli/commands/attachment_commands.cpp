#include "cli/commands/attachment_commands.h"

namespace fencevol {
namespace {

// A token may be of any host. An alias is known only to its own.
Result<ClientToken> find_predecessor(const client::AttachmentClient& host, std::string_view option,
                                     const std::string& text) {
  if (const std::optional<ClientToken> token = parse_client_token(text)) {
    return *token;
  }
  const Result<std::vector<TokenStatus>> tokens = host.list_tokens(text);
  if (!tokens && tokens.error().code == ErrorCode::not_found) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is '{}'; expected a token as `fencevol attach` prints it, or an alias of "
                      "this host",
                      option, text);
  }
  return tokens.map([](const std::vector<TokenStatus>& found) { return found.at(0).token; });
}

Result<AttachRequest> make_request(const client::AttachmentClient& host,
                                   const AttachOptions& options) {
  if (options.disk_names.empty() && !options.alias) {
    return make_error(ErrorCode::invalid_argument, "expected at least one DISK");
  }
  AttachRequest request{.disk_names = options.disk_names,
                        .client = options.client.value_or(""),
                        .alias = options.alias.value_or("")};
  Result<ClientToken> predecessor = ClientToken{};
  if (options.from) {
    request.mode = AttachMode::from_token;
    predecessor = find_predecessor(host, "--from", *options.from);
  } else if (options.after) {
    request.mode = options.is_read_only ? AttachMode::read_only : AttachMode::after;
    predecessor = find_predecessor(host, "--after", *options.after);
  } else if (options.is_forced) {
    request.mode = AttachMode::force;
  } else if (options.is_read_only) {
    request.mode = AttachMode::read_only;
  }
  return predecessor.map([&](ClientToken token) {
    request.predecessor = token;
    return request;
  });
}

}  // namespace

Status attach_disks(const client::AttachmentClient& host, const AttachOptions& options) {
  return make_request(host, options)
      .and_then([&](const AttachRequest& request) { return host.attach_disks(request); })
      .map([](ClientToken token) {
        set_outcome_field("token", format_client_token(token));
        fmt::print("{}\n", format_client_token(token));
      });
}

Status print_attachments(const client::AttachmentClient& host, const std::string& client,
                         OutputFormat format) {
  const Result<std::vector<TokenStatus>> tokens = host.list_tokens(client);
  if (!tokens) {
    return forward_error(tokens);
  }
  const auto get_text_or_null = [](const std::string& text) {
    return text.empty() ? Json() : Json(text);
  };
  Json entries = Json::array();
  for (const TokenStatus& token : *tokens) {
    Json entry{{"token", format_client_token(token.token)},
               {"alias", get_text_or_null(token.alias)},
               {"disk", nullptr},
               {"state", nullptr},
               {"connected", false},
               {"stale_reason", nullptr}};
    if (token.attachments.empty()) {
      entries.push_back(entry);
    }
    for (const AttachmentStatus& attachment : token.attachments) {
      entry["disk"] = attachment.disk_name;
      entry["state"] = get_attachment_state_name(attachment.state);
      entry["connected"] = attachment.is_connected;
      entry["stale_reason"] = get_text_or_null(attachment.stale_reason);
      entries.push_back(entry);
    }
  }
  if (format == OutputFormat::json) {
    print_json(entries);
  } else {
    print_json_table(entries, {{"TOKEN", "token"},
                               {"ALIAS", "alias"},
                               {"DISK", "disk"},
                               {"STATE", "state"},
                               {"CONNECTED", "connected"},
                               {"REASON", "stale_reason"}});
  }
  return {};
}

}  // namespace fencevol
