// One start of one program on a simulated machine. The object remains valid, and inert, after the
// process has ended.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "runtime/node_context.h"
#include "simulation/simulator/loop.h"

namespace fencevol {

class SimulatedMachine;
class Simulator;

class SimulatedProcess final : public Runtime {
 public:
  SimulatedProcess(SimulatedMachine& machine, std::string name, ProcessIdentity identity);

  SimulatedLoop& get_main_loop() override { return *loops_.front(); }
  SimulatedLoop& create_loop(const std::string& thread_name) override;
  NetworkTraffic get_network_traffic() override { return traffic_; }
  Status create_file(const std::string& path, uint64_t size) override;
  Status remove_file(const std::string& path) override;
  Status rename_file(const std::string& path, const std::string& new_path) override;
  // A simulated file is like a block device of unknown identity, and so has no hard links.
  Status link_file(const std::string& path, const std::string& new_path) override;
  Result<FileAttributes> inspect_file(const std::string& path) const override;
  Result<std::unique_ptr<VolatileRegion>> map_kernel_region(const std::string& directory) override {
    return map_volatile_region("kernel:" + directory, kernel_region_size);
  }
  Result<std::unique_ptr<VolatileRegion>> map_volatile_region(const std::string& path,
                                                              size_t size) override;
  bool is_process_alive(const ProcessIdentity& process) const override;
  ProcessIdentity get_process_identity() const override { return identity_; }
  BootId get_boot_id() const override;
  void exit_with_error(const Error& error) override;
  // Under another name a plain client would be write-through, and have no write to lose.
  Result<std::vector<std::string>> get_process_arguments(const ProcessIdentity&) const override {
    return std::vector<std::string>{"fencevol-simulated-client"};
  }

  // The context of the main loop. Its node is the one in Simulator::get_cluster_config() that has
  // the machine's name, or else make_node_config() of that name.
  NodeContext get_context();

  // The process owns the object, and destroys it when it ends, in reverse order of adoption.
  template <class Object>
  Object& adopt_object(std::unique_ptr<Object> object) {
    Object& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }
  template <class Object, class... Arguments>
  Object& create_object(Arguments&&... arguments) {
    return adopt_object(std::make_unique<Object>(std::forward<Arguments>(arguments)...));
  }

  // SIGKILL: no more callbacks run, peers see a reset, and writes in flight are dropped or become
  // unsynced writes. Destructors that run afterwards have no effect outside the process.
  void kill_process();
  // SIGSTOP and SIGCONT.
  void pause_process();
  void resume_process();
  // As a daemon does: a child takes over the objects and sockets, and the parent exits. Peers still
  // see the parent's identity.
  void replace_by_child() { has_parent_exited_ = true; }
  bool has_parent_exited() const { return has_parent_exited_; }

  bool is_alive() const { return is_alive_; }
  const std::optional<Error>& get_exit_error() const { return exit_error_; }
  const std::string& get_name() const { return name_; }
  const ProcessIdentity& get_identity() const { return identity_; }
  const std::vector<std::unique_ptr<SimulatedLoop>>& get_loops() const { return loops_; }
  SimulatedMachine& get_machine() const { return machine_; }
  Simulator& get_simulator() const { return simulator_; }

  // For Socket.
  NetworkTraffic& get_traffic_counters() { return traffic_; }
  // For SimulatedLoop, when the process has ended during one of its callbacks.
  void destroy_objects();

 private:
  SimulatedMachine& machine_;
  Simulator& simulator_;
  std::string name_;
  ProcessIdentity identity_;
  bool is_alive_ = true;
  bool has_parent_exited_ = false;
  std::optional<Error> exit_error_;
  std::vector<std::unique_ptr<SimulatedLoop>> loops_;
  NodeConfig default_node_;
  EventLog events_;
  NetworkTraffic traffic_;
  std::set<std::string> mapped_paths_;
  std::vector<std::shared_ptr<void>> objects_;
};

}  // namespace fencevol
