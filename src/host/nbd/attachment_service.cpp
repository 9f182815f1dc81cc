#include "host/nbd/attachment_service.h"

#include "base/counters.h"
#include "base/log.h"
#include "host/disk/catalog/disk_name.h"
#include "host/nbd/message_text.h"

namespace fencevol::nbd {
namespace {

constexpr Duration cancellation_poll_interval = 100ms;
// ProcessIdentity::start_time is EventLoop::get_time(), rounded down to the kernel's USER_HZ.
constexpr Duration process_start_time_unit = 10ms;

bool has_token_syntax(std::string_view text) {
  return text.size() == client_token_digit_count &&
         text.find_first_not_of(client_token_digits) == std::string_view::npos;
}

Status validate_alias(const std::string& alias) {
  if (!validate_disk_name(alias) || alias.find('/') != std::string::npos ||
      has_token_syntax(alias)) {
    return make_error(ErrorCode::invalid_argument,
                      "the alias '{}' is invalid; expected a valid disk name that has no '/', and "
                      "does not consist of {} hexadecimal digits",
                      make_printable(alias), client_token_digit_count);
  }
  return {};
}

Status validate_mode(const AttachRequest& request) {
  const bool needs_predecessor =
      request.mode == AttachMode::after || request.mode == AttachMode::from_token;
  const bool has_predecessor = request.predecessor != ClientToken{};
  const bool is_valid =
      request.mode == AttachMode::read_only ||
      (request.mode <= AttachMode::from_token && needs_predecessor == has_predecessor);
  if (!is_valid || to_integer(request.predecessor) >= client_token_limit) {
    return make_error(ErrorCode::invalid_argument, "mode {} with predecessor {:#x} is invalid",
                      to_integer(request.mode), to_integer(request.predecessor));
  }
  if (!request.client.empty() && !request.alias.empty()) {
    return make_error(ErrorCode::invalid_argument, "only a new token can get an alias");
  }
  return {};
}

tl::unexpected<Error> make_ending_error(ClientToken token) {
  return make_error(ErrorCode::stale,
                    "token {} is stale: its detach has begun; repeat that command",
                    format_client_token(token));
}

tl::unexpected<Error> make_cancellation_error() {
  return make_error(ErrorCode::connection_closed, "the command's connection has closed");
}

Task<Status> fail_once_cancelled(EventLoop& loop, std::function<bool()> is_cancelled) {
  while (!is_cancelled()) {
    co_await sleep_for(loop, cancellation_poll_interval);
  }
  co_return make_cancellation_error();
}

// Runs all tasks to their end, and returns the first error.
template <class Element, class Factory>
Task<Status> run_for_each(std::vector<Element>& elements, Factory create_task) {
  std::vector<Task<Status>> tasks;
  std::ranges::transform(elements, std::back_inserter(tasks), create_task);
  return run_concurrently(std::move(tasks));
}

Task<Status> run_on_tables(std::vector<AttachmentRoute>& routes,
                           Task<Status> (AttachmentTable::*operation)(AttachmentKey)) {
  return run_for_each(routes, [operation](const AttachmentRoute& route) {
    return (route.pair->get_attachments().*operation)(route.key);
  });
}

}  // namespace

Status AttachmentService::load_tokens() {
  Result<TokenSnapshot> snapshot = read_token_file(context_.runtime, get_path());
  if (snapshot && snapshot->cluster_id == context_.cluster.cluster_id &&
      snapshot->host_name == context_.node.name) {
    tokens_ = std::move(snapshot->tokens);
    for (const auto& [token, saved] : tokens_) {
      for (const auto& [disk_name, pair] : saved.move_destinations) {
        decide_move({token, disk_name});
      }
    }
  } else if (!snapshot && snapshot.error().code == ErrorCode::corruption) {
    has_unreadable_file_ = true;
    log_warning("this host's tokens are lost: {}", snapshot.error().message);
  } else if (!snapshot && snapshot.error().code != ErrorCode::not_found) {
    return forward_error(snapshot);
  }
  return {};
}

void AttachmentService::shut_down() {
  move_tasks_.reset();
  resumption_timer_->cancel();
  save_tokens();
}

void AttachmentService::save_tokens() {
  TokenSnapshot snapshot{context_.cluster.cluster_id, context_.node.name, tokens_};
  for (const ClientToken token : unconfirmed_tokens_) {
    snapshot.tokens.erase(token);
  }
  // The file may be of a newer release, whose cluster gives this host no epoch and so no token.
  has_unreadable_file_ = has_unreadable_file_ && snapshot.tokens.empty();
  if (has_unreadable_file_) {
    return;
  }
  if (const Status status = write_token_file(context_.runtime, get_path(), snapshot); !status) {
    log_warning("a restart of this host would lose its tokens: {}", status.error().message);
  }
}

Result<ClientToken> AttachmentService::find_token(const std::string& client) const {
  const std::optional<ClientToken> token = parse_client_token(client);
  const auto found =
      token ? tokens_.find(*token) : std::ranges::find_if(tokens_, [&](const auto& entry) {
        return !client.empty() && entry.second.alias == client;
      });
  if (found == tokens_.end()) {
    return make_error(ErrorCode::not_found,
                      "{} has no token or alias '{}'. A token has {} hexadecimal digits, and is "
                      "valid only on the host of its `fencevol attach`, until `fencevol detach`. "
                      "The token of a lock ends with that lock",
                      context_.node.name, make_printable(client), client_token_digit_count);
  }
  return found->first;
}

Result<ClientToken> AttachmentService::create_token(const std::string& alias) {
  if (const Status status = alias.empty() ? Status{} : validate_alias(alias); !status) {
    return forward_error(status);
  }
  // P7: even if that token is stale, its client may still run, and would reconnect by the alias.
  if (const Result<ClientToken> token = find_token(alias)) {
    return make_error(ErrorCode::already_exists,
                      "the alias '{}' is in use by token {}. Stop its client and run `fencevol "
                      "detach`, or add disks to it with --token",
                      alias, format_client_token(*token));
  }
  if (tokens_.size() >= capacity) {
    return make_error(ErrorCode::busy, "the host has its maximum of {} tokens", capacity);
  }
  const uint64_t now = context_.loop.get_time().time_since_epoch() / process_start_time_unit;
  const SavedToken saved{.alias = alias, .min_start_time = now + 1};
  ClientToken token{};
  do {
    token = make_client_token(context_.loop.get_random());
  } while (!tokens_.try_emplace(token, saved).second);
  unconfirmed_tokens_.insert(token);
  return token;
}

bool AttachmentService::has_attachment(const AttachmentKey& key) const {
  const auto token = tokens_.find(key.token);
  return token != tokens_.end() && token->second.disk_pairs.contains(key.disk_name);
}

TokenStatus AttachmentService::get_token_status(ClientToken token) const {
  const SavedToken& saved = tokens_.at(token);
  TokenStatus status{token, saved.alias};
  for (const auto& [disk_name, pair] : saved.disk_pairs) {
    if (to_integer(pair) < router_.list_pairs().size()) {
      status.attachments.push_back(
          router_.get_pair(pair).get_attachments().get_status({token, disk_name}));
    }
  }
  return status;
}

Task<Result<AttachmentRoute>> AttachmentService::route_export(ExportName name) {
  const Result<ClientToken> token = find_token(name.client);
  if (!token) {
    co_return forward_error(token);
  }
  AttachmentKey key{*token, std::move(name.disk_name)};
  if (!has_attachment(key)) {
    co_return make_error(ErrorCode::not_found,
                         "token {0} has not attached disk '{1}'; run `fencevol attach --token {0}`",
                         format_client_token(*token), make_printable(key.disk_name));
  }
  if (tokens_.at(*token).is_disk_ending(key.disk_name)) {
    co_return make_ending_error(*token);
  }
  const uint64_t min_start_time = tokens_.at(*token).min_start_time;
  suspend_token(*token);
  while (is_suspended(*token)) {
    co_await changes_.wait_for_change();
  }
  Result<AttachmentRoute> route = co_await route_attachment(key);
  if (route && !parse_client_token(name.client)) {
    route->min_start_time = min_start_time;
  }
  co_return route;
}

Task<Result<AttachmentRoute>> AttachmentService::route_attachment(AttachmentKey key) {
  while (is_moving(key)) {
    co_await changes_.wait_for_change();
  }
  if (!has_attachment(key)) {
    co_return make_error(ErrorCode::not_found, "token {} has detached disk '{}'",
                         format_client_token(key.token), key.disk_name);
  }
  const PairIndex pair = tokens_.at(key.token).disk_pairs.at(key.disk_name);
  if (to_integer(pair) >= router_.list_pairs().size()) {
    if (const Status status = co_await router_.wait_for_pair_count(); !status) {
      co_return forward_error(status);
    }
  }
  if (to_integer(pair) >= router_.list_pairs().size()) {
    co_return make_error(ErrorCode::unavailable, "the host does not know pair {} of disk '{}'",
                         to_integer(pair), key.disk_name);
  }
  co_return AttachmentRoute{std::move(key), router_.get_pair(pair).acquire_reference()};
}

Task<Status> AttachmentService::wait_for_attachment(AttachmentRoute& route) {
  const Result<AttachmentRoute> found = co_await route_attachment(route.key);
  if (!found) {
    co_return forward_error(found);
  }
  route = *found;
  if (route.pair->get_attachments().get_status(route.key).state == AttachmentState::stale) {
    co_return {};
  }
  co_return co_await route.pair->wait_for_epoch();
}

void AttachmentService::start_request(AttachmentRequest request, Predicate is_cancelled,
                                      Callback<AttachmentReply> done) {
  tasks_.spawn(
      std::visit(
          [&](auto& value) { return run_request(std::move(value), std::move(is_cancelled)); },
          request),
      std::move(done));
}

Task<AttachmentReply> AttachmentService::run_request(AttachRequest request,
                                                     Predicate is_cancelled) {
  const Result<ClientToken> token = validate_mode(request).and_then([&] {
    return request.client.empty() ? create_token(request.alias) : find_token(request.client);
  });
  if (!token) {
    co_return forward_error(token);
  }
  // A process that starts after the reply must be new enough for the alias.
  const uint64_t min_start_time = request.alias.empty() ? 0 : tokens_.at(*token).min_start_time;
  const TimePoint reply_time(min_start_time * process_start_time_unit);
  Task<Status> task = attach_disks(*token, request, is_cancelled);
  AttachmentReply reply =
      co_await run_locked(*token, std::move(task), is_cancelled, request.disk_names);
  if (!locked_tokens_.contains(*token) && unconfirmed_tokens_.erase(*token) != 0) {
    tokens_.erase(*token);
  }
  if (const TimePoint now = context_.loop.get_time(); now < reply_time) {
    co_await sleep_for(context_.loop, reply_time - now);
  }
  co_return reply;
}

Task<AttachmentReply> AttachmentService::run_request(HandoverRequest request,
                                                     Predicate is_cancelled) {
  const Result<ClientToken> token = find_token(request.client);
  if (!token) {
    co_return forward_error(token);
  }
  Task<Status> task = hand_over_disks(*token, is_cancelled);
  co_return co_await run_locked(*token, std::move(task), is_cancelled);
}

Task<AttachmentReply> AttachmentService::run_request(DetachRequest request,
                                                     Predicate is_cancelled) {
  return run_request(DetachWithReasonRequest{std::move(request)}, std::move(is_cancelled));
}

Task<AttachmentReply> AttachmentService::run_request(DetachWithReasonRequest request,
                                                     Predicate is_cancelled) {
  if (request.reason > DetachReason::saved) {
    co_return make_error(ErrorCode::invalid_argument, "the detach's reason {} is invalid",
                         to_integer(request.reason));
  }
  const Result<ClientToken> token = find_token(request.detach.client);
  if (!token) {
    co_return forward_error(token);
  }
  // R3: a detach outlasts its caller and an outage, which must not block the token's other disks.
  const std::vector<std::string>& names = request.detach.disk_names;
  Task<Status> task = detach_disks(*token, names, request.reason);
  co_return co_await run_locked(*token, std::move(task), is_cancelled, names,
                                /*locks_token=*/names.empty());
}

Task<AttachmentReply> AttachmentService::run_request(DisconnectRequest request,
                                                     Predicate is_cancelled) {
  const Result<ClientToken> token = find_token(request.client);
  if (!token) {
    co_return forward_error(token);
  }
  const std::vector<std::string> names{request.disk_name};
  Task<Status> task =
      run_until_cancelled(disconnect_disk({*token, std::move(request.disk_name)}), is_cancelled);
  co_return co_await run_locked(*token, std::move(task), is_cancelled, names);
}

Task<AttachmentReply> AttachmentService::run_request(ListTokensRequest request,
                                                     Predicate is_cancelled) {
  // A new process has yet to read the registries of the pairs that it does not know.
  if (std::ranges::any_of(tokens_, [this](const auto& entry) {
        return get_token_status(entry.first).attachments.size() < entry.second.disk_pairs.size();
      })) {
    const Status status = co_await run_until_cancelled(router_.wait_for_pair_count(), is_cancelled);
    if (!status) {
      co_return forward_error(status);
    }
  }
  if (!request.client.empty()) {
    co_return find_token(request.client).map([this](ClientToken token) {
      return std::vector{get_token_status(token)};
    });
  }
  std::vector<TokenStatus> statuses;
  for (const auto& [token, saved] : tokens_) {
    if (!unconfirmed_tokens_.contains(token)) {
      statuses.push_back(get_token_status(token));
    }
  }
  co_return statuses;
}

Task<Status> AttachmentService::run_until_cancelled(Task<Status> task, Predicate is_cancelled) {
  std::vector<Task<Status>> tasks;
  tasks.push_back(std::move(task));
  tasks.push_back(fail_once_cancelled(context_.loop, std::move(is_cancelled)));
  return race_tasks(std::move(tasks));
}

bool AttachmentService::is_locked(ClientToken token,
                                  const std::vector<std::string>& disk_names) const {
  if (locked_tokens_.contains(token)) {
    return true;
  }
  if (disk_names.empty()) {
    const auto first = locked_keys_.lower_bound({token, ""});
    return first != locked_keys_.end() && first->token == token;
  }
  return std::ranges::any_of(disk_names, [&](const std::string& name) {
    return locked_keys_.contains({token, name});
  });
}

Task<Status> AttachmentService::wait_for_unlock(ClientToken token,
                                                std::vector<std::string> disk_names) {
  while (is_locked(token, disk_names)) {
    co_await changes_.wait_for_change();
  }
  co_return find_token(format_client_token(token)).map([](ClientToken) {});
}

Task<AttachmentReply> AttachmentService::run_locked(ClientToken token, Task<Status> task,
                                                    Predicate is_cancelled,
                                                    std::vector<std::string> disk_names,
                                                    bool locks_token) {
  Status status = co_await run_until_cancelled(wait_for_unlock(token, disk_names), is_cancelled);
  if (status && locks_token) {
    locked_tokens_.insert(token);
    status = co_await task;
    unlock_token(token);
  } else if (status) {
    for (const std::string& name : disk_names) {
      locked_keys_.insert({token, name});
    }
    status = co_await task;
    for (const std::string& name : disk_names) {
      locked_keys_.erase({token, name});
    }
    changes_.notify_waiters();
  }
  co_return status.map([&] {
    return tokens_.contains(token) ? std::vector{get_token_status(token)}
                                   : std::vector<TokenStatus>{};
  });
}

Status AttachmentService::validate_disk_names(ClientToken token,
                                              const std::vector<std::string>& disk_names) const {
  std::set<std::string_view> seen_names;
  for (const std::string& name : disk_names) {
    if (Status status = validate_stored_disk_name(name); !status && !parse_snapshot_name(name)) {
      return status;
    }
    if (!seen_names.insert(name).second) {
      return make_error(ErrorCode::invalid_argument, "disk '{}' is named twice", name);
    }
    // P7: a new attachment would revive the client of a stale one.
    if (has_attachment({token, name})) {
      return make_error(ErrorCode::already_exists, "token {} has already attached disk '{}'",
                        format_client_token(token), name);
    }
  }
  size_t attachment_count = disk_names.size();
  for (const auto& [other_token, saved] : tokens_) {
    attachment_count += saved.disk_pairs.size();
  }
  if (attachment_count > capacity) {
    return make_error(ErrorCode::busy, "a host can have at most {} attachments", capacity);
  }
  return {};
}

Task<Status> AttachmentService::find_serving_pair(AttachmentRoute& route) {
  Result<PairReference> pair = co_await router_.find_pair(route.key.disk_name);
  if (!pair) {
    co_return forward_error(pair);
  }
  route.pair = std::move(*pair);
  co_return co_await route.pair->wait_for_epoch();
}

Task<bool> AttachmentService::has_moved_disk(Routes routes, Predicate is_cancelled) {
  Routes current = routes;
  Task<Status> search =
      run_for_each(current, [this](AttachmentRoute& route) { return find_serving_pair(route); });
  const Status status = co_await run_until_cancelled(std::move(search), std::move(is_cancelled));
  co_return status &&
      !std::ranges::equal(routes, current, {}, &AttachmentRoute::pair, &AttachmentRoute::pair);
}

// Every disk has its claim and meets its precondition before any header changes.
Task<Status> AttachmentService::attach_disks(ClientToken token, AttachRequest request,
                                             Predicate is_cancelled) {
  Status status = tokens_.at(token).is_ending() ? make_ending_error(token)
                                                : validate_disk_names(token, request.disk_names);
  Routes routes;
  for (const std::string& name : request.disk_names) {
    routes.push_back({.key = {token, name}});
  }
  if (status) {
    Task<Status> search =
        run_for_each(routes, [this](AttachmentRoute& route) { return find_serving_pair(route); });
    status = co_await run_until_cancelled(std::move(search), is_cancelled);
  }
  if (!status) {
    co_return status;
  }
  Task<Status> preparation = run_for_each(routes, [&](const AttachmentRoute& route) {
    return route.pair->get_attachments().prepare_attach(route.key, request.mode,
                                                        request.predecessor, is_cancelled);
  });
  status = co_await preparation;
  const bool may_have_moved = !status && router_.may_have_moved(status.error());
  if (status && !is_cancelled()) {
    status = co_await run_on_tables(routes, &AttachmentTable::commit_attach);
  }
  if (status && is_cancelled()) {
    status = make_cancellation_error();
  }
  for (const AttachmentRoute& route : routes) {
    status = status.and_then([&] { return route.pair->get_attachments().check_attach(route.key); });
  }
  if (!status) {
    // An attachment that cannot be undone has lost its claim, so it blocks nobody.
    std::ignore = co_await run_on_tables(routes, &AttachmentTable::undo_attach);
    if (may_have_moved && co_await has_moved_disk(routes, is_cancelled)) {
      co_return co_await attach_disks(token, std::move(request), std::move(is_cancelled));
    }
    co_return status;
  }
  for (const AttachmentRoute& route : routes) {
    route.pair->get_attachments().confirm_attach(route.key);
    tokens_.at(token).disk_pairs[route.key.disk_name] = route.pair->get_index();
    tokens_.at(token).remove_disk_marks(route.key.disk_name);  // Release 0.3.0 leaves them.
  }
  // After a crash, a listed disk without a record would be stale, so the registries come first.
  std::set<PairIndex> saved_pairs;
  for (const AttachmentRoute& route : routes) {
    if (saved_pairs.insert(route.pair->get_index()).second) {
      route.pair->get_registry().save_file();
    }
  }
  unconfirmed_tokens_.erase(token);
  save_tokens();
  co_return {};
}

// A handover starts only when every pair serves. It is then completed for every disk that permits
// it, because no disk can return to its predecessor.
Task<Status> AttachmentService::hand_over_disks(ClientToken token, Predicate is_cancelled) {
  Routes routes;
  for (const auto& [disk_name, pair] : tokens_.at(token).disk_pairs) {
    routes.push_back({.key = {token, disk_name}});
  }
  Task<Status> search =
      run_for_each(routes, [this](AttachmentRoute& route) { return wait_for_attachment(route); });
  if (Status status = co_await run_until_cancelled(std::move(search), is_cancelled); !status) {
    co_return status;
  }
  co_return co_await run_on_tables(routes, &AttachmentTable::hand_over_disk);
}

Task<Status> AttachmentService::detach_disks(ClientToken token, std::vector<std::string> disk_names,
                                             DetachReason reason) {
  for (const std::string& name : disk_names) {
    if (!has_attachment({token, name})) {
      co_return make_error(ErrorCode::not_found, "token {} has not attached disk '{}'",
                           format_client_token(token), make_printable(name));
    }
  }
  std::vector<AttachmentKey> keys;
  for (const auto& [disk_name, pair] : tokens_.at(token).disk_pairs) {
    if (disk_names.empty() || std::ranges::count(disk_names, disk_name) != 0) {
      keys.push_back({token, disk_name});
    }
  }
  if (reason != DetachReason::ended) {
    if (disk_names.empty()) {
      tokens_.at(token).mark_ending();
    }
    for (const std::string& name : disk_names) {
      tokens_.at(token).mark_disk_ending(name);
    }
    save_tokens();
  }
  // After a crash, a listed disk without a record would revoke the token's remaining disks.
  const bool saves_each_disk = disk_names.size() > 1;
  Task<Status> detachment = run_for_each(
      keys, [&](const AttachmentKey& key) { return detach_disk(key, reason, saves_each_disk); });
  Status status = co_await detachment;
  if (status && disk_names.empty()) {
    tokens_.erase(token);
  }
  save_tokens();
  co_return status;
}

// The client's next connection waits for the end of the close.
Task<Status> AttachmentService::disconnect_disk(AttachmentKey key) {
  if (!has_attachment(key)) {
    co_return make_error(ErrorCode::not_found, "token {} has not attached disk '{}'",
                         format_client_token(key.token), make_printable(key.disk_name));
  }
  AttachmentRoute route{.key = key};
  if (Status status = co_await wait_for_attachment(route); !status) {
    co_return status;
  }
  const AttachmentStatus status = route.pair->get_attachments().get_status(key);
  if (status.state == AttachmentState::stale) {
    co_return make_error(ErrorCode::stale, "the attachment is stale: {}", status.stale_reason);
  }
  if (status.state == AttachmentState::shared) {
    co_return make_error(ErrorCode::invalid_argument,
                         "disk '{}' is shared, so a closed connection would make its client stale",
                         key.disk_name);
  }
  disconnect_handler_(key);
  co_return {};
}

Task<Status> AttachmentService::detach_disk(AttachmentKey key, DetachReason reason,
                                            bool saves_tokens) {
  AttachmentRoute route{.key = key};
  SavedToken& token = tokens_.at(key.token);
  DetachMode mode = reason == DetachReason::migrated ? DetachMode::migrated : DetachMode::ended;
  // After a second save, the token would identify no single state of the disk.
  if (reason == DetachReason::saved &&
      std::ranges::count(token.detached_disk_names, key.disk_name) == 0) {
    mode = DetachMode::saved;
  }
  Status status = co_await wait_for_attachment(route);
  if (status) {
    status = co_await route.pair->get_attachments().detach_disk(
        key, mode, token.is_disk_ending(key.disk_name));
  }
  co_return status.map([&] {
    token.disk_pairs.erase(key.disk_name);
    token.remove_disk_marks(key.disk_name);
    if (mode == DetachMode::saved) {
      token.detached_disk_names.push_back(key.disk_name);
    }
    if (saves_tokens) {
      save_tokens();
    }
  });
}

}  // namespace fencevol::nbd
