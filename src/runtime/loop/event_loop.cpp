#include "runtime/loop/event_loop.h"

namespace fencevol {
namespace {

class PairLoop final : public EventLoop {
 public:
  PairLoop(EventLoop& loop, PairIndex pair) : loop_(loop), pair_(pair) {}

  EventLoop& get_pair_loop(PairIndex pair) override { return loop_.get_pair_loop(pair); }
  TimePoint get_time() const override { return loop_.get_time(); }
  Duration get_wall_time() const override { return loop_.get_wall_time(); }
  uint64_t get_random() override { return loop_.get_random(); }
  void set_poll_time(Duration poll_time) override { loop_.set_poll_time(poll_time); }
  Duration get_longest_turn() const override { return loop_.get_longest_turn(); }
  Duration get_cpu_time() const override { return loop_.get_cpu_time(); }
  std::unique_ptr<Timer> create_timer(Callback<> on_expiry) override {
    return loop_.create_timer(std::move(on_expiry));
  }
  void post(Callback<> callback) override { loop_.post(std::move(callback)); }
  std::unique_ptr<Stream> connect(const Endpoint& endpoint) override {
    return loop_.connect(translate_endpoint(endpoint));
  }
  Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint,
                                           AcceptHandler on_accept) override {
    return loop_.listen(translate_endpoint(endpoint), std::move(on_accept));
  }
  std::unique_ptr<Stream> connect_local(const std::string& path) override {
    return loop_.connect_local(path);
  }
  Result<std::unique_ptr<Listener>> listen_local(const std::string& path,
                                                 AcceptHandler on_accept) override {
    return loop_.listen_local(path, std::move(on_accept));
  }
  std::unique_ptr<Stream> adopt_local_socket(int descriptor, const std::string& path) override {
    return loop_.adopt_local_socket(descriptor, path);
  }
  Result<std::unique_ptr<File>> open_file(const std::string& path) override {
    return loop_.open_file(path);
  }

 private:
  Endpoint translate_endpoint(const Endpoint& endpoint) const {
    return {endpoint.address, to_integer(pair_) * channels_per_pair + endpoint.channel};
  }

  EventLoop& loop_;
  const PairIndex pair_;
};

}  // namespace

EventLoop& EventLoop::get_pair_loop(PairIndex pair) {
  if (pair == PairIndex{}) {
    return *this;
  }
  const std::scoped_lock lock(pair_loop_mutex_);
  std::unique_ptr<EventLoop>& loop = pair_loops_[pair];
  if (!loop) {
    loop = std::make_unique<PairLoop>(*this, pair);
  }
  return *loop;
}

}  // namespace fencevol
