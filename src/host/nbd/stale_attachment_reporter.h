// Names the stale attachments of one pair in the host's events and heartbeats.
//
// The source of each migration is stale until its detach, which normally follows at once. So an
// attachment is reported only if two consecutive scans find it stale.
#pragma once

#include <set>

#include "cluster/reports.h"
#include "host/nbd/registry_file.h"
#include "runtime/node_context.h"

namespace fencevol::nbd {

class StaleAttachmentReporter {
 public:
  StaleAttachmentReporter(const NodeContext& context, const AttachmentRecords& records);

  bool has_stale_attachments() const { return !stale_keys_.empty(); }
  void add_to_report(HostReport& report) const;

 private:
  void scan_records();

  const NodeContext context_;
  const AttachmentRecords& records_;
  std::set<AttachmentKey> stale_keys_;     // Those of the last scan.
  std::set<AttachmentKey> reported_keys_;  // Those of the last two scans.
  const std::unique_ptr<Timer> scan_timer_;
};

}  // namespace fencevol::nbd
