#include "base/config_keys.h"

#include <absl/strings/numbers.h>

#include <regex>

#include "base/address.h"
#include "base/units.h"

namespace fencevol {
namespace {

template <class Value>
using Parser = std::function<Result<Value>(const std::string&)>;

Parser<uint64_t> make_size_parser(uint64_t minimum, uint64_t maximum, uint64_t multiple = 1) {
  return [=](const std::string& text) -> Result<uint64_t> {
    Result<uint64_t> size = parse_size(text);
    if (size && (*size < minimum || *size > maximum)) {
      return make_error(ErrorCode::invalid_argument, "{} is not between {} and {}", text,
                        format_size(minimum), format_size(maximum));
    }
    if (size && *size % multiple != 0) {
      return make_error(ErrorCode::invalid_argument, "{} is not a multiple of {}", text,
                        format_size(multiple));
    }
    return size;
  };
}

Parser<Duration> make_duration_parser(Duration minimum, Duration maximum) {
  return [=](const std::string& text) -> Result<Duration> {
    Result<Duration> duration = parse_duration(text);
    if (duration && (*duration < minimum || *duration > maximum)) {
      return make_error(ErrorCode::invalid_argument, "{} is not between {} and {}", text,
                        format_duration(minimum), format_duration(maximum));
    }
    return duration;
  };
}

Parser<uint32_t> make_count_parser(uint32_t minimum, uint32_t maximum) {
  return [=](const std::string& text) -> Result<uint32_t> {
    uint32_t count = 0;
    if (!absl::SimpleAtoi(text, &count) || count < minimum || count > maximum) {
      return make_error(ErrorCode::invalid_argument, "\"{}\" is not an integer between {} and {}",
                        text, minimum, maximum);
    }
    return count;
  };
}

Result<bool> parse_boolean(const std::string& text) {
  bool value = false;
  if (!absl::SimpleAtob(text, &value)) {
    return make_error(ErrorCode::invalid_argument, "\"{}\" is not true or false", text);
  }
  return value;
}

Result<std::string> parse_path(const std::string& text) {
  if (text.empty() || text.find('\0') != std::string::npos) {
    return make_error(ErrorCode::invalid_argument, "a path cannot be empty or contain U+0000");
  }
  return text;
}

Result<std::string> parse_node_name(const std::string& text) {
  static const std::regex pattern(R"([A-Za-z0-9][\w-]*(\.[\w-]+)*)");
  if (text.size() > 63 || !std::regex_match(text, pattern)) {
    return make_error(ErrorCode::invalid_argument,
                      "\"{}\" is not a name of 1 to 63 letters, digits, '-', '_' and inner '.'",
                      text);
  }
  return text;
}

Result<std::string> parse_node_address(const std::string& text) {
  return parse_address(text).map([&text](const HostAndPort&) { return text; });
}

Result<ClusterId> parse_cluster_id(const std::string& text) {
  uint64_t value = 0;
  if (text.size() != 16 || !absl::SimpleHexAtoi(text, &value) || value == 0) {
    return make_error(ErrorCode::invalid_argument,
                      "\"{}\" is not a nonzero string of 16 hexadecimal digits", text);
  }
  return ClusterId{value};
}

template <class Owner>
Owner& select_owner(ClusterConfig& cluster, NodeConfig& node) {
  return std::get<Owner&>(
      std::tie(cluster, node, node.settings, node.settings.host, node.settings.target));
}

template <class Owner, class Value, class ParserFunction>
ConfigKey make_key(const char* name, KeyScope scope, Value Owner::*field, ParserFunction parse) {
  return {name, scope, [=](const std::string& text, ClusterConfig& cluster, NodeConfig& node) {
            return parse(text).map(
                [&](auto value) { select_owner<Owner>(cluster, node).*field = std::move(value); });
          }};
}

}  // namespace

std::span<const ConfigKey> get_config_keys() {
  using enum KeyScope;
  static const std::vector<ConfigKey> keys{
      make_key("cluster_id", cluster, &ClusterConfig::cluster_id, parse_cluster_id),
      make_key("key_file", cluster, &ClusterConfig::key_file, parse_path),
      make_key("volume_size", cluster, &ClusterConfig::volume_size,
               make_size_parser(16 * mebibyte, 1024 * tebibyte, mebibyte)),
      // With 2, no saved write has only one copy. The default is 1, because writes otherwise wait
      // while a target is down. Set it if the loss of the last drive would cost more than those
      // outages (journal/operations.md).
      make_key("min_copies", cluster, &ClusterConfig::min_copies, make_count_parser(1, 2)),
      make_key("data_shard_count", cluster, &ClusterConfig::data_shard_count,
               make_count_parser(1, 32)),
      make_key("shard_group_count", cluster, &ClusterConfig::shard_group_count,
               make_count_parser(1, 16)),

      // No node overrides these: a lease lasts for the least value of its holder and the monitors.
      make_key("heartbeat_interval", cluster, &Settings::heartbeat_interval,
               make_duration_parser(10ms, 1min)),
      make_key("lease_timeout", cluster, &Settings::lease_timeout, make_duration_parser(100ms, 1h)),
      make_key("fence_timeout", cluster, &Settings::fence_timeout,
               make_duration_parser(100ms, 24h)),
      make_key("stall_timeout", cluster, &Settings::stall_timeout,
               make_duration_parser(100ms, 24h)),
      make_key("idle_fence_timeout", cluster, &Settings::idle_fence_timeout,
               make_duration_parser(100ms, 24h)),
      make_key("target_timeout", overridable, &Settings::target_timeout,
               make_duration_parser(50ms, 24h)),
      make_key("spare_delay", cluster, &Settings::spare_delay, make_duration_parser(0s, 365 * 24h)),
      make_key("metrics", overridable, &Settings::has_metrics, parse_boolean),

      make_key("host.cache_size", overridable, &HostSettings::cache_size,
               make_size_parser(4 * mebibyte, tebibyte)),
      make_key("host.dirty_limit", overridable, &HostSettings::dirty_limit,
               make_size_parser(mebibyte, tebibyte)),
      make_key("host.dirty_timeout", overridable, &HostSettings::dirty_timeout,
               make_duration_parser(1ms, 24h)),
      make_key("host.checkpoint_timeout", overridable, &HostSettings::checkpoint_timeout,
               make_duration_parser(1ms, 24h)),
      make_key("host.writeback_window", overridable, &HostSettings::writeback_window,
               make_size_parser(64 * kibibyte, 16 * gibibyte)),
      make_key("host.max_locks", overridable, &HostSettings::max_locks,
               make_count_parser(64, 1 << 26)),
      make_key("host.max_hold_time", overridable, &HostSettings::max_hold_time,
               make_duration_parser(0s, 50ms)),
      make_key("host.poll_time", overridable, &HostSettings::poll_time,
               make_duration_parser(0s, 10ms)),
      make_key("target.poll_time", overridable, &TargetSettings::poll_time,
               make_duration_parser(0s, 10ms)),
      make_key("target.store_size", overridable, &TargetSettings::store_size,
               make_size_parser(4 * mebibyte, 16 * tebibyte, mebibyte)),
      make_key("target.cache_size", overridable, &TargetSettings::cache_size,
               make_size_parser(0, tebibyte)),
      make_key("target.direct_mode", overridable, &TargetSettings::direct_mode, parse_boolean),
      make_key("target.scrub_interval", overridable, &TargetSettings::scrub_interval,
               make_duration_parser(100ms, 365 * 24h)),

      make_key("name", node, &NodeConfig::name, parse_node_name),
      make_key("address", node, &NodeConfig::address, parse_node_address),
      make_key("listen_address", node, &NodeConfig::listen_address, parse_node_address),
      make_key("metrics_address", node, &NodeConfig::metrics_address, parse_node_address),
      make_key("data_directory", node, &NodeConfig::data_directory, parse_path),
      make_key("runtime_directory", node, &NodeConfig::runtime_directory, parse_path),
      make_key("store_path", node, &NodeConfig::store_path, parse_path),
      make_key("failure_domain", node, &NodeConfig::failure_domain, parse_node_name),
      make_key("nbd_socket", node, &NodeConfig::nbd_socket, parse_path),
  };
  return keys;
}

}  // namespace fencevol
