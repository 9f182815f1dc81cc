#include "host/host_transfer_service.h"

#include <absl/container/btree_map.h>

#include "base/counters.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "host/host_transfer.h"
#include "host/pairs/request_router.h"
#include "protocol/channels.h"
#include "protocol/connection.h"

namespace fencevol {
namespace {

constexpr size_t max_request_count = 16;  // Of one session.
// For the requests and unsent replies of all sessions. Beyond it, each runs one request at a time.
constexpr size_t max_memory_usage = 16 * mebibyte;
constexpr size_t max_cached_digest_count = 200'000;  // 14 MiB, for all sessions.
// A caller whose machine has failed must not keep a disk open.
constexpr Duration idle_timeout = 5min;

size_t estimate_memory(const TransferRequest& request) {
  const size_t size =
      std::visit(Overloaded{[](const TransferRead& read) -> size_t { return read.length; },
                            [](const TransferDigest& digest) -> size_t { return digest.length; },
                            [](const TransferWrite& write) -> size_t { return write.data.size(); },
                            [](const TransferChanges&) -> size_t { return max_transfer_length; },
                            [](const auto&) -> size_t { return 16 * kibibyte; }},
                 request.command);
  return std::clamp<size_t>(size, block_size, max_transfer_length);
}

}  // namespace

class HostTransferService::Session {
 public:
  Session(HostTransferService& service, std::unique_ptr<Stream> stream)
      : service_(service),
        idle_timer_(service.loop_.create_timer([this] { end_session(); })),
        connection_(std::make_unique<CallerConnection>(
            std::move(stream), [this](TransferRequest& request) { start_request(request); },
            [this](const Error&) { end_session(); })) {
    // A session that is refused holds memory itself, and retries when it releases some.
    connection_->set_input_gate([this] {
      return request_count_ < max_request_count &&
             (memory_usage_ == 0 || service_.memory_usage_ < max_memory_usage);
    });
    connection_->set_drain_handler([this] {
      update_memory_usage();
      connection_->get_stream().resume_input();
    });
    idle_timer_->start(idle_timeout);
  }
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() {
    service_.memory_usage_ -= memory_usage_;
    drop_cached_digests();
  }

  // Disconnects, and closes the disk after the running requests.
  void end_session() {
    connection_.reset();
    if (request_count_ > 0) {
      return;
    }
    if (handle_) {
      TransferRequest request{.command = TransferClose{}};
      start_request(request);
    } else {
      service_.removal_timer_->start_unless_pending(0s);
    }
  }

  bool uses_pair(PairIndex index) const { return pair_ && pair_->get_index() == index; }
  bool is_finished() const { return !connection_ && !handle_ && request_count_ == 0; }

 private:
  using CallerConnection = Connection<TransferRequest, TransferReply>;
  using Answer = Task<Result<TransferResult>>;

  struct CachedDigest {
    uint32_t length = 0;
    uint64_t key = 0;
    uint64_t digest = 0;
    ContentMark mark;
  };

  void update_memory_usage() {
    const size_t usage =
        request_memory_ + (connection_ ? connection_->get_stream().get_queued_bytes() : 0);
    service_.memory_usage_ += usage - std::exchange(memory_usage_, usage);
  }

  void drop_cached_digests() {
    service_.cached_digest_count_ -= cached_digests_.size();
    cached_digests_.clear();
  }

  void start_request(TransferRequest& request) {
    const bool is_open = std::holds_alternative<TransferOpen>(request.command);
    const bool is_exclusive = is_open || std::holds_alternative<TransferClose>(request.command);
    if (is_open == (handle_ != nullptr) || is_running_exclusive_ ||
        (is_exclusive && request_count_ > 0)) {
      log_warning("transfer command {} is out of order", request.command.index());
      end_session();
      return;
    }
    is_running_exclusive_ = is_exclusive;
    ++request_count_;
    const size_t memory = estimate_memory(request);
    request_memory_ += memory;
    update_memory_usage();
    idle_timer_->start(idle_timeout);
    tasks_.spawn(std::visit([this](auto& command) { return run_command(std::move(command)); },
                            request.command),
                 [this, memory, id = request.id](Result<TransferResult> result) {
                   request_memory_ -= memory;
                   finish_request({id, std::move(result)});
                 });
  }

  void finish_request(const TransferReply& reply) {
    --request_count_;
    is_running_exclusive_ = false;
    if (connection_) {
      connection_->send(reply);
      connection_->get_stream().resume_input();
    } else {
      end_session();
    }
    update_memory_usage();
  }

  DiskManager& get_disks() const {
    return *service_.pairs_.get_pair(pair_->get_index()).get_disks();
  }

  Task<Status> bind_pair(std::string disk_name) {
    RequestRouter router(service_.pairs_, {[this] { return connection_ == nullptr; }});
    const Result<PairIndex> index = co_await router.find_pair(std::move(disk_name));
    if (!index) {
      co_return forward_error(index);
    }
    const Result<nbd::PairReference> pair = co_await router.acquire_pair(*index);
    co_return pair.map([this](const nbd::PairReference& reference) {
      pair_ = reference;
      recorder_.emplace(service_.loop_, pair_->get_traffic());
    });
  }

  Answer run_command(TransferOpen open) {
    if (const Status status = co_await bind_pair(open.name); !status) {
      co_return forward_error(status);
    }
    DiskManager& disks = get_disks();
    const auto disk = co_await await_callback<Result<DiskInfo>>(
        [&](auto done) { disks.find_disk(open.name, std::move(done)); });
    if (!disk) {
      co_return forward_error(disk);
    }
    // I6: a reader does not count as an open, which would make the clients of a stopped host stale.
    auto handle = co_await await_callback<Result<std::unique_ptr<DiskHandle>>>([&](auto done) {
      const auto is_client_closed = [this] { return connection_ == nullptr; };
      if (open.is_writable) {
        disks.open_disk(open.name, is_client_closed, std::move(done));
      } else {
        disks.reopen_disk(*disk, is_client_closed, std::move(done));
      }
    });
    if (!handle) {
      co_return forward_error(handle);
    }
    handle_ = std::move(*handle);
    is_writable_ = open.is_writable;
    recorder_->attach_disk(handle_->get_info());
    co_return handle_->get_info();
  }

  Answer run_command(TransferRead read) {
    Status status = check_range(read.offset, read.length);
    if (!status) {
      co_return forward_error(status);
    }
    const DiskRange range{read.offset, read.length};
    const std::optional<ContentMark> mark =
        read.digest_key ? handle_->get_content_mark(range) : std::nullopt;
    Bytes data(read.length);
    status = co_await run_operation(RequestKind::read, read.length, [&](auto done) {
      handle_->read(read.offset, data, std::move(done));
    });
    // A read in direct mode leaves no lock, so a later one would not show the changes in between.
    if (status && mark && service_.cached_digest_count_ < max_cached_digest_count &&
        handle_->is_unchanged_since(range, *mark)) {
      service_.cached_digest_count_ += cached_digests_.contains(read.offset) ? 0 : 1;
      cached_digests_[read.offset] = {read.length, *read.digest_key,
                                      compute_transfer_digest(read.offset, data, *read.digest_key),
                                      *mark};
    }
    co_return status.map([&] { return TransferResult(std::move(data)); });
  }

  Answer run_command(TransferDigest range) {
    if (const auto found = cached_digests_.find(range.offset); found != cached_digests_.end()) {
      const CachedDigest& cached = found->second;
      if (cached.length == range.length && cached.key == range.key &&
          handle_->is_unchanged_since({range.offset, range.length}, cached.mark)) {
        increment_counter<"transfer.digest_reused">();
        co_return TransferResult(cached.digest);
      }
    }
    const Result<TransferResult> data =
        co_await run_command(TransferRead{range.offset, range.length});
    co_return data.map([&](const TransferResult& bytes) {
      return TransferResult(
          compute_transfer_digest(range.offset, std::get<Bytes>(bytes), range.key));
    });
  }

  Answer run_command(TransferVerify range) {
    Status status = check_range(range.offset, range.length);
    if (status) {
      status = co_await await_callback<Status>([&](auto done) {
        handle_->verify_stored_range(range.offset, range.length, std::move(done));
      });
    }
    co_return status.map([] { return TransferResult(); });
  }

  // `write.data` is valid only until the first suspension.
  Answer run_command(TransferWrite write) {
    Bytes data;
    Status status = check_modification(write.offset, write.data.size());
    if (status) {
      status = co_await run_operation(RequestKind::write, write.data.size(), [&](auto done) {
        if (handle_->try_write(write.offset, write.data)) {
          done(Status{});
          return;
        }
        data.assign(write.data.begin(), write.data.end());
        handle_->write(write.offset, data, std::move(done));
      });
    }
    co_return status.map([] { return TransferResult(); });
  }

  Answer run_command(TransferZero range) {
    Status status = check_modification(range.offset, range.length);
    if (status) {
      status = co_await await_callback<Status>([&](auto done) {
        handle_->zero(range.offset, range.length, /*deallocate=*/true, std::move(done));
      });
    }
    co_return status.map([] { return TransferResult(); });
  }

  Answer run_command(TransferFlush) {
    const Status status = co_await run_operation(
        RequestKind::flush, 0, [this](auto done) { handle_->flush(std::move(done)); });
    co_return status.map([] { return TransferResult(); });
  }

  Answer run_command(TransferAllocation query) {
    if (const Status status = check_range(query.offset, 1); !status) {
      co_return forward_error(status);
    }
    co_return co_await await_callback<Result<std::vector<AllocationRun>>>([&](auto done) {
      handle_->get_allocation(query.offset, handle_->get_info().size - query.offset,
                              std::move(done));
    });
  }

  Answer run_command(TransferChanges query) {
    if (const Status status = check_range(query.offset, 1); !status) {
      co_return forward_error(status);
    }
    co_return co_await await_callback<Result<std::vector<AllocationRun>>>([&](auto done) {
      handle_->get_changed_ranges(query.older_name, query.offset,
                                  handle_->get_info().size - query.offset, std::move(done));
    });
  }

  Answer run_command(TransferWriteRevision) {
    co_return co_await await_callback<Result<uint64_t>>([this](auto done) {
      get_disks().get_write_revision(handle_->get_info().id, std::move(done));
    });
  }

  Answer run_command(TransferClose) {
    co_await await_callback([this](auto done) { handle_->close(std::move(done)); });
    handle_.reset();
    drop_cached_digests();
    recorder_->detach_disk();
    co_return TransferResult();
  }

  template <class Starter>
  Task<Status> run_operation(RequestKind kind, uint64_t length, Starter start) {
    const TimePoint start_time = recorder_->get_time();
    Status status = co_await await_callback<Status>(std::move(start));
    recorder_->record_request(kind, length, start_time, !status);
    co_return status;
  }

  Status check_modification(uint64_t offset, uint64_t length) const {
    return is_writable_ ? check_range(offset, length)
                        : make_error(ErrorCode::invalid_argument, "the disk is read-only");
  }

  Status check_range(uint64_t offset, uint64_t length) const {
    const uint64_t size = handle_->get_info().size;
    if (length == 0 || length > max_transfer_length || offset > size || length > size - offset) {
      return make_error(ErrorCode::invalid_argument,
                        "offset {} and length {} are invalid for a disk of {} bytes", offset,
                        length, size);
    }
    return {};
  }

  HostTransferService& service_;
  nbd::PairReference pair_;  // Null, like `recorder_`, until an open has found its pair.
  std::optional<TrafficRecorder> recorder_;
  std::unique_ptr<Timer> idle_timer_;
  std::unique_ptr<CallerConnection> connection_;  // Null once the session ends.
  std::unique_ptr<DiskHandle> handle_;
  bool is_writable_ = false;
  bool is_running_exclusive_ = false;  // An open or a close, which overlap no other command.
  size_t request_count_ = 0;
  size_t request_memory_ = 0;
  size_t memory_usage_ = 0;  // The session's part of that of `service_`.
  absl::btree_map<uint64_t, CachedDigest> cached_digests_;  // By offset.
  TaskScope tasks_;
};

HostTransferService::HostTransferService(PairTable& pairs)
    : loop_(pairs.get_context().loop),
      pairs_(pairs),
      removal_timer_(loop_.create_timer([this] { remove_finished_sessions(); })) {}

HostTransferService::~HostTransferService() = default;

Status HostTransferService::listen() {
  return loop_
      .listen({pairs_.get_context().node.address, transfer_channel},
              [this](auto stream) { accept_stream(std::move(stream)); })
      .map([this](std::unique_ptr<Listener>&& listener) { listener_ = std::move(listener); });
}

void HostTransferService::on_epoch_end(PairIndex pair) {
  std::erase_if(sessions_, [pair](const auto& session) { return session->uses_pair(pair); });
}

void HostTransferService::shut_down() {
  listener_.reset();
  for (const auto& session : sessions_) {
    session->end_session();
  }
}

void HostTransferService::accept_stream(std::unique_ptr<Stream> stream) {
  sessions_.push_back(std::make_unique<Session>(*this, std::move(stream)));
}

void HostTransferService::remove_finished_sessions() {
  std::erase_if(sessions_, [](const auto& session) { return session->is_finished(); });
}

}  // namespace fencevol
