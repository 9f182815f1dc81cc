// The options of `cluster ...`.
#include "cli/local_cluster/local_cluster.h"
#include "cli/program/command_line.h"

namespace fencevol {
namespace {

constexpr size_t max_local_host_count = 1024;

std::map<std::string, PlacementMode> get_placement_modes() {
  return {
      {"auto", PlacementMode::automatic}, {"on", PlacementMode::on}, {"off", PlacementMode::off}};
}

class ClusterGroup final : public CommandGroup {
 public:
  explicit ClusterGroup(CommandLine& line) : line_(line) {
    add_cluster_commands(
        *line.get_root().add_subcommand("cluster", "Run a cluster on this machine"));
  }

 private:
  void add_cluster_commands(CLI::App& cluster) {
    CLI::App& up = line_.add_command(
        cluster, "up", "Format or reopen DIR, and return when the cluster is ready", [this] {
          options_.placement_mode = get_placement_modes().at(placement_name_);
          options_.assignments = line_.get_assignments();
          return start_local_cluster(directory_, options_, line_.get_timeout());
        });
    CLI::App& start = line_.add_command(
        cluster, "start", "Start one node that is not running",
        [this] { return start_local_node(directory_, name_, line_.get_timeout()); });
    CLI::App& down = line_.add_command(cluster, "down", "Stop every node",
                                       [this] { return stop_local_cluster(directory_); });
    CLI::App& destroy =
        line_.add_command(cluster, "destroy", "Kill every node and delete all its data",
                          [this] { return destroy_local_cluster(directory_); });
    CLI::App& stop = line_.add_command(cluster, "stop", "Stop one node cleanly",
                                       [this] { return stop_local_node(directory_, name_); });
    CLI::App& restart = line_.add_command(
        cluster, "restart", "Restart every node in turn, while clients keep working",
        [this] { return restart_local_cluster(directory_, line_.get_timeout()); });
    for (CLI::App* command : {&up, &start, &stop, &restart, &down, &destroy}) {
      command->add_option("--dir", directory_, "The cluster's directory")
          ->required()
          ->type_name("DIR");
    }
    up.add_option("--hosts", options_.host_count, "Number of hosts; default 4")
        ->check(CLI::Range(size_t{1}, max_local_host_count));
    up.add_option("--monitors", options_.monitor_count,
                  "Number of monitors; default 3, and another number takes effect online")
        ->check(CLI::IsMember({1, 3, 5, 7, 9}));
    up.add_option("--pairs", options_.pair_count,
                  "Number of target pairs; default 1, and a larger number adds pairs online")
        ->check(CLI::Range(1U, max_pair_count));
    up.add_option("--spares", options_.spare_count,
                  "Number of spares, including those in use; a larger number adds spares online")
        ->check(CLI::Range(0U, max_pair_count));
    up.add_option("--size", options_.volume_size, "Size of each pair's volume; default 8T")
        ->type_name("SIZE");
    up.add_option("--store-size", options_.store_size,
                  "Disk space that each target takes; default 12G")
        ->type_name("SIZE");
    up.add_option("--cpu-placement", placement_name_,
                  "Give each data thread of a target its own CPU; default auto, from 32 hosts on")
        ->envname("FENCEVOL_CPU_PLACEMENT")
        ->check(CLI::IsMember(get_placement_modes()));
    line_.add_set_option(up);
    add_data_loss_flag(up, options_.accepts_data_loss);
    line_.add_timeout_option(up, 5min);
    start.add_option("NODE", name_, "Such as host-0")->required();
    line_.add_timeout_option(start, 5min);
    stop.add_option("NODE", name_, "Such as host-0")->required();
    line_.add_timeout_option(restart, 1h);
  }

  CommandLine& line_;
  std::string directory_;
  std::string name_;
  std::string placement_name_ = "auto";
  LocalClusterOptions options_;
};

}  // namespace

std::unique_ptr<CommandGroup> add_cluster_group(CommandLine& line) {
  return std::make_unique<ClusterGroup>(line);
}

}  // namespace fencevol
