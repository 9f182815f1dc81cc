#include "bench/load/spawn.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

namespace fencevol::bench {

Result<pid_t> spawn_program(const std::vector<std::string>& arguments,
                            const std::map<int, int>& redirections) {
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  argument_pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const auto& [standard_descriptor, descriptor] : redirections) {
    posix_spawn_file_actions_adddup2(&actions, descriptor, standard_descriptor);
  }
  // A child that held the clients' sockets would keep their connections open.
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, argument_pointers[0], &actions, nullptr,
                                 argument_pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_system_error("cannot run", arguments[0], error);
  }
  return pid;
}

int wait_for_exit_status(pid_t pid) {
  int status = 0;
  while (waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

}  // namespace fencevol::bench
