// The spare role: offers a blank store to every pair, and runs as a target once one assigns it.
#include "base/counters.h"
#include "base/log.h"
#include "base/pair_config.h"
#include "cluster/node.h"
#include "cluster/spare_messages.h"
#include "protocol/channels.h"
#include "protocol/rpc.h"
#include "runtime/loop/concurrency.h"
#include "target/claim_file.h"
#include "target/replication/recovery/store_opener.h"
#include "target/spare_store.h"

namespace fencevol {
namespace {

constexpr Duration min_offer_interval = 200ms;
constexpr Duration call_timeout = 3s;

class SpareNode final : public Node {
 public:
  explicit SpareNode(const NodeContext& context)
      : context_(context),
        cluster_(context.cluster),
        pair_count_(get_pair_count(cluster_)),
        store_(context) {
    const auto exit_on_error = [this](const Status& status) {
      if (!status) {
        context_.runtime.exit_with_error(status.error());
      }
    };
    exit_on_error(state_server_.listen(context.loop, {context.node.address, spare_channel}));
    tasks_.spawn(run_until_assigned(), exit_on_error);
  }

  Status check_may_stop() override { return target_ ? target_->check_may_stop() : Status{}; }

  void shut_down(Callback<> done) override {
    is_stopping_ = true;
    target_ ? target_->shut_down(std::move(done)) : context_.loop.post(std::move(done));
  }

  Task<Result<NodeStatistics>> collect_statistics() override {
    if (target_) {
      co_return co_await target_->collect_statistics();
    }
    co_return NodeStatistics{SpareState{}};
  }

 private:
  Task<Result<SpareState>> get_state() const {
    co_return SpareState{target_ ? std::optional(state_.pair) : std::nullopt,
                         context_.events.get_events()};
  }

  // A damaged file may have held a claim that is in transit, so the spare makes no other claim. It
  // still sends offers, because the reply of a pair that has assigned it replaces the file.
  Task<Status> load_state() {
    const Result<ClaimState> loaded = co_await load_claim_state(context_);
    std::string problem;
    if (loaded) {
      state_ = *loaded;
    } else if (loaded.error().code == ErrorCode::corruption ||
               loaded.error().code == ErrorCode::io_error) {
      problem = fmt::format(
          "its file spare-claim is damaged ({}); remove it if every pair serves, and none has "
          "this spare as a target",
          loaded.error().message);
    } else {
      co_return forward_error(loaded);
    }
    if (std::exchange(claim_problem_, problem) != problem && !problem.empty()) {
      log_warning("this spare asks the monitors for its assignment: {}", problem);
    }
    co_return {};
  }

  Task<Status> run_until_assigned() {
    if (Status status = co_await load_state(); !status) {
      co_return status;
    }
    const Duration interval = std::clamp(context_.node.settings.spare_delay / 4, min_offer_interval,
                                         max_spare_offer_interval);
    while (!state_.assignment) {
      if (claim_problem_.empty()) {
        co_await store_.inspect_store();
      }
      if (Status status = co_await send_offers(); !status) {
        co_return status;
      }
      co_await sleep_for(context_.loop, state_.assignment      ? Duration{}
                                        : store_.is_checking() ? min_offer_interval
                                                               : interval);
      if (!state_.assignment && !claim_problem_.empty()) {
        if (Status status = co_await load_state(); !status) {
          co_return status;
        }
      }
    }
    StoreParameters parameters =
        make_store_parameters(cluster_, state_.assignment->target, cluster_.data_shard_count);
    parameters.cluster_id = get_pair_cluster_id(cluster_.cluster_id, state_.pair);
    co_await store_.begin_format(std::move(parameters));
    if (!is_stopping_) {
      start_target();
    }
    co_return {};
  }

  // A pair that does not answer delays no other, unless it has the spare's claim.
  Task<Status> send_offers() {
    std::vector<Result<SpareOfferReply>> replies(pair_count_);
    std::vector<Task<Status>> calls;
    calls.reserve(replies.size());
    for (uint32_t index = 0; index < replies.size(); ++index) {
      calls.push_back(store_result(send_offer(PairIndex{index}), replies[index]));
    }
    co_await run_concurrently(std::move(calls));
    std::optional<ClaimState> next;
    for (uint32_t index = 0; index < replies.size(); ++index) {
      if (!replies[index]) {
        continue;
      }
      const PairIndex pair{index};
      const SpareOfferReply& reply = *replies[index];
      if (reply.assignment) {
        next = {.pair = pair, .assignment = reply.assignment};
        break;
      }
      if (state_.claim && state_.pair == pair &&
          state_.claim->operator_revision != reply.operator_revision) {
        increment_counter<"membership.spare_claim_refused">();
        next = ClaimState{};
      } else if (!state_.claim && !next && reply.vacancy && store_.confirm_for_claim()) {
        next = {.pair = pair, .claim = reply.vacancy};
      }
    }
    if (!next) {
      co_return {};
    }
    co_return (co_await save_claim_state(context_, *next)).map([&] { state_ = *next; });
  }

  Task<Result<SpareOfferReply>> send_offer(PairIndex pair) {
    const NodeConfig& node = context_.node;
    // The monitors name no vacancy to a spare that has a problem.
    const std::string& problem = claim_problem_.empty() ? store_.get_problem() : claim_problem_;
    const SpareOffer offer{.cluster_id = get_pair_cluster_id(cluster_.cluster_id, pair),
                           .name = node.name,
                           .address = node.address,
                           .failure_domain = node.failure_domain,
                           .data_capacity_bytes = store_.get_data_capacity_bytes(),
                           .problem = problem,
                           .claim = state_.pair == pair ? state_.claim : std::nullopt};
    size_t& leader_index = leader_indexes_[pair];
    Result<SpareOfferReply> reply;
    for (size_t attempt = 0; attempt < cluster_.monitors.size(); ++attempt) {
      const Endpoint endpoint{cluster_.monitors[leader_index].address, spare_channel};
      reply = co_await call_remote<SpareOfferReply>(context_.loop.get_pair_loop(pair), endpoint,
                                                    offer, call_timeout);
      if (reply) {
        adopt_topology(pair, *reply);
        break;
      }
      leader_index = (leader_index + 1) % cluster_.monitors.size();
    }
    co_return reply;
  }

  void adopt_topology(PairIndex pair, const SpareOfferReply& reply) {
    if (pair == PairIndex{} && reply.monitors.size() <= max_monitor_count) {
      pair_count_ = std::clamp(reply.pair_count, pair_count_, max_pair_count);
      for (size_t index = 0; index < reply.monitors.size(); ++index) {
        if (index == cluster_.monitors.size()) {
          cluster_.monitors.push_back({.name = reply.monitors[index].name});
        }
        cluster_.monitors[index].address = reply.monitors[index].address;
      }
    }
  }

  void start_target() {
    NodeConfig node = context_.node;
    node.replacement_count = state_.assignment->replacement_count;
    const size_t index = to_integer(state_.assignment->target);
    log_info("running as target {} of pair {}", index, state_.pair);
    set_pair_target(cluster_, state_.pair, index, std::move(node));
    target_ = start_target_node(
        {context_.runtime, context_.loop, cluster_, context_.node, context_.events});
  }

  const NodeContext context_;
  ClusterConfig cluster_;
  uint32_t pair_count_;
  SpareStore store_;
  std::map<PairIndex, size_t> leader_indexes_;
  ClaimState state_;           // As on the disk.
  std::string claim_problem_;  // Empty unless the last load of `state_` has failed.
  bool is_stopping_ = false;
  std::unique_ptr<Node> target_;
  RpcServer<GetSpareState, SpareState> state_server_{[this](GetSpareState) { return get_state(); }};
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Node> start_spare_node(const NodeContext& context) {
  return std::make_unique<SpareNode>(context);
}

}  // namespace fencevol
