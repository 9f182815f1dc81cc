#include "host/nbd/option_parser.h"

#include "protocol/nbd_wire.h"

namespace fencevol::nbd {
namespace {

// After a failure every further read returns an empty value.
class FieldReader {
 public:
  explicit FieldReader(ByteView input) : input_(input) {}

  template <class Integer>
  uint32_t read_integer() {
    const ByteView bytes = take_bytes(sizeof(Integer));
    return has_failed_ ? 0 : load_structure<Integer>(bytes).value();
  }

  std::string read_string() {
    const uint32_t length = read_integer<Big32>();
    has_failed_ = has_failed_ || length > max_string_length;
    const ByteView bytes = take_bytes(length);
    return {bytes.begin(), bytes.end()};
  }

  bool has_failed() const { return has_failed_; }
  bool is_complete() const { return !has_failed_ && input_.empty(); }

 private:
  ByteView take_bytes(size_t length) {
    has_failed_ = has_failed_ || length > input_.size();
    if (has_failed_) {
      return {};
    }
    const ByteView bytes = input_.first(length);
    input_ = input_.subspan(length);
    return bytes;
  }

  ByteView input_;
  bool has_failed_ = false;
};

tl::unexpected<Error> make_length_error(ByteView data) {
  return make_error(ErrorCode::invalid_argument,
                    "the option's fields do not add up to its length of {} bytes, or a string "
                    "exceeds {} bytes",
                    data.size(), max_string_length);
}

}  // namespace

Result<ExportQuery> parse_export_query(ByteView data) {
  FieldReader reader(data);
  ExportQuery query{.name = reader.read_string()};
  const uint32_t request_count = reader.read_integer<Big16>();
  for (uint32_t index = 0; index < request_count && !reader.has_failed(); ++index) {
    query.requests_name |= reader.read_integer<Big16>() == info_name;
  }
  if (!reader.is_complete()) {
    return make_length_error(data);
  }
  return query;
}

Result<MetaContextQuery> parse_meta_context_query(ByteView data) {
  FieldReader reader(data);
  MetaContextQuery query{.export_name = reader.read_string()};
  const uint32_t query_count = reader.read_integer<Big32>();
  for (uint32_t index = 0; index < query_count && !reader.has_failed(); ++index) {
    query.queries.push_back(reader.read_string());
  }
  if (!reader.is_complete()) {
    return make_length_error(data);
  }
  return query;
}

}  // namespace fencevol::nbd
