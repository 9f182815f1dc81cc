// What a disk's header stores about its attachments. docs/reference/attachments.md has the rules.
#pragma once

#include <algorithm>
#include <utility>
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
  static constexpr size_t max_count = 12;
  static constexpr size_t max_encoded_size =
      max_count * 2 * (sizeof(ClientToken) + sizeof(AttachmentId) + sizeof(HostId));
  static constexpr ClientToken plain_source_token{client_token_limit};  // No client has it.

  bool operator==(const SharedMigration&) const = default;
  // As AttachmentRecord::has_plain_source().
  bool has_plain_source() const { return source.token == plain_source_token; }

  // Only the token is known until the source's host stops cleanly. All is zero once the source has
  // ended without a handover.
  AttachmentHolder source;
  AttachmentHolder successor;
};

// The tokens that `attach --after` accepts. Only `detach --saved` adds one, and every change that
// their clients cannot expect removes them all.
struct RestorePoint {
  static constexpr size_t max_token_count = 64;

  bool operator==(const RestorePoint&) const = default;
  bool has_token(ClientToken token) const { return std::ranges::count(tokens, token) != 0; }
  void add_token(ClientToken token, uint64_t current_volume_epoch) {
    if (std::exchange(volume_epoch, current_volume_epoch) != current_volume_epoch) {
      tokens.clear();
    }
    std::erase(tokens, token);
    if (tokens.size() >= max_token_count) {
      tokens.erase(tokens.begin());
    }
    tokens.push_back(token);
  }

  std::vector<ClientToken> tokens;  // From the earliest detach.
  uint64_t volume_epoch = 0;        // Of those detaches.
};

// Every change also increments WriterRecord::revision.
struct AttachmentRecord {
  bool operator==(const AttachmentRecord&) const = default;

  // Only release 0.3.0 creates such a successor, for `attach --from plain`.
  bool has_plain_source() const { return successor.is_set() && !is_attached; }
  const SharedMigration* find_shared_migration(ClientToken successor_token) const {
    const auto found = std::ranges::find(shared_migrations, successor_token,
                                         [](const auto& entry) { return entry.successor.token; });
    return found == shared_migrations.end() ? nullptr : &*found;
  }
  // For a shrink, a rollback or a change of the policy, which makes every attachment stale.
  void reset_attachments() { *this = {.reset_count = reset_count + 1}; }
  // For the takeover by a plain client.
  void record_plain_writer() { *this = {.reset_count = reset_count}; }

  AttachmentHolder owner;  // It remains after a clean detach, until another client writes.
  AttachmentHolder successor;
  RestorePoint restore_point;
  bool is_attached = false;         // `owner` has not detached cleanly.
  uint64_t source_open_number = 0;  // Only release 0.3.0 reads it.
  uint64_t reset_count = 0;
  // If has_plain_source(): that source has not ended cleanly.
  bool has_source_writer = false;
  std::vector<SharedMigration> shared_migrations;
  uint64_t resumption_count = 0;  // Of `owner`, after fences.
};

}  // namespace fencevol
