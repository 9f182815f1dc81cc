// Decides whether a log may end where its replay has stopped (I17). It does no I/O, so its test
// covers every combination of the facts.
#pragma once

#include <cstdint>

namespace fencevol {

// What the store shows about the first batch that the replay has not applied. Each group of facts
// matters only if the earlier ones leave the kind open.
struct LogEndFacts {
  // A complete batch has two witnesses: its header and its end marker, or both copies of the marker
  // that names its segment. One bad block hides at most one of them.
  bool may_lack_witnesses() const {
    return is_started || !has_marker_copy || has_several_bad_blocks;
  }
  // Whether blocks that no torn write leaves can hide a complete batch.
  bool may_hide_batch() const {
    return may_lack_witnesses() && (has_bad_start || (is_started && has_unreadable_end));
  }

  bool has_later_batch = false;
  bool is_end_proven = false;  // The end marker that the batch would have replaced is intact.

  bool is_started = false;  // A header or an end marker shows that its write has begun.
  bool has_marker_copy = false;
  bool has_several_bad_blocks = false;
  bool has_bad_start = false;           // Its first block is unreadable, or a damaged header.
  bool has_unreadable_end = false;      // In its blocks, or where the next batch would start.
  bool has_unreadable_segment = false;  // Neither header of an unowned segment is readable.

  bool is_marked = false;           // The log's format has end markers.
  bool is_torn = false;             // Its description is intact, but not its data.
  bool has_header = false;          // It does not matter if `is_torn`.
  bool is_torn_end_proven = false;  // As `is_end_proven`, for the batch after a torn one.
};

enum class LogEndKind : uint8_t {
  corrupt,         // Only the last batch can be torn, and this one is not the last.
  complete,        // No acknowledged record follows.
  hidden_batch,    // Bad blocks may hide the batch.
  hidden_segment,  // The log may continue in an unreadable segment.
  interrupted,  // A power loss can leave this end, and so can a copy that was made during a write.
  damaged,      // The batch has a header, but no intact description.
};

LogEndKind classify_log_end(const LogEndFacts& facts);

// What the markers, the monitors and the peer know about one shard; see KnownPositions.
struct ShardEvidence {
  bool has_known_records = false;  // The replayed log reaches the known position.
  bool is_position_exact = false;
  bool is_view_unconfirmed = false;
};

enum class ShardVerdict : uint8_t {
  accepted,
  unknown,       // Nothing shows that the hidden blocks hold no acknowledged record.
  lost_records,  // A record that has been durable is missing.
};

// Requires that `kind` is neither `corrupt` nor `complete`, which need no evidence.
ShardVerdict decide_shard_end(LogEndKind kind, const ShardEvidence& evidence);

}  // namespace fencevol
