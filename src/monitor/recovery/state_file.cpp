#include "monitor/recovery/state_file.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/counters.h"
#include "base/log.h"
#include "monitor/recovery/old_state_formats.h"

namespace fencevol {
namespace {

constexpr uint64_t slot_magic = 0x4e4f4d4c4f564e46;  // "FNVOLMON"
constexpr uint64_t slot_size = 2 * mebibyte;
// The floors have the last block of each slot.
constexpr uint64_t state_size = slot_size - file_alignment;
// Above every lease_timeout that a configuration can set.
constexpr Duration max_stored_lease_timeout = 24h;
static_assert(max_host_count * (2 * max_name_size + 48) < slot_size - 128 * kibibyte);

struct SlotHeader {
  uint64_t magic = 0;
  uint32_t checksum = 0;  // Of the rest of the header and the payload.
  uint32_t version = 0;
  uint32_t payload_size = 0;
};

constexpr size_t checksum_end = 12;
constexpr size_t header_size = 20;

// Each field is written with one aligned store, which the death of the process cannot tear.
struct Marker {
  volatile uint64_t cluster_id;
  volatile uint64_t durable_write_id;
  volatile uint64_t pending_write_id;
  volatile uint64_t floor_sequence;  // Of the last durable write of the floors.
};

Marker& get_marker(VolatileRegion& region) {
  return *reinterpret_cast<Marker*>(region.get_bytes().data());
}

// An even id belongs to a state of an unconfirmed cold start, whose disk may itself be an old copy.
uint64_t make_write_id(uint64_t random, const ConsensusState& state) {
  return state.is_view_unconfirmed() ? (random | 3) - 1 : random | 1;
}

size_t align_size(size_t size) {
  return divide_round_up(size, file_alignment) * file_alignment;
}

// Whether every index, enumerator and duration is in range, which the checksum does not show.
bool is_well_formed(const View& view) {
  const auto is_target = [&](TargetId target) { return to_integer(target) < view.targets.size(); };
  const auto is_valid_shard = [&](const ShardEntry& shard) {
    const auto is_replica = [&](TargetId target) {
      return std::ranges::count(shard.replicas, target) == 1;
    };
    return std::ranges::all_of(shard.replicas, is_target) && is_replica(shard.primary) &&
           !shard.in_sync.empty() && std::ranges::all_of(shard.in_sync, is_replica) &&
           std::ranges::all_of(shard.unconfirmed_exclusions, is_replica);
  };
  return view.max_lease_timeout >= 0s && view.max_lease_timeout <= max_stored_lease_timeout &&
         view.name_filter.addition_count <= view.name_filter.hashes.size() &&
         std::ranges::all_of(view.shards, is_valid_shard) &&
         std::ranges::all_of(
             view.hosts, [](const HostEntry& host) { return host.state <= HostState::stopped; });
}

uint32_t compute_checksum(ByteView slot, size_t payload_size) {
  return compute_crc32c(slot.first(header_size + payload_size).subspan(checksum_end));
}

std::optional<StoredState> decode_state(uint32_t version, ByteView payload) {
  return version == state_format_version ? decode<StoredState>(payload)
                                         : decode_old_state(version, payload);
}

std::optional<StoredFloors> decode_floors(uint32_t version, ByteView payload) {
  return version == state_format_version ? decode<StoredFloors>(payload)
                                         : decode_old_floors(payload);
}

}  // namespace

std::string StateFile::get_path() const {
  return context_.node.data_directory + "/monitor.state";
}

Status StateFile::open() {
  auto file = context_.loop.open_file(get_path());
  if (!file) {
    return forward_error(file);
  }
  file_ = std::move(*file);
  if (file_->get_size() < slot_count * slot_size) {
    return make_error(ErrorCode::corruption,
                      "{} has {} bytes; expected {}. Remove it, and the monitor recovers its state "
                      "from the others",
                      get_path(), file_->get_size(), slot_count * slot_size);
  }
  return context_.runtime
      .map_volatile_region(context_.node.runtime_directory + "/monitor.marker", sizeof(Marker))
      .map([this](auto region) { marker_ = std::move(region); });
}

Task<Status> StateFile::format(ConsensusState state) {
  const Status creation = context_.runtime.create_file(get_path(), slot_count * slot_size);
  if (!creation && creation.error().code != ErrorCode::already_exists) {
    co_return creation;
  }
  if (const Status status = open(); !status) {
    co_return creation ? status : creation;
  }
  // An interrupted format leaves a file of zeros, and so does a start before the format.
  if (!creation) {
    Result<AlignedBuffer> content = co_await read_bytes(0, slot_count * slot_size);
    if (!content || std::ranges::any_of(content->get_bytes(), std::identity())) {
      co_return creation;
    }
  }
  co_return co_await save(std::move(state));
}

Status StateFile::open_or_create() {
  Status status = open();
  if (status || status.error().code != ErrorCode::not_found) {
    return status;
  }
  return context_.runtime.create_file(get_path(), slot_count * slot_size).and_then([this] {
    return open();
  });
}

Result<std::string> StateFile::rename_foreign_file() {
  std::string path = fmt::format("{}.foreign.{:016x}", get_path(), context_.loop.get_random());
  return context_.runtime.rename_file(get_path(), path)
      .and_then([this] { return open_or_create(); })
      .map([&] { return path; });
}

// I3: a missing or empty file is a lost disk, never the state of a new cluster.
Task<Result<LoadedState>> StateFile::load() {
  Status status = open_or_create();
  if (!status) {
    co_return forward_error(status);
  }
  Contents contents;
  Result<LoadedState> loaded = co_await read_contents(contents);
  // Any other state is written by its recovery before it counts.
  if (loaded && loaded->state.condition == DiskCondition::current) {
    status = co_await rewrite_slots(contents);
  }
  co_return status.and_then([&loaded] { return std::move(loaded); });
}

Task<Result<LoadedState>> StateFile::reload() {
  Contents contents;
  Result<LoadedState> loaded = co_await read_contents(contents);
  if (loaded) {
    loaded->state.condition = std::max(loaded->state.condition, DiskCondition::unproven);
  }
  co_return loaded;
}

// The last write of the previous process may be readable without being durable, and after a failed
// write no sync changes that. A torn rewrite in place is harmless, because the bytes are the same.
Task<Status> StateFile::rewrite_slots(const Contents& contents) {
  Status status = co_await write_state_slots(*contents.state_slot);
  if (status && contents.floor_slot) {
    status = co_await write_slot(*contents.floor_slot, file_alignment);
  }
  co_return status;
}

Task<Result<LoadedState>> StateFile::read_contents(Contents& contents) {
  if (const Status status = co_await read_state(contents); !status) {
    co_return forward_error(status);
  }
  co_await read_floors(contents);
  if (contents.read_error) {
    increment_counter<"membership.monitor_disk_unreadable">();
    co_return LoadedState{
        .state = {.condition = DiskCondition::lost},
        .description = fmt::format("its disk is unreadable ({})", contents.read_error->message),
        .floors = contents.floors,
        .is_unreadable = true};
  }
  if (!contents.state) {
    increment_counter<"membership.monitor_disk_empty">();
    co_return LoadedState{{.condition = DiskCondition::lost}, loss_description_, contents.floors};
  }
  if (contents.state->cluster_id != context_.cluster.cluster_id ||
      contents.state->monitor_name != context_.node.name) {
    increment_counter<"membership.monitor_disk_foreign">();
    co_return rename_foreign_file().map([&](const std::string& path) {
      loss_description_ =
          fmt::format("its disk belongs to {} of cluster {:x}, whose state is kept as {}",
                      contents.state->monitor_name, to_integer(contents.state->cluster_id), path);
      return LoadedState{{.condition = DiskCondition::lost}, loss_description_, contents.floors};
    });
  }
  LoadedState loaded = evaluate_state(*contents.state);
  loaded.floors = contents.floors;
  co_return loaded;
}

LoadedState StateFile::evaluate_state(StoredState slot) {
  const auto make_state = [&slot](DiskCondition condition) {
    return ConsensusState{condition,          std::move(slot.generations),
                          slot.term,          slot.vote,
                          slot.accepted_term, std::make_shared<const View>(std::move(slot.view))};
  };
  Marker& marker = get_marker(*marker_);
  if (marker.cluster_id != to_integer(slot.cluster_id)) {
    increment_counter<"membership.monitor_disk_unproven">();
    return {make_state(DiskCondition::unproven), "its machine has restarted"};
  }
  if ((slot.write_id != marker.durable_write_id && slot.write_id != marker.pending_write_id) ||
      floor_sequence_ < marker.floor_sequence) {
    if (marker.durable_write_id % 2 == 0) {
      increment_counter<"membership.monitor_disk_unproven">();
      return {make_state(DiskCondition::unproven), "its disk was exchanged during a cold start"};
    }
    increment_counter<"membership.monitor_disk_old">();
    return {make_state(DiskCondition::lost), "its disk lacks its last write"};
  }
  marker.durable_write_id = slot.write_id;
  marker.pending_write_id = 0;
  marker.floor_sequence = floor_sequence_;
  return {make_state(DiskCondition::current)};
}

Task<Result<AlignedBuffer>> StateFile::read_bytes(uint64_t offset, size_t size) {
  co_return co_await await_callback<Result<AlignedBuffer>>([&](auto done) {
    AlignedBuffer buffer(align_size(size));
    const MutableByteView bytes = buffer.get_bytes();
    file_->read(offset, bytes,
                [buffer = std::move(buffer), done = std::move(done)](const Status& status) mutable {
                  done(status.map([&buffer] { return std::move(buffer); }));
                });
  });
}

// Returns no slot if it is empty, torn or corrupt, and an error if it is unreadable.
Task<Result<std::optional<StateFile::Slot>>> StateFile::read_slot(uint64_t offset,
                                                                  size_t max_size) {
  Result<AlignedBuffer> buffer = co_await read_bytes(offset, header_size);
  if (!buffer) {
    co_return forward_error(buffer);
  }
  const SlotHeader header = *decode<SlotHeader>(buffer->get_bytes().first(header_size));
  if (header.magic != slot_magic || header.payload_size > max_size - header_size) {
    co_return std::nullopt;
  }
  buffer = co_await read_bytes(offset, header_size + header.payload_size);
  if (!buffer) {
    co_return forward_error(buffer);
  }
  if (compute_checksum(buffer->get_bytes(), header.payload_size) != header.checksum) {
    increment_counter<"membership.monitor_slot_torn">();
    co_return std::nullopt;
  }
  const ByteView payload = buffer->get_bytes().subspan(header_size, header.payload_size);
  co_return Slot{offset, header.version, {payload.begin(), payload.end()}};
}

Task<Status> StateFile::write_slot(Slot slot, size_t max_size) {
  SlotHeader header{.magic = slot_magic,
                    .version = slot.version,
                    .payload_size = static_cast<uint32_t>(slot.payload.size())};
  FENCEVOL_CHECK(header_size + header.payload_size <= max_size, "payload_size={}",
                 header.payload_size);
  AlignedBuffer buffer(align_size(header_size + header.payload_size));
  const MutableByteView bytes = buffer.get_bytes();
  std::ranges::fill(bytes, 0);
  std::ranges::copy(slot.payload, encode_into(bytes.data(), header));
  header.checksum = compute_checksum(bytes, header.payload_size);
  encode_into(bytes.data(), header);
  co_return co_await await_callback<Status>([&](auto done) {
    file_->write(slot.offset, bytes, WriteMode::durable,
                 [buffer = std::move(buffer), done = std::move(done)](Status status) mutable {
                   done(std::move(status));
                 });
  });
}

// Writes `slot` at its offset, and then to the other state slot.
Task<Status> StateFile::write_state_slots(Slot slot) {
  if (Status status = co_await write_slot(slot, state_size); !status) {
    co_return status;
  }
  first_write_time_ = context_.loop.get_time();
  slot.offset = (slot.offset + slot_size) % (slot_count * slot_size);
  co_return co_await write_slot(std::move(slot), state_size);
}

Task<Status> StateFile::read_state(Contents& contents) {
  for (uint32_t index = 0; index < slot_count; ++index) {
    Result<std::optional<Slot>> result = co_await read_slot(index * slot_size, state_size);
    if (!result) {
      contents.read_error = result.error();
    }
    std::optional<Slot> slot = std::move(result).value_or(std::nullopt);
    if (!slot) {
      continue;
    }
    if (slot->version < 2 || slot->version > state_format_version) {
      co_return make_error(ErrorCode::invalid_argument,
                           "{} has format version {}; expected 2 to {}", get_path(), slot->version,
                           state_format_version);
    }
    std::optional<StoredState> state = decode_state(slot->version, slot->payload);
    if (state && is_well_formed(state->view) &&
        (!contents.state || state->sequence > contents.state->sequence)) {
      sequence_ = std::max(sequence_, state->sequence);
      first_slot_index_ = (index + 1) % slot_count;
      contents.state = std::move(state);
      contents.state_slot = std::move(slot);
    }
  }
  if (contents.read_error && contents.state &&
      contents.state_slot->version >= first_mirrored_state_version) {
    log_warning("the other slot is used: {}", contents.read_error->message);
    contents.read_error.reset();
  }
  co_return {};
}

Task<> StateFile::read_floors(Contents& contents) {
  for (uint32_t index = 0; index < slot_count; ++index) {
    Result<std::optional<Slot>> result =
        co_await read_slot(index * slot_size + state_size, file_alignment);
    if (!result) {
      contents.read_error = result.error();
    }
    std::optional<Slot> slot = std::move(result).value_or(std::nullopt);
    const std::optional<StoredFloors> stored =
        slot ? decode_floors(slot->version, slot->payload) : std::nullopt;
    if (stored && stored->cluster_id == context_.cluster.cluster_id) {
      contents.floors.merge_floors(stored->floors);
      if (stored->sequence >= floor_sequence_) {
        floor_sequence_ = stored->sequence;
        contents.floor_slot = std::move(slot);
      }
    }
  }
}

Task<Status> StateFile::save(ConsensusState state) {
  const StoredState slot{.cluster_id = context_.cluster.cluster_id,
                         .monitor_name = context_.node.name,
                         .monitor_count = static_cast<uint32_t>(state.view->monitors.size()),
                         .sequence = ++sequence_,
                         .write_id = make_write_id(context_.loop.get_random(), state),
                         .generations = state.generations,
                         .term = state.term,
                         .vote = state.vote,
                         .accepted_term = state.accepted_term,
                         .view = *state.view};
  Marker& marker = get_marker(*marker_);
  const bool is_current = state.condition == DiskCondition::current;
  if (!is_current) {
    marker.cluster_id = 0;
  }
  marker.pending_write_id = slot.write_id;
  Slot first_slot{first_slot_index_ * slot_size, state_format_version, encode(slot)};
  const Status status = co_await write_state_slots(std::move(first_slot));
  if (status) {
    marker.durable_write_id = slot.write_id;
    marker.floor_sequence = floor_sequence_;  // A recovered disk may have a lower one.
    marker.cluster_id = is_current ? to_integer(slot.cluster_id) : 0;
  }
  co_return status;
}

Task<Status> StateFile::save_floors(Floors floors) {
  const StoredFloors stored{context_.cluster.cluster_id, floor_sequence_ + 1, std::move(floors)};
  Slot slot{stored.sequence % slot_count * slot_size + state_size, state_format_version,
            encode(stored)};
  const Status status = co_await write_slot(std::move(slot), file_alignment);
  if (status) {
    floor_sequence_ = stored.sequence;
    get_marker(*marker_).floor_sequence = floor_sequence_;
  }
  co_return status;
}

}  // namespace fencevol
