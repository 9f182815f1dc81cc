// The program `fencevol`. docs/reference/commands.md describes each command.
#include "cli/program/command_line.h"

int main(int argument_count, char** arguments) {
  using namespace fencevol;
  try {
    prepare_standard_streams();
    raise_resource_limits();
    CommandLine line;
    const std::array groups{add_cluster_group(line),     add_disk_group(line),
                            add_snapshot_group(line),    add_inspection_group(line),
                            add_application_group(line), add_attachment_group(line),
                            add_pair_group(line),        add_node_group(line)};
    return line.run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "fencevol: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
