// The back end of fencevol-bench-rbd: each endpoint is a ceph.conf, and each disk an image in the
// pool `rbd`. Like a QEMU process, every connection is a RADOS client of its own.
#include <rbd/librbd.h>

#include <cstring>
#include <deque>

#include "base/check.h"
#include "bench/load/block_connection.h"

namespace fencevol::bench {
namespace {

constexpr const char* pool_name = "rbd";

class RbdConnection final : public BlockConnection {
 public:
  RbdConnection(EventLoop& loop, std::string config_path, std::string image_name, Handler& handler)
      : loop_(loop),
        config_path_(std::move(config_path)),
        image_name_(std::move(image_name)),
        handler_(handler),
        open_timer_(loop.create_timer([this] { open_image(); })),
        submit_timer_(loop.create_timer([this] { submit_pending_write(); })) {
    open_timer_->start(0ns);
  }

  // rbd_close() waits for the requests in flight, and for their callbacks.
  ~RbdConnection() override {
    RbdConnection::close();
    if (image_ != nullptr) {
      rbd_close(image_);
    }
    if (pool_ != nullptr) {
      rados_ioctx_destroy(pool_);
    }
    if (cluster_ != nullptr) {
      rados_shutdown(cluster_);
    }
  }

  SentRequest send_request(Command command, const SectorRange& range) override {
    submit_pending_write();
    if (free_requests_.empty()) {
      free_requests_.push_back(
          &requests_.emplace_back(Request{this, static_cast<Slot>(requests_.size())}));
    }
    Request& request = *free_requests_.back();
    free_requests_.pop_back();
    request.command = command;
    request.write_flags = 0;
    request.offset = range.first * sector_size;
    request.buffer.resize(size_t{range.count} * sector_size);
    if (command == Command::write) {
      unsubmitted_write_ = &request;
      submit_timer_->start_unless_pending(0ns);
      return {request.slot, request.buffer};
    }
    submit_request(request);
    return {request.slot, {}};
  }

  SentRequest send_fua_write(const SectorRange& range) override {
    const SentRequest sent = send_request(Command::write, range);
    unsubmitted_write_->write_flags = LIBRADOS_OP_FLAG_FADVISE_FUA;
    return sent;
  }

  void disconnect() override { close(); }

  void close() override {
    open_timer_->cancel();
    submit_timer_->cancel();
    *is_closed_ = true;
  }

 private:
  struct Request {
    RbdConnection* connection = nullptr;
    Slot slot = 0;
    Command command{};
    uint64_t offset = 0;
    int write_flags = 0;
    Bytes buffer;
  };

  void open_image() {
    uint64_t size = 0;
    int result = rados_create(&cluster_, nullptr);
    result = result < 0 ? result : rados_conf_read_file(cluster_, config_path_.c_str());
    result = result < 0 ? result : rados_connect(cluster_);
    result = result < 0 ? result : rados_ioctx_create(cluster_, pool_name, &pool_);
    result = result < 0 ? result : rbd_open(pool_, image_name_.c_str(), &image_, nullptr);
    result = result < 0 ? result : rbd_get_size(image_, &size);
    if (result < 0) {
      handler_.on_disconnect(
          {ErrorCode::unavailable,
           fmt::format("cannot open image {}: {}", image_name_, std::strerror(-result))});
    } else {
      handler_.on_open(size);
    }
  }

  // The caller of send_request() fills a write's payload after that call has returned.
  void submit_pending_write() {
    if (Request* request = std::exchange(unsubmitted_write_, nullptr)) {
      submit_request(*request);
    }
  }

  void submit_request(Request& request) {
    rbd_completion_t completion = nullptr;
    rbd_aio_create_completion(&request, on_completion, &completion);
    char* data = reinterpret_cast<char*>(request.buffer.data());
    const size_t size = request.buffer.size();
    const int result =
        request.command == Command::flush ? rbd_aio_flush(image_, completion)
        : request.command == Command::read
            ? rbd_aio_read(image_, request.offset, size, data, completion)
            : rbd_aio_write2(image_, request.offset, size, data, completion, request.write_flags);
    FENCEVOL_CHECK(result == 0, "librbd refused a request with {}", result);
  }

  // Runs on a thread of librbd.
  static void on_completion(rbd_completion_t completion, void* argument) {
    Request& request = *static_cast<Request*>(argument);
    const ssize_t result = rbd_aio_get_return_value(completion);
    rbd_aio_release(completion);
    RbdConnection& connection = *request.connection;
    connection.loop_.post([&connection, &request, result, is_closed = connection.is_closed_] {
      if (!*is_closed) {
        connection.finish_request(request, result < 0 ? static_cast<uint32_t>(-result) : 0);
      }
    });
  }

  void finish_request(Request& request, uint32_t error) {
    // The handler may reuse the slot before it has finished with the data.
    std::swap(reply_buffer_, request.buffer);
    free_requests_.push_back(&request);
    handler_.on_reply(request.slot, error,
                      request.command == Command::read ? ByteView(reply_buffer_) : ByteView());
  }

  EventLoop& loop_;
  std::string config_path_;
  std::string image_name_;
  Handler& handler_;
  rados_t cluster_ = nullptr;
  rados_ioctx_t pool_ = nullptr;
  rbd_image_t image_ = nullptr;
  std::deque<Request> requests_;  // By slot.
  std::vector<Request*> free_requests_;
  Request* unsubmitted_write_ = nullptr;
  Bytes reply_buffer_;
  const std::shared_ptr<bool> is_closed_ = std::make_shared<bool>(false);
  std::unique_ptr<Timer> open_timer_;
  std::unique_ptr<Timer> submit_timer_;
};

}  // namespace

std::unique_ptr<BlockConnection> open_block_connection(EventLoop& loop, const std::string& endpoint,
                                                       const std::string& disk_name,
                                                       BlockConnection::Handler& handler) {
  return std::make_unique<RbdConnection>(loop, endpoint, disk_name, handler);
}

}  // namespace fencevol::bench
