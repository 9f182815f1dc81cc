// The host role: connects the pairs and their NBD server with the services for the CLI.
#include "base/log.h"
#include "cluster/node.h"
#include "host/host_admin_service.h"
#include "host/host_transfer_service.h"
#include "host/pairs/pair_table.h"

namespace fencevol {
namespace {

class HostNode final : public Node {
 public:
  HostNode(const NodeContext& context, MarkerReader read_markers, RegionReader read_region,
           EmulatorScanner scan_emulators)
      : context_(context), pairs_(context, [this](PairIndex pair) {
          admin_.on_epoch_end(pair);
          transfers_.on_epoch_end(pair);
        }) {
    context_.loop.set_poll_time(context_.node.settings.host.poll_time);
    const Status status =
        admin_.listen().and_then([this] { return transfers_.listen(); }).and_then([&] {
          return pairs_.start_serving(read_markers, read_region, scan_emulators);
        });
    if (!status) {
      context_.runtime.exit_with_error(status.error());
      return;
    }
    admin_.get_moves().start_settlements();
  }

  ~HostNode() override { pairs_.close_volumes(); }

  void shut_down(Callback<> done) override {
    if (!std::exchange(is_stopping_, true)) {
      log_info("{} is stopping", context_.node.name);
      transfers_.shut_down();
      tasks_.spawn(run_shutdown(), [this, done = std::move(done)](const Status&) mutable {
        context_.loop.post(std::move(done));
      });
    }
  }

  // Started requests can still add dirty bytes, but only once others are committed.
  bool has_shutdown_progress() override {
    const uint64_t dirty_bytes = pairs_.get_statistics().report.dirty_bytes;
    return std::exchange(last_dirty_bytes_, dirty_bytes) != dirty_bytes;
  }

  bool has_unsuspended_client() override { return pairs_.get_server().has_unsuspended_client(); }
  void prolong_shutdown() override { pairs_.prolong_shutdown(); }
  void abandon_shutdown() override { pairs_.get_server().abandon_shutdown(); }

  Task<Result<NodeStatistics>> collect_statistics() override {
    HostMetrics metrics{pairs_.get_statistics()};
    for (const auto& pair : pairs_.list_pairs()) {
      const Volume* volume = pair->get_volume();
      metrics.pair_reports.push_back(volume != nullptr ? volume->get_report() : HostReport{});
    }
    co_return NodeStatistics{std::move(metrics)};
  }

 private:
  Task<Status> run_shutdown() {
    co_await admin_.get_moves().finish_moves();
    co_return co_await pairs_.shut_down();
  }

  NodeContext context_;
  PairTable pairs_;
  HostAdminService admin_{pairs_};
  HostTransferService transfers_{pairs_};
  uint64_t last_dirty_bytes_ = 0;
  bool is_stopping_ = false;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Node> start_host_node(const NodeContext& context, MarkerReader read_markers,
                                      RegionReader read_region, EmulatorScanner scan_emulators) {
  return std::make_unique<HostNode>(context, read_markers, read_region, scan_emulators);
}

}  // namespace fencevol
