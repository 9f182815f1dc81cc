// Lets a client find out whether an older writer or VM is connected to its disk, on any host.
//
// A claim is an exclusive advisory lock on one byte, whose offset is made of the claim's kind and
// the client's open number. So it survives a failover, and ends when its host is fenced or stops.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "host/cache/volume.h"
#include "runtime/loop/task.h"

namespace fencevol {

enum class ClaimKind : uint8_t { writer, vm };
constexpr std::array claim_kinds{ClaimKind::writer, ClaimKind::vm};

// The claims of this host's clients on one disk.
class ClientClaims {
 public:
  class Claim;

  static constexpr uint64_t open_number_limit = uint64_t{1} << 62;

  ClientClaims(Volume& volume, uint64_t disk_id)
      : volume_(volume), resource_{AdvisoryNamespace::client_claim, disk_id} {}

  // The connections of a client share the claim, which must not outlive this object. The lock
  // master has it before any later probe of this host.
  std::shared_ptr<Claim> add_claim(ClaimKind kind, uint64_t open_number);
  // Takes a range of open numbers, which may be empty.
  Task<bool> has_claim(ClaimKind kind, uint64_t begin, uint64_t end);
  Task<bool> has_older_claim(ClaimKind kind, uint64_t open_number) {
    return has_claim(kind, 0, open_number);
  }

 private:
  Volume& volume_;
  const AdvisoryResource resource_;
  std::map<uint64_t, std::weak_ptr<Claim>> claims_;  // By offset.
};

}  // namespace fencevol
