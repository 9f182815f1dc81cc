#include "target/replication/recovery/store_link.h"

#include "base/log.h"

namespace fencevol {
namespace {

constexpr uint32_t max_deleted_store_count = 16;

void log_failure(std::string_view consequence, const Status& status) {
  if (!status) {
    log_warning("{}: {}", consequence, status.error().message);
  }
}

}  // namespace

StoreLink::StoreLink(const NodeContext& context)
    : context_(context), store_path_(context.node.store_path) {
  resolve_store_path();
}

void StoreLink::resolve_store_path() {
  if (const auto store = context_.runtime.inspect_file(context_.node.store_path)) {
    store_path_ = store->real_path;
  }
}

std::string StoreLink::get_deleted_path(uint32_t index) const {
  return fmt::format("{}.deleted.{}", store_path_, index);
}

void StoreLink::create_link() {
  resolve_store_path();
  const Result<FileAttributes> store = context_.runtime.inspect_file(store_path_);
  if (store && !store->is_device) {
    retire_last_link();
    remove_link();
    log_failure("a deletion of the store would destroy its data",
                context_.runtime.link_file(store_path_, get_link_path()));
  }
}

void StoreLink::remove_link() const {
  if (const auto link = context_.runtime.inspect_file(get_link_path());
      link && link->link_count > 1) {
    log_failure("the store keeps its second link", context_.runtime.remove_file(get_link_path()));
  }
}

std::optional<std::string> StoreLink::find_last_link() const {
  const Result<FileAttributes> link = context_.runtime.inspect_file(get_link_path());
  return link && link->link_count == 1 ? std::optional(get_link_path()) : std::nullopt;
}

void StoreLink::retire_last_link() const {
  for (uint32_t index = 0; index < max_deleted_store_count && find_last_link(); ++index) {
    if (const std::string path = get_deleted_path(index); !context_.runtime.inspect_file(path)) {
      log_failure("the deleted store keeps its name",
                  context_.runtime.rename_file(get_link_path(), path));
      return;
    }
  }
}

std::vector<std::string> StoreLink::list_deleted_stores() const {
  std::vector<std::string> paths;
  for (uint32_t index = 0; index < max_deleted_store_count; ++index) {
    if (context_.runtime.inspect_file(get_deleted_path(index))) {
      paths.push_back(get_deleted_path(index));
    }
  }
  return paths;
}

void StoreLink::remove_deleted_stores() const {
  for (const std::string& path : list_deleted_stores()) {
    log_info("removing the deleted store {}", path);
    log_failure("the deleted store keeps its space", context_.runtime.remove_file(path));
  }
}

}  // namespace fencevol
