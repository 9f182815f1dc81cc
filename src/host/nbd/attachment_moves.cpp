// The part of AttachmentService that follows a disk to another pair.
//
// While a move commits, both pairs have a record of each attachment. After a crash or a fence each
// of them resumes by the ordinary rules, which only the one in the disk's pair can pass.
#include "base/counters.h"
#include "host/nbd/attachment_service.h"

namespace fencevol::nbd {
namespace {

constexpr Duration retry_interval = 100ms;

}  // namespace

bool AttachmentService::is_moving(const AttachmentKey& key) const {
  return has_attachment(key) && tokens_.at(key.token).move_destinations.contains(key.disk_name);
}

bool AttachmentService::is_record_expected(const AttachmentKey& key, PairIndex pair) const {
  if (!has_attachment(key)) {
    return false;
  }
  const SavedToken& token = tokens_.at(key.token);
  return token.disk_pairs.at(key.disk_name) == pair ||
         (is_moving(key) && token.move_destinations.at(key.disk_name) == pair);
}

bool AttachmentService::try_lock_token(ClientToken token) {
  return tokens_.at(token).move_destinations.empty() && !is_locked(token, {}) &&
         locked_tokens_.insert(token).second;
}

void AttachmentService::unlock_token(ClientToken token) {
  locked_tokens_.erase(token);
  changes_.notify_waiters();
}

void AttachmentService::begin_move(const AttachmentKey& key, PairIndex destination) {
  tokens_.at(key.token).move_destinations[key.disk_name] = destination;
  save_tokens();
}

void AttachmentService::finish_move(const AttachmentKey& key, bool has_moved) {
  SavedToken& token = tokens_.at(key.token);
  const PairIndex destination = token.move_destinations.extract(key.disk_name).mapped();
  if (has_moved) {
    token.disk_pairs.at(key.disk_name) = destination;
  }
  save_tokens();
  changes_.notify_waiters();
}

void AttachmentService::decide_move(AttachmentKey key) {
  if (move_tasks_ && is_moving(key)) {
    move_tasks_->spawn(run_move_decision(std::move(key)));
  }
}

Task<> AttachmentService::run_move_decision(AttachmentKey key) {
  const PairIndex source = tokens_.at(key.token).disk_pairs.at(key.disk_name);
  const PairIndex destination = tokens_.at(key.token).move_destinations.at(key.disk_name);
  // A new process has yet to add the pairs.
  while (to_integer(std::max(source, destination)) >= router_.list_pairs().size()) {
    co_await sleep_for(context_.loop, retry_interval);
  }
  Result<PairReference> pair = co_await router_.find_pair(key.disk_name);
  // A held host finds no disk, but `stale` shows that both records are revoked.
  while (!pair && pair.error().code != ErrorCode::not_found &&
         pair.error().code != ErrorCode::stale) {
    co_await sleep_for(context_.loop, retry_interval);
    pair = co_await router_.find_pair(key.disk_name);
  }
  const bool has_moved = pair && (*pair)->get_index() == destination;
  pair = nullptr;
  if (has_moved) {
    increment_counter<"move.attachment_followed">();
  }
  finish_move(key, has_moved);

  PairServer& other_pair = router_.get_pair(has_moved ? source : destination);
  while (!is_record_expected(key, other_pair.get_index())) {
    const PairReference reference = other_pair.acquire_reference();
    if (co_await other_pair.get_attachments().detach_disk(key, DetachMode::undo,
                                                          /*is_token_ending=*/false)) {
      break;
    }
    co_await sleep_for(context_.loop, retry_interval);
  }
}

}  // namespace fencevol::nbd
