#pragma once

#include "base/config_loader.h"
#include "base/pair_config.h"
#include "runtime/node_context.h"

namespace fencevol {

// Owns the configuration of one node in one pair. Components that get its context use that pair's
// cluster_id, targets, directories and channels, and need not know that other pairs exist.
class PairContext {
 public:
  // `node_context` has the whole cluster's configuration, which need not outlive this object.
  PairContext(const NodeContext& node_context, PairIndex pair)
      : config_(make_pair_config(node_context.cluster, pair)),
        events_(node_context.events, pair),
        context_{node_context.runtime, node_context.loop.get_pair_loop(pair), config_,
                 *find_node(config_, node_context.node.name).value().config, events_} {}
  PairContext(const PairContext&) = delete;
  PairContext& operator=(const PairContext&) = delete;

  const NodeContext& get_context() const { return context_; }

 private:
  const ClusterConfig config_;
  EventLog events_;
  const NodeContext context_;
};

}  // namespace fencevol
