#include "host/nbd/handshake.h"

#include <algorithm>

#include "base/codec.h"
#include "host/nbd/message_text.h"
#include "host/nbd/option_parser.h"
#include "host/nbd/reply.h"
#include "protocol/application_wire.h"
#include "protocol/nbd_wire.h"

namespace fencevol::nbd {
namespace {

constexpr uint16_t handshake_flags = handshake_flag_fixed_newstyle | handshake_flag_no_zeroes;
constexpr uint16_t export_flags = export_flag_has_flags | export_flag_send_flush |
                                  export_flag_send_fua | export_flag_send_trim |
                                  export_flag_send_write_zeroes;
constexpr uint32_t max_option_length = 16 * kibibyte;
static_assert(max_attachment_request_size <= max_option_length);
// A list is sent in parts of this size, so that many concurrent ones do not occupy the event loop.
constexpr size_t max_list_output_size = 4 * kibibyte;

uint32_t get_max_option_length(uint32_t type) {
  switch (type) {
    case option_list:
    case option_structured_reply:
      return 0;
    case option_export_name:
    case option_info:
    case option_go:
    case option_list_meta_context:
    case option_set_meta_context:
    case option_applications:
    case option_attachments:
      return max_option_length;
    default:
      return max_payload_size;  // The data is ignored.
  }
}

Error make_length_error(uint32_t type, uint32_t length) {
  return {ErrorCode::protocol_violation, fmt::format("option {} has length {}; the maximum is {}",
                                                     type, length, get_max_option_length(type))};
}

uint32_t get_reply_type(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
    case ErrorCode::protocol_violation:
      return reply_error_invalid;
    case ErrorCode::stale:
    case ErrorCode::unauthenticated:
    case ErrorCode::busy:
      return reply_error_policy;
    default:
      return reply_error_unknown;
  }
}

// A name that no disk can have is an unknown export, not a malformed option.
Error make_export_error(Error error) {
  if (error.code == ErrorCode::invalid_argument) {
    error.code = ErrorCode::not_found;
  }
  return error;
}

}  // namespace

Handshake::Handshake(EventLoop& loop, ConnectionControl& control, ClientSocket& socket,
                     DiskSession& session, PairRouter& router, AttachmentService& attachments)
    : loop_(loop),
      control_(control),
      socket_(socket),
      session_(session),
      router_(router),
      attachments_(attachments) {
  socket_.send_bytes({get_wire_bytes(Greeting{.handshake_flags = handshake_flags})});
}

size_t Handshake::consume_input(ByteView data) {
  size_t consumed = 0;
  if (state_ == State::client_flags) {
    consumed += consume_client_flags(data);
  }
  if (state_ == State::options && is_accepting_input()) {
    consumed += consume_skipped_data(data.subspan(consumed));
    consumed += consume_option(data.subspan(consumed));
  }
  if (option_ && !is_running_option() && router_tasks_.is_empty() &&
      control_.try_start_step(loop_.get_time())) {
    start_option();
  }
  return consumed;
}

bool Handshake::is_accepting_input() const {
  return state_ != State::ended && !option_ && !socket_.has_queued_output();
}

size_t Handshake::consume_client_flags(ByteView data) {
  if (data.size() < sizeof(ClientFlags)) {
    return 0;
  }
  const uint32_t flags = load_structure<ClientFlags>(data).flags;
  if ((flags & ~uint32_t{handshake_flags}) != 0) {
    end_with_error(
        {ErrorCode::protocol_violation, fmt::format("unknown client flags {:#x}", flags)});
    return 0;
  }
  omits_padding_ = (flags & handshake_flag_no_zeroes) != 0;
  state_ = State::options;
  return sizeof(ClientFlags);
}

size_t Handshake::consume_skipped_data(ByteView data) {
  const size_t length = std::min(data.size(), skipped_length_);
  skipped_length_ -= length;
  return length;
}

size_t Handshake::consume_option(ByteView data) {
  if (data.size() < sizeof(OptionHeader)) {
    return 0;
  }
  const auto header = load_structure<OptionHeader>(data);
  if (header.magic != option_magic) {
    end_with_error(
        {ErrorCode::protocol_violation,
         fmt::format("option magic is {:#x}; expected {:#x}", header.magic.value(), option_magic)});
    return 0;
  }
  if (header.length > max_payload_size) {
    option_ = Option{header.option, header.length};
    end_with_error(make_length_error(header.option, header.length));
    return 0;
  }
  if (header.length > max_option_length) {
    option_ = Option{header.option, header.length};
    skipped_length_ = header.length;
    return sizeof(header);
  }
  const size_t size = sizeof(header) + header.length;
  if (data.size() < size) {
    return 0;
  }
  const ByteView option_data = data.subspan(sizeof(header), header.length);
  option_ = Option{header.option, header.length, {option_data.begin(), option_data.end()}};
  return size;
}

void Handshake::start_option() {
  const uint32_t type = option_->type;
  if (type == option_set_meta_context) {
    contexts_.clear();  // Also if the option fails.
  }
  if (option_->length > get_max_option_length(type)) {
    refuse_long_option();
    return;
  }
  switch (type) {
    case option_list:
      router_tasks_.spawn(list_exports());
      return;
    case option_attachments:
      router_tasks_.spawn(run_attachment_request());
      return;
    case option_export_name:
    case option_info:
    case option_go:
      start_disk_option();
      return;
    case option_abort:
      send_reply(reply_ack);
      state_ = State::ended;
      control_.start_close();
      break;
    case option_structured_reply:
      enable_structured_replies();
      break;
    case option_applications:
      enable_application_commands();
      break;
    case option_list_meta_context:
    case option_set_meta_context:
      if (needs_dirty_bitmaps()) {
        start_disk_option();
        return;
      }
      negotiate_meta_contexts({});
      break;
    default:
      send_reply(reply_error_unsupported,
                 get_string_bytes(fmt::format("option {} is not supported", type)));
  }
  option_.reset();
}

void Handshake::start_disk_option() {
  if (!option_->pair) {
    router_tasks_.spawn(route_option());
  }
  if (!option_ || !option_->pair) {
    return;
  }
  if (DiskManager* disks = option_->pair->get_disks()) {
    control_.bind_pair(option_->pair);
    tasks_.spawn(run_disk_option(*disks));
  } else if (const std::optional<Error>& refusal = option_->pair->get_refusal()) {
    end_with_error(*refusal);
  }
}

Result<std::string> Handshake::get_export_name() const {
  if (option_->type == option_export_name) {
    return std::string(option_->data.begin(), option_->data.end());
  }
  if (is_meta_context_option()) {
    return parse_meta_context_query(option_->data).map(&MetaContextQuery::export_name);
  }
  return parse_export_query(option_->data).map([](const ExportQuery& query) { return query.name; });
}

Task<Result<PairReference>> Handshake::route_export(std::string text) {
  const std::optional<ExportName> name = parse_export_name(text);
  if (!name) {
    co_return make_error(ErrorCode::not_found,
                         "the export name '{}' is malformed; expected DISK or /TOKEN/DISK", text);
  }
  option_->disk_name = name->disk_name;
  option_->lock_token = control_.use_lock_token(parse_client_token(name->client));
  const PairServer* lock_pair = option_->lock_token.pair;
  if (name->client.empty() || lock_pair != nullptr) {
    Result<PairReference> pair = co_await router_.find_pair(name->disk_name);
    if (pair && lock_pair != nullptr && pair->get() != lock_pair) {
      co_return make_error(
          ErrorCode::unauthenticated,
          "the lock of token {} is in pair {}, and cannot protect disk '{}' in pair {}",
          name->client, lock_pair->get_index(), name->disk_name, (*pair)->get_index());
    }
    co_return pair;
  }
  // A token names the destination from a move's commit on, so after a crash its disk can still be
  // unsettled there. The search waits for the settlement.
  if (option_->failure && option_->failure->second.code == ErrorCode::busy &&
      !std::exchange(option_->has_awaited_settlement, true)) {
    std::ignore = co_await router_.find_pair(name->disk_name, /*is_passive=*/true);
    option_->failure.reset();
  }
  const Result<AttachmentRoute> route = co_await attachments_.route_export(*name);
  co_return route.map([this](const AttachmentRoute& found) {
    option_->token = found.key.token;
    option_->min_start_time = found.min_start_time;
    return found.pair;
  });
}

Task<> Handshake::route_option() {
  const Result<std::string> name = get_export_name();
  Result<PairReference> pair = name.map([](const std::string&) { return PairReference(); });
  if (name) {
    pair = co_await route_export(*name);
  }
  if (pair && option_->failure && option_->failure->first == (*pair)->get_index()) {
    send_export_error(Error(option_->failure->second));
    option_.reset();
  } else if (pair) {
    option_->pair = std::move(*pair);
  } else if (option_->type == option_export_name || pair.error().code == ErrorCode::stale) {
    end_with_error(pair.error());
  } else {
    send_error(name ? make_export_error(pair.error()) : name.error());
    option_.reset();
  }
  control_.schedule_progress();
}

void Handshake::fail_disk_option(const Error& error) {
  // The former pair of a moved attachment reports it as interrupted or unknown.
  if (option_->token ? router_.list_pairs().size() > 1 : router_.may_have_moved(error)) {
    option_->failure.emplace(std::exchange(option_->pair, nullptr)->get_index(), error);
  } else {
    send_export_error(error);
  }
}

void Handshake::send_export_error(const Error& error) {
  if (option_->type == option_export_name) {
    end_with_error(error);
  } else {
    send_error(make_export_error(error));
  }
}

void Handshake::refuse_long_option() {
  const Error error = make_length_error(option_->type, option_->length);
  if (option_->type == option_export_name) {
    end_with_error(error);
    return;
  }
  const bool takes_data = get_max_option_length(option_->type) != 0;
  send_error(error, takes_data ? reply_error_too_big : reply_error_invalid);
  option_.reset();
}

void Handshake::enable_structured_replies() {
  has_structured_replies_ = true;
  send_reply(reply_ack);
}

void Handshake::enable_application_commands() {
  if (!has_structured_replies_) {
    send_error({ErrorCode::invalid_argument,
                "application commands require an earlier NBD_OPT_STRUCTURED_REPLY"});
  } else if (!std::ranges::equal(option_->data,
                                 get_wire_bytes(Big32{application_protocol_version}))) {
    send_error({ErrorCode::invalid_argument,
                fmt::format("this host supports only version {} of the application protocol",
                            application_protocol_version)});
  } else {
    has_application_commands_ = true;
    const std::array<Big64, 2> fields{Big64(loop_.get_time().time_since_epoch().count()),
                                      Big64(control_.get_marker_offset())};
    if (const std::optional<MarkerDirectoryId> directory = control_.get_marker_directory()) {
      const std::array<Big64, 3> directory_fields{Big64(directory->device), Big64(directory->inode),
                                                  Big64(control_.get_connection_id())};
      send_reply(reply_host_time, get_wire_bytes(fields), get_wire_bytes(directory_fields));
    } else {
      send_reply(reply_host_time, get_wire_bytes(fields));
    }
    send_reply(reply_ack);
  }
}

bool Handshake::is_meta_context_option() const {
  return option_->type == option_list_meta_context || option_->type == option_set_meta_context;
}

bool Handshake::needs_dirty_bitmaps() const {
  const Result<MetaContextQuery> query = parse_meta_context_query(option_->data);
  return query && may_select_dirty_bitmap(*query, option_->type == option_set_meta_context);
}

Task<> Handshake::negotiate_dirty_bitmaps(DiskManager& disks) {
  const auto older_names = co_await await_callback<Result<std::vector<std::string>>>(
      [&](auto done) { disks.list_dirty_bitmaps(option_->disk_name, std::move(done)); });
  if (older_names) {
    negotiate_meta_contexts(*older_names);
  } else {
    fail_disk_option(older_names.error());
  }
}

void Handshake::negotiate_meta_contexts(const std::vector<std::string>& older_names) {
  const bool is_selection = option_->type == option_set_meta_context;
  if (is_selection && !has_structured_replies_) {
    send_error({ErrorCode::invalid_argument,
                "NBD_OPT_SET_META_CONTEXT requires an earlier NBD_OPT_STRUCTURED_REPLY"});
    return;
  }
  const Result<MetaContextQuery> query = parse_meta_context_query(option_->data);
  if (!query) {
    send_error(query.error());
    return;
  }
  MetaContexts contexts = match_meta_contexts(*query, is_selection, older_names);
  for (size_t index = 0; index < contexts.size(); ++index) {
    send_reply(reply_meta_context, get_wire_bytes(Big32{is_selection ? get_context_id(index) : 0}),
               get_string_bytes(contexts[index].get_name()));
  }
  if (is_selection) {
    contexts_ = std::move(contexts);
    context_export_ = query->export_name;
  }
  send_reply(reply_ack);
}

Task<> Handshake::run_disk_option(DiskManager& disks) {
  if (option_->type == option_export_name) {
    co_await open_export_by_name(disks);
  } else if (is_meta_context_option()) {
    co_await negotiate_dirty_bitmaps(disks);
  } else {
    co_await describe_export(disks);
  }
  if (option_ && option_->pair) {
    option_.reset();
  }
  control_.schedule_progress();
}

Task<> Handshake::run_attachment_request() {
  AttachmentReply reply =
      make_error(ErrorCode::protocol_violation, "the attachment request is malformed");
  if (std::optional<AttachmentRequest> request = decode<AttachmentRequest>(option_->data)) {
    // The request can outlive this task and its socket.
    const auto socket = std::make_shared<ClientSocket*>(&socket_);
    const auto is_closed = [weak_socket = std::weak_ptr(socket)] {
      return weak_socket.expired() || (*weak_socket.lock())->is_peer_closed();
    };
    reply = co_await await_callback<AttachmentReply>([&](auto done) {
      attachments_.start_request(std::move(*request), is_closed, std::move(done));
    });
  }
  const Bytes data = encode(reply);
  for (ByteView rest = data; !rest.empty();) {
    while (socket_.get_queued_bytes() >= max_list_output_size) {
      co_await output_sent_.wait();
    }
    const size_t length = std::min(rest.size(), max_list_output_size);
    send_reply(reply_attachments, rest.first(length));
    rest = rest.subspan(length);
  }
  send_reply(reply_ack);
  option_.reset();
  control_.schedule_progress();
}

uint16_t Handshake::get_export_flags(const DiskInfo& disk) const {
  const bool is_read_only = disk.is_snapshot || option_->lock_token.is_read_only;
  const uint16_t flags = export_flags | (is_read_only ? export_flag_read_only : 0);
  if (!option_->token) {
    return flags | export_flag_can_multi_conn;
  }
  const AttachmentStatus status =
      option_->pair->get_attachments().get_status({*option_->token, option_->disk_name});
  return flags | (status.state == AttachmentState::read_only ? export_flag_read_only : 0);
}

Task<> Handshake::list_exports() {
  const Result<std::vector<DiskList>> lists = co_await router_.list_disks();
  if (lists) {
    for (size_t index = 0; index < lists->size(); ++index) {
      co_await send_export_names((*lists)[index], std::span(*lists).first(index));
    }
    send_reply(reply_ack);
  } else if (lists.error().code == ErrorCode::stale) {
    end_with_error(lists.error());
  } else {
    send_error(lists.error());
  }
  option_.reset();
  control_.schedule_progress();
}

Task<> Handshake::send_export_names(DiskList disks, std::span<const DiskList> sent_lists) {
  for (const DiskInfo& disk : disks->disks) {
    // A moving disk is in the lists of two pairs, and either can be the only one.
    const auto has_name = [&disk](const DiskList& list) {
      return std::ranges::binary_search(list->disks, disk.name, {}, &DiskInfo::name);
    };
    if (std::ranges::any_of(sent_lists, has_name)) {
      continue;
    }
    while (!socket_.can_charge(sizeof(OptionReplyHeader) + sizeof(Big32) + disk.name.size()) ||
           socket_.get_queued_bytes() >= max_list_output_size) {
      co_await output_sent_.wait();
    }
    send_reply(reply_server, get_wire_bytes(Big32{static_cast<uint32_t>(disk.name.size())}),
               get_string_bytes(disk.name));
  }
}

Task<> Handshake::describe_export(DiskManager& disks) {
  const Result<ExportQuery> query = parse_export_query(option_->data);
  if (!query) {
    send_error(query.error());
    co_return;
  }
  const bool opens_disk = option_->type == option_go;
  Result<DiskInfo> disk;
  if (opens_disk) {
    const Status status = co_await open_disk(disks);
    disk = status.map([this] { return session_.get_handle()->get_info(); });
  } else {
    disk = co_await await_callback<Result<DiskInfo>>(
        [&](auto done) { disks.find_disk(option_->disk_name, std::move(done)); });
  }
  if (!disk) {
    fail_disk_option(disk.error());
    co_return;
  }
  send_reply(reply_info, get_wire_bytes(ExportInfo{.size = disk->size,
                                                   .export_flags = get_export_flags(*disk)}));
  send_reply(reply_info, get_wire_bytes(BlockSizeInfo{
                             .minimum = 1, .preferred = block_size, .maximum = max_payload_size}));
  if (query->requests_name) {
    send_reply(reply_info, get_wire_bytes(Big16{info_name}), get_string_bytes(query->name));
  }
  send_reply(reply_ack);
  if (opens_disk) {
    enter_transmission(query->name);
  }
}

Task<> Handshake::open_export_by_name(DiskManager& disks) {
  const std::string name(option_->data.begin(), option_->data.end());
  if (const Status status = co_await open_disk(disks); !status) {
    fail_disk_option(status.error());
    co_return;
  }
  static constexpr std::array<uint8_t, export_name_padding_size> padding{};
  const DiskInfo& disk = session_.get_handle()->get_info();
  const ExportNameReply reply{disk.size, get_export_flags(disk)};
  socket_.send_bytes({get_wire_bytes(reply), omits_padding_ ? ByteView() : ByteView(padding)});
  enter_transmission(name);
}

Task<Status> Handshake::open_disk(DiskManager& disks) {
  std::string name = option_->disk_name;
  if (Status status = control_.check_lost_locks(name); !status) {
    co_return status;
  }
  if (option_->token) {
    const AttachmentKey key{*option_->token, name};
    Status status = co_await session_.open_attachment(option_->pair->get_attachments(), key,
                                                      option_->min_start_time);
    if (status && session_.get_attachment()->get_position().state != AttachmentState::read_only) {
      status = attachments_.admit_client(key, session_.get_client(), session_.get_arguments());
      if (!status) {
        co_await session_.close_disk(CloseReason::disconnect);
      }
    }
    co_return status;
  }
  co_return co_await session_.open_disk(disks, std::move(name), has_application_commands_,
                                        &router_);
}

void Handshake::enter_transmission(const std::string& export_name) {
  state_ = State::ended;
  const DiskInfo& disk = session_.get_handle()->get_info();
  const bool is_recognizable =
      option_->token || option_->lock_token.pair != nullptr || has_application_commands_;
  result_ = NegotiatedFeatures{
      .disk_size = disk.size,
      .has_structured_replies = has_structured_replies_,
      .contexts = context_export_ == export_name ? contexts_ : MetaContexts{},
      .has_application_commands = has_application_commands_,
      .is_read_only = (get_export_flags(disk) & export_flag_read_only) != 0,
      .is_write_through =
          disk.is_write_through || needs_write_through(session_.get_arguments(), is_recognizable)};
}

void Handshake::send_reply(uint32_t type, ByteView head, ByteView tail) {
  const OptionReplyHeader header{.option = option_->type,
                                 .type = type,
                                 .length = static_cast<uint32_t>(head.size() + tail.size())};
  socket_.send_bytes({get_wire_bytes(header), head, tail});
}

void Handshake::send_error(const Error& error, std::optional<uint32_t> type) {
  control_.log_client_error(error);
  uint32_t reply_type = type.value_or(get_reply_type(error.code));
  if (has_application_commands_ && reply_type == reply_error_unknown &&
      error.code != ErrorCode::not_found) {
    reply_type = reply_error_unreadable;
  }
  send_reply(reply_type, get_string_bytes(make_printable(error.message)));
}

void Handshake::end_with_error(const Error& error) {
  // The protocol has no error reply to option_export_name.
  if (option_ && option_->type != option_export_name) {
    send_error(error);
  } else {
    control_.log_client_error(error);
  }
  option_.reset();
  state_ = State::ended;
  control_.start_close();
}

}  // namespace fencevol::nbd
