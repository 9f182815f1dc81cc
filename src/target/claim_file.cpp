#include "target/claim_file.h"

#include "target/store/checksummed_value.h"

namespace fencevol {
namespace {

constexpr uint32_t claim_format_version = 1;

// It fits in one sector, so no write tears it.
struct StoredClaim {
  uint32_t version = 0;
  ClusterId cluster_id{};
  ClaimState state;
};

std::string get_claim_path(const NodeContext& context) {
  return context.node.data_directory + "/spare-claim";
}

}  // namespace

Task<Result<ClaimState>> load_claim_state(NodeContext context) {
  const std::string path = get_claim_path(context);
  const AlignedBuffer buffer(block_size);  // It outlives the file's operations.
  const Result<std::unique_ptr<File>> file = context.loop.open_file(path);
  if (!file && file.error().code != ErrorCode::not_found) {
    co_return forward_error(file);
  }
  if (!file || (*file)->get_size() == 0) {
    co_return ClaimState{};
  }
  const Status status = co_await await_callback<Status>(
      [&](auto done) { (*file)->read(0, buffer.get_bytes(), std::move(done)); });
  if (!status) {
    co_return forward_error(status);
  }
  if (std::ranges::count(buffer.get_bytes(), 0) == block_size) {
    co_return ClaimState{};
  }
  const ByteView payload = get_checksummed_payload(buffer.get_bytes());
  if (payload.empty()) {
    co_return make_error(ErrorCode::corruption, "{} has a wrong checksum", path);
  }
  const auto stored = decode<StoredClaim>(payload);
  if (!stored || stored->version != claim_format_version ||
      stored->cluster_id != context.cluster.cluster_id) {
    co_return make_error(ErrorCode::invalid_argument,
                         "{} belongs to another cluster or release; if you remove it, the spare "
                         "gets its assignment from the monitors",
                         path);
  }
  co_return stored->state;
}

Task<Status> save_claim_state(NodeContext context, ClaimState state) {
  const std::string path = get_claim_path(context);
  const AlignedBuffer buffer =
      encode_checksummed(StoredClaim{claim_format_version, context.cluster.cluster_id, state});
  Result<std::unique_ptr<File>> file = context.loop.open_file(path);
  if (!file && file.error().code == ErrorCode::not_found) {
    file = context.runtime.create_file(path, block_size).and_then([&] {
      return context.loop.open_file(path);
    });
  }
  if (const Status status =
          file.and_then([](const auto& opened) { return opened->reserve_space(block_size); });
      !status) {
    co_return status;
  }
  co_return co_await await_callback<Status>([&](auto done) {
    (*file)->write(0, buffer.get_bytes(), WriteMode::durable, std::move(done));
  });
}

}  // namespace fencevol
