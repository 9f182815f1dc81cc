// Identifies local processes through /proc.
#pragma once

#include "runtime/net/stream.h"

namespace fencevol {

// Returns the text that identifies this boot of the machine.
Result<std::string> read_boot_id();

// Fails with ErrorCode::not_found if the process does not exist or has exited.
Result<ProcessIdentity> read_process_identity(uint32_t pid);

// As Runtime::list_ancestors(), but at most `max_count` of them.
Result<std::vector<ProcessIdentity>> read_ancestors(const ProcessIdentity& process,
                                                    size_t max_count = SIZE_MAX);

// Fails with ErrorCode::not_found if `process` has exited or has no parent.
Result<ProcessIdentity> read_parent_process(const ProcessIdentity& process);

// As Runtime::is_process_killed().
bool has_pending_kill(const ProcessIdentity& process);

// As Runtime::list_namespace_commands().
Result<std::vector<ProcessIdentity>> read_namespace_commands(const ProcessIdentity& process);

// Returns a tag of base/process_tag.h. `label` names a limit in /proc/PID/limits. The result is 0
// if that is unlimited, or the process has exited.
Result<uint64_t> read_process_tag(uint32_t pid, std::string_view label);

// A process that exists but cannot be inspected counts as running.
bool is_process_running(const ProcessIdentity& process);

// As Runtime::get_process_arguments(), but bounded: it shortens long arguments, and after the first
// 256 omits operands and repeated options. It returns at most 4,096.
Result<std::vector<std::string>> read_process_arguments(const ProcessIdentity& process);

}  // namespace fencevol
