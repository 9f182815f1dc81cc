#include "lock/lock_table.h"

namespace fencevol {

LockTable::~LockTable() {
  for (auto& [host, owner] : owners_) {
    dropped_owners_.push_back(std::move(owner));
  }
  for (const auto& owner : dropped_owners_) {
    owner->records.clear_and_dispose(std::default_delete<Record>());
  }
}

LockRights LockTable::get_rights(HostId host, ExtentIndex extent) const {
  const Record* record = find_record(host, extent);
  return record == nullptr ? LockRights{} : record->rights;
}

void LockTable::set_rights(HostId host, ExtentIndex extent, const LockRights& rights) {
  Record* record = find_record(host, extent);
  if (rights.is_empty()) {
    if (record != nullptr) {
      erase_record(*record);
    }
    return;
  }
  if (record == nullptr) {
    record = new Record;
    record->extent = extent;
    record->owner = &get_owner(host);
    record->next = std::exchange(extents_[extent], record);
    record->owner->records.push_back(*record);
  }
  record->rights = rights;
  record->generation = record->owner->generation;
}

void LockTable::start_reclaim(HostId host) {
  ++get_owner(host).generation;
}

void LockTable::finish_reclaim(HostId host) {
  Owner& owner = get_owner(host);
  for (auto next = owner.records.begin(); next != owner.records.end();) {
    Record& record = *next++;
    if (record.generation != owner.generation) {
      erase_record(record);
    }
  }
}

std::map<HostId, uint64_t> LockTable::count_records() const {
  std::map<HostId, uint64_t> counts;
  for (const auto& [host, owner] : owners_) {
    counts[host] = owner->records.size();
  }
  return counts;
}

void LockTable::drop_host(HostId host) {
  if (const auto found = owners_.find(host); found != owners_.end()) {
    found->second->is_dropped = true;
    dropped_owners_.push_back(std::move(found->second));
    owners_.erase(found);
  }
}

bool LockTable::free_dropped_records(size_t limit) {
  for (; limit > 0 && !dropped_owners_.empty(); --limit) {
    if (dropped_owners_.front()->records.empty()) {
      dropped_owners_.pop_front();
    } else {
      erase_record(dropped_owners_.front()->records.front());
    }
  }
  return !dropped_owners_.empty();
}

LockTable::Owner& LockTable::get_owner(HostId host) {
  std::unique_ptr<Owner>& owner = owners_[host];
  if (!owner) {
    owner = std::make_unique<Owner>();
    owner->host = host;
  }
  return *owner;
}

LockTable::Record* LockTable::find_record(HostId host, ExtentIndex extent) const {
  const auto found = extents_.find(extent);
  Record* record = found == extents_.end() ? nullptr : found->second;
  while (record != nullptr && (record->owner->host != host || record->owner->is_dropped)) {
    record = record->next;
  }
  return record;
}

void LockTable::erase_record(Record& record) {
  const auto found = extents_.find(record.extent);
  Record** link = &found->second;
  while (*link != &record) {
    link = &(*link)->next;
  }
  *link = record.next;
  if (found->second == nullptr) {
    extents_.erase(found);
  }
  auto& records = record.owner->records;
  records.erase_and_dispose(records.iterator_to(record), std::default_delete<Record>());
}

}  // namespace fencevol
