// Distinct integer types for identifiers and epochs.
#pragma once

#include <cstdint>
#include <type_traits>

namespace fencevol {

enum class ClusterId : uint64_t {};
enum class PairIndex : uint32_t {};  // Pair i consists of the configured targets 2i and 2i + 1.
enum class MonitorId : uint32_t {};  // Index in ClusterConfig::monitors.
enum class TargetId : uint32_t {};   // Index in ClusterConfig::targets and View::targets.
enum class HostId : uint32_t {};     // Index in View::hosts; assigned at the first join.
enum class ShardId : uint32_t {};    // Index in View::shards.
enum class HostEpoch : uint64_t {};
enum class ShardEpoch : uint64_t {};
// A random, nonzero value that identifies one start of one process.
enum class Incarnation : uint64_t {};
// A random, nonzero value that identifies one node's machine until it reboots.
enum class BootId : uint64_t {};
// A random, nonzero value that identifies one `format` of a pair.
enum class VolumeId : uint64_t {};
// A random, nonzero value that identifies one formatting of one target's store.
enum class StoreId : uint64_t {};

template <class Enum>
requires std::is_enum_v<Enum>
constexpr std::underlying_type_t<Enum> to_integer(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

template <class Enum>
requires std::is_enum_v<Enum>
constexpr Enum get_next(Enum value) {
  return static_cast<Enum>(to_integer(value) + 1);
}

// Lets fmt print every enum of this namespace as a number.
template <class Enum>
requires std::is_enum_v<Enum>
constexpr uint64_t format_as(Enum value) {
  return static_cast<uint64_t>(value);
}

}  // namespace fencevol
