#include "host/disk/access/client_claims.h"

#include "host/disk/metadata_store.h"

namespace fencevol {
namespace {

uint64_t get_claim_offset(ClaimKind kind, uint64_t open_number) {
  return static_cast<uint64_t>(kind) * ClientClaims::open_number_limit + open_number;
}

}  // namespace

// Nobody waits for the grant, because a waiting request already conflicts with later ones.
class ClientClaims::Claim {
 public:
  Claim(ClientClaims& owner, uint64_t offset)
      : owner_(owner),
        offset_(offset),
        lock_id_(owner.volume_.acquire_advisory_lock(
            {owner.resource_, offset, offset + 1, LockMode::exclusive}, true, [](bool) {})) {}
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;

  ~Claim() {
    owner_.volume_.release_advisory_lock(lock_id_);
    owner_.claims_.erase(offset_);
  }

 private:
  ClientClaims& owner_;
  const uint64_t offset_;
  const AdvisoryLockId lock_id_;
};

std::shared_ptr<ClientClaims::Claim> ClientClaims::add_claim(ClaimKind kind, uint64_t open_number) {
  const uint64_t offset = get_claim_offset(kind, open_number);
  std::shared_ptr<Claim> claim = claims_[offset].lock();
  if (!claim) {
    claims_[offset] = claim = std::make_shared<Claim>(*this, offset);
  }
  return claim;
}

// The lock is shared, so that two concurrent calls do not conflict.
Task<bool> ClientClaims::has_claim(ClaimKind kind, uint64_t begin, uint64_t end) {
  if (begin >= end) {
    co_return false;
  }
  const AdvisoryLock lock{resource_, get_claim_offset(kind, begin), get_claim_offset(kind, end),
                          LockMode::shared};
  AdvisoryLockGuard guard;
  const bool is_granted = co_await guard.acquire(volume_, lock, false);
  co_return !is_granted;
}

}  // namespace fencevol
