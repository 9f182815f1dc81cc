#include "host/nbd/client_registry.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/checksum.h"
#include "base/counters.h"
#include "base/log.h"
#include "host/disk/attachment/reader_key.h"
#include "protocol/nbd_wire.h"

namespace fencevol::nbd {
namespace {

// A read of another host's file can overlap its write, which takes microseconds of CPU time.
constexpr int max_read_count = 50;
constexpr Duration read_retry_interval = 10ms;
// A host saves its file just after it has answered the probe that waited for a close.
constexpr Duration other_close_timeout = 2s;
constexpr Duration other_close_poll_interval = 20ms;

uint32_t compute_name_checksum(const std::string& name) {
  return compute_crc32c(get_string_bytes(name));
}

}  // namespace

void ClientRegistry::Record::mark_stale() {
  state = ClientState::stale;
  history.reset();
  reserves_disk = false;
  awaits_reopen = false;
  is_released = false;
  handle_count = 0;
  flushed_handle_count = 0;
}

ClientState ClientRegistry::Record::get_saved_state() const {
  if (may_resume && handle_count > 0 && flushed_handle_count == handle_count) {
    return ClientState::suspended;
  }
  return is_released ? ClientState::released : state;
}

Result<std::unique_ptr<ClientRegistry>> ClientRegistry::open_registry(const NodeContext& context,
                                                                      size_t capacity) {
  std::unique_ptr<ClientRegistry> registry(new ClientRegistry(context, capacity));
  Result<RegistrySnapshot> snapshot = read_registry_file(context.runtime, registry->get_path());
  if (snapshot && snapshot->cluster_id != context.cluster.cluster_id) {
    snapshot =
        make_error(ErrorCode::not_found, "{} belongs to another cluster", registry->get_path());
  }
  if (snapshot) {
    registry->load_snapshot(std::move(*snapshot));
  } else if (snapshot.error().code == ErrorCode::not_found ||
             snapshot.error().code == ErrorCode::corruption) {
    registry->file_status_ = forward_error(snapshot);
  } else {
    return forward_error(snapshot);
  }
  registry->check_file_version();
  registry->suspend_crashed_attachments();
  registry->mark_open_clients_stale();
  registry->remove_exited_clients();
  return registry;
}

void ClientRegistry::load_snapshot(RegistrySnapshot snapshot) {
  // The revisions and open counts of a host with another name have no meaning for this one.
  const bool is_own = snapshot.host_name == context_.node.name;
  revision_ = is_own ? snapshot.revision : RegistryRevision{};
  untrusted_processes_ = std::move(snapshot.untrusted_processes);
  if (is_own) {
    attachments_ = std::move(snapshot.attachments);
  }
  // Only release 0.3.0 saves a stale attachment's epoch. It has kept serving the token's other
  // disks.
  for (auto& [key, attachment] : attachments_) {
    if (attachment.state == ClientState::stale && attachment.position.epoch != HostEpoch{}) {
      attachment.position.was_fenced = false;
    }
  }
  for (SavedClient& saved : snapshot.clients) {
    const uint32_t flags = to_integer(saved.state) & state_flag_mask;
    saved.state = ClientState{to_integer(saved.state) & ~flags};
    Record& record = records_[{saved.process, saved.disk_id}];
    const bool is_released = saved.state == ClientState::released;
    record = {is_released ? ClientState::suspended : saved.state,
              saved.name_checksum,
              saved.history,
              saved.writer.value_or(WriterState{}),
              saved.state == ClientState::suspended,
              is_released};
    record.awaits_reopen = record.reserves_disk;
    record.is_detached = (flags & detached_state_flag) != 0;
    if (record.state != ClientState::open && (record.state != ClientState::suspended || !is_own)) {
      record.mark_stale();
    }
  }
}

// P7: until this pair's evidence arrives, the opens in the other pairs rely on the file.
void ClientRegistry::check_file_version() {
  Result<MappedVersions> mapping = MappedVersions::map_versions(context_);
  if (!mapping) {
    log_warning("the client registry has no version: {}", mapping.error().message);
    return;
  }
  const RuntimeVersions& versions = versions_.emplace(std::move(*mapping)).get_versions();
  const RegistryRevision last_revision{HostEpoch(versions.registry_epoch),
                                       versions.registry_sequence};
  is_file_current_ = file_status_ && revision_ != RegistryRevision{} && revision_ == last_revision;
}

void ClientRegistry::confirm_file(HostEpoch epoch, bool is_own_epoch) {
  if (!is_file_current_) {
    return;
  }
  RuntimeVersions& versions = versions_->get_versions();
  const uint64_t known_epoch = std::max(versions.registry_epoch, versions.confirmed_epoch);
  if (to_integer(epoch) <= known_epoch + (is_own_epoch ? 1 : 0)) {
    is_file_confirmed_ = true;
    versions.confirmed_epoch = std::max(known_epoch, to_integer(epoch));
  }
}

// The file need not show a handover or a first write. The header decides on the former.
void ClientRegistry::suspend_crashed_attachments() {
  for (auto& [key, attachment] : attachments_) {
    if (attachment.state != ClientState::open) {
      continue;
    }
    attachment.position.was_fenced = true;
    if (attachment.position.state == AttachmentState::shared) {
      attachment.mark_stale("its host has crashed, and its disk is shared");
    } else if (attachment.may_run_under_lock) {
      attachment.mark_stale("its host has crashed while its client ran under an application lock");
    } else {
      attachment.state = ClientState::suspended;
      attachment.position.has_written = true;
      if (!attachment.is_write_through && attachment.position.state != AttachmentState::read_only) {
        undecided_attachments_.push_back(key);
      }
    }
  }
}

// I6, P7: only the drain shows that no acknowledged write is lost.
void ClientRegistry::finish_crash_recovery(std::optional<HostEpoch> drained_epoch) {
  const bool is_drain_needed = !undecided_attachments_.empty();
  for (const AttachmentKey& key : std::exchange(undecided_attachments_, {})) {
    const auto record = attachments_.find(key);
    if (record != attachments_.end() && record->second.position.epoch != drained_epoch) {
      record->second.mark_stale("its host has crashed, and may have lost writes");
    }
  }
  // The next epoch replaces the crash log before save_file() has an effect. The revision stays, so
  // the evidence judges this file like the one that it replaces.
  if (is_drain_needed && drained_epoch) {
    write_file();
  }
}

// I6: a registry cannot validate itself.
void ClientRegistry::apply_evidence(const Result<ClientEvidence>& evidence) {
  finish_crash_recovery(std::nullopt);
  evidence_status_ = evidence.map([](const ClientEvidence&) {});
  if (!evidence) {
    return;
  }
  const ProcessSet unrecorded = find_unrecorded_clients(*evidence);
  if (!unrecorded.is_empty()) {
    increment_counter<"nbd.registry_lost">();
    untrusted_processes_.add_processes(unrecorded);
    context_.events.record_event(
        "stale_clients", context_.node.name,
        fmt::format("the client registry {}; every process that may have been a client is stale",
                    file_status_
                        ? get_path() + (evidence->is_lost ? " cannot be verified" : " is outdated")
                        : file_status_.error().message));
  }
  // An epoch repeats only after an override of the monitors, which may have undone a revocation.
  // P8: no client is admitted before a summary is saved, so without one the file is another
  // volume's.
  if (!unrecorded.is_empty() || evidence->summary.revision == RegistryRevision{} ||
      revision_ < evidence->summary.revision || revision_.epoch <= evidence->revoked_epoch ||
      revision_.epoch >= evidence->epoch) {
    if (mark_clients_stale(ClientState::suspended) > 0) {
      increment_counter<"nbd.suspended_clients_revoked">();
    }
  }
  file_status_ = {};
  revision_ = {.epoch = evidence->epoch};
  remove_exited_clients();
}

ProcessSet ClientRegistry::find_unrecorded_clients(const ClientEvidence& evidence) const {
  const bool is_outdated = revision_ < evidence.summary.revision;
  // A host of the previous format version has left a file, but no summary.
  const bool is_damaged = !file_status_ && file_status_.error().code == ErrorCode::corruption;
  if (evidence.is_lost || (evidence.is_overridden && (is_outdated || !file_status_)) ||
      (is_damaged && !evidence.is_initialized)) {
    return {.start_time_limit = context_.runtime.get_process_identity().start_time + 1};
  }
  return is_outdated ? evidence.summary.clients : ProcessSet{};
}

void ClientRegistry::save_file() {
  if (!evidence_status_ || !*evidence_status_) {
    return;
  }
  ++revision_.sequence;
  if (versions_) {
    versions_->get_versions().registry_epoch = to_integer(revision_.epoch);
    versions_->get_versions().registry_sequence = revision_.sequence;
    versions_->get_versions().confirmed_epoch = 0;
  }
  write_file();
}

void ClientRegistry::write_file() {
  RegistrySnapshot snapshot{context_.cluster.cluster_id, context_.node.name, revision_,
                            untrusted_processes_};
  snapshot.attachments = attachments_;
  for (auto& [key, attachment] : snapshot.attachments) {
    if (attachment.state == ClientState::stale) {
      attachment.position.epoch = {};  // See load_snapshot().
    }
  }
  snapshot.clients.reserve(records_.size());
  for (const auto& [key, record] : records_) {
    const ClientState state = record.get_saved_state();
    const bool needs_writer = state == ClientState::suspended || state == ClientState::released ||
                              record.writer.is_superseded != 0;
    const ClientState flagged_state{to_integer(state) |
                                    (record.is_detached ? detached_state_flag : 0)};
    snapshot.clients.push_back({key.first, key.second, flagged_state, record.name_checksum,
                                record.history.value_or(OpenHistory{}),
                                needs_writer ? std::optional(record.writer) : std::nullopt});
  }
  // The summary will show the next host process that the file is outdated.
  if (const Status status = write_registry_file(context_.runtime, get_path(), snapshot); !status) {
    log_warning("a restart of this host would make its clients stale: {}", status.error().message);
  }
}

ClientSummary ClientRegistry::make_summary() const {
  ClientSummary summary{context_.runtime.get_boot_id(), revision_};
  for (const auto& [key, record] : records_) {
    summary.clients.processes.push_back(key.first);
  }
  summary.clients.add_processes(untrusted_processes_);
  return summary;
}

Status ClientRegistry::check_client(const ProcessIdentity& client, const DiskInfo& disk) const {
  FENCEVOL_CHECK(evidence_status_.has_value());
  if (!*evidence_status_) {
    return *evidence_status_;
  }
  if (untrusted_processes_.contains(client)) {
    return make_error(ErrorCode::stale,
                      "process {} is stale for disk '{}': it may have been a client when this host "
                      "lost its client registry, or has filled it; restart the process",
                      client.pid, disk.name);
  }
  const uint32_t name_checksum = compute_name_checksum(disk.name);
  for (auto position = records_.lower_bound({client, 0});
       position != records_.end() && position->first.first == client; ++position) {
    const Record& record = position->second;
    const bool is_same_disk = position->first.second == disk.id;
    if (is_same_disk && record.writer.is_superseded == WriterState::reply_dropped) {
      return make_error(ErrorCode::stale,
                        "process {} is stale for disk '{}': {}; restart the process", client.pid,
                        disk.name, record.writer.get_stale_reason());
    }
    if (is_same_disk && record.writer.is_superseded != 0) {
      return make_error(ErrorCode::stale,
                        "process {} is stale for the single-writer disk '{}': {}; stop the process",
                        client.pid, disk.name, record.writer.get_stale_reason());
    }
    if (is_same_disk && record.state == ClientState::stale) {
      return make_error(
          ErrorCode::stale,
          "process {} is stale for disk '{}': while it had the disk open, this host "
          "was fenced, crashed, or was stopped and took a lock from it, or another host "
          "opened or shrank the disk; restart the process",
          client.pid, disk.name);
    }
    if (!is_same_disk && record.state != ClientState::open &&
        record.name_checksum == name_checksum) {
      increment_counter<"nbd.reconnect_to_replaced_disk">();
      return make_error(ErrorCode::stale,
                        "process {} is stale for disk '{}': it had an earlier disk of that name "
                        "open; restart the process",
                        client.pid, disk.name);
    }
  }
  if (!records_.contains({client, disk.id}) &&
      std::ranges::any_of(other_pairs_, [&](const ClientRegistry* other) {
        return other->may_reconnect_by_name(client, name_checksum);
      })) {
    return make_error(ErrorCode::stale,
                      "process {} is stale for disk '{}': it may have had an earlier disk of that "
                      "name open in another pair; restart the process",
                      client.pid, disk.name);
  }
  return {};
}

// P7: an open record counts too. The name is in another pair, so this host is fenced in this one,
// and has yet to learn of it.
bool ClientRegistry::may_reconnect_by_name(const ProcessIdentity& client,
                                           uint32_t name_checksum) const {
  return untrusted_processes_.contains(client) ||
         std::any_of(records_.lower_bound({client, 0}), records_.upper_bound({client, UINT64_MAX}),
                     [name_checksum](const auto& entry) {
                       return entry.second.name_checksum == name_checksum;
                     });
}

bool ClientRegistry::accepts_moved_client(const ProcessIdentity& client,
                                          const std::string& name) const {
  const uint32_t name_checksum = compute_name_checksum(name);
  return !untrusted_processes_.contains(client) &&
         std::none_of(records_.lower_bound({client, 0}), records_.upper_bound({client, UINT64_MAX}),
                      [name_checksum](const auto& entry) {
                        return entry.second.name_checksum == name_checksum &&
                               entry.second.handle_count != 0;
                      });
}

bool ClientRegistry::may_lack_record(const ProcessIdentity& client) const {
  return !(evidence_status_ && *evidence_status_) && is_older_than_host(client);
}

bool ClientRegistry::is_older_than_host(const ProcessIdentity& client) const {
  return client.start_time <= context_.runtime.get_process_identity().start_time;
}

// P7: an open record counts too, because a host that has crashed leaves it so.
Task<Status> ClientRegistry::check_other_hosts(ProcessIdentity client, DiskInfo disk,
                                               Callback<Callback<Status>> probe_disk) const {
  for (const auto& [path, host_name] : list_other_registries()) {
    const uint32_t name_checksum = compute_name_checksum(disk.name);
    std::optional<TimePoint> deadline;
    while (true) {
      const Result<std::vector<SavedClient>> clients = co_await read_other_clients(path, host_name);
      if (!clients) {
        co_return forward_error(clients);
      }
      const auto found = std::ranges::find_if(*clients, [&](const SavedClient& saved) {
        return saved.process == client &&
               (saved.disk_id == disk.id || saved.name_checksum == name_checksum);
      });
      if (found == clients->end()) {
        break;
      }
      const ClientState state{to_integer(found->state) & ~state_flag_mask};
      if (state == ClientState::open && !deadline) {
        const Status status =
            co_await await_callback<Status>([&](auto done) { probe_disk(std::move(done)); });
        if (!status) {
          co_return status;
        }
        deadline = context_.loop.get_time() + other_close_timeout;
      }
      if (state == ClientState::open && context_.loop.get_time() < deadline) {
        co_await sleep_for(context_.loop, other_close_poll_interval);
        continue;
      }
      co_return make_error(
          ErrorCode::stale,
          "process {} is stale for disk '{}' on this host: it has the disk from {}, and may "
          "have lost writes there; connect it to that host, or restart the process",
          client.pid, disk.name, host_name);
    }
  }
  co_return {};
}

// A host that was added after this one's start is not in its configuration. By default its runtime
// directory has its name, and is a sibling of this host's.
std::map<std::string, std::string> ClientRegistry::list_other_registries() const {
  std::map<std::string, std::string> host_names;
  if (read_region_ == nullptr) {
    return host_names;
  }
  const NodeConfig& node = context_.node;
  if (node.runtime_directory.ends_with('/' + node.name)) {
    const std::string parent =
        node.runtime_directory.substr(0, node.runtime_directory.size() - node.name.size());
    for (const std::string& name : read_region_->list_names(parent)) {
      host_names[parent + name + "/clients"] = name;
    }
  }
  for (const NodeConfig& host : context_.cluster.hosts) {
    host_names[get_path(host)] = host.name;
  }
  host_names.erase(get_path());
  return host_names;
}

Task<Result<std::vector<SavedClient>>> ClientRegistry::read_other_clients(
    std::string path, std::string host_name) const {
  const bool is_configured = std::ranges::any_of(
      context_.cluster.hosts, [&](const NodeConfig& host) { return get_path(host) == path; });
  for (int count = 0; count < max_read_count; ++count) {
    const Result<Bytes> bytes = read_region_->read_region(path);
    if (!bytes && is_configured && bytes.error().code != ErrorCode::not_found) {
      co_return make_error(ErrorCode::unauthenticated,
                           "the client may have lost writes on {}: {}; run the hosts of one "
                           "machine as one user, or use the token of `fencevol attach`",
                           host_name, bytes.error().message);
    }
    if (!bytes) {
      break;
    }
    Result<RegistrySnapshot> snapshot = decode_registry_file(*bytes, path);
    if (snapshot && snapshot->cluster_id == context_.cluster.cluster_id &&
        (is_configured || snapshot->host_name == host_name)) {
      co_return std::move(snapshot->clients);
    }
    if (snapshot || snapshot.error().code != ErrorCode::corruption) {
      break;
    }
    co_await sleep_for(context_.loop, read_retry_interval);
  }
  co_return {};
}

WriterState* ClientRegistry::find_writer_state(const ProcessIdentity& client, uint64_t disk_id) {
  const auto record = records_.find({client, disk_id});
  return record == records_.end() ? nullptr : &record->second.writer;
}

bool ClientRegistry::is_suspended(const ProcessIdentity& client, uint64_t disk_id) const {
  const auto record = records_.find({client, disk_id});
  return record != records_.end() && record->second.state == ClientState::suspended;
}

size_t ClientRegistry::get_handle_count(const ProcessIdentity& client, uint64_t disk_id) const {
  const auto record = records_.find({client, disk_id});
  return record == records_.end() ? 0 : record->second.handle_count;
}

bool ClientRegistry::awaits_reopen(const ProcessIdentity& client, uint64_t disk_id) const {
  const auto record = records_.find({client, disk_id});
  return record != records_.end() && record->second.awaits_reopen;
}

void ClientRegistry::cancel_reopen(const ProcessIdentity& client, uint64_t disk_id) {
  if (const auto record = records_.find({client, disk_id}); record != records_.end()) {
    record->second.awaits_reopen = false;
  }
}

bool ClientRegistry::has_suspended_clients() const {
  const auto is_attachment_suspended = [](const auto& attachment) {
    return attachment.second.state == ClientState::suspended;
  };
  return std::ranges::any_of(attachments_, is_attachment_suspended) ||
         std::ranges::any_of(records_, [](const auto& record) {
           return record.second.state == ClientState::suspended || record.second.awaits_reopen;
         });
}

std::vector<SuspendedClient> ClientRegistry::list_suspended_clients(
    const std::vector<DiskInfo>& disks) const {
  std::map<uint64_t, const DiskInfo*> disks_by_id;
  for (const DiskInfo& disk : disks) {
    disks_by_id[disk.id] = &disk;
  }
  std::vector<SuspendedClient> clients;
  for (const auto& [key, record] : records_) {
    const auto disk = disks_by_id.find(key.second);
    if (((record.state == ClientState::suspended && !record.is_released) || record.awaits_reopen) &&
        disk != disks_by_id.end() &&
        record.name_checksum == compute_name_checksum(disk->second->name)) {
      clients.push_back({key.first, *disk->second});
    }
  }
  return clients;
}

// I6: after a clean stop, an open by another host makes the client stale.
void ClientRegistry::apply_open_history(const ProcessIdentity& client, uint64_t disk_id,
                                        const OpenHistory& history) {
  if (!is_suspended(client, disk_id)) {
    return;
  }
  Record& record = records_.at({client, disk_id});
  if (history.last_foreign_open > record.history->open_count) {
    increment_counter<"nbd.stale_after_foreign_open">();
    record.mark_stale();
  } else {
    record.accepted_history = history;
  }
}

OpenHistory ClientRegistry::get_known_history(const ProcessIdentity& client,
                                              uint64_t disk_id) const {
  const Record& record = records_.at({client, disk_id});
  return record.accepted_history.value_or(OpenHistory{.open_count = record.writer.open_number});
}

Status ClientRegistry::add_handle(const ProcessIdentity& client, const DiskInfo& disk) {
  if (Status status = check_client(client, disk); !status) {
    return status;
  }
  if (!records_.contains({client, disk.id})) {
    if (records_.size() >= capacity_) {
      remove_exited_clients();
    }
    if (records_.size() >= capacity_) {
      merge_stale_records();
      if (Status status = check_client(client, disk); !status) {
        return status;
      }
    }
    if (records_.size() >= capacity_) {
      return make_error(ErrorCode::busy, "the client registry has its maximum of {} records",
                        capacity_);
    }
  }
  Record& record = records_[{client, disk.id}];
  record.name_checksum = compute_name_checksum(disk.name);  // A released disk can be renamed.
  if (std::exchange(record.state, ClientState::open) == ClientState::suspended) {
    increment_counter<"nbd.resume_after_clean_restart">();
    record.history.reset();
    record.reserves_disk = false;
    record.is_released = false;
  }
  ++record.handle_count;
  return {};
}

void ClientRegistry::mark_handle_flushed(const ProcessIdentity& client, uint64_t disk_id,
                                         OpenHistory history) {
  Record& record = records_.at({client, disk_id});
  ++record.flushed_handle_count;
  record.history = record.history.value_or(history);
}

void ClientRegistry::remove_handle(const ProcessIdentity& client, uint64_t disk_id,
                                   std::optional<OpenHistory> history, bool is_flushed) {
  const auto position = records_.find({client, disk_id});
  FENCEVOL_CHECK(position != records_.end() && position->second.handle_count > 0,
                 "pid={} disk_id={}", client.pid, disk_id);
  Record& record = position->second;
  if (!record.history) {
    record.history = history;
  }
  record.flushed_handle_count -= is_flushed ? 1 : 0;
  if (--record.handle_count > 0) {
    return;
  }
  if (record.writer.is_superseded != 0) {
    increment_counter<"nbd.stale_after_takeover">();
    record.mark_stale();
  } else if (record.history && !record.may_resume) {
    record.mark_stale();
  } else if (record.history) {
    record.state = ClientState::suspended;
  } else {
    records_.erase(position);
  }
}

void ClientRegistry::add_moved_client(const ProcessIdentity& client, const DiskInfo& disk,
                                      WriterState writer, std::optional<OpenHistory> history) {
  // No client opens a disk beside a record of its name, so only an interrupted move leaves one.
  const auto end = records_.upper_bound({client, UINT64_MAX});
  for (auto record = records_.lower_bound({client, 0}); record != end;) {
    const bool is_leftover = record->second.name_checksum == compute_name_checksum(disk.name) &&
                             record->second.handle_count == 0;
    record = is_leftover ? records_.erase(record) : std::next(record);
  }
  records_[{client, disk.id}] = {history ? ClientState::suspended : ClientState::stale,
                                 compute_name_checksum(disk.name), history, writer};
  records_.at({client, disk.id}).is_moving = true;
}

void ClientRegistry::request_reopen(const ProcessIdentity& client, uint64_t disk_id) {
  Record& record = records_.at({client, disk_id});
  record.awaits_reopen = record.reserves_disk = record.state == ClientState::suspended;
}

size_t ClientRegistry::finish_move(uint64_t disk_id,
                                   const std::set<ProcessIdentity>& closed_clients) {
  const size_t removed_count = std::erase_if(records_, [&](const auto& entry) {
    const auto& [key, record] = entry;
    return record.is_moving && key.second == disk_id && record.state == ClientState::suspended &&
           !record.awaits_reopen && closed_clients.contains(key.first);
  });
  for (auto& [key, record] : records_) {
    record.is_moving = record.is_moving && key.second != disk_id;
  }
  return removed_count;
}

void ClientRegistry::forbid_resume(const ProcessIdentity& client, uint64_t disk_id) {
  if (const auto record = records_.find({client, disk_id}); record != records_.end()) {
    record->second.may_resume = false;
  }
}

void ClientRegistry::forbid_resume_if_under_lock(const ProcessIdentity& client, uint64_t disk_id,
                                                 const std::set<ProcessIdentity>& holders) {
  const auto is_holder = [&](const ProcessIdentity& process) { return holders.contains(process); };
  if (const auto ancestors = list_ancestors(client);
      !ancestors || is_holder(client) || std::ranges::any_of(*ancestors, is_holder)) {
    increment_counter<"nbd.stale_after_lost_lock">();
    forbid_resume(client, disk_id);
  }
}

void ClientRegistry::reserve_disk(const ProcessIdentity& client, uint64_t disk_id) {
  records_.at({client, disk_id}).reserves_disk = true;
}

void ClientRegistry::release_client(const ProcessIdentity& client, uint64_t disk_id) {
  cancel_reopen(client, disk_id);
  if (is_suspended(client, disk_id)) {
    Record& record = records_.at({client, disk_id});
    record.reserves_disk = false;
    record.is_released = true;
  }
}

void ClientRegistry::set_detached(const ProcessIdentity& client, uint64_t disk_id,
                                  bool is_detached) {
  Record& record = records_.at({client, disk_id});
  record.is_detached = is_detached && record.writer.is_superseded == 0;
}

std::vector<uint32_t> ClientRegistry::forget_detached_clients(const std::string& name) {
  const uint32_t name_checksum = compute_name_checksum(name);
  std::vector<uint32_t> pids;
  std::erase_if(records_, [&](const auto& entry) {
    const Record& record = entry.second;
    const bool is_forgotten =
        record.is_detached && record.handle_count == 0 && record.name_checksum == name_checksum;
    if (is_forgotten) {
      pids.push_back(entry.first.first.pid);
    }
    return is_forgotten;
  });
  return pids;
}

void ClientRegistry::cancel_reservations_except(const std::vector<SuspendedClient>& kept_clients) {
  std::set<std::pair<ProcessIdentity, uint64_t>> kept_keys;
  for (const SuspendedClient& client : kept_clients) {
    kept_keys.emplace(client.process, client.disk.id);
  }
  for (auto& [key, record] : records_) {
    record.reserves_disk = record.reserves_disk && kept_keys.contains(key);
    record.awaits_reopen = record.awaits_reopen && kept_keys.contains(key);
  }
}

void ClientRegistry::start_reservation(const AttachmentKey& key, bool has_successor) {
  if (has_successor) {
    migration_sources_.insert(key);
  }
  SavedAttachment& record = attachments_.at(key);
  if (record.state == ClientState::suspended && !std::exchange(record.position.was_fenced, true)) {
    reserving_attachments_.insert(key);
  }
}

void ClientRegistry::finish_reservation(const AttachmentKey& key) {
  if (reserving_attachments_.erase(key) != 0) {
    attachments_.at(key).position.was_fenced = false;
  }
}

std::vector<uint64_t> ClientRegistry::list_reserved_disks() const {
  std::vector<uint64_t> keys;
  std::set<uint64_t> disk_ids;
  for (const auto& [key, record] : records_) {
    if (record.reserves_disk || record.awaits_reopen) {
      disk_ids.insert(key.second);
    }
  }
  for (const auto& [key, attachment] : attachments_) {
    if (attachment.position.state == AttachmentState::read_only) {
      disk_ids.insert(get_reader_key(attachment.position.disk_id));  // These keys are the largest.
    }
    if (attachment.state == ClientState::suspended &&
        (!attachment.position.was_fenced || reserving_attachments_.contains(key))) {
      disk_ids.insert(get_attached_disk_key(attachment.position.disk_id));
      if (migration_sources_.contains(key)) {
        keys.push_back(get_attachment_key(attachment.position.id));
      } else {
        disk_ids.insert(get_attachment_key(attachment.position.id));
      }
    }
  }
  keys.insert(keys.end(), disk_ids.begin(), disk_ids.end());
  return keys;
}

// I6: these clients may have lost acknowledged writes.
size_t ClientRegistry::mark_open_clients_stale() {
  reserving_attachments_.clear();
  const size_t count = mark_clients_stale(ClientState::open);
  if (count > 0) {
    increment_counter<"nbd.stale_after_lost_epoch">();
  }
  return count;
}

size_t ClientRegistry::mark_clients_stale(ClientState state) {
  size_t count = 0;
  for (auto& [key, record] : records_) {
    if (record.state == state) {
      record.mark_stale();
      ++count;
    }
  }
  for (auto& [key, attachment] : attachments_) {
    if (attachment.state == state) {
      attachment.position.was_fenced = true;
      attachment.mark_stale(state == ClientState::open
                                ? "its host was fenced or has crashed"
                                : "`fencevol host fence` or `force` has revoked it, or its host "
                                  "has an outdated client registry");
      ++count;
    }
  }
  return count;
}

void ClientRegistry::merge_stale_records() {
  std::map<ProcessIdentity, size_t> counts;
  for (const auto& [key, record] : records_) {
    counts[key.first] += record.state == ClientState::stale ? 1 : 0;
  }
  const auto largest =
      std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
  if (largest == counts.end() || largest->second <= 1) {
    return;
  }
  untrusted_processes_.add_processes({.processes = {largest->first}});
  std::erase_if(records_, [&](const auto& entry) {
    return entry.first.first == largest->first && entry.second.state == ClientState::stale;
  });
}

void ClientRegistry::remove_exited_clients() {
  std::erase_if(untrusted_processes_.processes, [this](const ProcessIdentity& process) {
    return !context_.runtime.is_process_alive(process);
  });
  std::optional<ProcessIdentity> live_client;
  for (auto record = records_.begin(); record != records_.end();) {
    const ProcessIdentity client = record->first.first;
    if (record->second.handle_count > 0 || record->second.is_moving || client == live_client) {
      ++record;
    } else if (context_.runtime.is_process_alive(client)) {
      live_client = client;
    } else {
      increment_counter<"nbd.exited_client_removed">();
      record = records_.erase(record);
    }
  }
}

size_t ClientRegistry::count_stale_records() const {
  return untrusted_processes_.processes.size() +
         std::ranges::count_if(records_, [](const auto& entry) {
           const Record& record = entry.second;
           return record.state == ClientState::stale || record.writer.is_superseded != 0;
         });
}

}  // namespace fencevol::nbd
