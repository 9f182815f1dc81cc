#include "host/nbd/pair_server.h"

#include "base/log.h"
#include "host/nbd/limits.h"

namespace fencevol::nbd {
namespace {

constexpr size_t max_running_lookup_count = 256;

}  // namespace

Result<std::unique_ptr<PairServer>> PairServer::open_pair(const NodeContext& context,
                                                          PairIndex index, PairObserver& observer,
                                                          RegionReader read_region) {
  auto registry = ClientRegistry::open_registry(context);
  if (!registry) {
    return forward_error(registry);
  }
  (*registry)->set_region_reader(read_region);
  std::unique_ptr<PairServer> pair(new PairServer(context, index, observer, std::move(*registry)));
  pair->record_stale_clients(pair->registry_->count_stale_records(),
                             "left by an earlier host process");
  return pair;
}

PairServer::PairServer(const NodeContext& context, PairIndex index, PairObserver& observer,
                       std::unique_ptr<ClientRegistry> registry)
    : context_(context),
      index_(index),
      observer_(observer),
      registry_(std::move(registry)),
      committer_(context.loop, *registry_),
      pending_reconnects_(std::make_unique<PendingReconnects>(
          context, *registry_, committer_, traffic_, [this] { observer_.on_pair_idle(); })),
      changes_(context.loop) {}

PairReference PairServer::acquire_reference() {
  PairReference reference(reference_owner_, this);
  if (on_use_) {
    on_use_();
  }
  return reference;
}

bool PairServer::is_in_use() const {
  return reference_owner_.use_count() > 1 || !traffic_.disks.empty() || !is_idle();
}

void PairServer::on_epoch_start(DiskManager& disks) {
  epoch_tasks_.spawn(load_evidence(disks));
}

Task<> PairServer::load_evidence(DiskManager& disks) {
  while (true) {
    const Result<ClientEvidence> evidence = co_await await_callback<Result<ClientEvidence>>(
        [&](auto done) { disks.load_client_evidence(std::move(done)); });
    if (evidence || evidence.error().code != ErrorCode::unavailable) {
      registry_->apply_evidence(evidence);
      if (evidence) {
        committer_.on_epoch_start(disks);
      }
      start_serving(disks);
      co_return;
    }
    log_warning("NBD clients wait for this host's client summary: {}", evidence.error().message);
    co_await sleep_for(context_.loop, metadata_retry_interval);
  }
}

void PairServer::start_serving(DiskManager& disks) {
  disks_ = &disks;
  pending_reconnects_->on_epoch_start(disks);
  attachments_.on_epoch_start(disks);
  changes_.notify_waiters();
  observer_.on_pair_change(*this);
}

void PairServer::on_epoch_end() {
  epoch_tasks_.cancel_all();
  disks_ = nullptr;
  ++ended_epoch_count_;
  running_lookup_count_ = 0;
  is_scanning_ = false;
  changes_.notify_waiters();
  committer_.on_epoch_end();
  record_stale_clients(registry_->mark_open_clients_stale(), "caused by fencing");
  pending_reconnects_->on_epoch_end();
  attachments_.on_epoch_end();
  observer_.on_pair_epoch_end(*this);
}

void PairServer::set_refusal(std::optional<Error> refusal) {
  refusal_ = std::move(refusal);
  if (refusal_) {
    attachments_.revoke_suspended_attachments();
  }
  changes_.notify_waiters();
  observer_.on_pair_change(*this);
}

void PairServer::set_reachable(bool is_reachable) {
  if (std::exchange(is_reachable_, is_reachable) != is_reachable) {
    changes_.notify_waiters();
  }
}

// A stopping host joins no more, and its stop waits for the callers.
Task<Status> PairServer::wait_for_change() {
  if (is_stopping_ && !(is_serving() && is_reachable_)) {
    co_return make_error(ErrorCode::unavailable, "the host is stopping");
  }
  co_await changes_.wait_for_change();
  co_return {};
}

Task<Status> PairServer::wait_for_epoch() {
  while (!is_serving() && !refusal_) {
    if (Status status = co_await wait_for_change(); !status) {
      co_return status;
    }
  }
  co_return is_serving() ? Status() : tl::unexpected(*refusal_);
}

template <class Value>
Task<Status> PairServer::wait_for_query(const Query<Value>& query) {
  Status status;
  while (status && !query.result && query.epoch_count == ended_epoch_count_) {
    status = co_await wait_for_change();
  }
  co_return status;
}

template <class Value>
Task<Result<Value>> PairServer::run_lookup(Callback<DiskManager&, Callback<Result<Value>>> start) {
  const auto lookup = std::make_shared<Query<Value>>();
  while (!lookup->result) {
    if (const Status status = co_await wait_for_epoch(); !status) {
      co_return forward_error(status);
    }
    if (!is_reachable_ || running_lookup_count_ == max_running_lookup_count) {
      if (const Status status = co_await wait_for_change(); !status) {
        co_return forward_error(status);
      }
      continue;
    }
    ++running_lookup_count_;
    lookup->epoch_count = ended_epoch_count_;
    start(*disks_, [this, lookup, epoch_count = ended_epoch_count_](Result<Value> result) {
      // The volume of an idle pair is closed only some time after on_epoch_end().
      if (epoch_count == ended_epoch_count_) {
        --running_lookup_count_;
        lookup->result = std::move(result);
        changes_.notify_waiters();
      }
    });
    if (const Status status = co_await wait_for_query(*lookup); !status) {
      co_return forward_error(status);
    }
  }
  co_return std::move(*lookup->result);
}

Task<Result<NameEntry>> PairServer::read_name_entry(std::string name, bool is_passive) {
  return run_lookup<NameEntry>([name = std::move(name), is_passive](DiskManager& disks, auto done) {
    disks.read_name_entry(name, is_passive, std::move(done));
  });
}

Task<Status> PairServer::check_names_are_free(std::vector<std::string> names, bool may_wait) {
  return run_lookup<void>([names = std::move(names), may_wait](DiskManager& disks, auto done) {
    disks.check_names_are_free(names, may_wait, std::move(done));
  });
}

Task<Status> PairServer::rename_restored_disk(std::string name, std::string new_name) {
  return run_lookup<void>(
      [name = std::move(name), new_name = std::move(new_name)](DiskManager& disks, auto done) {
        disks.rename_restored_disk(name, new_name, std::move(done));
      });
}

Task<Result<DiskList>> PairServer::list_disks() {
  while (true) {
    const std::shared_ptr<Query<DiskList>> scan = next_scan_;
    while (!scan->epoch_count) {
      if (is_serving() && !is_scanning_) {
        start_scan();
      } else if (!is_serving() && refusal_) {
        co_return tl::unexpected(*refusal_);
      } else if (const Status status = co_await wait_for_change(); !status) {
        co_return forward_error(status);
      }
    }
    if (const Status status = co_await wait_for_query(*scan); !status) {
      co_return forward_error(status);
    }
    if (scan->result) {
      co_return *scan->result;
    }
  }
}

void PairServer::start_scan() {
  const auto scan = std::exchange(next_scan_, std::make_shared<Query<DiskList>>());
  scan->epoch_count = ended_epoch_count_;
  is_scanning_ = true;
  disks_->scan_disks([this, scan](Result<DiskScan> disks) {
    is_scanning_ = false;
    scan->result =
        disks.map([](DiskScan& list) { return std::make_shared<const DiskScan>(std::move(list)); });
    changes_.notify_waiters();
  });
}

void PairServer::shut_down(const std::set<ProcessIdentity>& lock_holders) {
  is_stopping_ = true;
  changes_.notify_waiters();
  attachments_.shut_down();
  pending_reconnects_->shut_down();
  pending_reconnects_->forbid_resume_if_under_lock(lock_holders);
}

void PairServer::save_files() {
  registry_->save_file();
}

size_t PairServer::count_stale_clients() {
  registry_->remove_exited_clients();
  return registry_->count_stale_records();
}

void PairServer::record_stale_clients(size_t count, std::string_view cause) {
  if (count > 0) {
    context_.events.record_event("stale_clients", context_.node.name,
                                 fmt::format("{} stale (process, disk) pairs {}", count, cause));
  }
}

}  // namespace fencevol::nbd
