#include "nbd/client_registry.h"

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "base/checksum.h"
#include "base/counters.h"
#include "nbd/wire.h"

namespace fencevol::nbd {
namespace {

constexpr uint64_t registry_magic = 0x544e45494c435646;  // "FVCLIENT"
constexpr uint32_t registry_version = 1;

// Only the death of this process matters, so compiler ordering is sufficient.
template <class Value>
void store_in_order(Value& destination, Value value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  *static_cast<volatile Value*>(&destination) = value;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

uint32_t compute_name_checksum(const std::string& name) {
  return compute_crc32c(get_string_bytes(name));
}

}  // namespace

struct ClientRegistry::Header {
  uint64_t magic;  // Zero until the rest of the region is valid.
  uint32_t version;
  uint32_t slot_count;
  ClusterId cluster_id;
};

struct ClientRegistry::Slot {
  SlotState state;  // The other fields are undefined while it is `free`.
  uint32_t pid;
  uint64_t start_time;
  uint64_t disk_id;
  uint64_t open_count;  // Defined while `state` is `suspended`.
  uint32_t name_checksum;
  uint32_t reserved;
  WriterState writer;
};

Result<std::unique_ptr<ClientRegistry>> ClientRegistry::open_registry(Runtime& runtime,
                                                                      const std::string& path,
                                                                      ClusterId cluster_id,
                                                                      size_t capacity) {
  static_assert(sizeof(Header) == 24 && sizeof(Slot) == 456);
  auto region = runtime.map_volatile_region(path, sizeof(Header) + capacity * sizeof(Slot));
  if (!region) {
    return forward_error(region);
  }
  std::unique_ptr<ClientRegistry> registry(new ClientRegistry(runtime, std::move(*region)));
  if (const Status status = registry->initialize_region(cluster_id); !status) {
    return make_error(status.error().code, "client registry {}: {}", path, status.error().message);
  }
  registry->load_records();
  registry->mark_open_clients_stale();
  registry->remove_exited_clients();
  return registry;
}

ClientRegistry::ClientRegistry(Runtime& runtime, std::unique_ptr<VolatileRegion> region)
    : runtime_(runtime), region_(std::move(region)) {}

Status ClientRegistry::check_client(const ProcessIdentity& client, const DiskInfo& disk) const {
  const uint32_t name_checksum = compute_name_checksum(disk.name);
  for (auto record = records_.lower_bound({client, 0});
       record != records_.end() && record->first.first == client; ++record) {
    const Slot& slot = *record->second.slot;
    if (slot.disk_id == disk.id && slot.writer.is_superseded != 0) {
      return make_error(ErrorCode::stale,
                        "process {} is stale for the single-writer disk '{}': {}; stop the process",
                        client.pid, disk.name, slot.writer.get_stale_reason());
    }
    if (slot.disk_id == disk.id && slot.state == SlotState::stale) {
      return make_error(ErrorCode::stale,
                        "process {} is stale for disk '{}': while it had the disk open, this host "
                        "was fenced, crashed, or was stopped and another host opened the disk; "
                        "restart the process",
                        client.pid, disk.name);
    }
    if (slot.disk_id != disk.id && slot.state != SlotState::open &&
        slot.name_checksum == name_checksum) {
      increment_counter<"nbd.reconnect_to_replaced_disk">();
      return make_error(ErrorCode::stale,
                        "process {} is stale for disk '{}': it had an earlier disk of that name "
                        "open; restart the process",
                        client.pid, disk.name);
    }
  }
  return {};
}

WriterState* ClientRegistry::find_writer_state(const ProcessIdentity& client, uint64_t disk_id) {
  const auto record = records_.find({client, disk_id});
  return record == records_.end() ? nullptr : &record->second.slot->writer;
}

bool ClientRegistry::is_suspended(const ProcessIdentity& client, uint64_t disk_id) const {
  const auto record = records_.find({client, disk_id});
  return record != records_.end() && record->second.slot->state == SlotState::suspended;
}

size_t ClientRegistry::get_handle_count(const ProcessIdentity& client, uint64_t disk_id) const {
  const auto record = records_.find({client, disk_id});
  return record == records_.end() ? 0 : record->second.handle_count;
}

bool ClientRegistry::has_suspended_clients() const {
  return std::ranges::any_of(records_, [](const auto& record) {
    return record.second.slot->state == SlotState::suspended;
  });
}

std::vector<SuspendedClient> ClientRegistry::list_suspended_clients(
    const std::vector<DiskInfo>& disks) const {
  std::map<uint64_t, const DiskInfo*> disks_by_id;
  for (const DiskInfo& disk : disks) {
    disks_by_id[disk.id] = &disk;
  }
  std::vector<SuspendedClient> clients;
  for (const auto& [key, record] : records_) {
    const auto disk = disks_by_id.find(record.slot->disk_id);
    if (record.slot->state == SlotState::suspended && disk != disks_by_id.end() &&
        record.slot->name_checksum == compute_name_checksum(disk->second->name)) {
      clients.push_back({key.first, *disk->second});
    }
  }
  return clients;
}

// I6: after a clean stop, only an open by another host makes the client stale.
void ClientRegistry::apply_open_history(const ProcessIdentity& client, uint64_t disk_id,
                                        const OpenHistory& history) {
  if (!is_suspended(client, disk_id)) {
    return;
  }
  Slot& slot = *records_.at({client, disk_id}).slot;
  if (history.last_foreign_open > slot.open_count) {
    increment_counter<"nbd.stale_after_foreign_open">();
    set_state(slot, SlotState::stale);
  }
}

Status ClientRegistry::add_handle(const ProcessIdentity& client, const DiskInfo& disk) {
  if (Status status = check_client(client, disk); !status) {
    return status;
  }
  auto record = records_.find({client, disk.id});
  if (record == records_.end()) {
    Slot* slot = allocate_slot();
    if (slot == nullptr) {
      return make_error(ErrorCode::busy, "all {} slots of the client registry are in use",
                        get_slots().size());
    }
    *slot = {.state = SlotState::free,
             .pid = client.pid,
             .start_time = client.start_time,
             .disk_id = disk.id,
             .name_checksum = compute_name_checksum(disk.name)};
    record = records_.emplace(std::pair(client, disk.id), Record{slot}).first;
  } else if (record->second.slot->state == SlotState::suspended) {
    increment_counter<"nbd.resume_after_clean_restart">();
  }
  ++record->second.handle_count;
  set_state(*record->second.slot, SlotState::open);
  return {};
}

void ClientRegistry::remove_handle(const ProcessIdentity& client, uint64_t disk_id,
                                   std::optional<uint64_t> open_count) {
  const auto position = records_.find({client, disk_id});
  FENCEVOL_CHECK(position != records_.end() && position->second.handle_count > 0,
                 "pid={} disk_id={}", client.pid, disk_id);
  Record& record = position->second;
  if (!record.open_count) {
    record.open_count = open_count;
  }
  if (--record.handle_count > 0) {
    return;
  }
  if (record.slot->writer.is_superseded != 0) {
    increment_counter<"nbd.stale_after_takeover">();
    set_state(*record.slot, SlotState::stale);
    record = Record{record.slot};
  } else if (record.open_count) {
    record.slot->open_count = *std::exchange(record.open_count, std::nullopt);
    set_state(*record.slot, SlotState::suspended);
  } else {
    remove_record(position);
  }
}

// I6: these clients may have lost acknowledged writes.
size_t ClientRegistry::mark_open_clients_stale() {
  size_t count = 0;
  for (auto& [key, record] : records_) {
    if (record.slot->state == SlotState::open) {
      increment_counter<"nbd.stale_after_lost_epoch">();
      set_state(*record.slot, SlotState::stale);
      record = Record{record.slot};
      ++count;
    }
  }
  return count;
}

void ClientRegistry::remove_exited_clients() {
  std::optional<ProcessIdentity> live_client;
  for (auto record = records_.begin(); record != records_.end();) {
    const ProcessIdentity client = record->first.first;
    if (record->second.handle_count > 0 || client == live_client) {
      ++record;
    } else if (runtime_.is_process_alive(client)) {
      live_client = client;
    } else {
      increment_counter<"nbd.exited_client_removed">();
      record = remove_record(record);
    }
  }
}

size_t ClientRegistry::count_stale_records() const {
  return std::ranges::count_if(records_, [](const auto& record) {
    const Slot& slot = *record.second.slot;
    return slot.state == SlotState::stale || slot.writer.is_superseded != 0;
  });
}

void ClientRegistry::set_state(Slot& slot, SlotState state) {
  store_in_order(slot.state, state);
}

Status ClientRegistry::initialize_region(ClusterId cluster_id) {
  Header& header = *reinterpret_cast<Header*>(region_->get_bytes().data());
  const std::span<Slot> slots = get_slots();
  if (header.magic != 0) {
    if (header.magic != registry_magic || header.version != registry_version ||
        header.slot_count != slots.size()) {
      return make_error(ErrorCode::corruption,
                        "magic {:#x}, version {} and slot count {}; expected {:#x}, {} and {}",
                        header.magic, header.version, header.slot_count, registry_magic,
                        registry_version, slots.size());
    }
    if (header.cluster_id == cluster_id) {
      return {};
    }
  }
  // The disk identifiers of another cluster have no meaning in this one.
  store_in_order(header.magic, uint64_t{0});
  std::ranges::fill(slots, Slot{});
  header = {0, registry_version, static_cast<uint32_t>(slots.size()), cluster_id};
  store_in_order(header.magic, registry_magic);
  return {};
}

void ClientRegistry::load_records() {
  for (Slot& slot : get_slots()) {
    if (slot.state == SlotState::free) {
      free_slots_.push_back(&slot);
      continue;
    }
    // An unknown state must not admit its client.
    if (slot.state != SlotState::open && slot.state != SlotState::suspended) {
      set_state(slot, SlotState::stale);
    }
    records_[{{slot.pid, slot.start_time}, slot.disk_id}] = Record{&slot};
  }
}

std::span<ClientRegistry::Slot> ClientRegistry::get_slots() const {
  const MutableByteView bytes = region_->get_bytes().subspan(sizeof(Header));
  return {reinterpret_cast<Slot*>(bytes.data()), bytes.size() / sizeof(Slot)};
}

ClientRegistry::Slot* ClientRegistry::allocate_slot() {
  if (free_slots_.empty()) {
    remove_exited_clients();
  }
  if (free_slots_.empty()) {
    return nullptr;
  }
  Slot* slot = free_slots_.back();
  free_slots_.pop_back();
  return slot;
}

ClientRegistry::RecordMap::iterator ClientRegistry::remove_record(RecordMap::iterator record) {
  set_state(*record->second.slot, SlotState::free);
  free_slots_.push_back(record->second.slot);
  return records_.erase(record);
}

}  // namespace fencevol::nbd
