// Links between simulated machines, and the sockets that use them.
#pragma once

#include <list>
#include <map>
#include <string>

#include "simulation/simulator/loop.h"

namespace fencevol {

class SimulatedMachine;
class SimulatedListener;
class Socket;

// The conditions of one direction between two machines.
struct LinkConditions {
  Duration min_latency = 20us;
  Duration max_latency = 200us;
  uint64_t bytes_per_second = 0;  // Zero means unlimited.
};

struct Link {
  LinkConditions conditions;
  bool is_cut = false;
  bool refuses_connections = false;  // Those that the source opens.
  Duration busy_until{};             // When the data that was sent so far has been serialized.
  uint64_t sent_bytes = 0;
};

// One direction of a machine's adapter. All of its connections share one queue, which has no limit
// but their buffers.
struct AdapterQueue {
  // Returns when a segment that enters the queue at `time` has left it.
  Duration transmit_segment(size_t size, Duration time) {
    if (bytes_per_second == 0) {
      return time;
    }
    return busy_until =
               std::max(busy_until, time) + Duration(size * 1'000'000'000 / bytes_per_second);
  }

  uint64_t bytes_per_second = 0;  // Zero means unlimited.
  Duration busy_until{};
};

struct Adapter {
  AdapterQueue output;
  AdapterQueue input;
};

struct NetworkOptions {
  // The chance that a batch of output arrives in several parts, split at arbitrary bytes.
  double split_probability = 0.2;
  // The bytes that the operating system accepts for one direction of a connection; each
  // connection draws a value from this range.
  size_t min_buffer_size = 64 * kibibyte;
  size_t max_buffer_size = 1 * mebibyte;
  // Held data arrives at most this long after its link is healed.
  Duration max_retransmission_delay = 20ms;
};

// All that one end of a remote connection has appended since its previous batch.
struct OutputBatch {
  const SimulatedMachine& source;
  const SimulatedMachine& destination;
  uint32_t channel;
  bool is_from_server;
  ByteView data;
};

// An address belongs to the machine that last listened on it or, before that, to the machine whose
// name is its HOST part. Connections to any other address are refused.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler);
  ~SimulatedNetwork();

  NetworkOptions& get_options() { return options_; }
  // Change `conditions` directly; change `is_cut` through the functions below.
  Link& get_link(const SimulatedMachine& source, const SimulatedMachine& destination);
  Adapter& get_adapter(const SimulatedMachine& machine);

  // Holds, as TCP does, all that `source` sends to `destination` until the link is healed.
  void cut_link(const SimulatedMachine& source, const SimulatedMachine& destination);
  void heal_link(const SimulatedMachine& source, const SimulatedMachine& destination);
  void cut_both_links(const SimulatedMachine& first, const SimulatedMachine& second);
  void isolate_machine(const SimulatedMachine& machine);
  void heal_all_links();
  // Resets each connection between the two machines with `probability`. Data in flight is lost.
  void reset_connections(const SimulatedMachine& first, const SimulatedMachine& second,
                         double probability = 1);

  // Counts the accepted streams that their owners have not destroyed.
  size_t count_accepted_streams() const;

  // `observer` sees each batch when its sender hands it to the operating system.
  void add_output_observer(Callback<const OutputBatch&> observer) {
    output_observers_.push_back(std::move(observer));
  }

  // The following functions are for the other classes of the simulator.

  void add_machine(SimulatedMachine& machine) { machines_.push_back(&machine); }
  std::unique_ptr<Stream> connect_remote(SimulatedLoop& loop, const Endpoint& endpoint);
  std::unique_ptr<Stream> connect_local(SimulatedLoop& loop, const std::string& path);
  Result<std::unique_ptr<Listener>> listen_remote(SimulatedLoop& loop, const Endpoint& endpoint,
                                                  AcceptHandler on_accept);
  Result<std::unique_ptr<Listener>> listen_local(SimulatedLoop& loop, const std::string& path,
                                                 AcceptHandler on_accept);
  // Closes the sockets and listeners of `process`. Peers are told if its machine has power.
  void close_sockets(const SimulatedProcess& process);
  void retransmit_held_segments();

 private:
  friend class SimulatedListener;
  friend class Socket;

  // The address of a Unix socket is its machine's name and its path.
  using ListenerKey = std::pair<std::string, uint32_t>;

  SimulatedMachine* resolve_address(const std::string& address) const;
  std::unique_ptr<Stream> open_connection(SimulatedLoop& loop, SimulatedMachine& server_machine,
                                          ListenerKey key, bool is_local);
  Result<std::unique_ptr<Listener>> add_listener(SimulatedLoop& loop, ListenerKey key,
                                                 AcceptHandler on_accept);
  // Returns the loop that must run to accept or refuse a connection, or null if the operating
  // system refuses it.
  SimulatedLoop* find_accepting_loop(const ListenerKey& key) const;
  // Returns null unless `loop` listens on `key`.
  std::shared_ptr<AcceptHandler> find_accept_handler(const ListenerKey& key,
                                                     const SimulatedLoop& loop) const;
  void remove_finished_connections();

  struct SocketPair;

  Scheduler& scheduler_;
  NetworkOptions options_;
  std::vector<Callback<const OutputBatch&>> output_observers_;
  std::vector<SimulatedMachine*> machines_;
  std::map<std::pair<size_t, size_t>, Link> links_;
  std::map<size_t, Adapter> adapters_;
  std::map<std::string, SimulatedMachine*> bound_addresses_;
  std::map<ListenerKey, SimulatedListener*> listeners_;
  std::vector<std::unique_ptr<SocketPair>> connections_;
  ScheduledEvent cleanup_;
  size_t cleanup_threshold_ = 0;
};

}  // namespace fencevol
