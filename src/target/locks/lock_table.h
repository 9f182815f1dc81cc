// The master's table of which host holds which rights. A lock record belongs to one host and one
// extent; the records of one host in one region are stored together.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include <deque>
#include <map>
#include <memory>

#include "protocol/shard_messages.h"

namespace fencevol {

class LockTable {
 public:
  LockRights get_rights(HostId host, ExtentIndex extent) const;
  // Empty `rights` remove the record.
  void set_rights(HostId host, ExtentIndex extent, const LockRights& rights);

  // Calls `visit` with each holder of `extent` and its rights. It must not modify the table.
  template <class Visitor>
  void for_each_holder(ExtentIndex extent, Visitor visit) const {
    for (const Holder& holder : get_holders(get_region(extent))) {
      if (holder.rights.holds_extent(extent) && !holder.owner->is_dropped) {
        visit(holder.owner->host, holder.rights.get_rights(extent));
      }
    }
  }

  std::map<HostId, uint64_t> count_records() const;

  // finish_reclaim() removes the host's regions that were not reclaimed since start_reclaim().
  void start_reclaim(HostId host);
  // Replaces the host's rights in the region. Returns false, and changes nothing, if they conflict
  // with those of another host.
  [[nodiscard]] bool reclaim_region(HostId host, RegionLock lock);
  void finish_reclaim(HostId host);

  // Takes constant time: the host's records stop counting, and free_dropped_regions() frees them.
  void drop_host(HostId host);
  // Frees at most `limit` regions of dropped hosts and returns whether more remain.
  bool free_dropped_regions(size_t limit);

 private:
  using RegionSet = boost::unordered_flat_set<RegionIndex>;

  struct Owner {
    HostId host{};
    bool is_dropped = false;
    uint64_t record_count = 0;
    RegionSet regions;
    RegionSet unreclaimed_regions;
  };

  struct Holder {
    Owner* owner = nullptr;
    RegionRights rights;  // Not empty.
  };

  struct DroppedOwner {
    std::unique_ptr<Owner> owner;
    RegionSet::const_iterator next_region;
  };

  Owner& get_owner(HostId host);
  std::span<const Holder> get_holders(RegionIndex region) const;
  void edit_rights(Owner& owner, RegionIndex region, const auto& edit);
  void erase_holder(const Owner& owner, RegionIndex region);

  boost::unordered_flat_map<RegionIndex, std::vector<Holder>> holders_;
  boost::unordered_flat_map<HostId, std::unique_ptr<Owner>> owners_;
  std::deque<DroppedOwner> dropped_owners_;
};

}  // namespace fencevol
