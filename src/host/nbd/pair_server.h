// The part of a host's NBD server that belongs to one pair. It outlives the host's epochs in that
// pair, and exists whether or not the host has joined the pair.
#pragma once

#include <memory>
#include <optional>

#include "host/nbd/attachment_table.h"
#include "host/nbd/change_notifier.h"
#include "host/nbd/memory_account.h"
#include "host/nbd/pending_reconnects.h"
#include "host/nbd/stale_attachment_reporter.h"

namespace fencevol::nbd {

class PairServer;

// While one exists, the host joins the pair or stays in it.
using PairReference = std::shared_ptr<PairServer>;
// Sorted by name.
using DiskList = std::shared_ptr<const DiskScan>;

class PairObserver {
 public:
  // Handshakes that have waited for `pair` may continue or fail now.
  virtual void on_pair_change(PairServer& pair) = 0;
  // Calls AttachmentTable::suspend_after_fence().
  virtual void on_pair_fence(PairServer& pair) = 0;
  // Destroys every DiskHandle of `pair`.
  virtual void on_pair_epoch_end(PairServer& pair) = 0;
  virtual void on_pair_fence_end(PairServer& pair) = 0;
  // PairServer::is_idle() may have become true.
  virtual void on_pair_idle() = 0;

 protected:
  ~PairObserver() = default;
};

class PairServer {
 public:
  // `context` is that of the pair. Reads the pair's client registry.
  static Result<std::unique_ptr<PairServer>> open_pair(const NodeContext& context, PairIndex index,
                                                       PairObserver& observer,
                                                       RegionReader read_region);

  PairReference acquire_reference();
  // acquire_reference() calls `on_use`.
  void set_use_handler(Callback<> on_use) { on_use_ = std::move(on_use); }
  // Whether a reference exists or a disk is open.
  bool is_in_use() const;

  void on_epoch_start(DiskManager& disks);
  // For a fence that has not revoked the clients, directly before Volume::close().
  void suspend_attachments() { observer_.on_pair_fence(*this); }
  // Call it after Volume::close(), or while !is_in_use(). Destroys every DiskHandle; their clients
  // become stale (I6), unless they are suspended.
  void on_epoch_end();
  // As HostMemberObserver::on_fence_end().
  void on_fence_end() { observer_.on_pair_fence_end(*this); }
  // While `refusal` is set, requests fail with it instead of waiting for an epoch.
  void set_refusal(std::optional<Error> refusal);
  // While the metadata shard is unreachable, no search starts, and so no open that follows one.
  void set_reachable(bool is_reachable);
  bool is_reachable() const { return is_reachable_; }
  // After `force`, until its names are checked, the pair may have a disk that has since moved away.
  void set_has_unchecked_names(bool value) { has_unchecked_names_ = value; }
  bool has_unchecked_names() const { return has_unchecked_names_; }

  // These wait for an epoch, start again in the next one, and may be cancelled at any time.
  // Cancelled calls occupy a bounded amount of memory while the pair is unavailable.
  Task<Status> wait_for_epoch();
  Task<Result<NameEntry>> read_name_entry(std::string name, bool is_passive);
  Task<Status> check_names_are_free(std::vector<std::string> names, bool may_wait);
  Task<Status> rename_restored_disk(std::string name, std::string new_name);
  // Returns the result of a scan that starts after the call. Concurrent calls share it.
  Task<Result<DiskList>> list_disks();

  // These three are the pair's part of the functions of Server.
  void shut_down(const std::set<ProcessIdentity>& lock_holders);
  bool has_unsuspended_client() const {
    return pending_reconnects_->has_unsuspended_client() || attachments_.has_unsuspended_client();
  }
  void abandon_shutdown() {
    pending_reconnects_->abandon_shutdown();
    attachments_.abandon_shutdown();
  }
  // The host keeps no disk open, except for connections.
  bool is_idle() const { return pending_reconnects_->is_idle() && attachments_.is_idle(); }
  void save_files();

  // False until the epoch has read its client summary.
  bool is_serving() const { return disks_ != nullptr; }
  // While it returns true, another host's open can still make a suspended client stale (I6).
  bool is_reopening_disks() const {
    return is_serving()
               ? !pending_reconnects_->has_tried_all_disks() || !attachments_.has_tried_all_disks()
               : registry_->has_suspended_clients();
  }
  size_t count_stale_clients();

  PairIndex get_index() const { return index_; }
  // Null unless is_serving().
  DiskManager* get_disks() const { return disks_; }
  const std::optional<Error>& get_refusal() const { return refusal_; }
  ClientRegistry& get_registry() const { return *registry_; }
  RegistryCommitter& get_committer() { return committer_; }
  PendingReconnects& get_pending_reconnects() const { return *pending_reconnects_; }
  MemoryAccount& get_memory() { return memory_; }
  AttachmentTable& get_attachments() { return attachments_; }
  const StaleAttachmentReporter& get_stale_reporter() const { return stale_reporter_; }
  TrafficTable& get_traffic() { return traffic_; }

 private:
  // One call of the DiskManager, which continues if its callers are cancelled.
  template <class Value>
  struct Query {
    std::optional<uint64_t> epoch_count;  // `ended_epoch_count_` at its start.
    std::optional<Result<Value>> result;
  };

  PairServer(const NodeContext& context, PairIndex index, PairObserver& observer,
             std::unique_ptr<ClientRegistry> registry);

  Task<> load_evidence(DiskManager& disks);
  void start_serving(DiskManager& disks);
  template <class Value>
  Task<Result<Value>> run_lookup(Callback<DiskManager&, Callback<Result<Value>>> start);
  void start_scan();
  // Every wait for the pair uses it. Fails if the host is stopping and the pair is unavailable.
  Task<Status> wait_for_change();
  // Succeeds when `query` has a result, or its epoch has ended.
  template <class Value>
  Task<Status> wait_for_query(const Query<Value>& query);
  void record_stale_clients(size_t count, std::string_view cause);

  const NodeContext context_;
  const PairIndex index_;
  PairObserver& observer_;
  const std::shared_ptr<void> reference_owner_ = std::make_shared<bool>();
  Callback<> on_use_;
  const std::unique_ptr<ClientRegistry> registry_;
  RegistryCommitter committer_;
  DiskManager* disks_ = nullptr;
  uint64_t ended_epoch_count_ = 0;
  std::optional<Error> refusal_;
  bool is_stopping_ = false;
  bool is_reachable_ = true;
  bool has_unchecked_names_ = false;
  MemoryAccount memory_;
  TrafficTable traffic_;
  const std::unique_ptr<PendingReconnects> pending_reconnects_;
  AttachmentTable attachments_{context_.loop, *registry_, committer_,
                               [this] { observer_.on_pair_idle(); }};
  StaleAttachmentReporter stale_reporter_{context_, registry_->get_attachments()};
  size_t running_lookup_count_ = 0;
  bool is_scanning_ = false;
  std::shared_ptr<Query<DiskList>> next_scan_ = std::make_shared<Query<DiskList>>();
  ChangeNotifier changes_;  // Of `disks_`, `refusal_`, the flags and the queries.
  TaskScope epoch_tasks_;
};

}  // namespace fencevol::nbd
