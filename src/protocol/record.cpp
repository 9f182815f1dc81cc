#include "protocol/record.h"

#include <algorithm>

#include "base/check.h"

namespace fencevol {

void ShardState::apply_record(const RecordHeader& header) {
  FENCEVOL_CHECK(header.position.lsn == position.lsn + 1 && header.position.epoch >= position.epoch,
                 "record {}/{} follows {}/{}", header.position.epoch, header.position.lsn,
                 position.epoch, position.lsn);
  resync_cursor.reset();
  const auto* start = std::get_if<StartEpoch>(&header.body);
  position.lsn = header.position.lsn;
  if (header.position.epoch != position.epoch) {
    position.epoch = header.position.epoch;
    position.epoch_id = start != nullptr ? start->epoch_id : EpochId{};
    epoch_starts.push_back(position);
  }
  if (start != nullptr) {
    view = start->view;
  } else if (const auto* adoption = std::get_if<AdoptView>(&header.body)) {
    view = adoption->view;
  } else if (const auto* fence = std::get_if<FenceHost>(&header.body)) {
    HostRecord& host = hosts[fence->host];
    host.fenced_epoch = std::max(host.fenced_epoch, fence->epoch);
  } else if (const auto* replay = std::get_if<FinishReplay>(&header.body)) {
    HostRecord& host = hosts[replay->host];
    host.replayed_epoch = std::max(host.replayed_epoch, replay->epoch);
  } else if (const auto* new_quota = std::get_if<ShardQuota>(&header.body)) {
    quota = *new_quota;
  } else if (const auto* new_settings = std::get_if<OperatorSettings>(&header.body)) {
    settings = *new_settings;
  }
  for (const AppliedRequest& request : header.requests) {
    HostRecord& host = hosts[request.id.host];
    if (host.slot_epoch != request.id.epoch) {
      host.slot_epoch = request.id.epoch;
      host.slots.clear();
    }
    FENCEVOL_CHECK(request.id.slot < request_slot_count, "slot={}", request.id.slot);
    if (request.id.slot >= host.slots.size()) {
      host.slots.resize(request.id.slot + 1);
    }
    host.slots[request.id.slot] = {request.id.sequence, request.result};
  }
}

bool ShardState::is_fenced(HostId host, HostEpoch epoch) const {
  const auto found = hosts.find(host);
  return found != hosts.end() && epoch <= found->second.fenced_epoch;
}

bool ShardState::is_replayed(HostId host, HostEpoch epoch) const {
  const auto found = hosts.find(host);
  return found != hosts.end() && epoch <= found->second.replayed_epoch;
}

const SlotState* ShardState::find_duplicate(const RequestId& id) const {
  const auto found = hosts.find(id.host);
  if (found == hosts.end() || found->second.slot_epoch != id.epoch ||
      id.slot >= found->second.slots.size()) {
    return nullptr;
  }
  const SlotState& slot = found->second.slots[id.slot];
  return id.sequence <= slot.sequence ? &slot : nullptr;
}

}  // namespace fencevol
