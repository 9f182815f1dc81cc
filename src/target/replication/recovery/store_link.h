// I3: an open store file has a second hard link, STORE_PATH.link, so the end of the process does
// not destroy a deleted store. The next start renames such a last link to STORE_PATH.deleted.N,
// which stays until the target is in sync again.
#pragma once

#include "runtime/node_context.h"

namespace fencevol {

class StoreLink {
 public:
  explicit StoreLink(const NodeContext& context);

  // For an open store. Does nothing for a block device, and only warns of a failure.
  void create_link();
  // Keeps a link that is the file's last name.
  void remove_link() const;
  // Returns the link's path if it is the file's last name.
  std::optional<std::string> find_last_link() const;

  void retire_last_link() const;
  std::vector<std::string> list_deleted_stores() const;
  void remove_deleted_stores() const;

 private:
  void resolve_store_path();
  std::string get_link_path() const { return store_path_ + ".link"; }
  std::string get_deleted_path(uint32_t index) const;

  NodeContext context_;
  std::string store_path_;  // Without symbolic links, which may lead to another file system.
};

}  // namespace fencevol
