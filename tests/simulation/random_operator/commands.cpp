#include "simulation/random_operator/commands.h"

#include "base/counters.h"
#include "base/log.h"
#include "simulation/random_operator/image_clients.h"

namespace fencevol {
namespace {

constexpr size_t min_disk_count = 2;
constexpr size_t max_image_count = 9;

uint64_t draw_size(Random& random) {
  return random.draw_between(3, SnapshotModel::region_count + 1) * extent_size -
         random.draw_one_of<uint64_t>({0, 0, SnapshotModel::cell_size, 3 * block_size});
}

// As a metrics scraper does, but often enough to meet each step of a command.
Task<> scrape_statistics(OperatorContext& context, size_t host) {
  SimulatedCluster& cluster = context.cluster;
  for (size_t count = 0; count < 100; ++count) {
    co_await cluster.sleep(context.random.draw_duration(0s, 4ms));
    std::ignore =
        co_await call_host(cluster.get_controller_loop(), cluster.get_config().hosts[host].address,
                           HostStatisticsRequest{}, admin_timeout);
  }
}

}  // namespace

Commands::Commands(OperatorContext& context) : context_(context) {
  const std::vector<Command> optional_commands{
      {&Commands::create_snapshot, Operand::disk, true},
      {&Commands::back_up_disk, Operand::disk, true},
      {&Commands::rename_disk, Operand::disk, true},
      {&Commands::resize_disk, Operand::disk, true},
      {&Commands::move_disk, Operand::disk, false},
      {&Commands::move_disk, Operand::disk, false},
      {&Commands::import_difference, Operand::disk, true},
      {&Commands::set_write_through, Operand::disk, true},
      {&Commands::set_limits, Operand::disk, true},
      {&Commands::describe_disk, Operand::disk, true},
      {&Commands::repair_metadata, Operand::disk, false},
      {&Commands::clone_snapshot, Operand::snapshot, true},
      {&Commands::roll_back_disk, Operand::snapshot, true}};
  commands_ = {{&Commands::delete_disk, Operand::disk, true},
               {&Commands::read_image, Operand::disk, false},
               {&Commands::read_image, Operand::snapshot, false}};
  commands_.insert(commands_.end(), 3, {&Commands::delete_snapshot, Operand::snapshot, true});
  for (const Command& command : optional_commands) {
    commands_.insert(commands_.end(), random_.draw_one_of({0, 1, 1, 4}), command);
  }
}

Task<> Commands::run_until_stop() {
  while (!context_.is_stopping) {
    co_await context_.cluster.sleep(random_.draw_duration(0s, random_.draw_one_of({5ms, 400ms})));
    if (std::ranges::count(context_.images, false, &Image::is_snapshot) < ssize_t{min_disk_count}) {
      co_await create_disk();
      continue;
    }
    const Command command = context_.cluster.get_time() < context_.merge_phase_end_time
                                ? Command{&Commands::delete_snapshot, Operand::snapshot, true}
                                : random_.draw_element(commands_);
    std::vector<ImagePointer> operands = context_.images;
    std::erase_if(operands, [&](const ImagePointer& image) {
      const ImagePointer disk = find_disk(*image);
      return image->is_snapshot() != (command.operand == Operand::snapshot) || disk->is_closing ||
             image->is_closing || image->is_private || (command.is_exclusive && image->is_busy);
    });
    if (operands.empty()) {
      continue;
    }
    // A request that waits for a silent node can span whole commands.
    const auto stalled = std::ranges::find_if(
        operands, [](const ImagePointer& image) { return image->running_request_count != 0; });
    const ImagePointer image = stalled != operands.end() && random_.draw_chance(0.5)
                                   ? *stalled
                                   : random_.draw_element(operands);
    context_.workload.start_burst(random_.draw_one_of({0, 20, 100}));
    image->is_busy = image->is_busy || command.is_exclusive;
    co_await (this->*command.run)(image);
    if (command.is_exclusive) {
      image->is_busy = image->is_closing = false;
    }
  }
}

ImagePointer Commands::find_disk(const Image& snapshot) {
  return *std::ranges::find(context_.images, snapshot.name.substr(0, snapshot.name.find('@')),
                            &Image::name);
}

std::vector<ImagePointer> Commands::list_snapshots(const Image& disk) {
  std::vector<ImagePointer> snapshots = context_.images;
  std::erase_if(snapshots, [&](const ImagePointer& image) {
    return !image->name.starts_with(disk.name + '@');
  });
  return snapshots;
}

bool Commands::is_crowded() const {
  return context_.images.size() >= max_image_count;
}

Task<> Commands::close_disk(ImagePointer disk) {
  disk->is_closing = true;
  context_.workload.start_burst(0);
  for (Duration interval = 1ms; disk->client_count != 0;
       interval = std::min<Duration>(2 * interval, 50ms)) {
    co_await context_.cluster.sleep(interval);
  }
}

Task<> Commands::run_vms(ImagePointer disk) {
  while (disk->is_modelled && !context_.is_stopping) {
    if (!disk->is_closing) {
      co_await run_vm(context_, disk, random_.draw_one_of({4, 30, 200}));
    }
    co_await context_.cluster.sleep(random_.draw_duration(1ms, 100ms));
    co_await context_.workload.wait_for_turn(context_.cluster.get_controller_loop());
  }
}

template <class Request>
Task<bool> Commands::run_change(ImagePointer image, std::string kind, Request request,
                                std::optional<ErrorCode> code_if_done,
                                std::optional<PairIndex> pair) {
  const auto [result, is_repeated] =
      co_await context_.run_command(kind + ' ' + image->name, std::move(request), pair);
  const bool is_done = check_answer(*image, kind, result.map([](const auto&) {}),
                                    is_repeated ? code_if_done : std::nullopt);
  if (!is_done && is_repeated) {
    context_.remove_image(*image);
  }
  co_return is_done;
}

template <class Request>
Task<bool> Commands::change_catalog(ImagePointer image, std::string kind, Request request,
                                    std::optional<ErrorCode> code_if_done,
                                    std::optional<PairIndex> pair) {
  ++image->running_change_count;
  const bool is_done = co_await run_change(image, kind, std::move(request), code_if_done, pair);
  --image->running_change_count;
  image->last_change_time = is_done ? context_.cluster.get_time() : image->last_change_time;
  co_return is_done;
}

template <class Request>
Task<bool> Commands::create_image(ImagePointer image, ImagePointer source, std::string kind,
                                  Request request, std::optional<PairIndex> pair) {
  const size_t rollback_count = context_.count_rollbacks();
  const uint64_t deferral_count = named_counter<"snapshot.merge_deferred">;
  const auto [result, is_repeated] =
      co_await context_.run_command(kind + ' ' + image->name, std::move(request), pair);
  // K1270 is open: the command has tried the merges, which wait for a resync.
  if (!result && result.error().code == ErrorCode::no_space &&
      result.error().message.find("has the maximum of") != std::string::npos &&
      named_counter<"snapshot.merge_deferred"> != deferral_count) {
    count_command(kind + "_at_layer_limit", false);
    co_return false;
  }
  co_return rollback_count == context_.count_rollbacks() &&
      check_answer(*source, kind, result.map([](const auto&) {}),
                   is_repeated ? std::optional(ErrorCode::already_exists) : std::nullopt);
}

bool Commands::check_answer(const Image& image, const std::string& kind, const Status& status,
                            std::optional<ErrorCode> success_code) {
  const bool is_done = status || status.error().code == success_code;
  count_command(kind, is_done);
  if (!is_done && status.error().code != ErrorCode::busy &&
      status.error().code != ErrorCode::invalid_argument) {
    context_.report_violation(image, "command", kind + " failed: " + status.error().message);
  }
  return is_done && image.is_modelled;
}

void Commands::count_command(const std::string& kind, bool is_done) {
  ++context_.faults.get_context()
        .fault_counts[fmt::format("command.{}.{}", kind, is_done ? "done" : "refused")];
}

Task<> Commands::create_disk() {
  const auto disk =
      std::make_shared<Image>(context_.make_name("disk-"), draw_size(random_), SnapshotModel{});
  disk->policy = random_.draw_chance(0.2) ? DiskPolicy::shared : DiskPolicy::single_writer;
  const CreateDisksRequest request{{disk->name}, context_.base_offset + disk->size, disk->policy};
  if (co_await create_image(disk, disk, "create", request, context_.draw_pair())) {
    context_.add_image(disk);
    clients_.spawn(run_vms(disk));
  }
}

Task<ImagePointer> Commands::take_snapshot(ImagePointer disk) {
  const ContentWatch watch = disk->watch_content();
  const uint64_t loss_count = disk->loss_count;
  const auto snapshot =
      std::make_shared<Image>(context_.make_name(disk->name + '@'), disk->size, SnapshotModel{});
  const CreateSnapshotsRequest request{{snapshot->name}, /*may_exist=*/true, context_.last_number};
  if (!co_await create_image(snapshot, disk, "snapshot", request)) {
    co_return nullptr;
  }
  snapshot->content.saved = snapshot->content.current =
      context_.select_model(*disk, *watch, loss_count);
  context_.add_image(snapshot);
  co_return snapshot;
}

Task<> Commands::create_snapshot(ImagePointer disk) {
  if (random_.draw_chance(0.4)) {
    co_await close_disk(disk);
  }
  if (!is_crowded()) {
    co_await take_snapshot(disk);
  }
}

// A snapshot that exists only for a moment, with or without a reader or a clone.
Task<> Commands::back_up_disk(ImagePointer disk) {
  const ImagePointer snapshot = co_await take_snapshot(disk);
  if (!snapshot) {
    co_return;
  }
  snapshot->is_busy = true;
  if (random_.draw_chance(0.3)) {
    co_await verify_image(context_, snapshot);
  }
  if (random_.draw_chance(0.4)) {
    const auto clone = std::make_shared<Image>(context_.make_name("clone-"), 0, SnapshotModel{});
    const CloneRequest request{snapshot->name, {clone->name}, clone->policy, /*may_exist=*/true};
    if (co_await create_image(clone, snapshot, "clone", request)) {
      clone->is_private = true;
      context_.add_image(clone);
      co_await delete_disk(clone);
      context_.remove_image(*clone);
    }
  }
  context_.workload.start_burst(100);
  co_await delete_snapshot(snapshot);
  snapshot->is_busy = snapshot->is_closing = false;
}

Task<> Commands::delete_disk(ImagePointer disk) {
  if (!list_snapshots(*disk).empty() ||
      (!disk->is_private && !is_crowded() && random_.draw_chance(0.7))) {
    co_return;
  }
  co_await close_disk(disk);
  const DeleteDisksRequest request{{disk->name}};
  if (co_await change_catalog(disk, "delete", request, ErrorCode::not_found)) {
    context_.deleted_names.push_back(disk->name);
    context_.remove_image(*disk);
  }
}

Task<> Commands::rename_disk(ImagePointer disk) {
  const auto is_used = [](const ImagePointer& image) {
    return image->is_busy || image->client_count != 0;
  };
  co_await close_disk(disk);
  if (std::ranges::any_of(list_snapshots(*disk), is_used)) {
    co_return;
  }
  const RenameDiskRequest request{disk->name, context_.make_name("disk-")};
  if (co_await change_catalog(disk, "rename", request, ErrorCode::not_found)) {
    for (const ImagePointer& snapshot : list_snapshots(*disk)) {
      snapshot->name.replace(0, disk->name.size(), request.new_name);
    }
    context_.deleted_names.push_back(std::exchange(disk->name, request.new_name));
  }
}

Task<> Commands::resize_disk(ImagePointer disk) {
  const uint64_t size = draw_size(random_);
  if (size < disk->size) {
    co_await close_disk(disk);
  }
  const ResizeDiskRequest request{disk->name, context_.base_offset + size,
                                  /*may_shrink=*/size < disk->size};
  if (co_await change_catalog(disk, request.may_shrink ? "shrink" : "grow", request)) {
    disk->size = size;
    if (request.may_shrink) {
      disk->content.current.record_write(size, SnapshotModel::disk_size, 0, /*is_certain=*/true);
      disk->content.saved.record_write(size, SnapshotModel::disk_size, 0, /*is_certain=*/true);
    }
  }
}

// A move changes nothing that the model has, so it overlaps every command and is not repeated.
Task<> Commands::move_disk(ImagePointer disk) {
  const bool deletes_snapshots = random_.draw_chance(0.3);
  for (const ImagePointer& snapshot : list_snapshots(*disk)) {
    if (deletes_snapshots && snapshot->is_modelled && !std::exchange(snapshot->is_busy, true)) {
      co_await delete_snapshot(snapshot);
      snapshot->is_busy = snapshot->is_closing = false;
    }
  }
  if (!list_snapshots(*disk).empty() && random_.draw_chance(0.9)) {
    co_return;
  }
  const size_t host = disk->writer ? disk->writer->host : context_.draw_host();
  const size_t pair_count = context_.get_pair_count();
  const size_t pair =
      (to_integer(disk->last_known_pair) + random_.draw_between(1, pair_count - 1)) % pair_count;
  const MoveDiskRequest request{disk->name, static_cast<PairIndex>(pair)};
  const std::string description =
      fmt::format("move {} to pair {} on host-{}", disk->name, request.destination, host);
  const OperatorContext::Deadline deadline(context_, description);
  log_info("operator: {}: sent", description);
  ++disk->running_change_count;
  TaskScope scraper;
  if (random_.draw_chance(0.3)) {
    scraper.spawn(scrape_statistics(context_, host));
  }
  const Result<MoveProgress> result = co_await context_.send_request(host, request);
  --disk->running_change_count;
  disk->last_change_time = context_.cluster.get_time();
  log_info("operator: {}: {}", description, result ? "success" : result.error().message);
  disk->last_known_pair = result ? request.destination : disk->last_known_pair;
  const bool is_done = result && result->source != request.destination;
  count_command("move", is_done);
}

Task<> Commands::import_difference(ImagePointer disk) {
  if (is_crowded()) {
    co_return;
  }
  co_await close_disk(disk);
  const uint64_t base_content_id = context_.last_number + 1;
  const ImagePointer base = co_await take_snapshot(disk);
  if (!base) {
    co_return;
  }
  base->is_busy = true;
  const auto temporary =
      std::make_shared<Image>(context_.make_name("import-"), disk->size, base->content.current);
  ImportDifferenceRequest request{.snapshot = context_.make_name(disk->name + '@'),
                                  .content_id = context_.last_number,
                                  .size = context_.base_offset + disk->size,
                                  .base_name = base->name.substr(disk->name.size() + 1),
                                  .base_content_id = base_content_id,
                                  .temporary_name = temporary->name};
  if (co_await create_image(temporary, base, "import_start", request)) {
    temporary->is_private = true;
    context_.add_image(temporary);
    request.is_commit = true;
    ++disk->running_change_count;
    if (co_await run_vm(context_, temporary, 8) && temporary->is_modelled &&
        co_await commit_import(disk, request)) {
      disk->content = temporary->content;
      context_.add_image(
          std::make_shared<Image>(request.snapshot, disk->size, disk->content.saved));
    }
    --disk->running_change_count;
    disk->last_change_time = context_.cluster.get_time();
    context_.remove_image(*temporary);
  }
  base->is_busy = false;
}

// After an interrupted commit, it proceeds as docs/guide/backups.md says.
Task<bool> Commands::commit_import(ImagePointer disk, ImportDifferenceRequest request) {
  const auto result = (co_await context_.run_command("import " + disk->name, request)).result;
  count_command("import", result.has_value());
  if (result) {
    co_return disk->is_modelled;
  }
  const ListSnapshotsRequest listing{disk->name};
  const auto snapshots = (co_await context_.run_command("list " + disk->name, listing)).result;
  if (snapshots &&
      std::ranges::count(*snapshots, request.content_id, &SnapshotInfo::content_id) == 0) {
    co_return false;
  }
  const RollBackRequest rollback{{request.snapshot}};
  if (!snapshots || !co_await run_change(disk, "rollback", rollback)) {
    context_.remove_image(*disk);
  }
  co_return disk->is_modelled;
}

Task<> Commands::set_write_through(ImagePointer disk) {
  co_await close_disk(disk);
  const bool is_enabled = random_.draw_chance(0.5);
  const size_t rollback_count = context_.count_rollbacks();
  disk->is_write_through.reset();
  const SetDiskPolicyRequest request{disk->name, {.is_write_through = is_enabled}};
  if (co_await run_change(disk, "write_through", request) &&
      rollback_count == context_.count_rollbacks()) {
    disk->is_write_through = is_enabled;
  }
}

Task<> Commands::set_limits(ImagePointer disk) {
  const DiskLimits limits{random_.draw_one_of<uint64_t>({0, 0, 50, 2000}),
                          random_.draw_one_of<uint64_t>({0, 0, 8 * mebibyte})};
  const size_t rollback_count = context_.count_rollbacks();
  disk->limits.reset();
  const SetDiskLimitsRequest request{disk->name,
                                     {limits.requests_per_second, limits.bytes_per_second}};
  if (co_await run_change(disk, "limits", request) &&
      rollback_count == context_.count_rollbacks()) {
    disk->limits = limits;
  }
}

Task<> Commands::describe_disk(ImagePointer disk) {
  const DescribeDiskRequest request{disk->name};
  const auto result = (co_await context_.run_command("describe " + disk->name, request)).result;
  if (!result) {
    if (result.error().code != ErrorCode::busy) {
      context_.report_violation(*disk, "command", "describe failed: " + result.error().message);
    }
  } else if (result->info.size != context_.base_offset + disk->size ||
             result->policy != disk->policy ||
             result->limits != disk->limits.value_or(result->limits) ||
             disk->is_write_through == !result->info.is_write_through) {
    context_.report_violation(
        *disk, "settings",
        fmt::format("unexpected size={} policy={} requests_per_second={} or is_write_through={}",
                    result->info.size, static_cast<int>(result->policy),
                    result->limits.requests_per_second, result->info.is_write_through));
  }
}

// No block is damaged, so a check must find nothing, and a repair must change no image.
Task<> Commands::repair_metadata(ImagePointer /*disk*/) {
  const PairIndex pair = context_.draw_pair();
  const auto report = (co_await context_.run_command("check", CheckMetadataRequest{}, pair)).result;
  if (report && !report->problems.empty()) {
    context_.cluster.report_violation({"consistency", "check found: " + report->problems.front()});
  }
  const auto repair =
      (co_await context_.run_command("repair", RepairMetadataRequest{}, pair)).result;
  count_command("repair", repair.has_value());
}

Task<> Commands::read_image(ImagePointer image) {
  co_await verify_image(context_, image);
}

Task<> Commands::delete_snapshot(ImagePointer snapshot) {
  co_await close_disk(snapshot);
  const DeleteSnapshotsRequest request{{snapshot->name}};
  if (co_await change_catalog(snapshot, "delete_snapshot", request, ErrorCode::not_found)) {
    context_.deleted_names.push_back(snapshot->name);
    context_.remove_image(*snapshot);
  }
}

Task<> Commands::clone_snapshot(ImagePointer snapshot) {
  if (is_crowded()) {
    co_return;
  }
  const auto clone = std::make_shared<Image>(context_.make_name("disk-"), snapshot->size,
                                             snapshot->content.current);
  const CloneRequest request{snapshot->name, {clone->name}, clone->policy, /*may_exist=*/true};
  if (co_await create_image(clone, snapshot, "clone", request)) {
    context_.add_image(clone);
    clients_.spawn(run_vms(clone));
  }
}

Task<> Commands::roll_back_disk(ImagePointer snapshot) {
  const ImagePointer disk = find_disk(*snapshot);
  if (std::exchange(disk->is_busy, true)) {
    co_return;
  }
  co_await close_disk(disk);
  const RollBackRequest request{{snapshot->name}};
  if (!snapshot->is_modelled) {
    log_info("operator: {} has become unknown", snapshot->name);
  } else if (co_await change_catalog(disk, "rollback", request)) {
    disk->content = snapshot->content;
    disk->size = snapshot->size;
  }
  disk->is_busy = disk->is_closing = false;
}

}  // namespace fencevol
