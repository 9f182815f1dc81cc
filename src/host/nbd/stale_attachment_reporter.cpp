#include "host/nbd/stale_attachment_reporter.h"

namespace fencevol::nbd {
namespace {

constexpr Duration scan_interval = 1s;

}  // namespace

StaleAttachmentReporter::StaleAttachmentReporter(const NodeContext& context,
                                                 const AttachmentRecords& records)
    : context_(context),
      records_(records),
      scan_timer_(context.loop.create_timer([this] { scan_records(); })) {
  scan_records();
}

void StaleAttachmentReporter::add_to_report(HostReport& report) const {
  report.stale_attachment_count = reported_keys_.size();
  for (const AttachmentKey& key : reported_keys_) {
    if (report.stale_attachments.size() == HostReport::max_stale_attachment_count) {
      break;
    }
    report.stale_attachments.push_back({key.token, key.disk_name});
  }
}

void StaleAttachmentReporter::scan_records() {
  const std::set<AttachmentKey> previous_stale_keys = std::exchange(stale_keys_, {});
  const std::set<AttachmentKey> previous_reported_keys = std::exchange(reported_keys_, {});
  for (const auto& [key, record] : records_) {
    if (record.state != ClientState::stale) {
      continue;
    }
    stale_keys_.insert(key);
    if (!previous_stale_keys.contains(key)) {
      continue;
    }
    reported_keys_.insert(key);
    if (!previous_reported_keys.contains(key)) {
      context_.events.record_event(
          "stale_attachment", context_.node.name,
          fmt::format("token {}, disk '{}': {}", format_client_token(key.token), key.disk_name,
                      record.position.stale_reason));
    }
  }
  scan_timer_->start(scan_interval);
}

}  // namespace fencevol::nbd
