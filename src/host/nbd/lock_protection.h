// Which clients an application lock protects, and which holders still rely on a lock that has
// ended.
//
// A lock protects its holder's process, that process's descendants, and the users of its token
// (lock_tokens.h). No write that one of them has sent during the lock lands after the next grant.
#pragma once

#include <set>

#include "runtime/marker_reader.h"
#include "runtime/node_context.h"

namespace fencevol::nbd {

using LockHolders = std::set<ProcessIdentity>;

// The processes whose locks protect one connection's client. It is read at the open, because the
// client may be orphaned later.
class ClientLineage {
 public:
  // `markers` may be null. After an error it is unknown.
  Status read_processes(Runtime& runtime, const HolderMarkers* markers,
                        const ProcessIdentity& client, const std::string& disk_name);
  // Call it before `process` requests a lock while it holds none. Forgets `process` if the client
  // is no longer its descendant, and fails if the lineage remains unknown.
  Status update_for_holder(Runtime& runtime, const ProcessIdentity& process);

  const std::vector<ProcessIdentity>& get_processes() const { return processes_; }
  bool contains(const ProcessIdentity& process) const {
    return std::ranges::find(processes_, process) != processes_.end();
  }
  // Returns null unless one of `holders` protects the client.
  const ProcessIdentity* find_holder(const LockHolders& holders) const;

 private:
  // The client, its ancestors from the parent upwards, and the holders of an inherited tag.
  std::vector<ProcessIdentity> processes_;
  std::optional<ProcessIdentity> parent_;  // It remains the parent for as long as it runs.
  bool is_unknown_ = false;
};

// The processes that have neither unlocked nor closed a lock that this host no longer has for them.
class LostLockTable {
 public:
  // `holds_lock` tests whether this host has a lock for a process. `on_removal` is called just
  // before processes leave get_holders().
  LostLockTable(const NodeContext& context, Function<bool(const ProcessIdentity&)> holds_lock,
                Callback<> on_removal);

  // Finds the holders that an earlier host process has left. Without it the table stays empty.
  Status load_markers(std::unique_ptr<HolderMarkers> markers);
  const HolderMarkers* get_markers() const { return markers_.get(); }
  // For a connection of `process` whose locks end without an unlock.
  void add_former_holder(const ProcessIdentity& process, uint64_t connection_id);
  // A timer calls it too, so get_holders() needs no system call.
  void update_holders();
  const LockHolders& get_holders() const { return holders_; }

 private:
  Runtime& runtime_;
  Function<bool(const ProcessIdentity&)> holds_lock_;
  Callback<> on_removal_;
  std::unique_ptr<HolderMarkers> markers_;
  LockHolders former_holders_;  // Each stays until it has no marker.
  // Each stays until its handle has no marker. The library of release 0.3.0 sets none.
  std::set<std::pair<ProcessIdentity, uint64_t /*connection_id*/>> lost_handles_;
  // The former holders with a lost handle, or without another lock, which has the same marker.
  LockHolders holders_;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace fencevol::nbd
