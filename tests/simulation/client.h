// A client process that records everything it sends and receives in the history.
#pragma once

#include "simulation/nbd_client.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {

class Client {
 public:
  // Starts a process on the machine of `host`. The process owns the client.
  static Client& start_process(Simulator& simulator, History& history, size_t host, size_t disk);

  Client(SimulatedProcess& process, History& history, size_t host, size_t disk);
  ~Client() { record_close(true); }

  // Replaces any earlier connection. Outcome::unanswered means that the host is not running.
  Task<Outcome> open_disk();
  void close_socket();
  bool is_connected() const { return nbd_.is_open(); }
  // The size of the disk at the last successful open.
  CellIndex get_cell_count() const { return count_cells(nbd_.get_export_size()); }

  // Returns Outcome::unanswered if the connection is or gets closed.
  Task<Outcome> execute_request(OperationKind kind, CellRange cells = {}, bool is_fua = false);
  // Reads one extent after another, until a request does not succeed.
  Task<Outcome> read_whole_disk();

  size_t get_host() const { return host_; }
  SimulatedProcess& get_process() const { return process_; }
  // The tasks of this scope end with the process.
  TaskScope& get_tasks() { return tasks_; }

 private:
  Duration get_true_time() const { return process_.get_simulator().get_time(); }
  void log_request(size_t index) const;
  void record_close(bool is_closed_by_client);
  nbd::RequestHeader make_header(const OperationRecord& operation) const;

  SimulatedProcess& process_;
  History& history_;
  const size_t index_;
  const size_t host_;
  const size_t disk_;
  std::optional<size_t> connection_;
  NbdClient nbd_;
  TaskScope tasks_;
};

}  // namespace fencevol
