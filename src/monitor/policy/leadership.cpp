#include "monitor/policy/leadership.h"

#include "base/codec.h"

namespace fencevol {
namespace {

constexpr size_t max_stored_event_bytes = 32 * kibibyte;  // About 300 events.

}  // namespace

Leadership::Leadership(const NodeContext& context, uint64_t term)
    : context_(context), term_(term), timers_(context.loop.get_time()) {
  context_.events.record_event("leader", context_.node.name, fmt::format("term {}", term));
}

std::optional<Decision> Leadership::run_policy(const View& view, Evidence evidence) {
  std::erase_if(fence_requests_, [&view](HostIdentity host) {
    const HostEntry* entry = view.find_host(host.host);
    return entry == nullptr || entry->epoch != host.epoch;
  });
  for (const HostIdentity host : fence_requests_) {
    evidence.hosts[to_integer(host.host)].is_fence_requested = true;
  }
  return decide_next_view(view, evidence, context_.node.settings, timers_);
}

View Leadership::make_proposal(Decision decision) {
  std::vector<StoredEvent>& events = decision.view.events;
  const Duration wall_time = context_.loop.get_wall_time();
  for (const ViewEvent& event : decision.events) {
    events.push_back({wall_time, context_.node.name, event.kind, event.subject, event.detail});
  }
  auto oldest = events.begin();
  for (size_t size = get_encoded_size(events); size > max_stored_event_bytes; ++oldest) {
    size -= get_encoded_size(*oldest);
  }
  events.erase(events.begin(), oldest);
  proposed_events_ = std::move(decision.events);
  return std::move(decision.view);
}

void Leadership::record_committed_events() {
  for (ViewEvent& event : std::exchange(proposed_events_, {})) {
    context_.events.record_event(std::move(event.kind), std::move(event.subject),
                                 std::move(event.detail));
  }
}

}  // namespace fencevol
