#include "bench/tool/session.h"

#include <fstream>
#include <random>

#include "base/log.h"
#include "bench/load/attachment_controller.h"
#include "bench/tool/stepped_load.h"

namespace fencevol::bench {
namespace {

constexpr double open_loop_rate_per_thread = 20'000;

uint32_t choose_thread_count(const Workload& workload) {
  const uint32_t limit = std::max(1U, std::thread::hardware_concurrency() / 4);
  const auto needed = static_cast<uint32_t>(std::ceil(workload.rate / open_loop_rate_per_thread));
  return workload.is_open_loop() ? std::min(needed, limit) : limit;
}

std::vector<std::string> list_sockets(const std::filesystem::path& directory) {
  const LocalCluster cluster(directory);
  std::vector<std::string> socket_paths;
  for (const std::string& host_name : cluster.list_nodes("host")) {
    socket_paths.push_back(cluster.get_socket_path(host_name));
  }
  if (!cluster.exists() || socket_paths.empty()) {
    throw SetupError("--dir {} is not a local cluster with a host", directory.string());
  }
  return socket_paths;
}

FleetOptions make_fleet_options(const SessionOptions& options) {
  return {.socket_paths = options.socket_paths,
          .thread_count = options.thread_count,
          .stall_timeout = options.stall_timeout,
          .remote_host_count = static_cast<uint32_t>(options.remote_socket_paths.size())};
}

// Makes the disks with `name_prefix` equal to those of `state`. If `is_reused`, the disks that
// carry load keep their data. Every other disk starts empty.
void recreate_disks(const ClusterCommands& commands, const std::string& name_prefix,
                    const FleetState& state, bool is_reused,
                    const std::vector<uint32_t>& pair_indexes) {
  // By size, by whether the policy is `shared`, and by pair.
  std::map<std::tuple<uint64_t, bool, std::optional<uint32_t>>, std::vector<std::string>> new_names;
  std::set<std::string> obsolete_names = commands.list_disks();
  std::erase_if(obsolete_names,
                [&](const std::string& name) { return !name.starts_with(name_prefix); });
  size_t added_count = 0;
  const auto add_disk = [&](const std::string& name, uint64_t size, bool is_retained) {
    if (!is_retained) {
      std::optional<uint32_t> pair_index;
      if (!pair_indexes.empty()) {
        pair_index = pair_indexes[added_count++ % pair_indexes.size()];
      }
      new_names[{size, name == state.shared_disk_name, pair_index}].push_back(name);
    } else if (obsolete_names.erase(name) == 0) {
      throw SetupError("disk {} of the state file does not exist; remove that file", name);
    }
  };
  for (size_t index = 0; index < state.disks.size(); ++index) {
    add_disk(state.disks[index].name, state.disks[index].size,
             is_reused && index < state.layout.disk_count);
  }
  if (!state.shared_disk_name.empty()) {
    add_disk(state.shared_disk_name, state.shared_disk_size, is_reused);
  }
  commands.delete_disks({obsolete_names.begin(), obsolete_names.end()});
  // A pair creates one batch at a time, so concurrent generators use different orders.
  std::vector<std::pair<decltype(new_names)::key_type, std::vector<std::string>>> batches(
      new_names.begin(), new_names.end());
  std::ranges::shuffle(batches, std::mt19937_64(std::hash<std::string>{}(name_prefix)));
  for (auto& [options, names] : batches) {
    // `disk create` keeps consecutive names in one pair, and the busy disks are consecutive.
    std::ranges::shuffle(names, std::mt19937_64(state.seed));
    const auto& [size, is_shared, pair_index] = options;
    commands.create_disks(names, size, is_shared, pair_index);
  }
}

// On a slow machine, a cluster that has just started can miss the timeout of `fencevol status`.
std::string fetch_cluster_id(const ClusterCommands& commands) {
  constexpr int max_attempt_count = 10;
  for (int attempt = 1;; ++attempt) {
    try {
      return commands.fetch_status().at("cluster_id");
    } catch (const SetupError& error) {
      const std::string_view message = error.what();
      if (attempt == max_attempt_count || message.find("did not answer") == std::string::npos) {
        throw;
      }
    }
  }
}

}  // namespace

SessionOptions resolve_options(SessionOptions options, const Workload& workload) {
  if (!options.directory.empty()) {
    if (options.socket_paths.empty()) {
      options.socket_paths = list_sockets(options.directory);
    }
    options.config_path = options.directory / "cluster.toml";
    if (options.state_path.empty()) {
      options.state_path = options.directory / fmt::format("bench-{}.state", options.disk_prefix);
    }
    if (options.probe_directory.empty()) {
      options.probe_directory = options.directory;
    }
  }
  if (options.socket_paths.empty()) {
    throw SetupError("either --dir or --socket is required");
  }
  if (options.host_count > options.socket_paths.size()) {
    throw SetupError("--hosts {} exceeds the {} available hosts", options.host_count,
                     options.socket_paths.size());
  }
  if (options.host_count != 0) {
    options.socket_paths.resize(options.host_count);
  }
  std::ranges::copy(options.remote_socket_paths, std::back_inserter(options.socket_paths));
  if (const std::set lost(options.lost_host_indexes.begin(), options.lost_host_indexes.end());
      lost.size() >= options.socket_paths.size() ||
      (!lost.empty() && *lost.rbegin() >= options.socket_paths.size())) {
    throw SetupError("--lost-hosts must be below the {} hosts, and leave one",
                     options.socket_paths.size());
  }
  if (options.thread_count == 0) {
    options.thread_count = choose_thread_count(workload);
  }
  return options;
}

Session::Session(SessionOptions options, const Workload& workload,
                 std::vector<DiskState> auxiliary_disks)
    : options_(std::move(options)), workload_(workload) {
  if (!options_.directory.empty()) {
    cluster_.emplace(options_.directory);
  }
  report_ = {{"name", options_.name},
             {"host_count", options_.socket_paths.size()},
             {"disk_count", workload.disk_count},
             {"thread_count", options_.thread_count},
             {"findings", Json::object()}};
  if (!options_.probe_directory.empty()) {
    report_["disk"] = describe_disk(measure_disk(options_.probe_directory));
  }
  FleetState state = prepare_disks(std::move(auxiliary_disks));
  report_["seed"] = state.seed;
  FleetOptions fleet_options = make_fleet_options(options_);
  fleet_options.uses_attachments = !options_.config_path.empty() && !options_.uses_plain_names;
  fleet_ = std::make_unique<Fleet>(workload, std::move(state), std::move(fleet_options));
  recorder_ =
      std::make_unique<Recorder>(*fleet_, cluster_ ? &*cluster_ : nullptr, options_.interval);
}

Session::~Session() {
  recorder_.reset();
  fleet_.reset();
  if (const Status status = detach_own_disks(); !status) {
    log_warning("disks stay attached until the next run: {}", status.error().message);
  }
}

Status Session::detach_own_disks() const {
  std::vector<std::string> socket_paths;
  for (uint32_t index = 0; index < options_.socket_paths.size(); ++index) {
    if (std::ranges::count(options_.lost_host_indexes, index) == 0) {
      socket_paths.push_back(options_.socket_paths[index]);
    }
  }
  return options_.config_path.empty() || options_.uses_plain_names || workload_.disk_count == 0
             ? Status{}
             : detach_disks(socket_paths, get_disk_name(""), options_.stall_timeout);
}

// The dot, which --disk-prefix excludes, keeps one prefix from matching the disks of another.
std::string Session::get_disk_name(const std::string& suffix) const {
  return fmt::format("bench-{}.{}", options_.disk_prefix, suffix);
}

std::optional<FleetState> Session::load_reusable_state(const std::string& cluster_id) const {
  if (!std::filesystem::exists(options_.state_path)) {
    return std::nullopt;
  }
  FleetState state = load_state(options_.state_path);
  const std::string& first_name =
      state.layout.disk_count == 0 ? state.shared_disk_name : state.disks.front().name;
  if (state.cluster_id != cluster_id || state.layout != FleetLayout::from_workload(workload_) ||
      state.seed != options_.seed.value_or(state.seed) ||
      !first_name.starts_with(get_disk_name(""))) {
    return std::nullopt;
  }
  state.disks.resize(state.layout.disk_count);
  return state;
}

FleetState Session::prepare_disks(std::vector<DiskState> auxiliary_disks) {
  std::optional<ClusterCommands> commands;
  std::string cluster_id;
  if (!options_.config_path.empty()) {
    cluster_id = fetch_cluster_id(commands.emplace(options_.config_path));
  }
  std::optional<FleetState> state = load_reusable_state(cluster_id);
  needs_prefill_ = !state;
  if (!state) {
    const uint64_t seed = options_.seed.value_or(std::random_device()());
    state = make_empty_state(workload_, get_disk_name(""), seed);
    state->cluster_id = cluster_id;
  }
  for (DiskState& disk : auxiliary_disks) {
    disk.name = get_disk_name(disk.name);
    disk.content_index = static_cast<uint32_t>(state->disks.size());
    state->disks.push_back(std::move(disk));
  }
  if (const Status status = detach_own_disks(); !status) {
    throw SetupError("cannot detach the disks of an earlier run: {}", status.error().message);
  }
  if (commands) {
    recreate_disks(*commands, get_disk_name(""), *state, !needs_prefill_, options_.pair_indexes);
  }
  return std::move(*state);
}

void Session::run_script(const std::function<void()>& script) {
  try {
    recorder_->begin_phase("open", false);
    fleet_->open_disks();
    // The first write makes the file obsolete.
    std::filesystem::remove(options_.state_path);
    if (needs_prefill_) {
      recorder_->begin_phase("prefill", false);
      fleet_->prefill_disks();
      const Duration write_time = recorder_->end_phase().length;
      // A phase of its own: while the hosts write back gigabytes, no request completes.
      recorder_->begin_phase("write-back", false);
      fleet_->flush_disks();
      report_["prefill_seconds"] = to_seconds(write_time + recorder_->end_phase().length);
    }
    script();
  } catch (const std::exception& error) {
    write_report(error.what());
    throw;
  }
  write_report("");
}

void Session::start_load_and_warm_up() {
  recorder_->begin_phase("warm-up", false);
  fleet_->start_load(options_.warmup);
  fleet_->wait_for_duration(options_.warmup);
}

void Session::add_finding(const Finding& finding) {
  report_["findings"][finding_prefix_ + finding.name] = describe_finding(finding);
}

void Session::finish_load() {
  recorder_->drain_load();
  recorder_->begin_phase("read-back", false);
  fleet_->check_shared_history();
  if (options_.should_read_back) {
    fleet_->read_back_disks();
  }
  const FleetState state = fleet_->take_state();
  if (!options_.state_path.empty()) {
    save_state(options_.state_path, state);
  }
}

void Session::write_report(const std::string& error_message) {
  report_["error"] = error_message.empty() ? Json() : Json(error_message);
  report_["phases"] = Json::array();
  for (const Phase& phase : recorder_->get_reported_phases()) {
    report_["phases"].push_back(describe_phase(phase));
  }
  report_["timeline"] = recorder_->get_timeline();
  print_report(report_);
  if (!options_.json_path.empty()) {
    std::ofstream file(options_.json_path);
    file << report_.dump(1, ' ', false, Json::error_handler_t::replace) << '\n' << std::flush;
    if (!file && error_message.empty()) {
      throw SetupError("cannot write --json {}", options_.json_path.string());
    }
  }
}

void run_workload(const SessionOptions& options, const Workload& workload) {
  Session session(resolve_options(options, workload), workload);
  session.run_script([&] {
    if (options.reads_steps) {
      return run_input_steps(session);
    }
    session.start_load_and_warm_up();
    if (workload.should_reboot) {
      session.get_fleet().stop_load();
      session.get_recorder().begin_phase("shut-down", false);
      session.get_fleet().shut_down_clients();
    }
    session.get_recorder().begin_phase("measure", true);
    if (workload.should_reboot) {
      session.get_fleet().boot_clients();
    }
    session.get_fleet().wait_for_duration(options.duration);
    session.finish_load();
  });
}

void verify_saved_state(const SessionOptions& requested_options) {
  const Workload workload{.disk_count = 0, .working_set_size = 0, .rate = 0};
  const SessionOptions options = resolve_options(requested_options, workload);
  if (options.state_path.empty()) {
    throw SetupError("either --dir or --state is required");
  }
  FleetState state = load_state(options.state_path);
  if (!options.verified_disk_names.empty()) {
    select_disks(state, options.verified_disk_names);
  }
  Fleet fleet(workload, std::move(state), make_fleet_options(options));
  Recorder recorder(fleet, nullptr, options.interval);
  recorder.begin_phase("read-back", false);
  fleet.open_disks();
  fleet.read_back_disks();
  fmt::print("read back {} bytes\n", recorder.end_phase().statistics.batch_bytes);
}

}  // namespace fencevol::bench
