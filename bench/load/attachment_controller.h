// Does for the clients what a management system does for its VMs: attaches, hands over and detaches
// their disks. Those commands block, so they run on threads of their own.
#pragma once

#include <boost/asio/thread_pool.hpp>

#include "protocol/export_name.h"
#include "runtime/loop/event_loop.h"

namespace fencevol::bench {

class AttachmentController {
 public:
  // Exceeds the VMs of one host, which all wait for its fence when they restart.
  static constexpr size_t thread_count = 64;

  // In these three, `done` runs on `loop`. `source` is the token of a migration's source.
  void attach_disk(EventLoop& loop, const std::string& socket_path, const std::string& disk_name,
                   std::optional<ClientToken> source, Callback<Result<ClientToken>> done);
  void hand_over_disk(EventLoop& loop, const std::string& socket_path, ClientToken token,
                      Callback<Status> done);
  void detach_disk(EventLoop& loop, const std::string& socket_path, ClientToken token,
                   Callback<Status> done);

  // Drops the commands that have not started, and waits for the others.
  void stop_threads();

 private:
  template <class Command, class Done>
  void run_command(EventLoop& loop, const std::string& socket_path, Command command, Done done);

  boost::asio::thread_pool threads_{thread_count};
};

// Ends the tokens whose disks all have `name_prefix`. Returns the first failure of any host.
Status detach_disks(const std::vector<std::string>& socket_paths, const std::string& name_prefix,
                    Duration timeout);

}  // namespace fencevol::bench
