// The earlier quotas of a shard that a backup may still have, and would use as the next primary.
#pragma once

#include <deque>

#include "replication/messages.h"

namespace fencevol {

class RetainedQuotas {
 public:
  // Retains `block_count` until the request with `sequence`, which replaces it, is answered.
  // `sequence` never decreases from one call to the next.
  void retain_quota(uint64_t block_count, uint64_t sequence) {
    while (!quotas_.empty() && quotas_.back().block_count <= block_count) {
      quotas_.pop_back();
    }
    quotas_.push_back({sequence, block_count});
  }

  void release_quotas(uint64_t answered_sequence) {
    while (!quotas_.empty() && quotas_.front().sequence <= answered_sequence) {
      quotas_.pop_front();
    }
  }

  uint64_t get_max_block_count() const { return quotas_.empty() ? 0 : quotas_.front().block_count; }

 private:
  std::deque<QuotaRequest> quotas_;  // In descending order of block_count.
};

}  // namespace fencevol
