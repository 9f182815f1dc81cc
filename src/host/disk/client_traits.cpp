#include "host/disk/client_traits.h"

#include <algorithm>

namespace fencevol {
namespace {

// QEMU refuses an incoming migration unless its command line has this option.
bool is_incoming_option(const std::string& argument) {
  return argument == "-incoming" || argument == "--incoming";
}

// Also matches a group of short options, such as -pU.
bool is_force_share_option(const std::string& argument) {
  return argument == "--force-share" || (argument.starts_with('-') && !argument.starts_with("--") &&
                                         argument.find('U') != std::string::npos);
}

}  // namespace

ClientTraits classify_client(std::span<const std::string> arguments) {
  if (arguments.empty()) {
    return {};
  }
  const std::string program = arguments[0].substr(arguments[0].rfind('/') + 1);
  const bool is_incoming = std::ranges::any_of(arguments, is_incoming_option);
  if (program.starts_with("qemu-system-") || program == "qemu-kvm" || program == "kvm") {
    return {.is_vm = true, .may_be_migration = is_incoming, .discards_early_reads = is_incoming};
  }
  if (program == "socat" || program == "socat1") {
    return {.is_proxy = true};
  }
  if (program == "qemu-img" || program == "nbdcopy") {
    return {.may_be_migration = false,
            .needs_snapshot = std::ranges::none_of(arguments, is_force_share_option)};
  }
  return {.may_be_migration = program != "fencevol",
          .discards_early_reads = is_incoming || program == "qemu-storage-daemon"};
}

}  // namespace fencevol
