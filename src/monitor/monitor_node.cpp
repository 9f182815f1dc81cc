// The monitor role: a Monitor, an administration server and a thread for each pair.
#include "cluster/multiplexing/demultiplexer.h"
#include "cluster/node.h"
#include "monitor/monitor_admin_service.h"
#include "monitor/monitor_status.h"
#include "monitor/name_directory.h"
#include "monitor/pair_formatter.h"
#include "runtime/pair_context.h"

namespace fencevol {
namespace {

uint32_t count_pairs(const View& view) {
  return 1 + view.added_targets.size() / targets_per_pair;
}

class MonitorNode final : public Node {
 public:
  explicit MonitorNode(const NodeContext& context) : context_(context), cluster_(context.cluster) {
    start_instance(add_instance(context.loop));
  }

  // Everything that a monitor has promised is durable already.
  void shut_down(Callback<> done) override { context_.loop.post(std::move(done)); }

  Task<Result<NodeStatistics>> collect_statistics() override {
    if (!instances_.front()->monitor) {
      co_return make_error(ErrorCode::unavailable, "the monitor is reading its state");
    }
    std::vector<ClusterStatus> statuses;
    while (statuses.size() < instances_.size()) {
      ClusterStatus status = co_await fetch_status(*instances_[statuses.size()]);
      statuses.push_back(std::move(status));
    }
    co_return NodeStatistics{std::move(statuses)};
  }

 private:
  using AdminServer = RpcServer<MonitorRequest, MonitorResponse>;

  // Except for `pair`, only the instance's thread uses the fields.
  struct Instance {
    Instance(const NodeContext& context, PairIndex index) : pair(context, index) {}

    const PairContext pair;
    std::optional<PairStreams> heartbeat_streams;
    std::unique_ptr<Monitor> monitor;
    std::optional<AdminServer> admin_server;
    std::optional<RpcServer<NameFilterRequest, std::monostate>> filter_server;
    std::optional<RpcServer<SpareOffer, SpareOfferReply>> spare_server;
    TaskScope tasks;
  };

  Instance& add_instance(EventLoop& loop) {
    const NodeContext context{context_.runtime, loop, cluster_, context_.node, context_.events};
    return *instances_.emplace_back(
        std::make_unique<Instance>(context, static_cast<PairIndex>(instances_.size())));
  }

  void start_instance(Instance& instance) {
    instance.tasks.spawn(start_monitor(instance), [this](const Status& status) {
      if (!status) {
        context_.runtime.exit_with_error(status.error());
      }
    });
  }

  Task<Status> start_monitor(Instance& instance) {
    const NodeContext& context = instance.pair.get_context();
    Result<std::unique_ptr<Monitor>> monitor = co_await Monitor::start(context);
    if (!monitor) {
      co_return forward_error(monitor);
    }
    instance.monitor = std::move(*monitor);
    instance.monitor->set_process_state(process_state_);
    const bool is_first_pair = context.cluster.pair == PairIndex{};
    if (!is_first_pair) {
      accept_multiplexed_streams(instance);
    }
    instance.monitor->set_step_handler([this, &instance, pair = context.cluster.pair] {
      names_.publish_pair(pair, instance.monitor->get_consensus());
      if (pair == PairIndex{}) {
        track_pairs();
      }
    });
    instance.filter_server.emplace([&instance](NameFilterRequest request) {
      return answer_filter_request(instance.pair.get_context(), *instance.monitor,
                                   std::move(request));
    });
    instance.spare_server.emplace([&instance](SpareOffer offer) {
      return answer_spare_offer(instance.pair.get_context(), *instance.monitor, std::move(offer));
    });
    instance.admin_server.emplace([this, &instance, is_first_pair](MonitorRequest request) {
      if (auto* format = std::get_if<FormatPairsRequest>(&request);
          format != nullptr && is_first_pair) {
        return format_pairs(std::move(*format));
      }
      return answer_monitor_request(instance.pair.get_context(), *instance.monitor,
                                    std::move(request));
    });
    const std::string& address = context.node.address;
    Status status = instance.filter_server->listen(context.loop, {address, name_change_channel});
    if (status) {
      status = instance.spare_server->listen(context.loop, {address, spare_channel});
    }
    if (status && is_first_pair) {
      status = lookup_server_.listen(context.loop, {address, name_lookup_channel});
    }
    co_return status.and_then([&] {
      return instance.admin_server->listen(context.loop, {address, admin_channel});
    });
  }

  // On the thread of `instance`.
  void accept_multiplexed_streams(Instance& instance) {
    const NodeContext& context = instance.pair.get_context();
    instance.heartbeat_streams.emplace(
        context.loop, context.cluster.pair, *demultiplexer_,
        [&instance](std::unique_ptr<Stream> stream) {
          instance.monitor->accept_heartbeat_stream(std::move(stream));
        });
  }

  Task<Result<NameLookupReply>> answer_lookup(NameLookup lookup) {
    const MonitorIdentity identity{cluster_.cluster_id, instances_.front()->monitor->get_id()};
    if (lookup.receiver != identity) {
      co_return make_error(ErrorCode::invalid_argument,
                           "the lookup is for monitor {} of cluster {:x}", lookup.receiver.monitor,
                           to_integer(lookup.receiver.cluster_id));
    }
    const MonitorProcessState::Counts counts = process_state_.counts;
    NameLookupReply reply =
        names_.answer_lookup(lookup, std::min(counts.pair_count, max_pair_count));
    reply.monitor_count = counts.monitor_count;
    co_return reply;
  }

  const Consensus& get_first_consensus() const {
    return instances_.front()->monitor->get_consensus();
  }

  // A pair runs only while every restart of this process would count it too: its addition is
  // committed, or it is in the configuration file. The latter needs no quorum in pair 0.
  void track_pairs() {
    const Consensus& consensus = get_first_consensus();
    const uint32_t accepted_count = count_pairs(*consensus.get_accepted_view());
    if (const ViewPointer& committed = consensus.get_committed_view()) {
      append_missing_targets(cluster_, committed->added_targets);
    }
    const uint32_t known_count = get_pair_count(cluster_);
    process_state_.counts = {consensus.is_current() ? std::max(known_count, accepted_count) : 0,
                             consensus.get_monitor_count()};
    while (!is_formatting_ && instances_.size() < std::min(known_count, accepted_count)) {
      if (!demultiplexer_) {
        demultiplexer_.emplace(context_.runtime, context_.node.address);
        accept_multiplexed_streams(*instances_.front());
      }
      EventLoop& loop = context_.runtime.create_loop(fmt::format("pair-{}", instances_.size()));
      loop.post([this, &instance = add_instance(loop)] { start_instance(instance); });
    }
  }

  Task<Result<MonitorResponse>> format_pairs(FormatPairsRequest request) {
    if (!get_first_consensus().is_current() || is_formatting_) {
      co_return make_error(
          ErrorCode::unavailable, "it {}",
          is_formatting_ ? "is adding other pairs" : "has not recovered its state");
    }
    is_formatting_ = true;
    const Status status =
        co_await format_added_pairs(context_, *get_first_consensus().get_accepted_view(),
                                    instances_.size(), std::move(request));
    is_formatting_ = false;
    co_return status.map([] { return MonitorResponse{}; });
  }

  // The status is empty while the instance reads its state.
  Task<ClusterStatus> fetch_status(Instance& instance) {
    const NodeContext& context = instance.pair.get_context();
    co_return co_await await_callback<ClusterStatus>([&](auto done) {
      context.loop.post([this, &instance, &context, done = std::move(done)]() mutable {
        ClusterStatus status =
            instance.monitor ? make_cluster_status(context, *instance.monitor) : ClusterStatus{};
        context_.loop.post([done = std::move(done), status = std::move(status)]() mutable {
          done(std::move(status));
        });
      });
    });
  }

  const NodeContext context_;
  ClusterConfig cluster_;  // With the targets that were added after the file was read.
  MonitorProcessState process_state_;
  NameDirectory names_;
  RpcServer<NameLookup, NameLookupReply> lookup_server_{
      [this](NameLookup lookup) { return answer_lookup(std::move(lookup)); }};
  bool is_formatting_ = false;
  std::optional<Demultiplexer> demultiplexer_;        // From the second instance on.
  std::vector<std::unique_ptr<Instance>> instances_;  // Indexed by PairIndex.
};

}  // namespace

std::unique_ptr<Node> start_monitor_node(const NodeContext& context) {
  return std::make_unique<MonitorNode>(context);
}

Task<Status> format_monitor_node(NodeContext context) {
  Status status;
  for (uint32_t index = 0; status && index < get_pair_count(context.cluster); ++index) {
    const PairContext pair(context, PairIndex{index});
    status = co_await Monitor::format(pair.get_context());
  }
  co_return status;
}

}  // namespace fencevol
