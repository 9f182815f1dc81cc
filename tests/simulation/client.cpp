#include "simulation/client.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/log.h"
#include "protocol/geometry.h"

namespace fencevol {
namespace {

size_t find_newest_epoch(const History& history, size_t host) {
  size_t count = history.epochs.size();
  while (count > 0 && history.epochs[count - 1].host != host) {
    --count;
  }
  FENCEVOL_CHECK(count > 0, "{} served a client before it joined", history.hosts[host].name);
  return count - 1;
}

}  // namespace

Client& Client::start_process(Simulator& simulator, History& history, size_t host, size_t disk) {
  SimulatedProcess& process = simulator.get_machine(history.hosts[host].name)
                                  .start_process(fmt::format("client-{}", history.clients.size()));
  return process.create_object<Client>(process, history, host, disk);
}

Client::Client(SimulatedProcess& process, History& history, size_t host, size_t disk)
    : process_(process),
      history_(history),
      index_(history.clients.size()),
      host_(host),
      disk_(disk),
      nbd_(process.get_main_loop(), [this] { record_close(false); }) {
  history.clients.push_back({host, disk, get_true_time()});
}

Task<Outcome> Client::open_disk() {
  close_socket();
  const size_t index = history_.connections.size();
  connection_ = index;
  history_.connections.push_back({.client = index_, .connect_time = get_true_time()});
  const NbdReply reply = co_await await_callback<NbdReply>([&](auto done) {
    nbd_.open_export(process_.get_context().node.nbd_socket, history_.disks[disk_].name,
                     process_.get_simulator().get_random().draw_chance(0.5), std::move(done));
  });
  ConnectionRecord& connection = history_.connections[index];
  connection.answer_time = get_true_time();
  // The handshake does not say which disk of that name was opened.
  connection.outcome = history_.is_identified_by_name(disk_) ? reply.outcome : Outcome::unanswered;
  if (connection.outcome == Outcome::success) {
    connection.epoch = find_newest_epoch(history_, host_);
    connection.cell_count = get_cell_count();
  } else {
    connection.has_read_error_message =
        nbd_.get_open_message().find("no readable copy now") != std::string::npos;
    close_socket();
  }
  log_debug("{}", history_.describe_connection(index));
  co_return connection.outcome;
}

void Client::close_socket() {
  record_close(true);
  nbd_.close_socket();
}

Task<Outcome> Client::execute_request(OperationKind kind, CellRange cells, bool is_fua) {
  if (!is_connected()) {
    co_return Outcome::unanswered;
  }
  const size_t index = history_.operations.size();
  // The extra tick orders the request after an answer that arrived in the same iteration.
  history_.operations.push_back({kind, *connection_, cells, is_fua, get_true_time() + 1ns});
  log_request(index);
  const NbdReply reply = co_await await_callback<NbdReply>([&](auto done) {
    nbd_.send_request(make_header(history_.operations[index]),
                      kind == OperationKind::write ? encode_cells(disk_, cells, index) : Bytes{},
                      std::move(done));
  });
  OperationRecord& operation = history_.operations[index];
  operation.outcome = reply.outcome;
  operation.end_time = reply.outcome == Outcome::unanswered ? never : get_true_time();
  if (kind == OperationKind::read && reply.outcome == Outcome::success) {
    operation.values = decode_cells(disk_, cells, reply.data);
  }
  log_request(index);
  co_return reply.outcome;
}

Task<Outcome> Client::read_whole_disk() {
  Outcome outcome = Outcome::success;
  for (CellRange cells; cells.end < get_cell_count() && outcome == Outcome::success;) {
    cells = {cells.end,
             std::min(cells.end + blocks_per_extent * cells_per_block, get_cell_count())};
    outcome = co_await execute_request(OperationKind::read, cells);
  }
  co_return outcome;
}

void Client::log_request(size_t index) const {
  if (spdlog::should_log(spdlog::level::debug)) {
    log_debug("{} {}", history_.disks[disk_].name, history_.describe_operation(index));
  }
}

void Client::record_close(bool is_closed_by_client) {
  if (connection_) {
    ConnectionRecord& connection = history_.connections[*std::exchange(connection_, {})];
    connection.close_time = get_true_time();
    connection.is_closed_by_client = is_closed_by_client;
  }
}

nbd::RequestHeader Client::make_header(const OperationRecord& operation) const {
  static constexpr std::array commands{nbd::command_read, nbd::command_write,
                                       nbd::command_write_zeroes, nbd::command_trim,
                                       nbd::command_flush};
  uint16_t flags = operation.is_fua ? nbd::command_flag_fua : 0;
  // The stores are sized for the written blocks, so a reservation of whole extents can fill them.
  if (operation.kind == OperationKind::zero &&
      process_.get_simulator().get_random().draw_chance(0.5) &&
      (history_.is_space_limited || get_byte_count(operation.cells) < extent_size)) {
    flags |= nbd::command_flag_no_hole;
  }
  return {.flags = flags,
          .command = commands.at(static_cast<size_t>(operation.kind)),
          .offset = get_cell_offset(operation.cells.begin),
          .length = static_cast<uint32_t>(get_byte_count(operation.cells))};
}

}  // namespace fencevol
