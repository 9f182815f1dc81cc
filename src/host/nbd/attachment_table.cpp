#include "host/nbd/attachment_table.h"

#include "base/counters.h"
#include "base/log.h"
#include "host/nbd/limits.h"
#include "runtime/loop/work_scheduler.h"

namespace fencevol::nbd {
namespace {

tl::unexpected<Error> make_interruption_error() {
  return make_error(ErrorCode::unavailable, "the host is stopping, or has just been fenced");
}

}  // namespace

AttachmentTable::AttachmentTable(EventLoop& loop, ClientRegistry& registry,
                                 RegistryCommitter& committer, Callback<> on_idle)
    : loop_(loop),
      registry_(registry),
      records_(registry.get_attachments()),
      committer_(committer),
      on_idle_(std::move(on_idle)),
      changes_(loop) {}

void AttachmentTable::remove_unknown_records(
    const std::function<bool(const AttachmentKey&)>& is_known) {
  if (std::erase_if(records_, [&](const auto& record) { return !is_known(record.first); }) != 0) {
    committer_.schedule_commit();
  }
}

void AttachmentTable::on_epoch_start(DiskManager& disks) {
  disks_ = &disks;
  std::vector<EntryPointer> suspended_entries;
  for (const auto& [key, record] : records_) {
    if (record.state == ClientState::suspended && !is_stopping_) {
      suspended_entries.push_back(add_entry(key));
      suspended_entries.back()->is_confirmed = true;
    }
  }
  first_attempt_count_ = suspended_entries.size();
  for (EntryPointer& entry : suspended_entries) {
    spawn_task(resume_until_decided(std::move(entry)));
  }
}

// I6, P7: the close of each earlier connection has committed its writes.
void AttachmentTable::suspend_after_fence(
    const std::map<const DiskHandle*, std::string_view>& obstacles) {
  for (const auto& [key, entry] : entries_) {
    if (!entry->is_confirmed || !entry->attachment || records_.at(key).state != ClientState::open) {
      continue;
    }
    const bool is_stale = entry->attachment->get_position().state == AttachmentState::stale;
    if (is_stale && !entry->is_token_ending) {
      continue;
    }
    SavedAttachment& record = records_.at(key);
    std::string_view obstacle = entry->attachment->find_resumption_obstacle();
    for (const Connection& connection : entry->connections) {
      if (!obstacle.empty()) {
        break;
      }
      if (const auto found = obstacles.find(connection.handle); found != obstacles.end()) {
        obstacle = found->second;
      } else if (!record.is_write_through || record.may_run_under_lock) {
        obstacle = "its connection was opening or closing";
      }
    }
    if (is_stale) {
      // As after a crash, the header decides whether its detach must be repeated.
      record.state = ClientState::suspended;
      record.position.has_written = true;
      committer_.schedule_commit();
    } else {
      save_record(*entry, ClientState::suspended);
    }
    record.position.was_fenced = true;
    if (!obstacle.empty()) {
      record.mark_stale(fmt::format("its host was fenced while {}", obstacle));
    }
  }
}

void AttachmentTable::revoke_suspended_attachments() {
  for (auto& [key, record] : records_) {
    if (record.state == ClientState::suspended && record.position.was_fenced) {
      record.mark_stale("`fencevol host fence` has revoked the clients of its host");
      committer_.schedule_commit();
    }
  }
}

void AttachmentTable::record_lock_use(const AttachmentKey& key, bool may_run_under_lock) {
  const auto record = records_.find(key);
  if (record != records_.end() &&
      std::exchange(record->second.may_run_under_lock, may_run_under_lock) != may_run_under_lock) {
    registry_.save_file();
    committer_.schedule_commit();
  }
}

void AttachmentTable::forbid_resume(const AttachmentKey& key) {
  if (const EntryPointer entry = find_entry(key)) {
    entry->has_lost_lock = true;
  }
}

bool AttachmentTable::is_suspended(const AttachmentKey& key) const {
  const auto record = records_.find(key);
  return record != records_.end() && record->second.state == ClientState::suspended;
}

Resumption AttachmentTable::get_resumption(const AttachmentKey& key) const {
  const auto record = records_.find(key);
  if (record == records_.end()) {
    return Resumption::failed;
  }
  if (!record->second.position.was_fenced) {
    return Resumption::none;
  }
  return record->second.state == ClientState::stale ? Resumption::failed : Resumption::pending;
}

// A resumption that is running finds the stale record after its open of the disk.
void AttachmentTable::revoke_attachment(const AttachmentKey& key, const std::string& reason) {
  const auto record = records_.find(key);
  if (record == records_.end() || record->second.state == ClientState::stale) {
    return;
  }
  increment_counter<"attachment.revoked_with_token">();
  if (const EntryPointer entry = find_entry(key); entry && entry->attachment) {
    entry->attachment->revoke_attachment(reason);
  } else if (entry) {
    spawn_task(close_when_stale(entry));
  }
  record->second.mark_stale(reason);
  committer_.schedule_commit();
}

void AttachmentTable::on_epoch_end() {
  disks_ = nullptr;
  ++ended_epoch_count_;
  first_attempt_count_ = 0;
  tasks_.cancel_all();
  entries_.clear();
  changes_.notify_waiters();
  on_idle_();
}

AttachmentTable::EntryPointer AttachmentTable::add_entry(const AttachmentKey& key) {
  return entries_[key] = std::make_shared<Entry>(Entry{.key = key});
}

AttachmentTable::EntryPointer AttachmentTable::find_entry(const AttachmentKey& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : found->second;
}

AttachmentStatus AttachmentTable::get_status(const AttachmentKey& key) const {
  const auto record = records_.find(key);
  if (record == records_.end()) {
    return {.disk_name = key.disk_name, .stale_reason = "its host has lost its client registry"};
  }
  const EntryPointer entry = find_entry(key);
  const bool is_open = entry && entry->attachment && record->second.state == ClientState::open;
  const AttachmentPosition& position =
      is_open ? entry->attachment->get_position() : record->second.position;
  return {key.disk_name, position.state, is_open && !entry->connections.empty(),
          position.stale_reason};
}

std::vector<std::pair<ClientToken, AttachmentStatus>> AttachmentTable::list_attachments() const {
  std::vector<std::pair<ClientToken, AttachmentStatus>> attachments;
  for (const auto& [key, record] : records_) {
    attachments.emplace_back(key.token, get_status(key));
  }
  return attachments;
}

tl::unexpected<Error> AttachmentTable::make_missing_entry_error(const AttachmentKey& key) const {
  const AttachmentStatus status = get_status(key);
  return status.state == AttachmentState::stale
             ? make_stale_attachment_error(key.token, key.disk_name, status.stale_reason)
             : make_interruption_error();
}

void AttachmentTable::save_record(const Entry& entry, ClientState state) {
  const AttachmentPosition& position = entry.attachment->get_position();
  const bool is_stale = position.state == AttachmentState::stale;
  SavedAttachment& record = records_[entry.key];
  record.state = is_stale ? ClientState::stale : state;
  record.position = position;
  record.is_write_through = entry.attachment->get_info().is_write_through;
  if (entry.has_lost_lock && !is_stale) {
    record.mark_stale("its host was stopped while its client ran under an application lock");
  }
  committer_.schedule_commit();
}

void AttachmentTable::spawn_task(Task<Status> task, Callback<Status> done) {
  tasks_.spawn(std::move(task), [this, done = std::move(done)](Status status) mutable {
    if (done) {
      done(std::move(status));
    }
    changes_.notify_waiters();
    on_idle_();
  });
}

Task<Status> AttachmentTable::run_in_epoch(Task<Status> task) {
  const auto result = std::make_shared<std::optional<Status>>();
  const uint64_t epoch_count = ended_epoch_count_;
  spawn_task(std::move(task), [result](Status status) { *result = std::move(status); });
  while (!*result && epoch_count == ended_epoch_count_) {
    co_await changes_.wait_for_change();
  }
  co_return result->value_or(make_interruption_error());
}

// This task outlives the epoch, so its frame must not refer to the entry.
Task<Status> AttachmentTable::run_operation(AttachmentKey key, Operation operation) {
  if (!entries_.contains(key)) {
    co_return make_missing_entry_error(key);
  }
  Task<Status> task = run_locked(entries_.at(key), (this->*operation)(*entries_.at(key)));
  co_return co_await run_in_epoch(std::move(task));
}

Task<Status> AttachmentTable::run_locked(EntryPointer entry, Task<Status> task) {
  // A cancellation destroys this variable before the parameter `entry`, which the task uses.
  Task<Status> locked_task = std::move(task);
  while (entry->is_locked || entry->is_moving) {
    co_await changes_.wait_for_change();
  }
  if (entry->is_removed) {
    co_return entry->is_confirmed ? make_missing_entry_error(entry->key)
                                  : make_interruption_error();
  }
  entry->is_locked = true;
  Status status = co_await locked_task;
  entry->is_locked = false;
  changes_.notify_waiters();
  co_return status;
}

Task<Status> AttachmentTable::prepare_attach(AttachmentKey key, AttachMode mode,
                                             ClientToken predecessor,
                                             std::function<bool()> is_cancelled) {
  if (disks_ == nullptr || is_stopping_ || entries_.contains(key)) {
    co_return make_interruption_error();
  }
  add_entry(key);
  Task<Status> task =
      run_locked(entries_.at(key),
                 prepare_entry(*entries_.at(key), mode, predecessor, std::move(is_cancelled)));
  co_return co_await run_in_epoch(std::move(task));
}

Task<Status> AttachmentTable::commit_attach(AttachmentKey key) {
  if (Status status = check_attach(key); !status) {
    co_return status;
  }
  co_return co_await run_operation(key, &AttachmentTable::commit_entry);
}

Task<Status> AttachmentTable::undo_attach(AttachmentKey key) {
  return run_operation(std::move(key), &AttachmentTable::detach_entry);
}

Status AttachmentTable::check_attach(const AttachmentKey& key) const {
  const EntryPointer entry = find_entry(key);
  if (!entry || is_stopping_) {
    return make_interruption_error();
  }
  const AttachmentPosition& position = entry->attachment->get_position();
  if (position.state == AttachmentState::stale) {
    return make_error(ErrorCode::busy, "{}", position.stale_reason);
  }
  return {};
}

void AttachmentTable::confirm_attach(const AttachmentKey& key) {
  Entry& entry = *entries_.at(key);
  entry.is_confirmed = true;
  save_record(entry, ClientState::open);
}

Task<Status> AttachmentTable::hand_over_disk(AttachmentKey key) {
  return run_operation(std::move(key), &AttachmentTable::hand_over_entry);
}

Task<Status> AttachmentTable::detach_disk(AttachmentKey key, DetachMode mode,
                                          bool is_token_ending) {
  if (const EntryPointer entry = find_entry(key)) {
    entry->detach_mode = mode;
    entry->is_token_ending = is_token_ending;
  }
  Status status = co_await run_operation(key, &AttachmentTable::detach_entry);
  if (!status && status.error().code != ErrorCode::stale) {
    co_return status;
  }
  records_.erase(key);
  committer_.schedule_commit();
  co_return {};
}

Task<Status> AttachmentTable::open_disk(Entry& entry, std::function<bool()> is_cancelled) {
  auto attachment = co_await await_callback<Result<std::shared_ptr<Attachment>>>([&](auto done) {
    disks_->open_attachment(
        entry.key.disk_name, entry.key.token,
        [this, is_cancelled] { return is_stopping_ || (is_cancelled && is_cancelled()); },
        std::move(done));
  });
  if (!attachment) {
    co_return forward_error(attachment);
  }
  entry.attachment = std::move(*attachment);
  entry.attachment->set_stale_handler([this, weak_entry = std::weak_ptr(entries_.at(entry.key))] {
    if (const EntryPointer stale_entry = weak_entry.lock();
        stale_entry && stale_entry->is_confirmed && !stale_entry->is_removed) {
      if (!stale_entry->is_token_ending) {
        save_record(*stale_entry, ClientState::stale);
      }
      spawn_task(close_when_stale(stale_entry));
    }
  });
  co_return {};
}

// The handler that starts this task runs while the disk's handles are being visited.
Task<Status> AttachmentTable::close_when_stale(EntryPointer entry) {
  co_await sleep_for(loop_, 0s);
  co_return co_await run_locked(entry, remove_entry(*entry));
}

Task<Status> AttachmentTable::remove_entry(Entry& entry) {
  if (entry.attachment) {
    if (entry.is_token_ending && entry.attachment->get_position().state == AttachmentState::stale) {
      save_record(entry, ClientState::stale);
    }
    co_await entry.attachment->close_attachment();
  }
  entry.is_removed = true;
  entries_.erase(entry.key);
  co_return {};
}

Task<Status> AttachmentTable::prepare_entry(Entry& entry, AttachMode mode, ClientToken predecessor,
                                            std::function<bool()> is_cancelled) {
  if (Status status = co_await open_disk(entry, is_cancelled); !status) {
    co_return status;
  }
  co_return add_error_context(fmt::format("cannot attach '{}'", entry.key.disk_name),
                              co_await entry.attachment->prepare_attach(mode, predecessor));
}

Task<Status> AttachmentTable::commit_entry(Entry& entry) {
  Status status = co_await entry.attachment->commit_attach();
  co_return add_error_context(fmt::format("cannot attach '{}'", entry.key.disk_name),
                              status.and_then([&] { return check_attach(entry.key); }));
}

Task<Status> AttachmentTable::resume_until_decided(EntryPointer entry) {
  Status status = co_await run_locked(entry, resume_entry(*entry));
  --first_attempt_count_;
  while (!status && !entry->is_removed && !is_stopping_) {
    co_await sleep_for(loop_, metadata_retry_interval);
    status = co_await run_locked(entry, resume_entry(*entry));
  }
  co_return status;
}

// P7: the reservation proves that no write is lost, so it ends before the first request. The same
// commit outdates every copy of the registry that lists the attachment as suspended.
Task<Status> AttachmentTable::resume_entry(Entry& entry) {
  co_await wait_for_step(loop_, {WorkFlow::Kind::resumption});
  SavedAttachment& record = records_.at(entry.key);
  Status status;
  if (!entry.attachment) {
    status = co_await open_disk(entry, nullptr);
    if (status) {
      status = co_await entry.attachment->resume_attachment(record.position);
      save_record(entry, ClientState::open);
      entry.needs_commit = true;
    } else if (status.error().code == ErrorCode::not_found) {
      record.mark_stale("the disk was deleted or renamed while its host was stopped or fenced");
      committer_.schedule_commit();
      co_await remove_entry(entry);
      status = make_missing_entry_error(entry.key);
    }
  }
  if (status && entry.needs_commit) {
    status = co_await entry.attachment->reclaim_disk();
  }
  if (status && entry.needs_commit) {
    increment_counter<"attachment.resumed">();
    save_record(entry, ClientState::open);
    status = co_await committer_.commit_changes();
    entry.needs_commit = !status;
  }
  co_return status;
}

Task<Status> AttachmentTable::hand_over_entry(Entry& entry) {
  if (Status status = co_await resume_entry(entry); !status) {
    co_return status;
  }
  co_return co_await entry.attachment->hand_over_disk();
}

Task<Status> AttachmentTable::detach_entry(Entry& entry) {
  Status status;
  if (entry.is_confirmed) {
    status = co_await resume_entry(entry);
    if (!status && (!entry.attachment || status.error().code != ErrorCode::stale)) {
      co_return status;
    }
  }
  if (entry.attachment) {
    status = co_await entry.attachment->detach_disk(entry.detach_mode);
  }
  co_await remove_entry(entry);
  co_return status;
}

Task<Result<std::unique_ptr<DiskHandle>>> AttachmentTable::open_handle(
    AttachmentKey key, std::function<bool()> is_client_closed) {
  std::unique_ptr<DiskHandle> handle;
  while (!handle) {
    const EntryPointer entry = find_entry(key);
    if (!entry || !entry->is_confirmed || is_stopping_) {
      co_return make_missing_entry_error(key);
    }
    if (entry->accepts_connection()) {
      Task<Status> connect = connect_entry(*entry, is_client_closed, handle);
      if (const Status status = co_await run_locked(entry, std::move(connect)); !status) {
        co_return forward_error(status);
      }
    } else if (entry->connections.front().is_client_closed()) {
      increment_counter<"attachment.reconnect_waited_for_close">();
      co_await changes_.wait_for_change();  // I7
    } else {
      increment_counter<"attachment.second_connection_refused">();
      co_return make_error(ErrorCode::busy,
                           "token {} is in use: another connection has disk '{}' open with it. "
                           "Each client needs its own token from `fencevol attach`",
                           format_client_token(key.token), key.disk_name);
    }
  }
  co_return handle;
}

// Leaves `handle` null if another connection was first.
Task<Status> AttachmentTable::connect_entry(Entry& entry, std::function<bool()> is_client_closed,
                                            std::unique_ptr<DiskHandle>& handle) {
  if (Status status = co_await resume_entry(entry); !status || !entry.accepts_connection()) {
    co_return status;
  }
  Result<std::unique_ptr<DiskHandle>> opened =
      co_await entry.attachment->open_handle(is_client_closed);
  if (!opened) {
    co_return forward_error(opened);
  }
  handle = std::move(*opened);
  entry.connections.push_back({handle.get(), std::move(is_client_closed)});
  co_return {};
}

void AttachmentTable::remove_handle(const AttachmentKey& key, const DiskHandle& handle,
                                    bool is_broken) {
  const EntryPointer entry = find_entry(key);
  const auto has_handle = [&](const Connection& connection) {
    return connection.handle == &handle;
  };
  if (!entry || std::ranges::none_of(entry->connections, has_handle)) {
    return;  // The handle's attachment is stale or detached.
  }
  entry->attachment->record_handle_close(is_broken);
  std::erase_if(entry->connections, has_handle);
  changes_.notify_waiters();
}

std::vector<AttachmentKey> AttachmentTable::list_open_attachments(uint64_t disk_id) const {
  std::vector<AttachmentKey> keys;
  for (const auto& [key, entry] : entries_) {
    if (entry->attachment && entry->attachment->get_info().id == disk_id) {
      keys.push_back(key);
    }
  }
  return keys;
}

bool AttachmentTable::has_suspended_attachment(uint64_t disk_id) const {
  return std::ranges::any_of(records_, [disk_id](const auto& record) {
    return record.second.state == ClientState::suspended &&
           record.second.position.disk_id == disk_id;
  });
}

bool AttachmentTable::is_movable(const AttachmentKey& key) const {
  const Entry& entry = *entries_.at(key);
  return entry.is_confirmed && !entry.is_locked && !entry.needs_commit && !is_stopping_ &&
         records_.at(key).state == ClientState::open;
}

void AttachmentTable::set_moving(const AttachmentKey& key, bool is_moving) {
  if (const EntryPointer entry = find_entry(key)) {
    entry->is_moving = is_moving;
    changes_.notify_waiters();
  }
}

SavedAttachment AttachmentTable::make_suspended_record(const AttachmentKey& key) const {
  SavedAttachment record = records_.at(key);
  record.state = ClientState::suspended;
  record.position = entries_.at(key)->attachment->get_position();
  return record;
}

void AttachmentTable::remove_moved_attachment(const AttachmentKey& key) {
  const EntryPointer entry = entries_.extract(key).mapped();
  records_.erase(key);
  committer_.schedule_commit();
  entry->is_removed = true;
  entry->is_confirmed = entry->is_moving = false;
  spawn_task(close_moved_entry(entry));
}

Task<Status> AttachmentTable::close_moved_entry(EntryPointer entry) {
  co_await entry->attachment->close_attachment();
  co_return {};
}

void AttachmentTable::insert_attachment(const AttachmentKey& key, SavedAttachment record) {
  records_[key] = std::move(record);
  committer_.schedule_commit();
  if (!is_stopping_) {
    const EntryPointer entry = add_entry(key);
    entry->is_confirmed = entry->is_moving = true;
    ++first_attempt_count_;
    spawn_task(resume_until_decided(entry));
  }
}

void AttachmentTable::shut_down() {
  is_stopping_ = true;
  for (const auto& [key, entry] : std::map(entries_)) {
    spawn_task(suspend_when_disconnected(entry));
  }
}

Task<Status> AttachmentTable::suspend_when_disconnected(EntryPointer entry) {
  while ((!entry->connections.empty() || entry->is_locked) && !entry->is_removed) {
    co_await changes_.wait_for_change();
  }
  Task<Status> task = entry->is_confirmed ? suspend_entry(*entry) : detach_entry(*entry);
  co_return co_await run_locked(entry, std::move(task));
}

// The reservation is committed after the writes, and before the claim is released.
Task<Status> AttachmentTable::suspend_entry(Entry& entry) {
  if (entry.attachment) {
    Status status = co_await entry.attachment->flush_writes();
    if (status) {
      save_record(entry, ClientState::suspended);
      registry_.start_reservation(entry.key, entry.attachment->has_successor());
      status = co_await committer_.commit_changes();
    }
    if (status) {
      registry_.finish_reservation(entry.key);
    } else {
      log_warning("disk '{}' is not reserved while this host is stopped: {}", entry.key.disk_name,
                  status.error().message);
    }
  }
  co_return co_await remove_entry(entry);
}

// No client can end an attachment during a stop, so one that has nothing to lose must not count.
bool AttachmentTable::has_unsuspended_client() const {
  return std::ranges::any_of(entries_, [this](const auto& item) {
    const auto& [key, entry] = item;
    return entry->is_confirmed && entry->attachment &&
           records_.at(key).state == ClientState::open &&
           (std::ranges::any_of(entry->connections,
                                [](const Connection& open) { return !open.is_client_closed(); }) ||
            !entry->attachment->check_writes_committed());
  });
}

// Only the header shows whether another client has taken an attachment's place, and it does not
// name the attachments of a shared disk.
void AttachmentTable::abandon_shutdown() {
  for (const auto& [key, entry] : entries_) {
    if (entry->is_confirmed && entry->attachment && records_.at(key).state == ClientState::open &&
        entry->attachment->get_position().state != AttachmentState::shared &&
        entry->attachment->check_writes_committed()) {
      save_record(*entry, ClientState::suspended);
      records_.at(key).position.was_fenced = true;  // It has no reservation.
    }
  }
}

}  // namespace fencevol::nbd
