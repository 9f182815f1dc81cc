// The copy of the client registry that outlives the host process; docs/nbd.md has the format.
#pragma once

#include <optional>
#include <vector>

#include "host/disk/disk_manager.h"
#include "runtime/loop/event_loop.h"

namespace fencevol::nbd {

enum class ClientState : uint32_t {
  open = 1,
  suspended,
  stale,
  released,  // In the file only: suspended, and the host does not keep its disk open.
};

// Added to the state in the file; see ClientRegistry::set_detached().
inline constexpr uint32_t detached_state_flag = 0x100;
inline constexpr uint32_t state_flag_mask = detached_state_flag;

struct SavedClient {
  ProcessIdentity process;
  uint64_t disk_id = 0;
  ClientState state{};
  uint32_t name_checksum = 0;
  // These two are defined if `state` is `suspended` or `released`; `writer` also if the client is
  // superseded.
  OpenHistory history;
  std::optional<WriterState> writer;
};

struct RegistrySnapshot {
  ClusterId cluster_id{};
  std::string host_name;  // Empty for format version 1.
  RegistryRevision revision;
  ProcessSet untrusted_processes;
  std::vector<SavedClient> clients;
};

// Fails with ErrorCode::not_found if the file is missing, empty or of another boot, and with
// ErrorCode::corruption if it is damaged or of an unknown version.
Result<RegistrySnapshot> read_registry_file(Runtime& runtime, const std::string& path);
// The same for a copy of the file's region.
Result<RegistrySnapshot> decode_registry_file(ByteView bytes, const std::string& path);
// A crash during the call leaves a damaged file. It allocates the space that the clients need once
// they are suspended, so that a clean stop succeeds on a full file system.
Status write_registry_file(Runtime& runtime, const std::string& path,
                           const RegistrySnapshot& snapshot);

}  // namespace fencevol::nbd
