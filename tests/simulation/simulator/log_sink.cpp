#include "simulation/simulator/log_sink.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

class SimulatorSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  std::vector<const Simulator*> simulators;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const Simulator* simulator = simulators.empty() ? nullptr : simulators.back();
    const Duration time = simulator != nullptr ? simulator->get_time() : 0ns;
    const SimulatedLoop* loop = simulator != nullptr ? simulator->get_running_loop() : nullptr;
    fmt::print(stderr, "{:10.6f} {:<20} {} {}\n", time / 1.0s,
               loop != nullptr ? loop->get_name() : "-",
               spdlog::level::to_short_c_str(message.level), message.payload);
  }

  void flush_() override {}
};

SimulatorSink& get_sink() {
  static const std::shared_ptr<SimulatorSink> sink = [] {
    auto new_sink = std::make_shared<SimulatorSink>();
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("simulator", new_sink));
    const char* level = std::getenv("FENCEVOL_SIMULATOR_LOG");
    spdlog::set_level(spdlog::level::from_str(level != nullptr ? level : "off"));
    return new_sink;
  }();
  return *sink;
}

}  // namespace

void set_simulator_log_level(const std::string& level) {
  get_sink();
  spdlog::set_level(spdlog::level::from_str(level));
}

void attach_log_sink(const Simulator& simulator) {
  get_sink().simulators.push_back(&simulator);
}

void detach_log_sink(const Simulator& simulator) {
  std::erase(get_sink().simulators, &simulator);
}

}  // namespace fencevol
