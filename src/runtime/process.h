// Identifies local processes through /proc.
#pragma once

#include "runtime/net/stream.h"

namespace fencevol {

// Returns the text that identifies this boot of the machine.
Result<std::string> read_boot_id();

// Fails with ErrorCode::not_found if the process does not exist or has exited.
Result<ProcessIdentity> read_process_identity(uint32_t pid);

// As Runtime::get_parent_process().
Result<ProcessIdentity> read_parent_process(const ProcessIdentity& process);

// As Runtime::is_process_killed().
bool has_pending_kill(const ProcessIdentity& process);

// As Runtime::list_namespace_commands().
std::vector<ProcessIdentity> read_namespace_commands(const ProcessIdentity& process);

// Returns those of `process` and its ancestors that have set the marker of base/holder_marker.h.
// It adds each holder of a lock of `disk_name` whose current tag one of them has inherited.
std::vector<ProcessIdentity> read_holder_markers(const std::string& socket_path,
                                                 const ProcessIdentity& process,
                                                 const std::string& disk_name);

// A process that exists but cannot be inspected counts as running.
bool is_process_running(const ProcessIdentity& process);

// As Runtime::get_process_arguments(), but bounded: it shortens long arguments, and after the first
// 256 omits operands and repeated options. It returns at most 4,096.
std::vector<std::string> read_process_arguments(const ProcessIdentity& process);

}  // namespace fencevol
