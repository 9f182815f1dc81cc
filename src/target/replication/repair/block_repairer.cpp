#include "target/replication/repair/block_repairer.h"

#include "base/config_loader.h"
#include "base/counters.h"
#include "target/replication/log_history.h"
#include "target/replication/peer_channel.h"

namespace fencevol {
namespace {

// Each fetch opens a connection.
constexpr size_t max_active_repair_count = 8;
// A read can fail, or return wrong bytes, only once.
constexpr int max_attempt_count = 4;
// Callers repeat the read of an unavailable block.
constexpr Duration unavailable_event_interval = 10s;
// In target_timeouts. A replaced target's machine is usually off, so each fetch would time out.
constexpr int replaced_target_backoff_factor = 5;

bool is_well_formed(const FetchedBlocks& copies, const BlockMask& requested) {
  return requested.contains(copies.mapped) &&
         copies.data.size() == size_t{copies.mapped.count_blocks()} * block_size;
}

}  // namespace

Status RepairedRead::get_status(ShardId shard, ExtentIndex extent) const {
  if (const BlockMask unavailable = get_unavailable_blocks(); !unavailable.is_empty()) {
    return make_error(ErrorCode::unavailable,
                      "{} blocks in extent {} of shard {} have no readable copy now: a target has "
                      "read errors or is not in sync",
                      unavailable.count_blocks(), extent, shard);
  }
  if (!missing.is_empty()) {
    return make_error(ErrorCode::corruption,
                      "{} blocks in extent {} of shard {} have no readable copy",
                      missing.count_blocks(), extent, shard);
  }
  return {};
}

Task<BlockMask> find_corrupt_blocks(ShardStore& store, BlockSet blocks) {
  co_return co_await await_callback<BlockMask>([&](auto done) {
    store.drop_cached_blocks(blocks);
    store.read(blocks, [done](const StoreReadResult& result) { done(result.corrupt); });
  });
}

void BlockRepairer::add_damage_observer(std::weak_ptr<void> lifetime,
                                        Callback<const BlockSet&> observer) {
  std::erase_if(damage_observers_, [](const auto& entry) { return entry.first.expired(); });
  damage_observers_.emplace_back(std::move(lifetime), std::move(observer));
}

void BlockRepairer::report_damage(const BlockSet& blocks) {
  for (auto& [lifetime, observer] : damage_observers_) {
    if (!lifetime.expired()) {
      observer(blocks);
    }
  }
}

Task<> BlockRepairer::read_missing_blocks(std::shared_ptr<Recovered> recovered) {
  co_await await_callback([&](auto done) {
    core_.store.read(recovered->missing, [recovered, done](const StoreReadResult& result) {
      ByteView data = result.blocks.data;
      result.blocks.mapped.for_each_block([&](uint32_t offset) {
        recovered->blocks[offset].assign(data.begin(), data.begin() + block_size);
        data = data.subspan(block_size);
      });
      recovered->missing.mask = result.corrupt;
      recovered->unreadable = result.unreadable | result.unstable;
      recovered->unproven = {};
      recovered->unconfirmed = result.corrupt - result.lost;
      done();
    });
  });
}

// The result is assembled in memory, because a failing disk may not read the repaired copy either.
Task<> BlockRepairer::repair_and_read(BlockSet blocks, Callback<const RepairedRead&> done) {
  const auto recovered = std::make_shared<Recovered>(Recovered{blocks});
  const BlockMask& missing = recovered->missing.mask;
  const VersionProof proof(core_.store, core_.change_watcher, blocks.extent);
  const bool was_in_sync = core_.is_self_in_sync();
  for (int attempt_count = 0; attempt_count < max_attempt_count && !missing.is_empty();) {
    if (!was_in_sync || !proof.is_valid() || !core_.is_self_in_sync()) {
      recovered->unreadable = missing;
      break;
    }
    while (active_repair_count_ == max_active_repair_count) {
      co_await repair_finished_.wait();
    }
    ++active_repair_count_;
    co_await read_missing_blocks(recovered);
    bool is_answered = true;
    const ViewPointer view = core_.view;
    for (const TargetId peer : view->get_shard(core_.shard).replicas) {
      if (peer != core_.get_self() && !missing.is_empty()) {
        is_answered &= co_await fetch_from_peer(peer, proof, *recovered);
      }
    }
    attempt_count += is_answered ? 1 : 0;
    if (attempt_count == max_attempt_count) {
      co_await fetch_from_replaced_targets(proof, *recovered);
    }
    --active_repair_count_;
    repair_finished_.notify_all();
    if (!missing.is_empty() && attempt_count < max_attempt_count) {
      co_await sleep_for(core_.context.loop, core_.timeouts.get_tick_interval());
    }
  }
  RepairedRead result{.missing = missing,
                      .unreadable = recovered->unreadable & missing,
                      .unproven = recovered->unproven & missing,
                      .unconfirmed = recovered->unconfirmed & missing};
  if (!missing.is_empty()) {
    report_failure(blocks.extent, result);
  }
  Bytes data;
  for (const auto& [offset, contents] : recovered->blocks) {
    result.blocks.mapped.set(offset);
    data.insert(data.end(), contents.begin(), contents.end());
  }
  result.blocks.data = data;
  done(result);
}

Task<std::vector<BlockSet>> BlockRepairer::list_unreadable_blocks() {
  std::vector<BlockSet> unreadable_blocks;
  const std::map<ExtentIndex, BlockMask> suspects = failed_blocks_;
  for (const auto& suspect : suspects) {
    const BlockSet blocks{suspect.first, suspect.second};
    const BlockMask missing = co_await await_callback<BlockMask>([&](auto done) {
      read_blocks(blocks, [done](const RepairedRead& result) { done(result.missing); });
    });
    if (!missing.is_empty()) {
      unreadable_blocks.push_back({blocks.extent, missing});
      continue;
    }
    failed_blocks_[blocks.extent] -= blocks.mask;
    if (failed_blocks_[blocks.extent].is_empty()) {
      failed_blocks_.erase(blocks.extent);
    }
  }
  co_return unreadable_blocks;
}

void BlockRepairer::report_failure(ExtentIndex extent, const RepairedRead& result) {
  increment_counter<"replication.repair_failed">();
  failed_blocks_[extent] |= result.missing;
  core_.statistics.unrepaired_block_count += result.missing.count_blocks();
  const bool is_unavailable = !result.get_unavailable_blocks().is_empty();
  if (is_unavailable) {
    if (core_.get_time() < next_unavailable_event_time_) {
      return;
    }
    next_unavailable_event_time_ = core_.get_time() + unavailable_event_interval;
  }
  core_.record_event(
      "corruption", core_.get_self(),
      fmt::format("{} blocks of extent {} have no readable copy{}", result.missing.count_blocks(),
                  extent, is_unavailable ? " now" : ""));
}

Task<Result<FetchedBlocks>> BlockRepairer::fetch_blocks(Endpoint endpoint, BlockSet blocks) {
  const ShardState& state = core_.store.get_committed_state();
  return call_peer<FetchedBlocks>(core_.context.loop, std::move(endpoint),
                                  FetchBlocks{blocks, state.position, state.epoch_starts},
                                  core_.timeouts.get_peer_timeout());
}

// I3: until a spare is in sync, its predecessors have the only other copies. The view has no
// address of theirs. They are outside its history, so only a keyed checksum proves a version.
Task<> BlockRepairer::fetch_from_replaced_targets(const VersionProof& proof, Recovered& recovered) {
  const ViewPointer view = core_.view;
  const ShardEntry& entry = view->get_shard(core_.shard);
  const BlockMask& missing = recovered.missing.mask;
  for (const TargetId peer : entry.replicas) {
    for (const std::string& name : view->get_target(peer).replaced_names) {
      const Result<NodeReference> node = find_node(core_.context.cluster, name);
      if (entry.is_in_sync(peer) || !node || core_.get_time() < next_fetch_times_[name] ||
          ((recovered.unconfirmed | recovered.unreadable) & missing).is_empty()) {
        continue;
      }
      const Endpoint endpoint{node->config->address, get_replication_channel(core_.shard)};
      Result<FetchedBlocks> copies = co_await fetch_blocks(endpoint, recovered.missing);
      if (copies && is_well_formed(*copies, missing) && proof.is_valid()) {
        copies->changed = BlockMask::make_full();
        take_copies(name, *copies, {}, recovered);
      } else if (!copies && copies.error().code == ErrorCode::timeout) {
        next_fetch_times_[name] =
            core_.get_time() + replaced_target_backoff_factor * core_.timeouts.get_timeout();
      }
    }
  }
}

Task<bool> BlockRepairer::fetch_from_peer(TargetId peer, const VersionProof& proof,
                                          Recovered& recovered) {
  const BlockMask& missing = recovered.missing.mask;
  const Result<FetchedBlocks> copies =
      co_await fetch_blocks(get_peer_endpoint(*core_.view, core_.shard, peer), recovered.missing);
  if (copies) {
    co_await wait_for_commit(copies->position);
  }
  const bool is_peer_in_sync = core_.get_entry().is_in_sync(peer);
  if (!copies || !is_well_formed(*copies, missing) || !proof.is_valid()) {
    recovered.unreadable = missing;
    co_return !is_peer_in_sync;
  }
  const ProvenBlocks proven = proof.find_proven_blocks(*copies);
  take_copies(core_.get_target_name(peer), *copies, proven, recovered);
  recovered.unreadable |= copies->unreadable & (proven.valid | copies->pending);
  recovered.unproven |= copies->pending - proven.valid;
  recovered.unconfirmed -= proven.valid;
  co_return !is_peer_in_sync || proven.valid.contains(missing);
}

// A backup learns of a commit after its primary.
Task<> BlockRepairer::wait_for_commit(LogPosition position) {
  const TimePoint deadline = core_.get_time() + core_.timeouts.get_timeout();
  while (contains_position(core_.store.get_appended_state(), position) &&
         core_.store.get_committed_state().position.lsn < position.lsn &&
         core_.get_time() < deadline) {
    co_await sleep_for(core_.context.loop, core_.timeouts.get_tick_interval() / 10);
  }
}

void BlockRepairer::take_copies(const std::string& peer_name, const FetchedBlocks& copies,
                                const ProvenBlocks& proven, Recovered& recovered) {
  BlockSet& missing = recovered.missing;
  uint32_t repaired_count = 0;
  ByteView remaining = copies.data;
  copies.mapped.for_each_block([&](uint32_t offset) {
    const ByteView data = remaining.first(block_size);
    remaining = remaining.subspan(block_size);
    // The positions cannot prove every equal copy, and a resync would overwrite one that is
    // refused.
    const BlockIndex block = missing.get_block(offset);
    const bool is_current = proven.current.test(offset) ||
                            core_.store.has_keyed_checksum_of(block, data) ||
                            (!copies.changed.test(offset) &&
                             core_.store.has_crc_from_before(block, data, copies.common_lsn));
    if (is_current ? core_.store.repair_block(block, data) : proven.valid.test(offset)) {
      recovered.blocks[offset].assign(data.begin(), data.end());
      missing.mask.reset(offset);
      repaired_count += is_current ? 1 : 0;
    }
  });
  if (repaired_count != 0) {
    increment_counter<"replication.block_repaired">();
    core_.statistics.repaired_block_count += repaired_count;
    core_.record_event(
        "repair", core_.get_self(),
        fmt::format("{} blocks of extent {} from {}", repaired_count, missing.extent, peer_name));
  }
}

}  // namespace fencevol
