#include "host/disk/access/open_disk_table.h"

#include <algorithm>
#include <iterator>

#include "base/counters.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr Duration closed_client_poll_interval = 100ms;
// A scan makes a system call for each client. After a large one, the calls of this time for each
// client share the next, so that a burst of opens or unlocks does not put one into every turn.
constexpr size_t large_scan_client_count = 1024;
constexpr Duration scan_pause_per_client = 3us;

Task<Status> run_to_success(Task<> task) {
  co_await task;
  co_return {};
}

Task<Status> fail_once_closed(EventLoop& loop, Function<bool()>& is_closed) {
  do {
    co_await sleep_for(loop, closed_client_poll_interval);
  } while (!is_closed());
  co_return make_error(ErrorCode::connection_closed, "the connection closed during the open");
}

Callback<> make_single_call(std::shared_ptr<Callback<>> callback) {
  return [callback = std::move(callback)] {
    if (*callback) {
      std::exchange(*callback, nullptr)();
    }
  };
}

Callback<> combine_callbacks(std::vector<Callback<>> callbacks) {
  return [callbacks = std::move(callbacks)]() mutable {
    for (Callback<>& callback : callbacks) {
      callback();
    }
  };
}

}  // namespace

OpenDiskTable::Reference::Reference(OpenDiskTable& table, const DiskInfo& info)
    : table_(table),
      disk_(&table.disks_[info.id]),
      client_(disk_->clients.emplace(disk_->clients.end())) {
  if (disk_->clients.size() == 1) {
    disk_->write_state = table.io_.create_write_state(info.id);
    disk_->chain.emplace(table.io_, disk_->write_state);
  }
  disk_->info = info;
}

Task<> OpenDiskTable::Reference::wait_for_open_lock() {
  if (disk_->is_locked) {
    co_return;
  }
  if (disk_->clients.size() > 1) {
    co_await disk_->locked.wait();
    co_return;
  }
  const uint64_t host = to_integer(table_.volume_.get_identity().host);
  const AdvisoryLock lock{get_open_resource(disk_->info.id), host, host + 1, LockMode::shared};
  co_await disk_->open_lock.acquire(table_.volume_, lock, true);
  disk_->is_locked = true;
  disk_->locked.notify_all();
}

// Each host locks only the byte at its own id.
Task<bool> OpenDiskTable::Reference::exclude_other_hosts(std::array<AdvisoryLockGuard, 2>& guards) {
  const uint64_t host = to_integer(table_.volume_.get_identity().host);
  const AdvisoryResource resource = get_open_resource(disk_->info.id);
  const AdvisoryLock lower{resource, 0, host, LockMode::exclusive};
  const AdvisoryLock upper{resource, host + 1, UINT64_MAX, LockMode::exclusive};
  if (host != 0 && !co_await guards[0].acquire(table_.volume_, lower, false)) {
    co_return false;
  }
  co_return co_await guards[1].acquire(table_.volume_, upper, false);
}

void OpenDiskTable::Reference::request_writable_lock() {
  if (std::exchange(client_->is_writer, true)) {
    return;
  }
  for (const uint64_t layer_id : get_chain().get_chain().layer_ids) {
    table_.lock_releaser_.start_writing(layer_id);
  }
  if (disk_->writer_count++ == 0) {
    table_.transient_locks_.retain_lock(get_header_block(disk_->info.id));
    disk_->writable_lock = table_.volume_.acquire_advisory_lock(
        {.resource = {AdvisoryNamespace::writable_disk, disk_->info.id}, .mode = LockMode::shared},
        true, [&disk = *disk_](bool) {
          disk.is_writable = true;
          disk.writable.notify_all();
        });
  }
}

Task<Status> OpenDiskTable::Reference::wait_for_writable_lock() {
  request_writable_lock();
  while (!disk_->is_writable) {
    co_await disk_->writable.wait();
  }
  if (client_->was_skipped) {
    increment_counter<"disk.skipped_write_cancelled">();
    co_return make_error(ErrorCode::connection_closed,
                         "the client closed its connection before its first write, and another "
                         "host has opened the disk");
  }
  co_return {};
}

Task<> OpenDiskTable::Reference::probe_all_hosts() {
  Task<Status> probe = table_.run_unless_closed(
      table_.probe_other_hosts(get_open_resource(disk_->info.id)), client_->is_closed);
  std::ignore = co_await probe;
}

void OpenDiskTable::Reference::keep_cache_locks() {
  for (const uint64_t layer_id : get_chain().get_chain().layer_ids) {
    table_.lock_releaser_.start_reading(layer_id);
  }
}

void OpenDiskTable::Reference::release_cache_locks() {
  if (disk_ == nullptr) {
    return;
  }
  for (const uint64_t layer_id : table_.list_own_layers(*disk_)) {
    table_.lock_releaser_.release_locks(layer_id);
  }
}

void OpenDiskTable::Reference::wait_for_modifications(Callback<> done) {
  client_->modification_waiters.push_back(std::move(done));
  table_.releasing_disks_.insert(disk_->info.id);
  table_.scan_timer_->start_unless_pending(0s);
}

void OpenDiskTable::Reference::commit_writes(Callback<> done) {
  if (disk_ == nullptr) {
    done();
    return;
  }
  table_.commit_client_writes(*disk_, *client_, std::move(done));
}

// The last release destroys the write group with its flush callbacks, so a release completes too.
void OpenDiskTable::commit_client_writes(OpenDisk& disk, Client& client, Callback<> done) {
  while (!client.commit_waiters.empty() && !*client.commit_waiters.front()) {
    client.commit_waiters.pop_front();
  }
  client.commit_waiters.push_back(std::make_shared<Callback<>>(std::move(done)));
  io_.flush(disk.write_state, make_single_call(client.commit_waiters.back()));
}

void OpenDiskTable::Reference::start_lock_release() {
  if (!std::exchange(client_->is_releasing_locks, true)) {
    disk_->releasing_clients.push_back(&*client_);
  }
  if (!client_->probe_waiters.empty() && has_connected_client(*disk_)) {
    combine_callbacks(std::exchange(client_->probe_waiters, {}))();
  }
}

// The lock's release is sent before the probe answers, so a try-lock after a probe finds it gone.
void OpenDiskTable::Reference::release() {
  std::vector<Callback<>> waiters = std::move(client_->release_waiters);
  std::ranges::transform(client_->commit_waiters, std::back_inserter(waiters), make_single_call);
  std::ranges::move(client_->probe_waiters, std::back_inserter(waiters));
  remove_client();
  for (Callback<>& waiter : waiters) {
    waiter();
  }
}

void OpenDiskTable::Reference::remove_client() {
  if (OpenDisk* disk = std::exchange(disk_, nullptr)) {
    if (client_->is_writer && --disk->writer_count == 0) {
      disk->is_writable = false;
      table_.volume_.release_advisory_lock(disk->writable_lock);
      table_.transient_locks_.end_retention(get_header_block(disk->info.id));
      for (const uint64_t layer_id : table_.list_own_layers(*disk)) {
        table_.lock_releaser_.finish_writing(layer_id);
      }
    }
    if (client_->is_releasing_locks) {
      disk->releasing_clients.remove(&*client_);
    }
    disk->clients.erase(client_);
    if (disk->clients.empty()) {
      for (const uint64_t layer_id : table_.list_own_layers(*disk)) {
        table_.lock_releaser_.finish_reading(layer_id);
      }
      table_.disks_.erase(uint64_t{disk->write_state.disk_id});
    }
  }
}

Task<> OpenDiskTable::probe_disk(uint64_t disk_id) {
  co_await await_callback([&](auto done) { wait_for_closed_clients(disk_id, std::move(done)); });
  co_await probe_other_hosts(get_open_resource(disk_id));
}

// I7: an open completes only after this probe.
Task<> OpenDiskTable::probe_writers(uint64_t disk_id) {
  co_await await_callback([&](auto done) { wait_for_closed_clients(disk_id, std::move(done)); });
  co_await probe_other_hosts({AdvisoryNamespace::writable_disk, disk_id});
}

std::vector<uint64_t> OpenDiskTable::list_own_layers(const OpenDisk& disk) const {
  if (!disk.chain->has_chain()) {
    return {};
  }
  std::vector<uint64_t> layer_ids = disk.chain->get_chain().layer_ids;
  if (layer_ids == std::vector{disk.info.id}) {
    return layer_ids;
  }
  for (const auto& [id, other] : disks_) {
    if (&other != &disk && other.chain->has_chain()) {
      for (const uint64_t layer_id : other.chain->get_chain().layer_ids) {
        std::erase(layer_ids, layer_id);
      }
    }
  }
  return layer_ids;
}

Task<> OpenDiskTable::probe_other_hosts(AdvisoryResource resource) {
  co_await await_callback([&](auto done) { volume_.probe_holders(resource, std::move(done)); });
}

Task<Status> OpenDiskTable::run_unless_closed(Task<> probe, Function<bool()>& is_client_closed) {
  std::vector<Task<Status>> tasks;
  tasks.push_back(run_to_success(std::move(probe)));
  tasks.push_back(fail_once_closed(loop_, is_client_closed));
  return race_tasks(std::move(tasks));
}

// The grant of the writable lock may be the next message, so this cannot wait for a scan.
void OpenDiskTable::handle_writer_probe(uint64_t disk_id, Callback<> done) {
  if (const auto disk = disks_.find(disk_id); disk != disks_.end() && !disk->second.is_writable) {
    for (Client& client : disk->second.clients) {
      client.was_skipped |= client.is_closed && client.is_closed();
    }
  }
  wait_for_closed_clients(disk_id, std::move(done));
}

void OpenDiskTable::release_unused_locks(uint64_t disk_id) {
  if (!disks_.contains(disk_id)) {
    lock_releaser_.release_locks(disk_id);
  }
}

Task<> OpenDiskTable::commit_writes_on_all_hosts(uint64_t disk_id) {
  co_await await_callback([&](auto done) { commit_writes(disk_id, std::move(done)); });
  co_await probe_other_hosts({AdvisoryNamespace::attachment, disk_id});
}

void OpenDiskTable::commit_writes(uint64_t disk_id, Callback<> done) {
  const auto disk = disks_.find(disk_id);
  if (disk == disks_.end()) {
    done();
    return;
  }
  const Countdown countdown(disk->second.clients.size() + 1, std::move(done));
  for (Client& client : disk->second.clients) {
    commit_client_writes(disk->second, client, countdown);
  }
  countdown();
}

std::vector<DiskInfo> OpenDiskTable::list_disks() const {
  std::vector<DiskInfo> disks;
  disks.reserve(disks_.size());
  for (const auto& [id, disk] : disks_) {
    disks.push_back(disk.info);
  }
  return disks;
}

std::vector<uint64_t> OpenDiskTable::list_used_ids() const {
  std::vector<uint64_t> ids;
  for (const auto& [id, disk] : disks_) {
    ids.push_back(id);
    if (disk.chain && disk.chain->has_chain()) {
      std::ranges::copy(disk.chain->get_chain().layer_ids, std::back_inserter(ids));
    }
  }
  return ids;
}

void OpenDiskTable::wait_for_closed_clients(uint64_t disk_id, Callback<> done) {
  scan_waiters_[disk_id].push_back(std::move(done));
  scan_timer_->start_unless_pending(0s);
}

void OpenDiskTable::wait_for_lock_releases(uint64_t disk_id, const WriterState* owner,
                                           Callback<> done) {
  const auto disk = disks_.find(disk_id);
  if (disk == disks_.end()) {
    done();
    return;
  }
  const Countdown countdown(disk->second.releasing_clients.size() + 1, std::move(done));
  for (Client* client : disk->second.releasing_clients) {
    if (owner == nullptr || client->owner == owner) {
      client->release_waiters.emplace_back(countdown);
    } else {
      countdown();
    }
  }
  countdown();
}

void OpenDiskTable::wait_for_ending_clients(Callback<> done) {
  ending_client_waiters_.push_back(std::move(done));
  scan_timer_->start_unless_pending(0s);
}

bool OpenDiskTable::has_connected_client(OpenDisk& disk) {
  return std::ranges::any_of(
      disk.clients, [](Client& client) { return client.is_closed && !client.is_closed(); });
}

void OpenDiskTable::scan_clients() {
  size_t client_count = 0;
  if (!releasing_disks_.empty() || !ending_client_waiters_.empty()) {
    for (const auto& [disk_id, disk] : disks_) {
      client_count += disk.clients.size();
    }
  } else {
    for (const auto& [disk_id, waiters] : scan_waiters_) {
      const auto disk = disks_.find(disk_id);
      client_count += disk != disks_.end() ? disk->second.clients.size() : 0;
    }
  }
  for (auto& [disk_id, waiters] : std::exchange(scan_waiters_, {})) {
    wait_for_releases(disk_id, combine_callbacks(std::move(waiters)));
  }
  for (const uint64_t disk_id : std::exchange(releasing_disks_, {})) {
    if (const auto disk = disks_.find(disk_id); disk != disks_.end()) {
      wait_for_submissions(disk->second);
    }
  }
  if (!ending_client_waiters_.empty()) {
    wait_for_other_disks(nullptr, combine_callbacks(std::exchange(ending_client_waiters_, {})));
  }
  if (client_count >= large_scan_client_count) {
    scan_timer_->start(static_cast<int64_t>(client_count) * scan_pause_per_client);
  }
}

void OpenDiskTable::wait_for_submissions(OpenDisk& disk) {
  std::vector<Callback<>> waiters;
  for (Client& client : disk.clients) {
    std::ranges::move(std::exchange(client.modification_waiters, {}), std::back_inserter(waiters));
  }
  if (waiters.empty()) {
    return;
  }
  const Countdown countdown(disk.clients.size() + 2,
                            [&disk, done = combine_callbacks(std::move(waiters))]() mutable {
                              wait_for_submitted_modifications(disk, std::move(done));
                            });
  for (Client& client : disk.clients) {
    if (client.submission_barrier) {
      client.submission_barrier(/*is_same_disk=*/true, countdown);
    } else {
      countdown();
    }
  }
  wait_for_other_disks(&disk, countdown);
  countdown();
}

// A lock may protect any disk that its holder writes.
void OpenDiskTable::wait_for_other_disks(const OpenDisk* disk, Callback<> done) {
  std::vector<Client*> clients;
  for (auto& [id, other_disk] : disks_) {
    for (Client& client : other_disk.clients) {
      if (&other_disk != disk && client.submission_barrier) {
        clients.push_back(&client);
      }
    }
  }
  const Countdown countdown(clients.size() + 1, std::move(done));
  for (Client* client : clients) {
    client->is_closed();  // Ends the connection if its client has closed it.
    client->submission_barrier(/*is_same_disk=*/false, countdown);
  }
  countdown();
}

// A client that is being killed can start further requests during the first wait. Once its
// predicate has returned true it starts none, even from the input that its socket still holds.
void OpenDiskTable::wait_for_submitted_modifications(OpenDisk& disk, Callback<> done) {
  disk.modifications.wait_for_modifications([&disk, done = std::move(done)]() mutable {
    for (Client& client : disk.clients) {
      if (client.is_closed) {
        client.is_closed();
      }
    }
    disk.modifications.wait_for_modifications(std::move(done));
  });
}

void OpenDiskTable::wait_for_releases(uint64_t disk_id, Callback<> done) {
  std::vector<Client*> closed_clients;
  if (const auto disk = disks_.find(disk_id); disk != disks_.end()) {
    for (Client& client : disk->second.clients) {
      if (client.is_closed &&
          (client.is_closed() || (client.is_exited_holder && client.is_exited_holder())) &&
          !(client.is_releasing_locks && has_connected_client(disk->second))) {
        increment_counter<"disk.probe_waited_for_client">();
        closed_clients.push_back(&client);
      }
    }
  }
  const Countdown countdown(closed_clients.size() + 1, std::move(done));
  for (Client* client : closed_clients) {
    client->probe_waiters.emplace_back(countdown);
  }
  countdown();
}

}  // namespace fencevol
