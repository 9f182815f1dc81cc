#include "host/nbd/meta_contexts.h"

#include <algorithm>

#include "protocol/nbd_wire.h"

namespace fencevol::nbd {
namespace {

bool is_matched(const MetaContextQuery& query, bool is_selection, std::string_view name) {
  const auto matches = [&](const std::string& text) {
    return name == text || (!is_selection && text.ends_with(':') && name.starts_with(text));
  };
  return (!is_selection && query.queries.empty()) || std::ranges::any_of(query.queries, matches);
}

}  // namespace

std::string MetaContext::get_name() const {
  return older_name ? dirty_bitmap_context_prefix + *older_name : allocation_context_name;
}

uint32_t MetaContext::get_flags(bool is_allocated) const {
  if (older_name) {
    return is_allocated ? bitmap_flag_dirty : 0;
  }
  return is_allocated ? 0 : allocation_flag_hole | allocation_flag_zero;
}

bool may_select_dirty_bitmap(const MetaContextQuery& query, bool is_selection) {
  const auto is_bitmap = [](const std::string& text) {
    return text.starts_with(dirty_bitmap_context_prefix);
  };
  return query.export_name.find('@') != std::string::npos &&
         (is_matched(query, is_selection, dirty_bitmap_context_prefix) ||
          std::ranges::any_of(query.queries, is_bitmap));
}

MetaContexts match_meta_contexts(const MetaContextQuery& query, bool is_selection,
                                 const std::vector<std::string>& older_names) {
  MetaContexts contexts(1);
  for (const std::string& name : older_names) {
    contexts.push_back({name});
  }
  std::erase_if(contexts, [&](const MetaContext& context) {
    return !is_matched(query, is_selection, context.get_name());
  });
  return contexts;
}

}  // namespace fencevol::nbd
