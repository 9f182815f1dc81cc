#include "cluster/name_lookup_client.h"

#include "base/backoff.h"
#include "base/counters.h"
#include "cluster/monitor_answers.h"
#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr Backoff retry_backoff{4ms, 256ms};
// The wait for further monitors, if a majority has replied but disagrees about a pair.
constexpr Duration straggler_timeout = 100ms;

}  // namespace

NameLookupClient::NameLookupClient(EventLoop& loop, ClusterId cluster_id, Duration timeout,
                                   Function<Scope()> get_scope)
    : loop_(loop),
      cluster_id_(cluster_id),
      timeout_(timeout),
      get_scope_(std::move(get_scope)),
      start_timer_(loop.create_timer([this] { start_request(); })),
      timeout_timer_(loop.create_timer([this] { finish_request(/*has_timed_out=*/true); })) {}

Task<std::vector<std::vector<PairIndex>>> NameLookupClient::find_candidates(
    std::vector<std::string> names) {
  const auto query = std::make_shared<Query>();
  std::ranges::transform(names, std::back_inserter(query->hashes), compute_name_hash);
  co_return co_await run_query(query);
}

Task<std::vector<PairIndex>> NameLookupClient::find_pairs_of_host(std::string name) {
  const auto query = std::make_shared<Query>();
  query->host_name = std::move(name);
  co_return (co_await run_query(query)).front();
}

Task<std::vector<std::vector<PairIndex>>> NameLookupClient::run_query(
    std::shared_ptr<Query> query) {
  waiting_queries_.push_back(query);
  if (sent_queries_.empty()) {
    start_timer_->start_unless_pending({});
  }
  co_return co_await await_callback<std::vector<std::vector<PairIndex>>>(
      [&query](auto done) { query->done = std::move(done); });
}

void NameLookupClient::start_request() {
  NameLookup lookup{.sequence = ++sequence_};
  for (const std::weak_ptr<Query>& waiting : std::exchange(waiting_queries_, {})) {
    if (const std::shared_ptr<Query> query = waiting.lock()) {
      lookup.hashes.insert(lookup.hashes.end(), query->hashes.begin(), query->hashes.end());
      lookup.host_name = std::max(lookup.host_name, query->host_name);
      sent_queries_.push_back(query);
    }
  }
  if (sent_queries_.empty()) {
    return;
  }
  const Scope scope = get_scope_();
  pair_count_ = scope.pair_count;
  links_.resize(scope.monitor_addresses.size());
  for (uint32_t index = 0; index < links_.size(); ++index) {
    send_lookup(MonitorId{index}, scope.monitor_addresses[index], lookup);
  }
  timeout_timer_->start(timeout_);
}

void NameLookupClient::send_lookup(MonitorId monitor, const std::string& address,
                                   NameLookup& lookup) {
  MonitorLink& link = links_[to_integer(monitor)];
  const TimePoint now = loop_.get_time();
  if (!link.connection || link.address != address ||
      now - link.unanswered_since.value_or(now) >= timeout_) {
    link = {.address = address};
    link.connection = std::make_unique<Connection<Result<NameLookupReply>, NameLookup>>(
        loop_.connect({address, name_lookup_channel}),
        [this, &link](Result<NameLookupReply>& reply) { handle_reply(link, std::move(reply)); },
        [this, &link](const Error& error) { handle_reply(link, tl::unexpected(error)); });
  }
  link.reply.reset();
  link.unanswered_since = link.unanswered_since.value_or(now);
  lookup.receiver = {cluster_id_, monitor};
  link.connection->send(lookup);
}

void NameLookupClient::handle_reply(MonitorLink& link, Result<NameLookupReply> reply) {
  if (!reply || reply->pairs.size() > max_pair_count) {
    link.connection.reset();
  } else if (reply->sequence == sequence_) {
    link.unanswered_since.reset();
    link.reply = std::move(*reply);
  } else {
    link.unanswered_since = loop_.get_time();
  }
  if (!sent_queries_.empty()) {
    finish_request(/*has_timed_out=*/false);
  }
}

// A committed addition or reset is in the accepted view of some monitor of every majority.
NameLookupClient::PairVerdict NameLookupClient::evaluate_pair(uint32_t pair) const {
  PairVerdict verdict;
  MonitorAnswers<const NameMatches*> answers;
  for (uint32_t index = 0; index < links_.size(); ++index) {
    const std::optional<NameLookupReply>& reply = links_[index].reply;
    if (reply && pair < reply->pairs.size() && reply->pairs[pair]) {
      const NameMatches& matches = *reply->pairs[pair];
      answers.set_answer(MonitorId{index}, &matches, matches.generations, matches.monitor_count);
      verdict.hashes.insert(matches.hashes.begin(), matches.hashes.end());
    }
  }
  verdict.matches_all = !answers.has_majority(std::not_fn(&NameMatches::matches_all));
  verdict.may_know_host = !answers.has_majority(std::not_fn(&NameMatches::may_know_host));
  verdict.is_unanimous =
      !verdict.matches_all || answers.has_majority(std::mem_fn(&NameMatches::matches_all));
  return verdict;
}

void NameLookupClient::finish_request(bool has_timed_out) {
  MonitorAnswers<bool> replies;
  bool may_get_reply = false;
  for (uint32_t index = 0; index < links_.size(); ++index) {
    const MonitorLink& link = links_[index];
    if (link.reply) {
      replies.set_answer(MonitorId{index}, true, {}, link.reply->monitor_count);
    }
    may_get_reply |= !has_timed_out && link.connection && !link.reply;
    pair_count_ = std::max<uint32_t>(pair_count_, link.reply ? link.reply->pairs.size() : 0);
  }
  if (!replies.has_majority(std::identity{})) {
    if (!may_get_reply) {
      increment_counter<"membership.name_lookup_repeated">();
      timeout_timer_->cancel();
      std::ranges::move(std::exchange(sent_queries_, {}), std::back_inserter(waiting_queries_));
      start_timer_->start(retry_backoff.get_delay(failure_count_++, loop_.get_random()));
    }
    return;
  }
  std::vector<PairVerdict> verdicts;
  while (verdicts.size() < pair_count_) {
    verdicts.push_back(evaluate_pair(verdicts.size()));
  }
  if (may_get_reply && !std::ranges::all_of(verdicts, &PairVerdict::is_unanimous)) {
    timeout_timer_->start(straggler_timeout);
    return;
  }
  failure_count_ = 0;
  timeout_timer_->cancel();
  if (!waiting_queries_.empty()) {
    start_timer_->start({});
  }
  // A resumed caller may destroy this object.
  for (const std::weak_ptr<Query>& sent : std::exchange(sent_queries_, {})) {
    const std::shared_ptr<Query> query = sent.lock();
    if (!query) {
      continue;
    }
    const bool is_for_host = !query->host_name.empty();
    std::vector<std::vector<PairIndex>> candidates(is_for_host ? 1 : query->hashes.size());
    for (size_t index = 0; index < candidates.size(); ++index) {
      for (uint32_t pair = 0; pair < verdicts.size(); ++pair) {
        const PairVerdict& verdict = verdicts[pair];
        if (is_for_host ? verdict.may_know_host
                        : verdict.matches_all || verdict.hashes.contains(query->hashes[index])) {
          candidates[index].push_back(PairIndex{pair});
        }
      }
    }
    query->done(std::move(candidates));
  }
}

}  // namespace fencevol
