// The tokens of this host's application locks. /TOKEN/DISK opens a disk of the lock's pair, by the
// rules of a plain export name, until the lock ends. A token exists only in memory, like its lock.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "host/nbd/change_notifier.h"
#include "host/nbd/connection_control.h"
#include "protocol/export_name.h"

namespace fencevol::nbd {

class LockTokenTable {
 public:
  explicit LockTokenTable(EventLoop& loop) : loop_(loop), user_removals_(loop) {}

  ClientToken create_token(LockTokenScope scope);
  // Closes the token's connections. It does nothing if the token is revoked already.
  void revoke_token(ClientToken token);
  // Also waits until those connections have ended, and so have committed their writes.
  Task<> drain_token(ClientToken token);

  // Adds nothing if no lock has `token`.
  LockTokenScope add_user(ClientToken token, ConnectionControl& user);
  // Call it once `user` has no uncommitted write, and can start none.
  void remove_user(ClientToken token, ConnectionControl& user);

 private:
  struct Entry {
    LockTokenScope scope;  // Its pair is null once the token is revoked.
    std::vector<ConnectionControl*> users;
  };

  EventLoop& loop_;
  std::map<ClientToken, Entry> entries_;  // A revoked token stays while it has a user.
  ChangeNotifier user_removals_;
};

}  // namespace fencevol::nbd
