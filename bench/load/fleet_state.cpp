#include "bench/load/fleet_state.h"

#include <algorithm>
#include <fstream>

#include "base/checksum.h"
#include "base/codec.h"
#include "bench/load/access_pattern.h"
#include "bench/load/failure_log.h"

namespace fencevol::bench {
namespace {

constexpr uint64_t state_magic = 0x48434e4542564600;  // "\0FVBENCH"
constexpr uint32_t state_format_version = 2;

struct StateFile {
  uint64_t magic = state_magic;
  uint32_t format_version = state_format_version;
  uint32_t checksum = 0;
  ByteView payload;  // An encoded FleetState.
};

}  // namespace

FleetLayout FleetLayout::from_workload(const Workload& workload) {
  return {.disk_count = workload.disk_count,
          .disk_size = workload.disk_size,
          .regions_per_disk = workload.get_regions_per_disk(),
          .region_size = workload.region_size,
          .shared_register_count = workload.get_shared_register_count(),
          .shared_block_size = workload.shared_block_size};
}

FleetState make_empty_state(const Workload& workload, const std::string& name_prefix,
                            uint64_t seed) {
  FleetState state{.seed = seed, .layout = FleetLayout::from_workload(workload)};
  for (uint32_t index = 0; index < workload.disk_count; ++index) {
    state.disks.push_back(
        {.name = name_prefix + std::to_string(index),
         .size = workload.disk_size,
         .content_index = index,
         .snapshot = make_empty_snapshot(workload, choose_regions(workload, seed, index))});
  }
  if (const uint64_t register_count = workload.get_shared_register_count(); register_count > 0) {
    state.shared_disk_name = name_prefix + "shared";
    state.shared_disk_size =
        divide_round_up(register_count * workload.shared_block_size, mebibyte) * mebibyte;
    state.shared_snapshot = {.sectors_per_register = workload.shared_block_size / sector_size,
                             .versions = std::vector<Version>(register_count)};
  }
  return state;
}

void select_disks(FleetState& state, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (name != state.shared_disk_name &&
        std::ranges::count(state.disks, name, &DiskState::name) == 0) {
      throw SetupError("the state file has no disk named {}", name);
    }
  }
  std::erase_if(state.disks,
                [&](const DiskState& disk) { return std::ranges::count(names, disk.name) == 0; });
  if (std::ranges::count(names, state.shared_disk_name) == 0) {
    state.shared_disk_name.clear();
  }
}

FleetState load_state(const std::filesystem::path& path) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path, error);
  if (error) {
    throw SetupError("cannot read the state file {}: {}; only a successful run leaves one",
                     path.string(), error.message());
  }
  Bytes content(size);
  std::ifstream(path, std::ios::binary)
      .read(reinterpret_cast<char*>(content.data()), static_cast<std::streamsize>(size));
  const std::optional<StateFile> file = decode<StateFile>(content);
  if (file && file->magic == state_magic && file->format_version == state_format_version &&
      file->checksum == compute_crc32c(file->payload)) {
    if (std::optional<FleetState> state = decode<FleetState>(file->payload)) {
      return std::move(*state);
    }
  }
  throw SetupError("{} is corrupt, or not a state file of format version {}", path.string(),
                   state_format_version);
}

void save_state(const std::filesystem::path& path, const FleetState& state) {
  const Bytes payload = encode(state);
  const Bytes content = encode(StateFile{.checksum = compute_crc32c(payload), .payload = payload});
  std::ofstream file(path, std::ios::binary);
  file.write(reinterpret_cast<const char*>(content.data()),
             static_cast<std::streamsize>(content.size()));
  file.close();
  if (!file) {
    throw SetupError("cannot write the state file {}", path.string());
  }
}

}  // namespace fencevol::bench
