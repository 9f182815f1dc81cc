#include "bench/tool/relay.h"

#include <list>

#include "bench/load/failure_log.h"
#include "runtime/system_runtime.h"

namespace fencevol::bench {
namespace {

// Copies each stream's input to the other. The generator's queue depth bounds what is queued.
class StreamCopier {
 public:
  void start_copying(std::unique_ptr<Stream> first, std::unique_ptr<Stream> second,
                     Callback<> on_end) {
    on_end_ = std::move(on_end);
    first_.stream = std::move(first);
    second_.stream = std::move(second);
    first_.stream->set_handler(first_);
    second_.stream->set_handler(second_);
  }

 private:
  struct Side final : StreamHandler {
    Side(StreamCopier& copier, Side& other) : copier(copier), other(other) {}

    size_t on_data(ByteView data) override {
      if (other.stream) {
        std::ranges::copy(data, other.stream->append_output(data.size()).begin());
      }
      return data.size();
    }

    void on_close(const Error& /*error*/) override {
      stream.reset();
      if (!other.stream || other.stream->get_queued_bytes() == 0) {
        std::exchange(copier.on_end_, nullptr)();
      }
    }

    void on_drain() override {
      if (!other.stream) {
        std::exchange(copier.on_end_, nullptr)();
      }
    }

    StreamCopier& copier;
    Side& other;
    std::unique_ptr<Stream> stream;
  };

  Side first_{*this, second_};
  Side second_{*this, first_};
  Callback<> on_end_;  // Destroys the copier.
};

template <class Value>
Value take_value(Result<Value> result) {
  if (!result) {
    throw SetupError("{}", result.error().message);
  }
  return std::move(*result);
}

}  // namespace

void run_relay(const RelayOptions& options) {
  const auto runtime = take_value(create_system_runtime({.key_file = options.key_file}));
  EventLoop& loop = runtime->get_main_loop();
  std::list<StreamCopier> copiers;
  const auto add_copier = [&copiers](std::unique_ptr<Stream> first,
                                     std::unique_ptr<Stream> second) {
    const auto copier = copiers.emplace(copiers.end());
    copier->start_copying(std::move(first), std::move(second),
                          [&copiers, copier] { copiers.erase(copier); });
  };
  std::vector<std::unique_ptr<Listener>> listeners;
  listeners.reserve(options.socket_paths.size() + options.forwards.size());
  for (uint32_t index = 0; index < options.socket_paths.size(); ++index) {
    listeners.push_back(take_value(
        loop.listen({options.address, index}, [&, index](std::unique_ptr<Stream> stream) {
          add_copier(std::move(stream), loop.connect_local(options.socket_paths[index]));
        })));
  }
  for (const auto& [path, address, index] : options.forwards) {
    listeners.push_back(take_value(loop.listen_local(
        path, [&, endpoint = Endpoint{address, index}](std::unique_ptr<Stream> stream) {
          add_copier(std::move(stream), loop.connect(endpoint));
        })));
  }
  runtime->handle_termination_signals([&runtime] { runtime->stop(); });
  fmt::print("ready\n");
  std::fflush(stdout);
  take_value(runtime->run().map([] { return true; }));
}

}  // namespace fencevol::bench
