// The name filters of all pairs of one monitor process, so that one request looks names up in all.
#pragma once

#include <mutex>

#include "cluster/name_messages.h"
#include "monitor/consensus/consensus.h"

namespace fencevol {

// Thread-safe, provided that only one thread publishes each pair.
class NameDirectory {
 public:
  // Call it whenever `consensus` may have changed, and before the change is durable.
  void publish_pair(PairIndex pair, const Consensus& consensus);
  // The reply covers at least `pair_count` pairs.
  NameLookupReply answer_lookup(const NameLookup& lookup, uint32_t pair_count) const;

 private:
  using SortedHashes = std::shared_ptr<const std::vector<NameHash>>;

  struct PublishedPair {
    bool is_current = false;
    Generations generations;
    ViewPointer view;
    bool is_view_unconfirmed = false;
    SortedHashes hashes;  // Those of `view`.
  };

  mutable std::mutex mutex_;
  std::array<PublishedPair, max_pair_count> pairs_;
  uint32_t published_count_ = 0;
};

}  // namespace fencevol
