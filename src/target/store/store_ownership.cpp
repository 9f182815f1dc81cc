#include "target/store/store_ownership.h"

#include "base/log.h"
#include "base/units.h"
#include "runtime/loop/concurrency.h"
#include "target/store/checkpoint/checkpoint_format.h"
#include "target/store/checksummed_value.h"
#include "target/store/erasure_mark.h"

namespace fencevol {
namespace {

tl::unexpected<Error> make_signature_error(const StoreFile& file,
                                           const DeviceSignature& signature) {
  return make_error(
      ErrorCode::already_exists,
      "refusing to write to {0}: it has the signature of {1} at offset {2}. Check "
      "store_path; if that signature is obsolete, erase it with `wipefs --offset {2}`",
      file.get_path(), signature.type, signature.offset);
}

// The roots and the segments can hold any bytes, such as a tenant's own RAID superblock.
bool can_imitate_signature(const StoreLayout& layout, uint64_t offset) {
  const uint64_t location = offset / block_size;
  for (uint32_t index = 0; index < layout.group_count * root_copy_count; ++index) {
    const Location root =
        layout.get_root_location(index / root_copy_count, index % root_copy_count);
    if (location >= root && location < root + layout.get_root_block_count()) {
      return true;
    }
  }
  return location >= layout.get_start(layout.get_first_segment()) && offset < layout.get_size();
}

// mkswap and fdisk leave a copy of the superblock intact, and a member of a RAID 1 shows the store
// that is on the array.
Status check_intact_superblock(const StoreFile& file, const Superblock& superblock,
                               StoreOwner owner, std::span<const DeviceSignature> signatures) {
  const StoreParameters& stored = superblock.parameters;
  if (stored.cluster_id != owner.cluster_id || stored.target != owner.target) {
    return make_error(
        ErrorCode::invalid_argument,
        "store {} belongs to target {} of cluster {:016x}, not to target {} of cluster {:016x}",
        file.get_path(), stored.target, to_integer(stored.cluster_id), owner.target,
        to_integer(owner.cluster_id));
  }
  for (const DeviceSignature& signature : signatures) {
    if (!can_imitate_signature(superblock.layout, signature.offset)) {
      return make_signature_error(file, signature);
    }
  }
  if (superblock.layout.get_size() > file.get_size()) {
    return make_error(ErrorCode::corruption, "store {} has {} bytes, but was formatted with {}",
                      file.get_path(), file.get_size(), superblock.layout.get_size());
  }
  return {};
}

Status check_zeros(const StoreFile& file, uint64_t offset, ByteView bytes) {
  if (bytes.empty() ||
      (bytes.front() == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0)) {
    return {};
  }
  const auto nonzero = std::ranges::find_if(bytes, [](uint8_t byte) { return byte != 0; });
  return make_error(ErrorCode::already_exists,
                    "refusing to write to {}: it holds unknown data at offset {}. Check "
                    "store_path; if that data is not needed, fill the space with zeros",
                    file.get_path(), offset + (nonzero - bytes.begin()));
}

Task<Status> check_blocks_are_zeros(StoreFile& file, TransferPlan::Range range) {
  const TransferResult result = co_await file.try_read_blocks(range.location, range.block_count);
  if (result.unreadable_indexes.size() == range.block_count) {
    co_return file.make_read_error();
  }
  co_return check_zeros(file, uint64_t{range.location} * block_size, result.buffer.get_bytes());
}

// Returns why `file`, which has neither an intact superblock nor a signature, cannot be opened.
Task<tl::unexpected<Error>> classify_content(StoreFile& file, StoreOwner owner) {
  const std::string& path = file.get_path();
  const auto block_count = static_cast<uint32_t>(std::min(file.get_size(), mebibyte) / block_size);
  const AlignedBuffer buffer =
      block_count == 0 ? AlignedBuffer() : co_await file.read_blocks(0, block_count);
  const ByteView prefix = buffer.get_bytes();
  const size_t root_offset = std::min(prefix.size(), size_t{superblock_copy_count} * block_size);
  if (is_owner_recognizable(prefix.first(root_offset), owner)) {
    co_return make_error(ErrorCode::corruption, "store {} has no intact superblock, {}", path,
                         describe_read(prefix.first(root_offset)));
  }
  if (root_offset != 0 && check_zeros(file, 0, prefix.first(root_offset)) &&
      has_erasure_mark(file.get_context())) {
    co_return make_error(ErrorCode::corruption, "store {} was erased while it was open", path);
  }
  if (decode<CheckpointRoot>(get_checksummed_payload(prefix.subspan(root_offset)))) {
    co_return make_error(ErrorCode::unavailable,
                         "store {} has lost both superblocks, so its owner is unknown", path);
  }
  if (const Status status = check_zeros(file, 0, prefix); !status) {
    co_return forward_error(status);
  }
  co_return make_error(ErrorCode::not_found, "store {} is not formatted", path);
}

}  // namespace

StoreOwner StoreOwner::make_for_node(const NodeContext& context) {
  const std::vector<NodeConfig>& targets = context.cluster.targets;
  const auto node = std::ranges::find(targets, context.node.name, &NodeConfig::name);
  return {context.cluster.cluster_id, static_cast<TargetId>(node - targets.begin())};
}

bool is_owner_recognizable(ByteView superblocks, StoreOwner owner) {
  constexpr int max_damaged_bit_count = 8;  // Of the 128 bits of the magic and the cluster id.
  struct SuperblockStart {
    ChecksummedPrefix prefix;
    StoreFormatTag tag;
    StoreOwner owner;
  };
  std::vector<TargetId> targets;
  for (; !superblocks.empty(); superblocks = superblocks.subspan(block_size)) {
    SuperblockStart start;
    if (Decoder(superblocks).read(start) &&
        std::popcount(start.tag.magic ^ StoreFormatTag{}.magic) +
                std::popcount(to_integer(start.owner.cluster_id) ^ to_integer(owner.cluster_id)) <=
            max_damaged_bit_count) {
      targets.push_back(start.owner.target);
    }
  }
  // Copies that disagree on the target are damaged in that field.
  return !targets.empty() && (targets.front() == owner.target || targets.front() != targets.back());
}

Task<Result<Superblock>> identify_store(StoreFile& file, StoreOwner owner) {
  const Result<Superblock> superblock = co_await read_superblock(file);
  if (!superblock && superblock.error().code != ErrorCode::not_found) {
    co_return superblock;
  }
  // An unreadable block at which libblkid looks for a signature must not stop an intact store.
  const auto signatures =
      file.get_file().find_signatures().value_or(std::vector<DeviceSignature>());
  if (superblock) {
    co_return check_intact_superblock(file, *superblock, owner, signatures).map([&] {
      return *superblock;
    });
  }
  const tl::unexpected<Error> content = co_await classify_content(file, owner);
  // Behind an intact root, a signature may be a tenant's data. Only `force` writes to such a store.
  const auto may_be_data = [&](const DeviceSignature& signature) {
    return content.value().code == ErrorCode::unavailable &&
           signature.offset >= superblock_copy_count * block_size;
  };
  if (const auto found = std::ranges::find_if_not(signatures, may_be_data);
      found != signatures.end()) {
    co_return make_signature_error(file, *found);
  }
  co_return content;
}

Task<Status> check_range_is_blank(StoreFile& file, uint64_t offset, uint64_t end) {
  constexpr uint64_t piece_block_count = 256 * kibibyte / block_size;
  constexpr uint64_t window_block_count = 64 * piece_block_count;
  constexpr size_t read_concurrency = 16;
  const Result<std::vector<DeviceSignature>> signatures = file.get_file().find_signatures();
  if (!signatures) {
    co_return forward_error(signatures);
  }
  for (const DeviceSignature& signature : *signatures) {
    if (signature.offset >= offset) {
      co_return make_signature_error(file, signature);
    }
  }
  log_info("checking that {} of {} are blank", format_size(end - offset), file.get_path());
  const uint64_t last = std::min(end, max_store_size - 1) / block_size;
  const auto skip_holes = [&](uint64_t location) {
    return std::max(location, file.get_file().find_data_offset(location * block_size) / block_size);
  };
  Status status;
  for (uint64_t first = skip_holes(offset / block_size); status && first < last;
       first = skip_holes(first + window_block_count)) {
    const uint64_t count = std::min(window_block_count, last - first);
    const auto check_piece = [&](uint64_t piece) {
      const uint64_t index = piece * piece_block_count;
      return check_blocks_are_zeros(
          file, {static_cast<Location>(first + index),
                 static_cast<uint32_t>(std::min(piece_block_count, count - index))});
    };
    status = co_await for_each_index(divide_round_up(count, piece_block_count), read_concurrency,
                                     check_piece);
  }
  co_return status;
}

}  // namespace fencevol
