// Which client processes have which disks open, and which of them are stale (I6, P7).
//
// The records are in this process's memory. A file passes them on to the next host process, which
// relies on it only if it is as new as the ClientSummary in the volume. Otherwise that summary's
// processes become untrusted, which means stale for every disk.
//
//   (none) --add_handle--> open --remove_handle--> (none)
//                          open --remove_handle, at a clean stop--> suspended --add_handle--> open
//                          open --remove_handle, at `disk release`--> suspended
//                          open --fencing or crash--> stale
//                     suspended --an open by another host, a shrink or a revocation--> stale
//                          open --remove_handle, once superseded by a newer writer--> stale
//
// A stale or suspended record is removed only after its process has exited, or by `disk release`
// if the client has detached the disk.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/runtime_versions.h"
#include "host/nbd/registry_file.h"
#include "runtime/file/region_reader.h"
#include "runtime/loop/task.h"
#include "runtime/node_context.h"

namespace fencevol::nbd {

struct SuspendedClient {
  ProcessIdentity process;
  DiskInfo disk;
};

class ClientRegistry {
 public:
  static constexpr size_t default_capacity = 16384;

  // Reads the file in the runtime directory. The clients that it lists as open become stale,
  // except for the attachments that finish_crash_recovery() decides on.
  static Result<std::unique_ptr<ClientRegistry>> open_registry(const NodeContext& context,
                                                               size_t capacity = default_capacity);

  // `drained_epoch` is the result of drain_crash_log(). Only the first call has an effect.
  void finish_crash_recovery(std::optional<HostEpoch> drained_epoch);
  // Call it at the start of each epoch, before any client is checked. After an error, every check
  // fails with it.
  void apply_evidence(const Result<ClientEvidence>& evidence);
  // Increments the revision. Does nothing until evidence is applied, so a loss stays visible.
  void save_file();
  ClientSummary make_summary() const;
  // AttachmentTable maintains them. The registry saves them, and makes them stale with its clients.
  AttachmentRecords& get_attachments() { return attachments_; }

  // Fails with ErrorCode::stale if `client` is stale for `disk`, or if `disk` has taken the name of
  // a disk that the client would reconnect to.
  Status check_client(const ProcessIdentity& client, const DiskInfo& disk) const;
  // Fails with ErrorCode::stale if another host on this machine has a record of `client` and
  // `disk`. `probe_disk` waits for that host's close, as DiskManager::probe_disk() does.
  Task<Status> check_other_hosts(ProcessIdentity client, DiskInfo disk,
                                 Callback<Callback<Status>> probe_disk) const;
  // Whether `client` may have used an earlier host process, whose file no evidence has verified.
  bool may_lack_record(const ProcessIdentity& client) const;
  // Also true if both processes have started within one clock tick.
  bool is_older_than_host(const ProcessIdentity& client) const;
  // Whether this process has found no valid file, or not the one that was written last.
  bool is_file_lost() const { return !is_file_current_; }
  // For a view in which `epoch` is the last one that this host has started, and for the start of
  // this process's epoch `epoch`.
  void confirm_file(HostEpoch epoch, bool is_own_epoch);
  // Whether the file is not lost, and no process with another runtime directory has had an epoch
  // since it was written.
  bool is_file_confirmed() const { return is_file_confirmed_; }
  // Whether check_client() would accept `client` after a disk `name` has moved here with it.
  bool accepts_moved_client(const ProcessIdentity& client, const std::string& name) const;
  // `registry` is this host's for another pair, from which a disk or its name may have come.
  void add_other_pair(const ClientRegistry& registry) { other_pairs_.push_back(&registry); }
  void set_region_reader(RegionReader read_region) { read_region_ = read_region; }
  // Null if there is no record. It is valid until the record's last handle is removed.
  WriterState* find_writer_state(const ProcessIdentity& client, uint64_t disk_id);
  bool is_suspended(const ProcessIdentity& client, uint64_t disk_id) const;
  size_t get_handle_count(const ProcessIdentity& client, uint64_t disk_id) const;
  // As Runtime::poll_process_arguments().
  std::optional<Result<std::vector<std::string>>> poll_client_arguments(
      const ProcessIdentity& client) const {
    return context_.runtime.poll_process_arguments(client);
  }
  bool is_client_killed(const ProcessIdentity& client) const {
    return context_.runtime.is_process_killed(client);
  }
  // Also true after the exit.
  bool is_client_exiting(const ProcessIdentity& client) const {
    return is_client_killed(client) || !is_client_alive(client);
  }
  Result<std::vector<ProcessIdentity>> list_namespace_commands(
      const ProcessIdentity& client) const {
    return context_.runtime.list_namespace_commands(client);
  }
  Result<std::vector<ProcessIdentity>> list_ancestors(const ProcessIdentity& client) const {
    return context_.runtime.list_ancestors(client);
  }
  bool is_client_alive(const ProcessIdentity& client) const {
    return context_.runtime.is_process_alive(client);
  }
  EventLoop& get_loop() const { return context_.loop; }
  bool has_suspended_clients() const;
  // Whether the host has yet to open the disk for a client that its last stop has suspended. Until
  // then the disk is reserved, even if the client has resumed.
  bool awaits_reopen(const ProcessIdentity& client, uint64_t disk_id) const;
  void cancel_reopen(const ProcessIdentity& client, uint64_t disk_id);
  // Returns the unreleased ones, and those that await their reopen, whose disk is among `disks`
  // under the name that they would reconnect to.
  std::vector<SuspendedClient> list_suspended_clients(const std::vector<DiskInfo>& disks) const;
  // Makes a suspended client stale if `history` shows an open by another host since the clean stop.
  void apply_open_history(const ProcessIdentity& client, uint64_t disk_id,
                          const OpenHistory& history);
  // Returns the newest history that cannot have made the client stale. Requires a record.
  OpenHistory get_known_history(const ProcessIdentity& client, uint64_t disk_id) const;

  // Call it before the handle's first request. Fails like check_client(), or if no slot is free.
  Status add_handle(const ProcessIdentity& client, const DiskInfo& disk);
  // For a clean stop: the handle starts no more requests, and its writes are committed. Once that
  // holds for all handles, the file lists the client as suspended, so the process may end at any
  // time.
  void mark_handle_flushed(const ProcessIdentity& client, uint64_t disk_id, OpenHistory history);
  // Call it after the handle's close has completed. `history` is given if the client is to be
  // suspended, and was read while the handle was open.
  void remove_handle(const ProcessIdentity& client, uint64_t disk_id,
                     std::optional<OpenHistory> history, bool is_flushed = false);

  // For a client whose disk has moved here, and whose writes are committed. It is suspended as by a
  // clean stop at `history`, or else stale. Its connection can outlive its process, so the record
  // stays until finish_move().
  void add_moved_client(const ProcessIdentity& client, const DiskInfo& disk, WriterState writer,
                        std::optional<OpenHistory> history);
  // Reserves the disk of a suspended client until the host has opened it for that client.
  void request_reopen(const ProcessIdentity& client, uint64_t disk_id);
  // Follows the reopens of all clients that add_moved_client() has added for the disk. Removes the
  // suspended ones that are among `closed_clients`, as a close does, and returns their
  // count.
  size_t finish_move(uint64_t disk_id, const std::set<ProcessIdentity>& closed_clients);

  // Makes the client stale where a clean stop would suspend it.
  void forbid_resume(const ProcessIdentity& client, uint64_t disk_id);
  // As forbid_resume(), if `client` or one of its ancestors may be among the lock holders
  // `holders`.
  void forbid_resume_if_under_lock(const ProcessIdentity& client, uint64_t disk_id,
                                   const std::set<ProcessIdentity>& holders);

  // Reserves the disk for the client until it resumes or becomes stale; see ReservedDiskBlock.
  void reserve_disk(const ProcessIdentity& client, uint64_t disk_id);
  // Ends the reservation of a suspended client. No later epoch opens the disk for it.
  void release_client(const ProcessIdentity& client, uint64_t disk_id);
  // A detached client has written since the host's restart, and has then closed its connections.
  // Its record exists only in case it has another block node.
  void set_detached(const ProcessIdentity& client, uint64_t disk_id, bool is_detached);
  // Removes the records without a handle of the detached clients of disk `name`. Returns their
  // pids.
  std::vector<uint32_t> forget_detached_clients(const std::string& name);
  void cancel_reservations_except(const std::vector<SuspendedClient>& kept_clients);
  // For an attachment that a clean stop has suspended. The stop may still end in a fence, so the
  // attachment counts as fenced until the second call, which follows the reservation's commit.
  void start_reservation(const AttachmentKey& key, bool has_successor);
  void finish_reservation(const AttachmentKey& key);
  // Returns the keys of a ReservedDiskBlock, the most important first.
  std::vector<uint64_t> list_reserved_disks() const;

  // Forgets every handle. Returns the number of records that became stale.
  size_t mark_open_clients_stale();
  void remove_exited_clients();
  // Includes the listed untrusted processes.
  size_t count_stale_records() const;

 private:
  struct Record {
    // Forgets every handle.
    void mark_stale();
    ClientState get_saved_state() const;

    ClientState state = ClientState::open;
    uint32_t name_checksum = 0;
    // Set while the client is suspended, and once a clean stop has closed one of its handles.
    std::optional<OpenHistory> history;
    WriterState writer;
    bool reserves_disk = false;
    bool is_released = false;  // Only while the client is suspended.
    size_t handle_count = 0;
    size_t flushed_handle_count = 0;
    bool may_resume = true;
    bool awaits_reopen = false;
    bool is_moving = false;
    bool is_detached = false;                     // It outlasts every change of `state`.
    std::optional<OpenHistory> accepted_history;  // The last one of apply_open_history().
  };

  ClientRegistry(const NodeContext& context, size_t capacity)
      : context_(context), capacity_(capacity) {}

  static std::string get_path(const NodeConfig& host) {
    return host.runtime_directory + "/clients";
  }
  std::string get_path() const { return get_path(context_.node); }
  // Maps the path of each file to the name of its host.
  std::map<std::string, std::string> list_other_registries() const;
  // Returns none if the file is absent or damaged, or a copy of another host's. Fails if it is that
  // of a configured host, and cannot be read.
  Task<Result<std::vector<SavedClient>>> read_other_clients(std::string path,
                                                            std::string host_name) const;
  // Whether `client` may still try to reconnect to a disk of this pair with that name.
  bool may_reconnect_by_name(const ProcessIdentity& client, uint32_t name_checksum) const;
  void load_snapshot(RegistrySnapshot snapshot);
  void check_file_version();
  void suspend_crashed_attachments();
  void write_file();
  // Returns the processes of which the registry may lack a record.
  ProcessSet find_unrecorded_clients(const ClientEvidence& evidence) const;
  size_t mark_clients_stale(ClientState state);
  // Makes the process with the most stale records untrusted, if that frees more than one.
  void merge_stale_records();

  const NodeContext context_;
  const size_t capacity_;
  RegionReader read_region_ = nullptr;
  std::vector<const ClientRegistry*> other_pairs_;
  Status file_status_;  // The result of reading the file, until evidence is applied.
  bool is_file_current_ = false;
  bool is_file_confirmed_ = false;
  std::optional<MappedVersions> versions_;  // Empty if they could not be mapped.
  std::optional<Status> evidence_status_;
  RegistryRevision revision_;
  ProcessSet untrusted_processes_;
  std::map<std::pair<ProcessIdentity, uint64_t /*disk_id*/>, Record> records_;
  AttachmentRecords attachments_;
  std::set<AttachmentKey> reserving_attachments_;
  std::set<AttachmentKey> migration_sources_;         // Those of them that had a successor.
  std::vector<AttachmentKey> undecided_attachments_;  // They resume only after a drain.
};

}  // namespace fencevol::nbd
