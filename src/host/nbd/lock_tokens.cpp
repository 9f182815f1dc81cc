#include "host/nbd/lock_tokens.h"

#include "base/counters.h"

namespace fencevol::nbd {

ClientToken LockTokenTable::create_token(LockTokenScope scope) {
  while (true) {
    const ClientToken token = make_client_token(loop_.get_random());
    if (entries_.emplace(token, Entry{.scope = scope}).second) {
      return token;
    }
  }
}

void LockTokenTable::revoke_token(ClientToken token) {
  const auto entry = entries_.find(token);
  if (entry == entries_.end() || std::exchange(entry->second.scope.pair, nullptr) == nullptr) {
    return;
  }
  const std::vector<ConnectionControl*> users = entry->second.users;  // Each may remove itself.
  if (users.empty()) {
    entries_.erase(entry);
  }
  for (ConnectionControl* user : users) {
    increment_counter<"nbd.connection_ended_with_lock">();
    user->on_lock_token_revoked();
  }
}

Task<> LockTokenTable::drain_token(ClientToken token) {
  revoke_token(token);
  while (entries_.contains(token)) {
    co_await user_removals_.wait_for_change();
  }
}

LockTokenScope LockTokenTable::add_user(ClientToken token, ConnectionControl& user) {
  const auto entry = entries_.find(token);
  if (entry == entries_.end() || entry->second.scope.pair == nullptr) {
    return {};
  }
  entry->second.users.push_back(&user);
  return entry->second.scope;
}

void LockTokenTable::remove_user(ClientToken token, ConnectionControl& user) {
  Entry& entry = entries_.at(token);
  std::erase(entry.users, &user);
  if (entry.scope.pair == nullptr && entry.users.empty()) {
    entries_.erase(token);
    user_removals_.notify_waiters();
  }
}

}  // namespace fencevol::nbd
