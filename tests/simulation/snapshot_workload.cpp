#include "simulation/snapshot_workload.h"

#include "base/counters.h"
#include "base/log.h"
#include "host/host_admin.h"
#include "runtime/loop/concurrency.h"
#include "simulation/client_call.h"

namespace fencevol {
namespace {

constexpr std::string_view name_prefix = "family-";
constexpr size_t driver_count = 2;
constexpr size_t max_image_count = 10;
constexpr size_t max_ordinary_snapshot_count = 3;
constexpr Duration request_timeout = 5s;
constexpr Duration progress_timeout = 60s;
constexpr Duration max_poll_interval = 50ms;

}  // namespace

SnapshotWorkload::Session::~Session() {
  if (process != nullptr) {
    process->kill_process();
  }
}

template <class Request>
Task<Result<typename Request::Response>> SnapshotWorkload::send_command(size_t host,
                                                                        Request request) {
  return call_host(cluster_.get_controller_loop(), cluster_.get_config().hosts[host].address,
                   std::move(request), admin_timeout, cluster_.get_config().pair);
}

void SnapshotWorkload::start_commands() {
  for (size_t index = 0; index < driver_count; ++index) {
    tasks_.spawn(run_commands());
  }
  if (cluster_.get_config().targets[0].settings.target.store_size >= gibibyte) {
    tasks_.spawn(run_ordinary_snapshots());
  }
}

Task<Status> SnapshotWorkload::stop_commands() {
  is_stopping_ = true;
  while (!tasks_.is_empty()) {
    workload_.start_burst(0);
    co_await cluster_.sleep(max_poll_interval);
  }
  // A fence that the last fault has caused may still be running.
  const Duration deadline = cluster_.get_time() + progress_timeout;
  for (size_t index = 0; index <= images_.size();) {
    Task<Status> step = index < images_.size() ? check_image(images_[index]) : delete_all_names();
    const Status status = co_await step;
    if (!status && cluster_.get_time() > deadline) {
      co_return status;
    }
    index += status ? 1 : 0;
    co_await cluster_.sleep(status ? 0s : max_poll_interval);
  }
  co_return {};
}

Task<Status> SnapshotWorkload::delete_all_names() {
  const auto snapshots = co_await send_command(0, ListSnapshotsRequest{});
  const auto disks = co_await send_command(0, ListDisksRequest{});
  if (!snapshots || !disks) {
    co_return snapshots ? forward_error(disks) : forward_error(snapshots);
  }
  std::vector<std::string> snapshot_names;
  for (const SnapshotInfo& snapshot : *snapshots) {
    snapshot_names.push_back(snapshot.disk + '@' + snapshot.name);
  }
  std::vector<std::string> disk_names;
  for (const DiskInfo& disk : *disks) {
    if (disk.name.starts_with(name_prefix)) {
      disk_names.push_back(disk.name);
    }
  }
  auto result = co_await send_command(0, DeleteSnapshotsRequest{snapshot_names});
  if (result) {
    result = co_await send_command(0, DeleteDisksRequest{disk_names});
  }
  co_return result.map([](std::monostate) {});
}

Task<> SnapshotWorkload::run_commands() {
  while (!is_stopping_) {
    co_await workload_.wait_for_turn(cluster_.get_controller_loop());
    if (const ImagePointer image = draw_idle_image("")) {
      image->is_busy = true;
      co_await run_command(image);
      image->is_busy = false;
    }
    if (std::ranges::all_of(images_, &Image::is_snapshot)) {
      const std::string name = fmt::format("{}{}", name_prefix, ++last_number_);
      const CreateDisksRequest request{{name}, SnapshotModel::disk_size, DiskPolicy::shared};
      if (co_await send_command(workload_.draw_host(), request)) {
        images_.push_back(std::make_shared<Image>(Image{name}));
      }
    }
  }
}

SnapshotWorkload::ImagePointer SnapshotWorkload::draw_idle_image(const std::string& prefix) {
  std::vector<ImagePointer> images;
  std::ranges::copy_if(images_, std::back_inserter(images), [&](const ImagePointer& image) {
    return !image->is_busy && image->name.starts_with(prefix);
  });
  return images.empty() ? nullptr : images[random_.draw_index(images.size())];
}

Task<> SnapshotWorkload::run_command(ImagePointer image) {
  const size_t host = workload_.draw_host();
  const bool is_crowded = images_.size() >= max_image_count;
  const ImagePointer own_snapshot = draw_idle_image(image->name + '@');
  if (image->is_snapshot() && random_.draw_chance(is_crowded ? 0.8 : 0.3)) {
    log_info("deleting {}", image->name);
    std::erase(images_, image);
    if (co_await send_command(host, DeleteSnapshotsRequest{{image->name}})) {
      increment_counter<"workload.snapshot_deleted">();
    }
  } else if (image->is_snapshot() && random_.draw_chance(0.4)) {
    const Image clone{fmt::format("{}{}", name_prefix, ++last_number_), image->model};
    log_info("cloning {} as {}", image->name, clone.name);
    const CloneRequest request{image->name, {clone.name}, DiskPolicy::shared};
    if (co_await send_command(host, request)) {
      increment_counter<"workload.snapshot_cloned">();
      images_.push_back(std::make_shared<Image>(clone));
    }
  } else if (image->is_snapshot()) {
    std::ignore = co_await check_image(image);
  } else if (own_snapshot && random_.draw_chance(0.15)) {
    log_info("rolling back to {}", own_snapshot->name);
    std::erase(images_, image);
    if (co_await send_command(host, RollBackRequest{{own_snapshot->name}})) {
      increment_counter<"workload.disk_rolled_back">();
      image->model = own_snapshot->model;
      images_.push_back(image);
    }
  } else if (!own_snapshot && random_.draw_chance(is_crowded ? 0.5 : 0.1)) {
    log_info("deleting {}", image->name);
    std::erase(images_, image);
    std::ignore = co_await send_command(host, DeleteDisksRequest{{image->name}});
  } else {
    std::ignore = co_await use_disk(image);
  }
}

Task<> SnapshotWorkload::run_ordinary_snapshots() {
  std::deque<std::string> names;
  while (!is_stopping_) {
    co_await workload_.wait_for_turn(cluster_.get_controller_loop());
    if (names.size() < max_ordinary_snapshot_count) {
      const size_t disk = random_.draw_index(workload_.get_permanent_disk_count());
      names.push_back(
          fmt::format("{}@{}", cluster_.get_history().disks[disk].name, ++last_number_));
      if (co_await request_snapshot(workload_.draw_host(), names.back())) {
        increment_counter<"workload.ordinary_disk_snapshot">();
      }
    } else {
      std::swap(names.front(), names[random_.draw_index(names.size())]);
      const DeleteSnapshotsRequest request{{names.front()}, /*may_be_missing=*/true};
      if (co_await send_command(workload_.draw_host(), request)) {
        names.pop_front();
      }
    }
  }
}

Task<Status> SnapshotWorkload::request_snapshot(size_t host, std::string name) {
  log_info("creating {}", name);
  const CreateSnapshotsRequest request{{name}};
  Result<SnapshotCreation> creation = co_await send_command(host, request);
  if (creation && creation->open_hosts.size() == 1) {
    const std::vector<NodeConfig>& hosts = cluster_.get_config().hosts;
    host = std::ranges::find(hosts, creation->open_hosts[0], &NodeConfig::name) - hosts.begin();
    creation = co_await send_command(host, request);
  }
  co_return creation.and_then([&](const SnapshotCreation& value) {
    return value.open_hosts.empty() ? Status{} : make_error(ErrorCode::busy, "{} is open", name);
  });
}

Task<Status> SnapshotWorkload::use_disk(ImagePointer image) {
  Session session;
  Status status = co_await open_session(session, image);
  for (size_t count = random_.draw_between(1, 12); status && count > 0 && !is_stopping_; --count) {
    if (random_.draw_chance(0.2)) {
      co_await workload_.wait_for_turn(cluster_.get_controller_loop());
    }
    if (random_.draw_chance(0.25)) {
      status = co_await check_content(session);
    } else if (random_.draw_chance(0.3) && images_.size() <= max_image_count) {
      status = co_await create_snapshot(session);
    } else {
      status = co_await modify_concurrently(session);
    }
    if (status && random_.draw_chance(count == 1 ? 0.7 : 0.2)) {
      const auto reply = co_await send_request(session, {.command = nbd::command_flush});
      status = reply.map([&](const Bytes&) { image->model = session.model; });
    }
  }
  co_return status;
}

Task<Status> SnapshotWorkload::check_image(ImagePointer image) {
  Session session;
  Status status = co_await open_session(session, image);
  if (status) {
    status = co_await check_content(session);
  }
  // I7: the open has waited until the earlier writes were committed or lost.
  co_return status.map([&] { image->model = session.model; });
}

Task<Status> SnapshotWorkload::open_session(Session& session, ImagePointer image) {
  session.image = image;
  session.model = image->model;
  session.host = workload_.draw_host();
  SimulatedMachine& machine = cluster_.get_node(Role::host, session.host).machine;
  if (!machine.has_power()) {
    co_return make_error(ErrorCode::unavailable, "host-{} has no power", session.host);
  }
  log_info("opening {} on host-{}", image->name, session.host);
  session.process = &machine.start_process("snapshot-client");
  session.client =
      &session.process->create_object<NbdClient>(session.process->get_main_loop(), [] {});
  const auto open_export = [path = cluster_.get_config().hosts[session.host].nbd_socket,
                            name = image->name](NbdClient& client, auto done) {
    client.open_export(path, name, /*use_structured_replies=*/true, std::move(done));
  };
  const Result<Bytes> reply = co_await call_client(session, open_export);
  co_return reply.map([](const Bytes&) {});
}

Task<Status> SnapshotWorkload::check_content(Session& session) {
  for (size_t region = 0; region < SnapshotModel::region_count; ++region) {
    const nbd::RequestHeader header{
        .command = nbd::command_read,
        .offset = SnapshotModel::get_cell_offset(region * SnapshotModel::cells_per_region),
        .length = SnapshotModel::cells_per_region * SnapshotModel::cell_size};
    const Result<Bytes> data = co_await send_request(session, header);
    if (!data) {
      co_return forward_error(data);
    }
    if (const Status status = session.model.record_read(region, *data); !status) {
      cluster_.report_violation({"snapshot", fmt::format("{} on host-{}: {}", session.image->name,
                                                         session.host, status.error().message)});
    }
  }
  increment_counter<"workload.snapshot_model_compared">();
  co_return {};
}

// The ranges are disjoint, but may share a block.
Task<Status> SnapshotWorkload::modify_concurrently(Session& session) {
  if (random_.draw_chance(0.1)) {
    const uint64_t extent = random_.draw_index(SnapshotModel::disk_size / extent_size);
    return modify_range(session, nbd::command_trim, extent * extent_size, extent_size);
  }
  std::vector<Task<Status>> tasks;
  for (size_t cell = random_.draw_index(4); cell < SnapshotModel::cell_count;) {
    const size_t max_count =
        SnapshotModel::cells_per_region - cell % SnapshotModel::cells_per_region;
    const size_t count = std::min<size_t>(random_.draw_between(1, 4), max_count);
    const uint16_t command =
        random_.draw_chance(0.7)
            ? nbd::command_write
            : random_.draw_one_of({nbd::command_trim, nbd::command_write_zeroes});
    tasks.push_back(modify_range(session, command, SnapshotModel::get_cell_offset(cell),
                                 count * SnapshotModel::cell_size));
    cell += count + random_.draw_one_of<size_t>({0, 2, 6, 9});
  }
  return run_concurrently(std::move(tasks));
}

Task<Status> SnapshotWorkload::modify_range(Session& session, uint16_t command, uint64_t offset,
                                            uint32_t length) {
  const uint32_t value = command == nbd::command_write ? ++last_number_ : 0;
  log_info("{}: value {} at offset {}, length {}", session.image->name, value, offset, length);
  session.image->model.record_write(offset, length, value, /*is_certain=*/false);
  if (session.snapshot_model) {
    session.snapshot_model->record_write(offset, length, value, /*is_certain=*/false);
  }
  const uint16_t flags = command == nbd::command_write_zeroes ? nbd::command_flag_no_hole : 0;
  const nbd::RequestHeader header{
      .flags = flags, .command = command, .offset = offset, .length = length};
  const Bytes payload = value == 0 ? Bytes{} : SnapshotModel::make_payload(offset, length, value);
  const Result<Bytes> reply = co_await send_request(session, header, payload);
  co_return reply.map([&](const Bytes&) {
    session.model.record_write(offset, length, value, /*is_certain=*/true);
  });
}

// Modifications run until the command has ended. If the connection has not survived it, the host
// may have lost the unflushed writes first.
Task<Status> SnapshotWorkload::create_snapshot(Session& session) {
  const std::string name = fmt::format("{}@{}", session.image->name, ++last_number_);
  session.snapshot_model = session.model;
  std::optional<Status> creation;
  TaskScope scope;
  scope.spawn(request_snapshot(session.host, name), [&](Status status) { creation = status; });
  Status status;
  for (size_t count = random_.draw_one_of<size_t>({0, 2, 8}); !creation;) {
    co_await cluster_.sleep(random_.draw_duration(1us, count == 0 ? max_poll_interval : 3ms));
    if (status && count > 0) {
      --count;
      status = co_await modify_concurrently(session);
    }
  }
  if (status) {
    status = co_await check_content(session);
  }
  if (*creation) {
    increment_counter<"workload.snapshot_created">();
    images_.push_back(std::make_shared<Image>(
        Image{name, status ? *session.snapshot_model : session.image->model}));
  }
  session.snapshot_model.reset();
  co_return status;
}

Task<Result<Bytes>> SnapshotWorkload::send_request(Session& session, nbd::RequestHeader header,
                                                   Bytes payload) {
  return call_client(session, [header, payload = std::move(payload)](NbdClient& client, auto done) {
    if (client.is_open()) {
      client.send_request(header, payload, std::move(done));
    } else {
      done(NbdReply{});
    }
  });
}

Task<Result<Bytes>> SnapshotWorkload::call_client(Session& session,
                                                  Callback<NbdClient&, Callback<NbdReply>> start) {
  NbdReply reply = co_await run_in_client_process(cluster_, *session.process, *session.client,
                                                  std::move(start), request_timeout);
  if (reply.outcome != Outcome::success) {
    co_return make_error(ErrorCode::io_error, "a request to {} on host-{} got {}",
                         session.image->name, session.host, get_outcome_name(reply.outcome));
  }
  co_return std::move(reply.data);
}

}  // namespace fencevol
