// What a disk's header stores about its attachments. docs/attachments.md has the rules.
#pragma once

#include <algorithm>
#include <vector>

#include "base/identifiers.h"
#include "protocol/export_name.h"

namespace fencevol {

// Random, nonzero and below client_token_limit. A token that attaches a disk again gets a new one.
enum class AttachmentId : uint64_t {};

// A stopped host's ReservedDiskBlock has both keys for each attachment. Neither is a disk id.
constexpr uint64_t get_attached_disk_key(uint64_t disk_id) {
  return disk_id | uint64_t{1} << 62;
}

constexpr uint64_t get_attachment_key(AttachmentId id) {
  return to_integer(id) | uint64_t{1} << 63;
}

struct AttachmentHolder {
  bool operator==(const AttachmentHolder&) const = default;
  bool is_set() const { return id != AttachmentId{}; }

  ClientToken token{};
  AttachmentId id{};
  HostId host{};
};

// An `attach --from` of a shared disk that has had no handover.
struct SharedMigration {
  static constexpr size_t max_count = 24;

  bool operator==(const SharedMigration&) const = default;

  // Only the token is known until the source's host stops cleanly. All is zero once that token has
  // attached the disk again, which shows that the source has not ended cleanly.
  AttachmentHolder source;
  AttachmentHolder successor;
};

// Every change also increments WriterRecord::revision.
struct AttachmentRecord {
  bool operator==(const AttachmentRecord&) const = default;

  bool has_plain_source() const { return successor.is_set() && !is_attached; }
  const SharedMigration* find_shared_migration(ClientToken successor_token) const {
    const auto found = std::ranges::find(shared_migrations, successor_token,
                                         [](const auto& entry) { return entry.successor.token; });
    return found == shared_migrations.end() ? nullptr : &*found;
  }
  // For a shrink or a change of the policy, which makes every attachment stale.
  void reset_attachments() { *this = {.reset_count = reset_count + 1}; }
  // For the takeover by a plain client. Only a successor of that client remains.
  void record_plain_writer(uint64_t open_number) {
    const bool is_source = has_plain_source() && open_number == source_open_number;
    *this = {.successor = is_source ? successor : AttachmentHolder{},
             .source_open_number = is_source ? source_open_number : 0,
             .reset_count = reset_count,
             .has_source_writer = is_source};
  }

  AttachmentHolder owner;  // It remains after a clean detach, until another client writes.
  AttachmentHolder successor;
  ClientToken restored_from{};
  bool is_attached = false;  // `owner` has not detached cleanly.
  uint64_t detach_volume_epoch = 0;
  uint64_t source_open_number = 0;  // If has_plain_source(); zero if the source is unknown.
  uint64_t reset_count = 0;
  // The plain source may have uncommitted writes, which are lost if it has no writer's claim.
  bool has_source_writer = false;
  std::vector<SharedMigration> shared_migrations;
};

}  // namespace fencevol
