// Which client processes have which disks open, and which of them are stale (I6, P7).
//
// The records live in a VolatileRegion, so they outlive the host process. Each state change is one
// aligned store that follows the stores it depends on, so a crash may happen at any instruction.
//
//   (none) --add_handle--> open --remove_handle--> (none)
//                          open --remove_handle, at a clean stop--> suspended --add_handle--> open
//                          open --remove_handle, at `disk release`--> suspended
//                          open --fencing or crash--> stale
//                     suspended --an open by another host--> stale
//                          open --remove_handle, once superseded by a newer writer--> stale
//
// A stale or suspended record is removed only after its process has exited.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "disk/disk_manager.h"
#include "runtime/event_loop.h"

namespace fencevol::nbd {

struct SuspendedClient {
  ProcessIdentity process;
  DiskInfo disk;
};

class ClientRegistry {
 public:
  static constexpr size_t default_capacity = 16384;

  // Maps the region at `path`. The clients that an earlier process left open become stale.
  static Result<std::unique_ptr<ClientRegistry>> open_registry(Runtime& runtime,
                                                               const std::string& path,
                                                               ClusterId cluster_id,
                                                               size_t capacity = default_capacity);

  // Fails with ErrorCode::stale if `client` is stale for `disk`, or if `disk` has taken the name of
  // a disk that the client would reconnect to.
  Status check_client(const ProcessIdentity& client, const DiskInfo& disk) const;
  // Null if there is no record. It is valid until the record's last handle is removed.
  WriterState* find_writer_state(const ProcessIdentity& client, uint64_t disk_id);
  bool is_suspended(const ProcessIdentity& client, uint64_t disk_id) const;
  size_t get_handle_count(const ProcessIdentity& client, uint64_t disk_id) const;
  ClientTraits get_client_traits(const ProcessIdentity& client) const {
    return classify_client(runtime_.get_process_arguments(client));
  }
  bool has_suspended_clients() const;
  // Returns those whose disk is among `disks`, under the name that they would reconnect to.
  std::vector<SuspendedClient> list_suspended_clients(const std::vector<DiskInfo>& disks) const;
  // Makes a suspended client stale if `history` shows an open by another host since the clean stop.
  void apply_open_history(const ProcessIdentity& client, uint64_t disk_id,
                          const OpenHistory& history);

  // Call it before the handle's first request. Fails like check_client(), or if no slot is free.
  Status add_handle(const ProcessIdentity& client, const DiskInfo& disk);
  // Call it after the handle's close has completed. `open_count` is given if the client is to be
  // suspended, and was read from the disk's OpenHistory while the handle was open.
  void remove_handle(const ProcessIdentity& client, uint64_t disk_id,
                     std::optional<uint64_t> open_count);

  // Forgets every handle. Returns the number of records that became stale.
  size_t mark_open_clients_stale();
  void remove_exited_clients();
  size_t count_stale_records() const;
  bool is_empty() const { return records_.empty(); }

 private:
  enum class SlotState : uint32_t { free, open, suspended, stale };
  struct Header;
  struct Slot;

  struct Record {
    Slot* slot = nullptr;
    size_t handle_count = 0;
    std::optional<uint64_t> open_count;  // Set once a clean stop has closed one of the handles.
  };

  using RecordMap = std::map<std::pair<ProcessIdentity, uint64_t>, Record>;

  ClientRegistry(Runtime& runtime, std::unique_ptr<VolatileRegion> region);

  static void set_state(Slot& slot, SlotState state);
  Status initialize_region(ClusterId cluster_id);
  void load_records();
  std::span<Slot> get_slots() const;
  Slot* allocate_slot();
  RecordMap::iterator remove_record(RecordMap::iterator record);

  Runtime& runtime_;
  std::unique_ptr<VolatileRegion> region_;
  RecordMap records_;  // By client and disk identifier.
  std::vector<Slot*> free_slots_;
};

}  // namespace fencevol::nbd
