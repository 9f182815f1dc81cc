#include "target/store/erasure_mark.h"

namespace fencevol {
namespace {

Result<std::string> find_mark_path(const NodeContext& context) {
  return context.runtime.inspect_file(context.node.store_path).map([&](const FileAttributes& file) {
    return fmt::format("{}/erased-store-{:016x}", context.node.data_directory, file.device_id);
  });
}

}  // namespace

Status create_erasure_mark(const NodeContext& context) {
  return find_mark_path(context).and_then([&](const std::string& path) {
    return has_erasure_mark(context) ? Status() : context.runtime.create_file(path, 0);
  });
}

Status remove_erasure_mark(const NodeContext& context) {
  return find_mark_path(context).and_then(
      [&](const std::string& path) { return context.runtime.remove_file(path); });
}

bool has_erasure_mark(const NodeContext& context) {
  return find_mark_path(context)
      .and_then([&](const std::string& path) { return context.runtime.inspect_file(path); })
      .has_value();
}

}  // namespace fencevol
