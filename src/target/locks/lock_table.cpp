#include "target/locks/lock_table.h"

#include <algorithm>

namespace fencevol {

// Calls `edit` with the owner's rights in `region`, and stores the result unless it is empty.
void LockTable::edit_rights(Owner& owner, RegionIndex region, const auto& edit) {
  std::vector<Holder>& holders = holders_[region];
  auto holder = std::ranges::find(holders, &owner, &Holder::owner);
  if (holder == holders.end()) {
    holder = holders.insert(holder, {&owner});
    owner.regions.insert(region);
  }
  owner.record_count -= holder->rights.count_extents();
  edit(holder->rights);
  owner.record_count += holder->rights.count_extents();
  if (holder->rights.count_extents() == 0) {
    owner.regions.erase(region);
    erase_holder(owner, region);
  }
}

LockRights LockTable::get_rights(HostId host, ExtentIndex extent) const {
  for (const Holder& holder : get_holders(get_region(extent))) {
    if (holder.rights.holds_extent(extent) && holder.owner->host == host &&
        !holder.owner->is_dropped) {
      return holder.rights.get_rights(extent);
    }
  }
  return {};
}

void LockTable::set_rights(HostId host, ExtentIndex extent, const LockRights& rights) {
  edit_rights(get_owner(host), get_region(extent),
              [&](RegionRights& stored) { stored.set_rights(extent, rights); });
}

std::map<HostId, uint64_t> LockTable::count_records() const {
  std::map<HostId, uint64_t> counts;
  for (const auto& [host, owner] : owners_) {
    counts[host] = owner->record_count;
  }
  return counts;
}

void LockTable::start_reclaim(HostId host) {
  Owner& owner = get_owner(host);
  owner.unreclaimed_regions = owner.regions;
}

bool LockTable::reclaim_region(HostId host, RegionLock lock) {
  Owner& owner = get_owner(host);
  if (std::ranges::any_of(get_holders(lock.region), [&](const Holder& holder) {
        return holder.rights.conflicts_with(lock.rights) && holder.owner != &owner &&
               !holder.owner->is_dropped;
      })) {
    return false;
  }
  owner.unreclaimed_regions.erase(lock.region);
  edit_rights(owner, lock.region, [&](RegionRights& stored) { stored = std::move(lock.rights); });
  return true;
}

void LockTable::finish_reclaim(HostId host) {
  Owner& owner = get_owner(host);
  for (const RegionIndex region : std::exchange(owner.unreclaimed_regions, {})) {
    edit_rights(owner, region, [](RegionRights& stored) { stored = {}; });
  }
}

void LockTable::drop_host(HostId host) {
  if (const auto found = owners_.find(host); found != owners_.end()) {
    found->second->is_dropped = true;
    const auto first_region = found->second->regions.cbegin();
    dropped_owners_.push_back({std::move(found->second), first_region});
    owners_.erase(found);
  }
}

bool LockTable::free_dropped_regions(size_t limit) {
  for (; limit > 0 && !dropped_owners_.empty(); --limit) {
    auto& [owner, next_region] = dropped_owners_.front();
    if (next_region == owner->regions.cend()) {
      dropped_owners_.pop_front();
    } else {
      erase_holder(*owner, *next_region++);
    }
  }
  return !dropped_owners_.empty();
}

LockTable::Owner& LockTable::get_owner(HostId host) {
  std::unique_ptr<Owner>& owner = owners_[host];
  if (!owner) {
    owner = std::make_unique<Owner>(Owner{host});
  }
  return *owner;
}

std::span<const LockTable::Holder> LockTable::get_holders(RegionIndex region) const {
  const auto found = holders_.find(region);
  return found == holders_.end() ? std::span<const Holder>{} : found->second;
}

void LockTable::erase_holder(const Owner& owner, RegionIndex region) {
  const auto found = holders_.find(region);
  std::erase_if(found->second, [&owner](const Holder& holder) { return holder.owner == &owner; });
  if (found->second.empty()) {
    holders_.erase(found);
  }
}

}  // namespace fencevol
