#include "target/replication/repair/replica_comparison.h"

#include "target/replication/log_history.h"

namespace fencevol {

void compare_with_backups(ReplicaCore& core, std::span<const std::unique_ptr<BackupLink>> links,
                          Callback<ReplicaComparison> done) {
  const ReplicaDigest expected = core.compute_digest();
  struct Comparison {
    ReplicaComparison result;
    Callback<ReplicaComparison> done;
    size_t pending_count = 0;
  };
  const auto comparison = std::make_shared<Comparison>(
      Comparison{{core.shard, ComparisonOutcome::equal, expected.position}, std::move(done)});
  comparison->pending_count = links.size() + 1;
  const auto finish_one = [comparison] {
    if (--comparison->pending_count == 0) {
      comparison->done(std::move(comparison->result));
    }
  };
  for (const auto& link : links) {
    link->request_digest([=, name = core.get_target_name(link->get_peer())](
                             const Result<ReplicaDigest>& digest) {
      ReplicaComparison& result = comparison->result;
      if (digest && (!digest->block_digest || !expected.block_digest ||
                     digest->checksum_key != expected.checksum_key)) {
        if (result.outcome == ComparisonOutcome::equal) {
          result.outcome = ComparisonOutcome::converting;
          result.detail =
              "a target is still converting the checksums of its upgraded store; repeat the check "
              "later";
        }
      } else if (digest && *digest != expected &&
                 (!digest->is_converted || !expected.is_converted)) {
        // The damage may be permanent, so `check` must not wait as it does for `converting`.
        if (result.outcome == ComparisonOutcome::equal) {
          result.outcome = ComparisonOutcome::unavailable;
          result.detail =
              "a target has not converted the checksums of blocks that it could not read since its "
              "upgrade; run `fencevol scrub`, and repeat the check";
        }
      } else if (digest && *digest != expected) {
        result.outcome = ComparisonOutcome::different;
        result.detail = fmt::format(
            "{} has block digest {:x} and state checksum {:x} at {}; the primary has {:x} and {:x}",
            name, *digest->block_digest, digest->state_checksum, format_position(digest->position),
            *expected.block_digest, expected.state_checksum);
      } else if (!digest && result.outcome == ComparisonOutcome::equal) {
        result.outcome = ComparisonOutcome::unavailable;
        result.detail = digest.error().message;
      }
      finish_one();
    });
  }
  finish_one();
}

}  // namespace fencevol
