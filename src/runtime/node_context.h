#pragma once

#include "base/config.h"
#include "runtime/event_log.h"
#include "runtime/loop/event_loop.h"

namespace fencevol {

// What every component of a node needs. Components copy it; the referents outlive them.
struct NodeContext {
  // Returns the context for a component that runs on `other_loop`.
  NodeContext with_loop(EventLoop& other_loop) const {
    return {runtime, other_loop.get_pair_loop(cluster.pair), cluster, node, events};
  }

  Runtime& runtime;
  EventLoop& loop;  // The loop that the component runs on.
  const ClusterConfig& cluster;
  const NodeConfig& node;
  EventLog& events;
};

}  // namespace fencevol
