// P6: detects a modification that QEMU sends again because a proxy has lost its reply, and
// keeps that QEMU's position among the clients of a single-writer disk (I6).
//
// QEMU 7.2 has 16 request slots, and a cookie is the address of its block node's state plus the
// slot's index. That address tells a reconnect from a new process. Clients with other cookies are
// not tracked (journal/bugs/K493-repeated-writes-through-a-proxy.md).
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "host/disk/disk_manager.h"

namespace fencevol::nbd {

// The range of one operation of a write, which lies within one extent.
struct WritePart {
  uint64_t offset = 0;
  uint32_t length = 0;
  uint32_t checksum = 0;
};

struct Modification {
  bool operator==(const Modification&) const = default;

  uint64_t offset = 0;
  uint32_t length = 0;
  uint32_t checksum = 0;  // Of the payload within the first block.
  uint16_t command = 0;
};

struct StartedModification {
  // For a write that equals `modification`: whether this one may have applied its `part`.
  bool may_have_applied(const WritePart& part) const;

  Modification modification;
  std::vector<WritePart> parts;  // The submitted ones, except those that found no space.
  bool has_failed_part = false;
};

// What the host knows of one block node of a QEMU, across its connections.
struct RelayedClient {
  static constexpr size_t slot_count = 16;

  uint64_t connection_number = 0;  // Of its newest connection.
  // By slot. Only the next request in a slot proves that the client has received the reply.
  std::array<std::optional<StartedModification>, slot_count> unconfirmed;
  std::vector<StartedModification> possible_repeats;  // Unconfirmed, of earlier connections.
  bool has_unknown_repeats = false;  // The host has crashed while the client was connected.
  bool is_stale = false;
  bool is_connected = false;
  std::optional<ClientPosition> position;  // While `is_connected`, the one for a crash.
};

// Shared by all connections of a host. A killed client's entry stays until it is evicted.
struct RelayedClientTable {
  static constexpr size_t capacity = 4096;

  using Key = std::pair<uint64_t /*disk_id*/, uint64_t /*address*/>;

  std::map<Key, std::shared_ptr<RelayedClient>> clients;
  uint64_t connection_count = 0;
  Function<void()> on_change = [] {};  // A client's connection has begun or ended.
};

// One for each connection of a known proxy.
class RepeatDetector {
 public:
  RepeatDetector(RelayedClientTable& table, uint64_t disk_id, bool is_forked_proxy = false)
      : table_(table),
        disk_id_(disk_id),
        is_forked_proxy_(is_forked_proxy),
        connection_number_(++table.connection_count) {}

  // Call it for each request except DISC, in the order received. `disk` is null after a fence.
  void record_request(uint64_t cookie, DiskHandle* disk = nullptr);
  // Call it before the last recorded request first modifies the disk. Returns true if an earlier
  // connection may have applied that request.
  bool record_modification(const Modification& modification);
  // The same for each part of that request, if it is a write. This result takes precedence.
  bool record_write_part(const WritePart& part);
  // The part at `offset` of the write with `cookie` has found no space.
  void record_failed_part(uint64_t cookie, uint64_t offset);
  // Call it when a modification has succeeded.
  void update_position(const DiskHandle& disk);
  // Whether the disk has been shared since the client's last write before this connection.
  bool is_shared_writer() const { return is_shared_writer_; }
  // Call it at a clean stop, while `disk` can still change its claims.
  void record_shutdown(DiskHandle& disk);
  void record_disconnect();
  // Call it once no request starts any more, before `disk` is closed.
  void record_close(const DiskHandle& disk);
  void mark_client_stale();
  // Whether the client is stale, or has replaced this connection by a newer one.
  bool is_connection_stale() const;

 private:
  bool is_newest_connection() const {
    return client_ && client_->connection_number == connection_number_;
  }
  void attach_client();
  void assign_position(DiskHandle& disk);
  void discard_foreign_position(DiskHandle& disk);
  void save_crash_position(const DiskHandle& disk);
  void evict_oldest_client();

  RelayedClientTable& table_;
  const uint64_t disk_id_;
  const bool is_forked_proxy_;
  bool is_shared_writer_ = false;
  const uint64_t connection_number_;
  uint64_t address_ = 0;
  uint64_t request_count_ = 0;
  size_t last_slot_ = 0;
  std::bitset<RelayedClient::slot_count> used_slots_;
  std::shared_ptr<RelayedClient> client_;  // Null unless all cookies have had `address_`.
};

}  // namespace fencevol::nbd
