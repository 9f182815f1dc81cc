// Parsers for the data of NBD options. They fail with ErrorCode::invalid_argument.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace fencevol::nbd {

// The data of option_info and option_go.
struct ExportQuery {
  std::string name;
  bool requests_name = false;
};

// The data of option_list_meta_context and option_set_meta_context.
struct MetaContextQuery {
  std::string export_name;
  std::vector<std::string> queries;
};

Result<ExportQuery> parse_export_query(ByteView data);
Result<MetaContextQuery> parse_meta_context_query(ByteView data);

}  // namespace fencevol::nbd
