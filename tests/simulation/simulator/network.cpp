#include "simulation/simulator/network.h"

#include "simulation/simulator/simulator.h"
#include "simulation/simulator/socket.h"

namespace fencevol {
namespace {

std::string make_local_address(SimulatedLoop& loop, const std::string& path) {
  return loop.get_process().get_machine().get_name() + " " + path;
}

}  // namespace

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, SimulatedLoop& loop,
                    SimulatedNetwork::ListenerKey key, AcceptHandler on_accept)
      : network(network),
        loop(loop),
        key(std::move(key)),
        on_accept(std::make_shared<AcceptHandler>(std::move(on_accept))) {}

  ~SimulatedListener() override {
    const auto found = network.listeners_.find(key);
    if (found != network.listeners_.end() && found->second == this) {
      network.listeners_.erase(found);
    }
  }

  SimulatedNetwork& network;
  SimulatedLoop& loop;
  SimulatedNetwork::ListenerKey key;
  std::shared_ptr<AcceptHandler> on_accept;  // Outlives a listener that its handler destroys.
};

struct SimulatedNetwork::SocketPair {
  Socket client;
  Socket server;
};

SimulatedNetwork::SimulatedNetwork(Scheduler& scheduler)
    : scheduler_(scheduler), cleanup_(scheduler, [this] { remove_finished_connections(); }) {}

SimulatedNetwork::~SimulatedNetwork() = default;

Link& SimulatedNetwork::get_link(const SimulatedMachine& source,
                                 const SimulatedMachine& destination) {
  return links_[{source.get_index(), destination.get_index()}];
}

Adapter& SimulatedNetwork::get_adapter(const SimulatedMachine& machine) {
  return adapters_[machine.get_index()];
}

void SimulatedNetwork::cut_link(const SimulatedMachine& source,
                                const SimulatedMachine& destination) {
  get_link(source, destination).is_cut = &source != &destination;
}

void SimulatedNetwork::heal_link(const SimulatedMachine& source,
                                 const SimulatedMachine& destination) {
  get_link(source, destination).is_cut = false;
  retransmit_held_segments();
}

void SimulatedNetwork::cut_both_links(const SimulatedMachine& first,
                                      const SimulatedMachine& second) {
  cut_link(first, second);
  cut_link(second, first);
}

void SimulatedNetwork::isolate_machine(const SimulatedMachine& machine) {
  for (const SimulatedMachine* other : machines_) {
    cut_both_links(machine, *other);
  }
}

void SimulatedNetwork::heal_all_links() {
  for (auto& [machines, link] : links_) {
    link.is_cut = false;
  }
  retransmit_held_segments();
}

void SimulatedNetwork::reset_connections(const SimulatedMachine& first,
                                         const SimulatedMachine& second, double probability) {
  for (const auto& connection : connections_) {
    const SimulatedMachine* client = &connection->client.get_machine();
    const SimulatedMachine* server = &connection->server.get_machine();
    if (((client == &first && server == &second) || (client == &second && server == &first)) &&
        scheduler_.get_random().draw_chance(probability)) {
      connection->client.inject_reset();
      connection->server.inject_reset();
    }
  }
}

std::unique_ptr<Stream> SimulatedNetwork::connect_remote(SimulatedLoop& loop,
                                                         const Endpoint& endpoint) {
  SimulatedMachine* machine = resolve_address(endpoint.address);
  if (machine != nullptr &&
      get_link(loop.get_process().get_machine(), *machine).refuses_connections) {
    return open_connection(loop, *machine, {}, false);
  }
  return open_connection(loop, machine != nullptr ? *machine : loop.get_process().get_machine(),
                         {endpoint.address, endpoint.channel}, false);
}

std::unique_ptr<Stream> SimulatedNetwork::connect_local(SimulatedLoop& loop,
                                                        const std::string& path) {
  return open_connection(loop, loop.get_process().get_machine(),
                         {make_local_address(loop, path), 0}, true);
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen_remote(SimulatedLoop& loop,
                                                                  const Endpoint& endpoint,
                                                                  AcceptHandler on_accept) {
  bound_addresses_[endpoint.address] = &loop.get_process().get_machine();
  return add_listener(loop, {endpoint.address, endpoint.channel}, std::move(on_accept));
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen_local(SimulatedLoop& loop,
                                                                 const std::string& path,
                                                                 AcceptHandler on_accept) {
  return add_listener(loop, {make_local_address(loop, path), 0}, std::move(on_accept));
}

size_t SimulatedNetwork::count_accepted_streams() const {
  return std::ranges::count_if(
      connections_, [](const auto& connection) { return connection->server.has_stream(); });
}

void SimulatedNetwork::close_sockets(const SimulatedProcess& process) {
  std::erase_if(listeners_,
                [&](const auto& entry) { return &entry.second->loop.get_process() == &process; });
  for (const auto& connection : connections_) {
    connection->client.close_if_owned_by(process);
    connection->server.close_if_owned_by(process);
  }
}

void SimulatedNetwork::retransmit_held_segments() {
  for (const auto& connection : connections_) {
    connection->client.retransmit_held_segments();
    connection->server.retransmit_held_segments();
  }
}

SimulatedMachine* SimulatedNetwork::resolve_address(const std::string& address) const {
  if (const auto found = bound_addresses_.find(address); found != bound_addresses_.end()) {
    return found->second;
  }
  const std::string host = address.substr(0, address.rfind(':'));
  const auto found = std::ranges::find(machines_, host, &SimulatedMachine::get_name);
  return found == machines_.end() ? nullptr : *found;
}

std::unique_ptr<Stream> SimulatedNetwork::open_connection(SimulatedLoop& loop,
                                                          SimulatedMachine& server_machine,
                                                          ListenerKey key, bool is_local) {
  SimulatedMachine& client_machine = loop.get_process().get_machine();
  connections_.emplace_back(new SocketPair{{*this, client_machine, server_machine, is_local},
                                           {*this, server_machine, client_machine, is_local}});
  if (connections_.size() > cleanup_threshold_) {
    cleanup_.schedule_after(0ns);
  }
  SocketPair& connection = *connections_.back();
  return connection.client.connect_to(connection.server, loop, std::move(key));
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::add_listener(SimulatedLoop& loop,
                                                                 ListenerKey key,
                                                                 AcceptHandler on_accept) {
  if (listeners_.contains(key)) {
    return make_error(ErrorCode::already_exists, "channel {} of {} already has a listener",
                      key.second, key.first);
  }
  auto listener = std::make_unique<SimulatedListener>(*this, loop, key, std::move(on_accept));
  if (loop.get_process().is_alive()) {
    listeners_.emplace(std::move(key), listener.get());
  }
  return listener;
}

SimulatedLoop* SimulatedNetwork::find_accepting_loop(const ListenerKey& key) const {
  auto found = listeners_.find(key);
  if (found == listeners_.end()) {
    // The port is open if another channel listens; then it is the process that refuses.
    found = listeners_.lower_bound({key.first, 0});
  }
  return found != listeners_.end() && found->first.first == key.first ? &found->second->loop
                                                                      : nullptr;
}

std::shared_ptr<AcceptHandler> SimulatedNetwork::find_accept_handler(
    const ListenerKey& key, const SimulatedLoop& loop) const {
  const auto found = listeners_.find(key);
  return found != listeners_.end() && &found->second->loop == &loop ? found->second->on_accept
                                                                    : nullptr;
}

void SimulatedNetwork::remove_finished_connections() {
  std::erase_if(connections_, [](const auto& connection) {
    return connection->client.is_finished() && connection->server.is_finished();
  });
  cleanup_threshold_ = connections_.size() * 3 / 2 + 16;
}

}  // namespace fencevol
