#include "host/nbd/pending_reconnects.h"

#include "base/counters.h"
#include "base/log.h"

namespace fencevol::nbd {
namespace {

// A probe notices the exit of a client at once; this interval only bounds an unneeded open.
constexpr Duration exit_check_interval = 1s;

}  // namespace

PendingReconnects::Entry::Entry(PendingReconnects& owner, const SuspendedClient& suspended)
    : runtime(owner.context_.runtime),
      client(suspended.process),
      disk_id(suspended.disk.id),
      disk_name(suspended.disk.name),
      check_timer(owner.context_.loop.create_timer([this] { check_due.notify_all(); })),
      recorder(owner.context_.loop, owner.traffic_),
      session(owner.registry_, owner.committer_, recorder, client,
              // A stop ends a reopen that has no handle yet. The client then stays suspended.
              [this, &owner] {
                return check_closing() || (owner.is_stopping_ && session.get_handle() == nullptr);
              }) {
  session.mark_host_reopen();
}

bool PendingReconnects::Entry::check_closing() {
  if (!close_reason && !runtime.is_process_alive(client)) {
    start_closing(CloseReason::disconnect);
  }
  return close_reason.has_value();
}

void PendingReconnects::Entry::start_closing(CloseReason reason) {
  close_reason = reason;
  check_timer->start(0s);
}

PendingReconnects::PendingReconnects(const NodeContext& context, ClientRegistry& registry,
                                     RegistryCommitter& committer, TrafficTable& traffic,
                                     Callback<> on_idle)
    : context_(context),
      registry_(registry),
      committer_(committer),
      traffic_(traffic),
      on_idle_(std::move(on_idle)) {}

void PendingReconnects::on_epoch_start(DiskManager& disks) {
  if (registry_.has_suspended_clients() && !is_stopping_) {
    first_attempt_count_ = 1;
    tasks_.spawn(reopen_disks(disks), [this](const Status& status) {
      if (!status) {
        log_warning("cannot reopen the disks of disconnected clients: {}", status.error().message);
      }
      on_idle_();
    });
  }
}

void PendingReconnects::on_epoch_end() {
  tasks_.cancel_all();
  entries_.clear();
  early_reconnects_.clear();
  first_attempt_count_ = 0;
  on_idle_();
}

void PendingReconnects::on_disk_opened(const ProcessIdentity& client, uint64_t disk_id,
                                       bool has_block_nodes) {
  const auto found = entries_.find({client, disk_id});
  if (found == entries_.end() ? registry_.awaits_reopen(client, disk_id)
                              : has_block_nodes && !found->second.is_open) {
    early_reconnects_.emplace(client, disk_id);
  }
  if (found == entries_.end()) {
    return;
  }
  Entry& entry = found->second;
  if (!has_block_nodes) {
    entry.start_closing(CloseReason::disconnect);
  } else if (entry.is_open) {
    entry.has_reconnected = true;
    entry.recorder.detach_disk();  // The traffic table counts the connection instead.
  }
}

void PendingReconnects::on_writer_closed(const ProcessIdentity& client, uint64_t disk_id) {
  const auto found = entries_.find({client, disk_id});
  if (found != entries_.end() && found->second.is_open && !found->second.close_reason &&
      registry_.get_handle_count(client, disk_id) == 1 && !is_stopping_) {
    registry_.set_detached(client, disk_id, true);
    committer_.schedule_commit();
  }
}

bool PendingReconnects::is_connected(const Entry& entry) const {
  return entry.has_reconnected && registry_.get_handle_count(entry.client, entry.disk_id) > 1;
}

std::vector<uint32_t> PendingReconnects::release_disk(const std::string& name) {
  std::vector<uint32_t> pids;
  for (auto& [key, entry] : entries_) {
    if (entry.disk_name == name && !entry.check_closing() && !is_connected(entry)) {
      increment_counter<"nbd.disk_released_before_reconnect">();
      entry.start_closing(CloseReason::release);
      pids.push_back(entry.client.pid);
    }
  }
  for (const uint32_t pid : registry_.forget_detached_clients(name)) {
    if (std::ranges::count(pids, pid) == 0) {
      pids.push_back(pid);
    }
    committer_.schedule_commit();
  }
  return pids;
}

std::vector<const DiskSession*> PendingReconnects::list_sessions(uint64_t disk_id) const {
  std::vector<const DiskSession*> sessions;
  for (const auto& [key, entry] : entries_) {
    if (entry.disk_id == disk_id && entry.is_open && !entry.close_reason &&
        entry.session.get_handle() != nullptr) {
      sessions.push_back(&entry.session);
    }
  }
  return sessions;
}

void PendingReconnects::close_moved_disk(uint64_t disk_id) {
  for (auto& [key, entry] : entries_) {
    if (entry.disk_id == disk_id && !entry.close_reason) {
      entry.start_closing(CloseReason::disconnect);
    }
  }
}

void PendingReconnects::start_reopen(const SuspendedClient& client, DiskManager& disks) {
  const Key key{client.process, client.disk.id};
  if (entries_.contains(key)) {
    return;
  }
  Entry& entry = entries_.try_emplace(key, *this, client).first->second;
  // After a failure the client is stale, or else still suspended; its reconnect reports which.
  tasks_.spawn(keep_disk_open(entry, disks), [this, key](const Status&) {
    entries_.erase(key);
    on_idle_();
  });
}

void PendingReconnects::shut_down() {
  is_stopping_ = true;
  for (auto& [key, entry] : entries_) {
    entry.check_timer->start(0s);
  }
}

void PendingReconnects::forbid_resume_if_under_lock(const std::set<ProcessIdentity>& holders) {
  for (const auto& [key, entry] : entries_) {
    if (!holders.empty() && !entry.close_reason) {
      registry_.forbid_resume_if_under_lock(entry.client, entry.disk_id, holders);
    }
  }
}

bool PendingReconnects::has_unsuspended_client() const {
  return std::ranges::any_of(
      entries_, [](const auto& entry) { return entry.second.session.needs_suspension(); });
}

void PendingReconnects::abandon_shutdown() {
  for (auto& [key, entry] : entries_) {
    entry.session.suspend_without_lease();
  }
}

// The registry has no room for names, so they come from the catalog.
Task<Status> PendingReconnects::reopen_disks(DiskManager& disks) {
  Result<std::vector<DiskInfo>> listed_disks;
  while (true) {
    listed_disks = co_await await_callback<Result<std::vector<DiskInfo>>>(
        [&](auto done) { disks.list_disks(std::move(done)); });
    first_attempt_count_ = 0;
    if (listed_disks) {
      break;
    }
    if (is_stopping_ || !registry_.has_suspended_clients()) {
      co_return forward_error(listed_disks);
    }
    co_await sleep_for(context_.loop, exit_check_interval);
  }
  const std::vector<SuspendedClient> clients = registry_.list_suspended_clients(*listed_disks);
  if (!is_stopping_) {
    // The other suspended clients have no disk that they could reconnect to.
    registry_.cancel_reservations_except(clients);
    committer_.schedule_commit();
  }
  for (const SuspendedClient& client : clients) {
    start_reopen(client, disks);
  }
  co_return Status{};
}

// I6: the open compares the disk's history with that of the clean stop, as a reconnect does. The
// disk stays reserved until it is open, or the client can no longer use it.
Task<Status> PendingReconnects::reopen_disk(Entry& entry, DiskManager& disks) {
  ++first_attempt_count_;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    Status status = co_await entry.session.open_disk(disks, entry.disk_name);
    first_attempt_count_ -= is_first_attempt ? 1 : 0;
    if (status || is_stopping_) {
      co_return status;
    }
    const ErrorCode code = status.error().code;
    if (code == ErrorCode::stale || code == ErrorCode::not_found || entry.check_closing()) {
      registry_.release_client(entry.client, entry.disk_id);
      committer_.schedule_commit();
      co_return status;
    }
    increment_counter<"nbd.reopen_repeated">();
    entry.check_timer->start(exit_check_interval);
    co_await entry.check_due.wait();
  }
}

Task<Status> PendingReconnects::keep_disk_open(Entry& entry, DiskManager& disks) {
  if (Status status = co_await reopen_disk(entry, disks); !status) {
    co_return status;
  }
  increment_counter<"nbd.disk_reopened_before_reconnect">();
  entry.is_open = true;
  if (early_reconnects_.erase({entry.client, entry.disk_id}) != 0) {
    on_disk_opened(entry.client, entry.disk_id, true);
  }
  while (!entry.check_closing() && !is_stopping_) {
    if (!is_connected(entry) && std::exchange(entry.has_reconnected, false)) {
      entry.recorder.attach_disk(entry.session.get_handle()->get_info());
    }
    entry.check_timer->start(exit_check_interval);
    co_await entry.check_due.wait();
  }
  co_await entry.session.close_disk(entry.close_reason.value_or(CloseReason::clean_stop));
  if (entry.close_reason == CloseReason::release) {
    registry_.forget_detached_clients(entry.disk_name);
    committer_.schedule_commit();
  }
  co_return Status{};
}

}  // namespace fencevol::nbd
