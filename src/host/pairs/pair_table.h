// The pairs that a host knows, and its NBD server for them.
//
// The host joins a pair when it first uses it, and leaves it when it is idle. It stays in its home
// pair, through which it learns of new pairs. A new process also joins each pair that has known
// its name, because an earlier process may have left an epoch or reserved disks there.
#pragma once

#include "cluster/multiplexing/multiplexer.h"
#include "cluster/name_lookup_client.h"
#include "host/nbd/server.h"
#include "host/pairs/name_filter_writer.h"
#include "host/pairs/pair_client.h"
#include "host/pairs/restored_names.h"
#include "runtime/pair_context.h"

namespace fencevol {

class PairTable final : private PairClient::Delegate {
 public:
  // `on_epoch_end` is that of PairClient::Delegate.
  PairTable(const NodeContext& context, Callback<PairIndex> on_epoch_end);

  Status start_serving(MarkerReader read_markers, RegionReader read_region,
                       EmulatorScanner scan_emulators);
  // Closes the NBD connections, and leaves each pair as soon as nothing uses it.
  Task<Status> shut_down();
  // As Node::prolong_shutdown().
  void prolong_shutdown() { is_stop_prolonged_ = true; }
  // Call it before the users of any DiskManager are destroyed.
  void close_volumes();

  const NodeContext& get_context() const { return context_; }
  bool is_stopping() const { return is_stopping_; }
  nbd::Server& get_server() const { return *server_; }
  // Indexed by PairIndex. No pair is ever removed.
  const std::vector<std::unique_ptr<PairClient>>& list_pairs() const { return pairs_; }
  PairClient& get_pair(PairIndex index) const { return *pairs_.at(to_integer(index)); }
  NameFilterWriter& get_filter_writer(PairIndex index) {
    return filter_writers_.at(to_integer(index));
  }
  NameLookupClient& get_name_lookup() { return name_lookup_; }
  // Adds the pairs that the monitors have reported. Every pair that served before the returned time
  // is known afterwards.
  std::optional<TimePoint> add_reported_pairs();
  // Makes the monitors report at once.
  void request_pair_count();

  // These two cover all pairs unless `pair` is given.
  HostReadiness get_readiness(std::optional<PairIndex> pair = {}) const;
  HostStatistics get_statistics(std::optional<PairIndex> pair = {}) const;

 private:
  HostMemberOptions get_member_options() override;
  Task<Result<bool>> claim_names(PairIndex pair, NameClaim claim,
                                 Cancellation cancellation) override;
  void on_epoch_start() override { add_reported_pairs(); }
  bool on_fence() override;
  void on_epoch_end(PairIndex pair) override { on_epoch_end_(pair); }

  const NodeContext& add_pair_context();
  Status add_pairs(uint32_t pair_count);
  void add_pair_client(nbd::PairServer& server);
  PairClient& get_home_pair() const;
  // Returns null unless the host has an epoch in some pair.
  const View* find_current_view() const;
  NameLookupClient::Scope get_lookup_scope() const;
  Task<> join_former_pairs();
  void run_maintenance();

  const NodeContext context_;
  Callback<PairIndex> on_epoch_end_;
  EventLoop& heartbeat_loop_;
  MultiplexerTable multiplexers_;
  const TimePoint start_time_ = context_.loop.get_time();
  std::vector<std::unique_ptr<PairContext>> pair_contexts_;
  std::vector<std::unique_ptr<PairClient>> pairs_;
  NameLookupClient name_lookup_;
  std::unique_ptr<nbd::Server> server_;  // Its handles are destroyed before their DiskManager.
  std::deque<NameFilterWriter> filter_writers_;  // Indexed by PairIndex.
  const std::unique_ptr<Timer> maintenance_timer_;
  bool is_stopping_ = false;
  bool is_stop_prolonged_ = false;
  TaskScope tasks_;
};

}  // namespace fencevol
