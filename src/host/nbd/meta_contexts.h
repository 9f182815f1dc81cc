// The metadata contexts of NBD_CMD_BLOCK_STATUS.
#pragma once

#include <optional>

#include "host/nbd/option_parser.h"

namespace fencevol::nbd {

struct MetaContext {
  std::string get_name() const;
  // `is_allocated` is that of an AllocationRun.
  uint32_t get_flags(bool is_allocated) const;

  // The older snapshot of a dirty bitmap. Empty for base:allocation.
  std::optional<std::string> older_name;
};

using MetaContexts = std::vector<MetaContext>;

constexpr uint32_t get_context_id(size_t context_index) {
  return context_index + 1;
}

// `is_selection` distinguishes NBD_OPT_SET_META_CONTEXT, which has no wildcards.
bool may_select_dirty_bitmap(const MetaContextQuery& query, bool is_selection);
MetaContexts match_meta_contexts(const MetaContextQuery& query, bool is_selection,
                                 const std::vector<std::string>& older_names);

}  // namespace fencevol::nbd
