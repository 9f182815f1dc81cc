#include "host/disk/redundancy.h"

namespace fencevol {
namespace {

constexpr Duration min_poll_interval = 100us;
constexpr Duration max_poll_interval = 10ms;
// The answers to a heartbeat confirm nothing while a new view is on its way.
constexpr Duration heartbeat_retry_interval = 20ms;

}  // namespace

Status check_targets_in_sync(const View& view, PairIndex pair) {
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    if (!view.is_fully_in_sync(TargetId{index}) || view.targets[index].is_store_lost()) {
      return make_error(ErrorCode::unavailable, "{} of pair {} is not in sync; see `fencevol wait`",
                        view.targets[index].name, pair);
    }
  }
  return {};
}

// A primary commits without its peer only after the view that excludes the peer is committed, and
// a later view lists that peer again only once it has every record.
Task<Status> confirm_redundancy(const NodeContext& context, Volume& volume, Duration timeout) {
  const TimePoint start_time = context.loop.get_time();
  for (TimePoint heartbeat_time = start_time;;) {
    const View& view = volume.get_view();
    Status status = check_targets_in_sync(view, context.cluster.pair);
    if (!status || volume.get_lease().is_view_confirmed(view.version, start_time)) {
      co_return status;
    }
    const TimePoint now = context.loop.get_time();
    if (now - start_time >= timeout) {
      co_return make_error(ErrorCode::timeout,
                           "the monitors of pair {} have not confirmed view {} within {} ms",
                           context.cluster.pair, view.version, timeout / 1ms);
    }
    if (now >= heartbeat_time) {
      volume.get_lease().request_heartbeat();
      heartbeat_time = now + heartbeat_retry_interval;
    }
    co_await sleep_for(context.loop,
                       std::clamp((now - start_time) / 4, min_poll_interval, max_poll_interval));
  }
}

bool have_floors_reached(const View& view, const HostReport& report) {
  return std::ranges::equal(view.shards, report.shards,
                            [](const ShardEntry& entry, const HostShardReport& shard) {
                              return entry.committed_floor.reaches(shard.committed_position);
                            });
}

}  // namespace fencevol
