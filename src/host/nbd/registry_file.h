// The copy of the client registry that outlives the host process; see journal/rules/clients.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "host/disk/attachment/attachment.h"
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

struct AttachmentKey {
  ClientToken token{};
  std::string disk_name;
  auto operator<=>(const AttachmentKey&) const = default;
};

struct SavedAttachment {
  void mark_stale(std::string_view reason) {
    state = ClientState::stale;
    position.state = AttachmentState::stale;
    position.stale_reason = reason;
  }

  ClientState state{};  // `suspended` means that every acknowledged write is committed.
  AttachmentPosition position;
  // These two are saved before the first request to which they apply.
  bool is_write_through = false;
  bool may_run_under_lock = false;  // The client of its last connection.
};

using AttachmentRecords = std::map<AttachmentKey, SavedAttachment>;

struct RegistrySnapshot {
  ClusterId cluster_id{};
  std::string host_name;
  RegistryRevision revision;
  ProcessSet untrusted_processes;
  std::vector<SavedClient> clients;
  AttachmentRecords attachments;
};

struct SavedToken {
  // From the start of a detach of all its disks that records a migration or a save, also after a
  // crash, the token admits no client. Its disks resume only for the repetition of that detach.
  void mark_ending() { min_start_time = UINT64_MAX; }
  bool is_ending() const { return min_start_time == UINT64_MAX; }
  // The same for a detach that names the disk.
  void mark_disk_ending(const std::string& disk_name);
  // Also true if the token is ending.
  bool is_disk_ending(const std::string& disk_name) const;
  // The VM that has opened the disk's attachment, or the VMs whose command lines name it. The list
  // is empty after that VM's NBD_CMD_DISC, and absent if no VM was recorded.
  std::optional<std::vector<ProcessIdentity>> find_vms(const std::string& disk_name) const;
  void set_vms(const std::string& disk_name, const std::vector<ProcessIdentity>& processes);
  // Undoes mark_disk_ending() and set_vms().
  void remove_disk_marks(const std::string& disk_name);

  std::string alias;
  // Exceeds the ProcessIdentity::start_time of every process that is older than the token.
  uint64_t min_start_time = 0;
  std::map<std::string, PairIndex> disk_pairs;  // By the name of each attached disk.
  // Those that may have it in their RestorePoint. The marks of attached disks are further entries,
  // which are no disk names, so that release 0.3.0 ignores them.
  std::vector<std::string> detached_disk_names;
  // The destination of each move that may have committed. Both pairs have a record of the
  // attachment.
  std::map<std::string, PairIndex> move_destinations;
};

// A host has one of these, and a RegistrySnapshot for each pair.
struct TokenSnapshot {
  ClusterId cluster_id{};
  std::string host_name;
  std::map<ClientToken, SavedToken> tokens;
};

// Fails with ErrorCode::not_found if the file is missing, empty or of another boot, and with
// ErrorCode::corruption if it is damaged or of another version.
Result<RegistrySnapshot> read_registry_file(Runtime& runtime, const std::string& path);
// The same for a copy of the file's region.
Result<RegistrySnapshot> decode_registry_file(ByteView bytes, const std::string& path);
// After a crash during the call, a read returns the old content or the new one. It allocates the
// space that the clients need once they are suspended, so that a clean stop succeeds on a full file
// system.
Status write_registry_file(Runtime& runtime, const std::string& path,
                           const RegistrySnapshot& snapshot);
// As those of the registry.
Result<TokenSnapshot> read_token_file(Runtime& runtime, const std::string& path);
Status write_token_file(Runtime& runtime, const std::string& path, const TokenSnapshot& snapshot);

}  // namespace fencevol::nbd
