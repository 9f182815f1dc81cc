#include "simulation/simulator/process.h"

#include "base/log.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

class SimulatedRegion final : public VolatileRegion {
 public:
  SimulatedRegion(std::shared_ptr<Bytes> bytes, size_t size)
      : bytes_(std::move(bytes)), size_(size) {}

  MutableByteView get_bytes() override { return MutableByteView(*bytes_).first(size_); }

 private:
  std::shared_ptr<Bytes> bytes_;
  size_t size_;
};

}  // namespace

SimulatedProcess::SimulatedProcess(SimulatedMachine& machine, std::string name,
                                   ProcessIdentity identity)
    : machine_(machine),
      simulator_(machine.get_simulator()),
      name_(std::move(name)),
      identity_(identity),
      default_node_(make_node_config(machine.get_name())),
      events_(*loops_.emplace_back(std::make_unique<SimulatedLoop>(*this, name_))) {}

SimulatedLoop& SimulatedProcess::create_loop(const std::string& thread_name) {
  return *loops_.emplace_back(std::make_unique<SimulatedLoop>(*this, name_ + "/" + thread_name));
}

Status SimulatedProcess::create_file(const std::string& path, uint64_t size) {
  if (!is_alive_) {
    return make_error(ErrorCode::unavailable, "process {} has ended", name_);
  }
  return machine_.get_disk().create_file(path, size);
}

Status SimulatedProcess::rename_file(const std::string& path, const std::string& new_path) {
  if (!is_alive_) {
    return make_error(ErrorCode::unavailable, "process {} has ended", name_);
  }
  return inspect_file(path).map(
      [&](const FileAttributes&) { machine_.get_disk().rename_file(path, new_path); });
}

Status SimulatedProcess::link_file(const std::string& path, const std::string& /*new_path*/) {
  return make_error(ErrorCode::invalid_argument, "{} is not a regular file", path);
}

Result<FileAttributes> SimulatedProcess::inspect_file(const std::string& path) const {
  if (mapped_paths_.contains(path)) {
    return FileAttributes{.real_path = path, .link_count = 1};
  }
  if (std::ranges::count(machine_.get_disk().list_files(), path) == 0) {
    return make_error(ErrorCode::not_found, "{} does not exist", path);
  }
  return FileAttributes{.real_path = path, .is_device = true, .link_count = 1};
}

Status SimulatedProcess::remove_file(const std::string& path) {
  if (!is_alive_) {
    return make_error(ErrorCode::unavailable, "process {} has ended", name_);
  }
  mapped_paths_.erase(path);
  if (machine_.get_volatile_regions().erase(path) == 0) {
    machine_.get_disk().remove_file(path);
  }
  return {};
}

Result<std::unique_ptr<VolatileRegion>> SimulatedProcess::map_volatile_region(
    const std::string& path, size_t size) {
  mapped_paths_.insert(path);
  if (!is_alive_) {
    return std::make_unique<SimulatedRegion>(std::make_shared<Bytes>(size), size);
  }
  std::shared_ptr<Bytes>& bytes = machine_.get_volatile_regions()[path];
  if (!bytes || bytes->size() < size) {
    bytes = std::make_shared<Bytes>(bytes ? *bytes : Bytes{});
    bytes->resize(size);
  }
  return std::make_unique<SimulatedRegion>(bytes, size);
}

bool SimulatedProcess::is_process_alive(const ProcessIdentity& process) const {
  return machine_.is_process_alive(process);
}

BootId SimulatedProcess::get_boot_id() const {
  return machine_.get_boot_id();
}

void SimulatedProcess::exit_with_error(const Error& error) {
  if (is_alive_) {
    log_error("process {} exits: {}", name_, error.message);
    exit_error_ = error;
    kill_process();
  }
}

NodeContext SimulatedProcess::get_context() {
  const ClusterConfig& cluster = simulator_.get_cluster_config();
  const NodeConfig* node = &default_node_;
  for (const auto* nodes : {&cluster.monitors, &cluster.targets, &cluster.spares, &cluster.hosts}) {
    const auto found = std::ranges::find(*nodes, machine_.get_name(), &NodeConfig::name);
    node = found == nodes->end() ? node : &*found;
  }
  return {*this, get_main_loop(), cluster, *node, events_};
}

void SimulatedProcess::kill_process() {
  if (!std::exchange(is_alive_, false)) {
    return;
  }
  simulator_.get_network().close_sockets(*this);
  machine_.get_disk().abort_operations(*this);
  // The machine continues with a copy, so that destructors cannot change a region.
  for (const std::string& path : mapped_paths_) {
    if (std::shared_ptr<Bytes>& bytes = machine_.get_volatile_regions()[path]) {
      bytes = std::make_shared<Bytes>(*bytes);
    }
  }
  const SimulatedLoop* running = simulator_.get_running_loop();
  const bool is_running = running != nullptr && &running->get_process() == this;
  // An exit can also come from a function that a test called directly; its object is still in use.
  if (!is_running && !exit_error_) {
    destroy_objects();
  }
}

void SimulatedProcess::pause_process() {
  for (const auto& loop : loops_) {
    loop->pause_loop();
  }
}

void SimulatedProcess::resume_process() {
  for (const auto& loop : loops_) {
    loop->resume_loop();
  }
}

void SimulatedProcess::destroy_objects() {
  while (!objects_.empty()) {
    const std::shared_ptr<void> object = std::move(objects_.back());
    objects_.pop_back();
  }
  for (const auto& loop : loops_) {
    loop->drop_posted_callbacks();
  }
}

}  // namespace fencevol
