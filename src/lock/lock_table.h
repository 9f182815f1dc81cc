// The master's record of which host holds which rights: one lock record per host and extent.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>
#include <map>
#include <memory>

#include "protocol/shard_messages.h"

namespace fencevol {

class LockTable {
 public:
  LockTable() = default;
  LockTable(const LockTable&) = delete;
  LockTable& operator=(const LockTable&) = delete;
  ~LockTable();

  LockRights get_rights(HostId host, ExtentIndex extent) const;
  // Empty `rights` remove the record.
  void set_rights(HostId host, ExtentIndex extent, const LockRights& rights);

  // Calls `visit` with each holder of `extent` and its rights. It must not modify the table.
  template <class Visitor>
  void for_each_holder(ExtentIndex extent, Visitor visit) const {
    const auto found = extents_.find(extent);
    for (const Record* record = found == extents_.end() ? nullptr : found->second;
         record != nullptr; record = record->next) {
      if (!record->owner->is_dropped) {
        visit(record->owner->host, record->rights);
      }
    }
  }

  std::map<HostId, uint64_t> count_records() const;

  // finish_reclaim() removes the host's records that were not set since start_reclaim().
  void start_reclaim(HostId host);
  void finish_reclaim(HostId host);

  // Takes constant time: the host's records stop counting, and free_dropped_records() frees them.
  void drop_host(HostId host);
  // Frees at most `limit` records and returns whether more remain.
  bool free_dropped_records(size_t limit);

 private:
  struct Owner;

  struct Record : boost::intrusive::list_base_hook<> {
    ExtentIndex extent = 0;
    LockRights rights;
    Owner* owner = nullptr;
    Record* next = nullptr;  // The extent's next holder.
    uint64_t generation = 0;
  };

  struct Owner {
    HostId host{};
    bool is_dropped = false;
    uint64_t generation = 0;
    boost::intrusive::list<Record> records;
  };

  Owner& get_owner(HostId host);
  Record* find_record(HostId host, ExtentIndex extent) const;
  void erase_record(Record& record);

  boost::unordered_flat_map<ExtentIndex, Record*> extents_;
  boost::unordered_flat_map<HostId, std::unique_ptr<Owner>> owners_;
  std::deque<std::unique_ptr<Owner>> dropped_owners_;
};

}  // namespace fencevol
