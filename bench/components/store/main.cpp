// Measures stores on a real disk, without the network. See docs/internals/store.md.
#include <CLI/CLI.hpp>

#include "base/check.h"
#include "bench/components/store/load_generator.h"
#include "runtime/system_runtime.h"
#include "target/store/store.h"

namespace fencevol {
namespace {

struct Options {
  std::string directory;
  uint32_t target_count = 2;
  uint32_t group_count = 2;
  uint64_t store_size = 16 * gibibyte;
  uint64_t cache_size = TargetSettings{}.cache_size;
  double fill_fraction = 0.5;
  std::vector<double> rates{105000};
  double phase_seconds = 10;
  bool is_in_place = false;
  bool is_uniform = false;
  bool is_dense = false;
  bool is_open_only = false;
};

struct Target {
  NodeConfig node;
  std::vector<EventLoop*> loops;
  std::unique_ptr<Store> store;
};

struct Worker {
  Target* target = nullptr;
  uint32_t group = 0;
  std::unique_ptr<LoadGenerator> generator;
  std::vector<Duration> latencies;
  TaskScope tasks;
};

double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

class Benchmark {
 public:
  Benchmark(Runtime& runtime, Options options)
      : runtime_(runtime),
        loop_(runtime.get_main_loop()),
        options_(std::move(options)),
        events_(loop_) {}

  Task<Status> run_phases() {
    for (uint32_t index = 0; index < options_.target_count; ++index) {
      if (const Status status = co_await create_target(TargetId{index}); !status) {
        co_return status;
      }
    }
    if (options_.is_open_only) {
      co_return Status{};
    }
    const TimePoint start_time = loop_.get_time();
    if (const Status status = co_await run_on_workers(&Benchmark::prefill_worker); !status) {
      co_return status;
    }
    fmt::print("prefill: {:.1f} s\n", to_seconds(loop_.get_time() - start_time));
    for (const double rate : options_.rates) {
      co_await run_phase(rate);
    }
    co_return options_.is_in_place ? Status{} : co_await run_on_workers(&Benchmark::verify_worker);
  }

 private:
  using WorkerStep = Task<Status> (Benchmark::*)(Worker&);

  NodeContext get_context(Target& target) {
    return {runtime_, loop_, cluster_, target.node, events_};
  }

  Task<Status> create_target(TargetId id) {
    Target& target = targets_.emplace_back();
    target.node.store_path = fmt::format("{}/benchmark-store-{}", options_.directory, id);
    target.node.settings.target.store_size = options_.store_size;
    target.node.settings.target.cache_size = options_.cache_size;
    StoreParameters parameters{cluster_.cluster_id, id};
    for (uint32_t group = 0; group < options_.group_count; ++group) {
      parameters.shard_groups.push_back(group);
      target.loops.push_back(&runtime_.create_loop("group"));
      workers_.emplace_back(&target, group);
    }
    const TimePoint start_time = loop_.get_time();
    if (options_.is_open_only) {
      co_return co_await open_target(target, id);
    }
    const Status status =
        co_await format_store(get_context(target), parameters, FormatMode::reinitialize);
    fmt::print("format: {:.2f} s\n", to_seconds(loop_.get_time() - start_time));
    co_return status && !options_.is_in_place ? co_await open_target(target, id) : status;
  }

  Task<Status> open_target(Target& target, TargetId id) {
    const TimePoint start_time = loop_.get_time();
    auto store = co_await open_store(get_context(target), id, target.loops);
    fmt::print("open: {:.2f} s\n", to_seconds(loop_.get_time() - start_time));
    co_return store.map([&](std::unique_ptr<Store>& opened) { target.store.swap(opened); });
  }

  Task<Status> run_on_worker(Worker& worker, WorkerStep step) {
    co_return co_await await_callback<Status>([&](auto done) {
      worker.target->loops[worker.group]->post([this, &worker, step, done] {
        worker.tasks.spawn((this->*step)(worker), [this, done](Status status) {
          loop_.post([done, status = std::move(status)] { done(status); });
        });
      });
    });
  }

  Task<Status> run_on_workers(WorkerStep step) {
    std::vector<Task<Status>> tasks;
    tasks.reserve(workers_.size());
    for (Worker& worker : workers_) {
      tasks.push_back(run_on_worker(worker, step));
    }
    co_return co_await run_concurrently(std::move(tasks));
  }

  Task<Status> prefill_worker(Worker& worker) {
    EventLoop& loop = *worker.target->loops[worker.group];
    const uint64_t size = options_.store_size / options_.group_count / mebibyte * mebibyte;
    const auto slot_count =
        static_cast<uint32_t>(options_.fill_fraction * static_cast<double>(size) / block_size);
    worker.generator =
        std::make_unique<LoadGenerator>(loop, slot_count, options_.is_uniform, loop.get_random());
    auto on_durable = worker.generator->make_durable_handler();
    if (options_.is_in_place) {
      auto file = loop.open_file(worker.target->node.store_path);
      if (!file) {
        co_return forward_error(file);
      }
      // The first MiB keeps the superblock, so that the next run may reuse the file.
      worker.generator->set_engine(create_in_place_engine(loop, std::move(*file),
                                                          worker.group * size + mebibyte,
                                                          size - mebibyte, std::move(on_durable)));
    } else if (get_shard(worker).reserve_joiner_quota(slot_count, 0) != 0) {
      co_return make_error(ErrorCode::no_space, "{} cannot hold {} blocks in each group",
                           worker.target->node.store_path, slot_count);
    } else {
      worker.generator->set_engine(
          create_store_engine(get_shard(worker), options_.is_dense, std::move(on_durable)));
      co_await worker.generator->prefill_slots();
    }
    co_return Status{};
  }

  Task<Status> load_worker(Worker& worker) {
    worker.latencies = co_await worker.generator->run_load(
        rate_ / blocks_per_record / options_.group_count,
        Duration(static_cast<Duration::rep>(options_.phase_seconds * 1e9)));
    co_return Status{};
  }

  Task<Status> verify_worker(Worker& worker) {
    const uint64_t wrong_count =
        co_await worker.generator->count_wrong_slots(get_shard(worker), options_.is_dense);
    if (wrong_count > 0) {
      co_return make_error(ErrorCode::corruption, "{} blocks are wrong", wrong_count);
    }
    co_return Status{};
  }

  static ShardStore& get_shard(Worker& worker) {
    return worker.target->store->get_shard(ShardId{worker.group});
  }

  StoreStatistics get_statistics() const {
    return options_.is_in_place ? StoreStatistics{} : targets_.front().store->get_statistics();
  }

  Task<> run_phase(double rate) {
    rate_ = rate;
    const StoreStatistics before = get_statistics();
    const TimePoint start_time = loop_.get_time();
    const std::clock_t start_clock = std::clock();
    FENCEVOL_CHECK(co_await run_on_workers(&Benchmark::load_worker));
    const double seconds = to_seconds(loop_.get_time() - start_time);
    const double cores = static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC / seconds;
    const StoreStatistics after = get_statistics();

    std::vector<Duration> latencies;
    for (const Worker& worker : workers_) {
      latencies.insert(latencies.end(), worker.latencies.begin(), worker.latencies.end());
    }
    std::ranges::sort(latencies);
    const auto count = static_cast<double>(latencies.size());
    const auto get_percentile = [&](double fraction) {
      return latencies[static_cast<size_t>(fraction * (count - 1))] / 1us;
    };
    const auto get_share = [&](uint64_t StoreStatistics::*field) {
      return static_cast<double>(after.*field - before.*field) /
             static_cast<double>(
                 std::max<uint64_t>(1, after.appended_bytes - before.appended_bytes));
    };
    fmt::print(
        "{:.0f} blocks/s per target; p50 {} p99 {} p99.9 {} max {} us; {:.2f} cores; bytes per "
        "byte: log {:.2f} compaction {:.2f} checkpoint {:.3f} read {:.2f}; {} free segments\n",
        count * blocks_per_record / seconds / options_.target_count, get_percentile(0.5),
        get_percentile(0.99), get_percentile(0.999), get_percentile(1), cores,
        get_share(&StoreStatistics::log_bytes), get_share(&StoreStatistics::compaction_bytes),
        get_share(&StoreStatistics::checkpoint_bytes),
        get_share(&StoreStatistics::compaction_read_bytes), after.free_segment_count);
  }

  Runtime& runtime_;
  EventLoop& loop_;
  const Options options_;
  const ClusterConfig cluster_;
  EventLog events_;
  std::deque<Target> targets_;
  std::deque<Worker> workers_;
  double rate_ = 0;
};

int run_benchmark(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Measures stores on a real disk. Leaves DIR/benchmark-store-N for the next run.");
  app.add_option("--dir", options.directory)->required();
  app.add_option("--targets", options.target_count)->check(CLI::Range(1, 16));
  app.add_option("--groups", options.group_count)->check(CLI::Range(1, 16));
  app.add_option("--store-size", options.store_size)->transform(CLI::AsSizeValue(false));
  app.add_option("--cache-size", options.cache_size)->transform(CLI::AsSizeValue(false));
  app.add_option("--fill", options.fill_fraction, "Live fraction")->check(CLI::Range(0.01, 0.82));
  app.add_option("--rates", options.rates, "Blocks/s per target in each phase; 0 is closed loop");
  app.add_option("--seconds", options.phase_seconds, "Of each phase")
      ->check(CLI::Range(0.1, 3600.0));
  app.add_flag("--in-place", options.is_in_place, "Measure a write-ahead log and in-place updates");
  app.add_flag("--uniform", options.is_uniform, "Write all blocks equally often");
  app.add_flag("--dense", options.is_dense, "Fill extents, instead of one block in each");
  app.add_flag("--open-only", options.is_open_only, "Time the recovery of the last run's stores");
  CLI11_PARSE(app, argument_count, arguments);

  const Status status =
      create_system_runtime().and_then([&](const std::unique_ptr<SystemRuntime>& runtime) {
        Benchmark benchmark(*runtime, options);
        const Status result = runtime->run_task(benchmark.run_phases());
        runtime->stop();
        const Status exit_status = runtime->run();
        return exit_status ? result : exit_status;
      });
  if (!status) {
    fmt::print(stderr, "error: {}\n", status.error().message);
  }
  return status ? 0 : 1;
}

}  // namespace
}  // namespace fencevol

int main(int argument_count, char** arguments) {
  try {
    return fencevol::run_benchmark(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
