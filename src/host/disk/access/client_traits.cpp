#include "host/disk/access/client_traits.h"

#include <algorithm>
#include <array>

namespace fencevol {
namespace {

constexpr auto proxy_programs =
    std::to_array<std::string_view>({"haproxy", "nc", "nc.openbsd", "ncat", "netcat", "socat",
                                     "socat1", "ssh", "systemd-socket-proxyd"});

// The options of qemu-system-x86_64 7.2 that take a value, except -incoming.
constexpr std::string_view vm_options_with_value =
    " -D -L -M -accel -acpitable -action -add-fd -append -audio -audiodev -bios -blockdev -boot"
    " -cdrom -chardev -chroot -compat -cpu -d -debugcon -device -dfilter -display -drive -dtb"
    " -dump-vmstate -echr -fda -fdb -fsdev -fw_cfg -gdb -global -hda -hdb -hdc -hdd -icount"
    " -initrd -iscsi -k -kernel -loadvm -m -machine -mem-path -mon -monitor -msg -mtdblock -name"
    " -net -netdev -nic -numa -object -option-rom -overcommit -parallel -pflash -pidfile -plugin"
    " -qmp -qmp-pretty -readconfig -rotate -rtc -runas -sandbox -sd -seed -serial -set -smbios"
    " -smp -spice -tpmdev -trace -usbdevice -uuid -vga -virtfs -vnc -watchdog-action -xen-domid ";

std::string get_program_name(std::span<const std::string> arguments) {
  return arguments.empty() ? "" : arguments[0].substr(arguments[0].rfind('/') + 1);
}

bool is_vm_program(const std::string& program) {
  return program.starts_with("qemu-system-") || program == "qemu-kvm" || program == "kvm";
}

// QEMU refuses an incoming migration unless its command line has this option.
bool is_incoming_option(const std::string& argument) {
  return argument == "-incoming" || argument == "--incoming";
}

bool is_vm_option_with_value(const std::string& argument) {
  const std::string word = ' ' + argument.substr(argument.starts_with("--") ? 1 : 0) + ' ';
  return argument.find(' ') == std::string::npos &&
         vm_options_with_value.find(word) != std::string_view::npos;
}

// `-incoming` can also be the value of another option, as in `-name -incoming`. In case that option
// is not listed, "defer", a URI or a channel must follow too.
bool has_incoming_address(std::span<const std::string> arguments) {
  for (size_t index = 1; index < arguments.size(); ++index) {
    if (!is_incoming_option(arguments[index])) {
      index += is_vm_option_with_value(arguments[index]) ? 1 : 0;
      continue;
    }
    const std::string value = index + 1 < arguments.size() ? arguments[index + 1] : "";
    const bool is_address = !value.starts_with('-') && !value.starts_with("nbd") &&
                            value.find_first_of(":=") != std::string::npos;
    if (is_address || value == "defer") {
      return true;
    }
  }
  return false;
}

// As getopt() in qemu-img: -U may be in a group, such as -pU, but the first option that takes a
// value ends the group. If it is the group's last character, the next argument is its value.
bool has_force_share_option(std::span<const std::string> arguments) {
  const bool is_snapshot_command =
      std::ranges::find(arguments, "snapshot") < std::ranges::find(arguments, "convert");
  const std::string_view valueless_options = is_snapshot_command ? "lq" : "CWcnpqsuw";
  for (size_t index = 1; index < arguments.size() && arguments[index] != "--"; ++index) {
    const std::string& argument = arguments[index];
    if (argument == "--force-share") {
      return true;
    }
    const size_t position = argument.find_first_not_of(valueless_options, 1);
    if (argument.starts_with('-') && position != std::string::npos) {
      if (argument[position] == 'U') {
        return true;
      }
      index += position + 1 == argument.size() ? 1 : 0;
    }
  }
  return false;
}

// The flush of such a program's user can arrive through another process and another token, after a
// migration or a restart. nbd-client passes its connection to the kernel.
bool is_block_server(std::span<const std::string> arguments) {
  const std::string program = get_program_name(arguments);
  return program == "nbdkit" || program == "qemu-nbd" || program == "nbd-client" ||
         is_storage_daemon(arguments);
}

// These programs serve no other process, and report a broken connection to their user.
bool is_direct_tool(const std::string& program) {
  return program == "fio" || program == "nbdcopy" || program.starts_with("fencevol");
}

// The commands of qemu-img that read a disk's data, and not only the metadata of its image.
bool is_copy_command(const std::string& argument) {
  return argument == "commit" || argument == "compare" || argument == "convert" ||
         argument == "dd" || argument == "rebase";
}

}  // namespace

ClientTraits classify_client(std::span<const std::string> arguments) {
  const std::string program = get_program_name(arguments);
  const bool is_incoming = is_vm_program(program)
                               ? has_incoming_address(arguments)
                               : std::ranges::any_of(arguments, is_incoming_option);
  if (is_vm_program(program)) {
    return {.is_vm = true, .may_be_migration = is_incoming, .is_incoming = is_incoming};
  }
  if (is_block_server(arguments) || is_known_proxy(arguments)) {
    return {.may_be_migration = false, .is_intermediary = true};
  }
  if (program == "qemu-img" || program == "nbdcopy") {
    const bool needs_snapshot = program == "nbdcopy" || !has_force_share_option(arguments);
    const bool is_copy = program == "nbdcopy" || std::ranges::any_of(arguments, is_copy_command);
    return {.may_be_migration = false,
            .needs_snapshot = needs_snapshot,
            .is_copy = needs_snapshot && is_copy};
  }
  return {.may_be_migration = program != "fencevol", .is_incoming = is_incoming};
}

// `qemu-img convert` reports success without a flush.
bool needs_write_through(std::span<const std::string> arguments, bool is_recognizable) {
  const std::string program = get_program_name(arguments);
  if (is_block_server(arguments) ||
      (program == "qemu-img" && std::ranges::any_of(arguments, is_copy_command))) {
    return true;
  }
  return !is_recognizable && !is_direct_tool(program);
}

bool is_direct_client(std::span<const std::string> arguments) {
  const std::string program = get_program_name(arguments);
  return is_vm_program(program) || program == "qemu-io" || program == "qemu-img" ||
         is_direct_tool(program);
}

bool is_known_proxy(std::span<const std::string> arguments) {
  // sshd replaces its arguments by a description of the session.
  return (!arguments.empty() && arguments[0].starts_with("sshd")) ||
         std::ranges::count(proxy_programs, get_program_name(arguments)) != 0;
}

bool is_storage_daemon(std::span<const std::string> arguments) {
  return get_program_name(arguments) == "qemu-storage-daemon";
}

// qemu-img can compare what two hosts serve.
bool may_reconnect_silently(std::span<const std::string> arguments) {
  const std::string program = get_program_name(arguments);
  return is_vm_program(program) || (program.starts_with("qemu-") && program != "qemu-img");
}

}  // namespace fencevol
