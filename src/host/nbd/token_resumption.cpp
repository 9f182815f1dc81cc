// The part of AttachmentService that makes a token resume all of its disks or none. Otherwise two
// copies of a VM could each write some of them after a fence or crash of this host.
#include "base/counters.h"
#include "host/nbd/attachment_service.h"

namespace fencevol::nbd {
namespace {

constexpr Duration resumption_poll_interval = 10ms;

}  // namespace

void AttachmentService::suspend_tokens() {
  for (const auto& [token, saved] : tokens_) {
    suspend_token(token);
  }
}

void AttachmentService::suspend_token(ClientToken token) {
  if (move_tasks_ && !try_decide_resumption(token) && suspended_tokens_.insert(token).second) {
    increment_counter<"attachment.token_waited_for_resumption">();
    resumption_timer_->start_unless_pending(resumption_poll_interval);
  }
}

void AttachmentService::update_suspended_tokens() {
  if (std::erase_if(suspended_tokens_,
                    [this](ClientToken token) { return try_decide_resumption(token); }) != 0) {
    changes_.notify_waiters();
    resumption_handler_();
  }
  if (!suspended_tokens_.empty()) {
    resumption_timer_->start(resumption_poll_interval);
  }
}

bool AttachmentService::try_decide_resumption(ClientToken token) {
  const auto saved = tokens_.find(token);
  if (saved == tokens_.end() || saved->second.disk_pairs.size() <= 1 || saved->second.is_ending()) {
    return true;
  }
  std::vector<std::pair<AttachmentKey, AttachmentTable*>> attachments;
  std::optional<std::string> lost_disk_name;
  bool is_pending = false;
  bool is_unknown = false;
  for (const auto& [disk_name, pair] : saved->second.disk_pairs) {
    const AttachmentKey key{token, disk_name};
    if (to_integer(pair) >= router_.list_pairs().size()) {
      is_unknown = true;
      continue;
    }
    AttachmentTable& table = router_.get_pair(pair).get_attachments();
    attachments.emplace_back(key, &table);
    if (saved->second.is_disk_ending(disk_name)) {
      continue;  // It admits no client, and is stale if its header shows the detach.
    }
    const Resumption resumption = table.get_resumption(key);
    // A move has two records, of which one fails. A detach removes the record before the name.
    const bool is_changing =
        is_moving(key) || (!table.has_record(key) && is_locked(token, {disk_name}));
    if (is_changing ? resumption != Resumption::none : resumption == Resumption::pending) {
      is_pending = true;
      router_.get_pair(pair).acquire_reference();  // The host joins the pair.
    } else if (resumption == Resumption::failed && !lost_disk_name) {
      lost_disk_name = disk_name;
    }
  }
  if (!lost_disk_name) {
    return !is_pending && !is_unknown;
  }
  const std::string reason = fmt::format(
      "its token has lost disk '{}' in a fence or crash of its host, and resumes all disks or none",
      *lost_disk_name);
  for (const auto& [key, table] : attachments) {
    table->revoke_attachment(key, reason);
  }
  return !is_unknown && saved->second.move_destinations.empty();
}

}  // namespace fencevol::nbd
