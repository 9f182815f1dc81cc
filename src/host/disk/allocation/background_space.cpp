#include "host/disk/allocation/background_space.h"

#include <numeric>

#include "base/counters.h"
#include "host/disk/layers/layer_lookup.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// A primary serves no other request while it counts the blocks of a group.
constexpr size_t count_concurrency = 4;
// A measurement is valid for this many times its duration, which bounds its share of the time.
constexpr int measurement_lifetime_factor = 20;
constexpr uint64_t scarce_space_size = 256 * mebibyte;

Task<Status> add_group_blocks(MetadataStore& store, GroupIndex group, uint64_t& block_count) {
  const VolumeGeometry geometry = store.get_geometry();
  const Result<Bytes> reply = co_await await_callback<Result<Bytes>>([&](auto done) {
    store.get_volume().execute_direct(geometry.get_address(geometry.get_extent(group, 0)), {0, 1},
                                      CountMappedBlocks{}, std::move(done));
  });
  co_return reply.map([&](const Bytes& bytes) {
    const auto counts = decode<std::vector<uint16_t>>(bytes).value();
    block_count = std::accumulate(counts.begin(), counts.end(), block_count);
  });
}

}  // namespace

Task<Result<uint64_t>> measure_background_space(MetadataStore& store) {
  increment_counter<"disk.background_space_measured">();
  const Result<std::vector<BlockIndex>> bitmap_blocks = co_await list_stored_metadata_blocks(
      store.get_volume(), get_bitmap_block(0), store.get_geometry().get_group_count());
  if (!bitmap_blocks) {
    co_return forward_error(bitmap_blocks);
  }
  uint64_t block_count = 0;
  const Status status =
      co_await for_each_index(bitmap_blocks->size(), count_concurrency, [&](uint64_t index) {
        return add_group_blocks(store, (*bitmap_blocks)[index] - get_bitmap_block(0), block_count);
      });
  const uint64_t capacity =
      std::min(store.get_volume().get_data_capacity(), UINT64_MAX / block_size);
  co_return status.map(
      [&] { return compute_background_space(capacity * block_size, block_count * block_size); });
}

Task<Status> MergeSpace::update_measurement(TimePoint start_time) {
  const EventLoop& loop = store_.get_context().loop;
  const TimePoint time = loop.get_time();
  if (time < expiry_time_ &&
      (measured_bytes_ >= scarce_space_size || measurement_time_ >= start_time)) {
    co_return {};
  }
  const Result<uint64_t> size = co_await measure_background_space(store_);
  co_return size.map([&](uint64_t bytes) {
    measured_bytes_ = bytes;
    measurement_time_ = time;
    expiry_time_ = time + measurement_lifetime_factor * (loop.get_time() - time);
  });
}

Task<Result<MergeSpace::Grant>> MergeSpace::acquire_extents(size_t extent_count,
                                                            TimePoint start_time) {
  while (true) {
    if (const Status status =
            co_await measurement_limiter_.run_task(update_measurement(start_time));
        !status) {
      co_return forward_error(status);
    }
    // Without background space no copy adds a block, so their number needs no limit.
    const uint64_t limit =
        measured_bytes_ == 0
            ? UINT64_MAX
            : std::max<uint64_t>(1, measured_bytes_ / background_space_divisor / extent_size);
    if (granted_count_ < limit) {
      const Grant grant{std::min(extent_count, limit - granted_count_), measured_bytes_};
      granted_count_ += grant.extent_count;
      co_return grant;
    }
    increment_counter<"snapshot.merge_waited_for_space">();
    co_await extents_released_.wait();
  }
}

void MergeSpace::release_extents(const Grant& grant) {
  granted_count_ -= grant.extent_count;
  extents_released_.notify_all();
}

}  // namespace fencevol
