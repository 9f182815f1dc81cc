#include "target/replication/repair/scrubber.h"

#include "base/counters.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// The pause after each extent of a background pass: at most 100 reads or 9 MiB per second.
constexpr Duration pause_per_extent = 10ms;
constexpr Duration pause_per_block = 400us;
constexpr size_t immediate_concurrency = 16;
// While the log is in use, the workers of an immediate pass together read a tenth of the time.
constexpr int busy_pause_factor = 10 * immediate_concurrency - 1;
constexpr Duration max_busy_pause = 500ms;
constexpr Duration idle_time = 1s;
constexpr int max_repair_attempt_count = 8;

}  // namespace

Scrubber::Scrubber(ReplicaCore& core, BlockRepairer& repairer)
    : core_(core), repairer_(repairer), log_activity_(idle_time) {
  tasks_.spawn(run_background_passes());
  tasks_.spawn(repair_reported_blocks());
  core_.store.set_damage_handler([this](BlockIndex block) {
    reported_blocks_[block / blocks_per_extent].set(block % blocks_per_extent);
    has_reported_blocks_.notify_all();
  });
}

Task<> Scrubber::repair_reported_blocks() {
  while (true) {
    if (reported_blocks_.empty()) {
      co_await has_reported_blocks_.wait();
    }
    co_await sleep_for(core_.context.loop, core_.is_self_in_sync() ? 1us : idle_time);
    if (core_.is_self_in_sync()) {
      increment_counter<"replication.reported_damage_read">();
      const auto node = reported_blocks_.extract(reported_blocks_.begin());
      co_await await_callback([&](auto done) {
        repairer_.read_blocks({node.key(), node.mapped()}, [done](const auto&) { done(); });
      });
    }
  }
}

// A pass sees only the blocks that this replica knows to be committed, and a backup hears of a
// commit after the client. A primary that is silent for the timeout sends no such notice anymore.
Task<ScrubReport> Scrubber::scrub_now() {
  const TimePoint start_time = core_.get_time();
  const Lsn end_lsn = core_.store.get_appended_state().position.lsn;
  while (core_.is_self_in_sync() && core_.store.get_committed_state().position.lsn < end_lsn &&
         !core_.timeouts.has_elapsed(start_time)) {
    co_await sleep_for(core_.context.loop, core_.timeouts.get_tick_interval());
  }
  co_return co_await run_pass(Pace::immediate);
}

Task<> Scrubber::run_background_passes() {
  while (true) {
    co_await sleep_for(core_.context.loop, core_.context.node.settings.target.scrub_interval);
    if ((co_await run_pass(Pace::background)).is_complete) {
      increment_counter<"replication.background_scrub_completed">();
    }
  }
}

Task<ScrubReport> Scrubber::run_pass(Pace pace) {
  ScrubReport report{.shard = core_.shard};
  // The shards of a group start their passes together, so they share this work.
  co_await await_callback([&](auto done) { core_.store.rewrite_structures(std::move(done)); });
  for (std::optional<ExtentIndex> start = 0; start;) {
    if (!core_.is_self_in_sync()) {
      report.is_complete = core_.view && !core_.get_entry().is_replica(core_.get_self());
      co_return report;
    }
    const ChangedExtents part = core_.store.scan_changed_extents(0, *start);
    const auto scrub = [&](uint64_t index) {
      return scrub_extent(part.extents[index], pace, report);
    };
    const size_t concurrency = pace == Pace::immediate ? immediate_concurrency : 1;
    if (!co_await for_each_index(part.extents.size(), concurrency, scrub)) {
      co_return report;
    }
    start = part.next;
    co_await sleep_for(core_.context.loop, 1us);
  }
  report.is_complete = true;
  co_return report;
}

// The disk may not keep the new copy either, so each repair is verified.
Task<BlockMask> Scrubber::repair_blocks(BlockSet blocks) {
  BlockMask lost;
  for (int attempt = 0; attempt < max_repair_attempt_count && !blocks.mask.is_empty(); ++attempt) {
    lost |= co_await await_callback<BlockMask>([&](auto done) {
      repairer_.read_blocks(blocks, [done](const RepairedRead& result) { done(result.missing); });
    });
    co_await await_callback([&](auto done) { core_.store.wait_until_durable(std::move(done)); });
    blocks.mask = co_await find_corrupt_blocks(core_.store, {blocks.extent, blocks.mask - lost});
  }
  co_return lost | blocks.mask;
}

Task<Status> Scrubber::scrub_extent(ExtentIndex extent, Pace pace, ScrubReport& report) {
  if (!core_.is_self_in_sync()) {
    co_return make_error(ErrorCode::unavailable, "shard {} is not in sync", core_.shard);
  }
  const BlockMask mapped = core_.store.get_mapped_blocks(extent);
  if (mapped.is_empty()) {
    co_return {};
  }
  const TimePoint start_time = core_.get_time();
  const BlockMask corrupt = co_await find_corrupt_blocks(core_.store, {extent, mapped});
  const Duration read_time = core_.get_time() - start_time;
  if (core_.store.get_write_stall() > Duration::zero()) {
    log_activity_.record_activity(core_.get_time());
  }
  report.verified_block_count += mapped.count_blocks();
  if (!corrupt.is_empty()) {
    increment_counter<"replication.scrub_found_corruption">();
    const BlockMask unrepaired = co_await repair_blocks({extent, corrupt});
    report.repaired_block_count += (corrupt - unrepaired).count_blocks();
    report.unrepaired_block_count += unrepaired.count_blocks();
  }
  if (pace == Pace::background) {
    co_await sleep_for(core_.context.loop,
                       pause_per_extent + pause_per_block * mapped.count_blocks());
  } else if (!log_activity_.is_idle(core_.get_time())) {
    increment_counter<"replication.scrub_paused_for_writes">();
    co_await sleep_after_io(core_.context.loop, read_time, busy_pause_factor, max_busy_pause);
  }
  co_return {};
}

}  // namespace fencevol
