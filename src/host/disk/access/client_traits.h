// What the single-writer policy derives from a client's command line. NBD itself does not say
// whether a client is the destination of a live migration (journal/second-starts.md).
#pragma once

#include <span>
#include <string>

namespace fencevol {

// The defaults are those of an unknown program.
struct ClientTraits {
  bool operator==(const ClientTraits&) const = default;

  bool is_booted_vm() const { return is_vm && !may_be_migration; }

  bool is_vm = false;            // It relies on the disk's content even before it writes.
  bool may_be_migration = true;  // If false, it waits for no writer, and displaces no VM.
  bool needs_snapshot = false;   // Its reads fail once they cannot all be of one instant.
  bool is_copy = false;          // It needs a snapshot from its first read on.
  // It has QEMU's option -incoming, so its guest's memory comes from another process.
  bool is_incoming = false;
  // It is a known proxy or block server. Its process does not identify its clients, so it can write
  // only through an attachment.
  bool is_intermediary = false;
};

ClientTraits classify_client(std::span<const std::string> arguments);
// P7: whether each write must be committed before its reply, because the client's flush could
// succeed after that write's loss. With `is_recognizable`, the client presents a token at each
// reconnect, or is a library handle, which never reconnects.
bool needs_write_through(std::span<const std::string> arguments, bool is_recognizable);
// Whether the program is known not to act for another process.
bool is_direct_client(std::span<const std::string> arguments);
// Whether the program is known to relay the bytes of another NBD client.
bool is_known_proxy(std::span<const std::string> arguments);
bool is_storage_daemon(std::span<const std::string> arguments);
// Whether the program reconnects without telling its user, and has no use for two hosts at once.
bool may_reconnect_silently(std::span<const std::string> arguments);

}  // namespace fencevol
