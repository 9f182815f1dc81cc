#include "host/disk/move/move_table.h"

namespace fencevol {

std::weak_ptr<MoveSide> MoveTable::create_side() {
  const auto side = std::make_shared<MoveSide>(context_, exclusion_ended_);
  return slots_[side.get()].side = side;
}

void MoveTable::start_task(MoveSide& side, Task<Status> task, Callback<Status> done) {
  Slot& slot = slots_.at(&side);
  ++slot.task_count;
  start_request_(std::move(task), [this, &slot, done = std::move(done)](Status status) mutable {
    done(std::move(status));
    --slot.task_count;
    task_finished_.notify_all();
  });
}

void MoveTable::close_side(MoveSide& side) {
  start_request_(run_close(side), [](const Status&) {});
}

Task<Status> MoveTable::run_close(MoveSide& side) {
  side.cancel_waits();
  while (slots_.at(&side).task_count != 0) {
    co_await task_finished_.wait();
  }
  const Status status = co_await side.release_locks();
  if (side.get_entry().is_unsettled()) {
    unsettled_names_.insert(side.get_entry().name);
  }
  slots_.erase(&side);
  co_return status;
}

std::set<std::string> MoveTable::take_unsettled_names() {
  unsettled_names_.merge(context_.maintenance.take_unsettled_names());
  return std::exchange(unsettled_names_, {});
}

MoveSide* MoveTable::find_excluding_side(uint64_t disk_id) const {
  const auto found = std::ranges::find_if(
      slots_, [disk_id](const auto& slot) { return slot.first->is_excluding_clients(disk_id); });
  return found == slots_.end() ? nullptr : found->second.side.get();
}

Task<> MoveTable::interrupt_move(CatalogEntry entry, DiskOpener opener) {
  if (entry.move) {
    co_await await_callback([&](auto done) {
      context_.layers.store.get_volume().probe_holders(get_move_resource(entry.id),
                                                       std::move(done));
    });
  }
  while (MoveSide* side = find_excluding_side(entry.id)) {
    if (side->is_moved_client(opener.reopened_id, opener.token)) {
      break;
    }
    side->request_abort();
    co_await exclusion_ended_.wait();
  }
}

bool MoveTable::handle_probe(const AdvisoryResource& resource) {
  for (const auto& [key, slot] : slots_) {
    const uint64_t disk_id = slot.side->get_entry().id;
    if (disk_id != 0 && resource == get_move_resource(disk_id)) {
      slot.side->request_abort();
      return true;
    }
  }
  return false;
}

}  // namespace fencevol
