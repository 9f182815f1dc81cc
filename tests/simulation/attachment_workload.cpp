#include "simulation/attachment_workload.h"

#include "base/codec.h"
#include "base/counters.h"
#include "base/log.h"
#include "protocol/geometry.h"
#include "simulation/client_call.h"

namespace fencevol {
namespace {

constexpr Duration progress_timeout = 60s;
constexpr Duration max_poll_interval = 50ms;
constexpr int max_reconnect_count = 10;
constexpr Duration reconnect_interval = 300ms;
// Its content is not checked. The counter is at offset 0.
constexpr uint64_t scratch_offset = extent_size;

}  // namespace

AttachmentWorkload::Connections::Connections(EventLoop& loop) {
  while (clients.size() <= disk_count) {
    clients.emplace_back(loop, [] {});
  }
}

Task<Status> AttachmentWorkload::start_vm() {
  while (disk_names_.size() < disk_count) {
    const size_t index = co_await cluster_.create_disk(0, 2 * extent_size, progress_timeout,
                                                       DiskPolicy::single_writer);
    DiskRecord& disk = cluster_.get_history().disks[index];
    disk.has_cells = false;
    if (!disk.is_created()) {
      co_return make_error(ErrorCode::unavailable, "cannot create the VM's disks");
    }
    disk_names_.push_back(disk.name);
  }
  tasks_.spawn(run_vm());
  co_return {};
}

Task<Status> AttachmentWorkload::stop_vm() {
  is_stopping_ = true;
  while (!tasks_.is_empty()) {
    workload_.start_burst(0);
    co_await cluster_.sleep(max_poll_interval);
  }
  // A fence that the last fault has caused may still be running.
  const Duration deadline = cluster_.get_time() + progress_timeout;
  while (cluster_.get_time() < deadline) {
    retire_instance();
    co_await start_instance(AttachMode::force);
    bool is_finished = instance_.has_value();
    if (is_finished) {
      is_finished = co_await check_disks();
    }
    if (is_finished) {
      is_finished = co_await detach_instance(*instance_);
    }
    if (is_finished) {
      co_return {};
    }
    co_await cluster_.sleep(reconnect_interval);
  }
  co_return make_error(ErrorCode::timeout, "the VM's disks cannot be attached, read and detached");
}

Task<> AttachmentWorkload::run_vm() {
  while (!is_stopping_) {
    workload_.vm_host = instance_ ? std::optional(instance_->host) : std::nullopt;
    co_await workload_.wait_for_turn(cluster_.get_controller_loop());
    // An instance that may have resumed mostly stays, so that its reads test the resumption.
    const bool stays =
        instance_ && was_fenced(*instance_, cluster_.get_time()) && random_.draw_chance(0.7);
    const size_t action = stays ? 9 : random_.draw_index(10);
    if (!instance_ || action == 0) {
      co_await start_instance(random_.draw_one_of({AttachMode::start, AttachMode::force}));
      continue;
    }
    Task<bool> task = action == 1 ? restore_vm() : (action < 5 ? migrate_vm() : use_disks());
    if (const bool is_usable = co_await task; !is_usable) {
      retire_instance();
    }
  }
}

Task<> AttachmentWorkload::start_instance(AttachMode mode) {
  if (instance_) {
    TokenRecord& record = instance_->history->record;
    Duration& time =
        mode == AttachMode::force ? record.displacement_time : record.second_start_time;
    time = std::min(time, cluster_.get_time());
  }
  std::optional<Instance> instance = co_await attach_instance(mode);
  if (!instance) {
    co_return;
  }
  increment_counter<"workload.vm_started">();
  for (size_t disk = 0; disk < disk_count; ++disk) {
    instance->values[disk] = {flushed_values_[disk], last_value_};
  }
  retire_instance();
  instance_ = std::move(instance);
  co_await check_former_instances();
}

Task<bool> AttachmentWorkload::use_disks() {
  if (const bool is_usable = co_await check_disks(); !is_usable) {
    co_return false;
  }
  const size_t disk = random_.draw_index(disk_count);
  ValueRange& values = instance_->values[disk];
  values.max = ++last_value_;
  NbdReply reply = co_await send_request(*instance_, disk, nbd::command_write);
  if (reply.outcome == Outcome::success) {
    values.min = values.max;
  }
  if (reply.outcome == Outcome::success && random_.draw_chance(0.3)) {
    reply = co_await send_request(*instance_, disk, nbd::command_flush);
    if (reply.outcome == Outcome::success) {
      flushed_values_[disk] = values.min;
    }
  }
  co_return true;  // After an error, the next read must fail or be right.
}

Task<bool> AttachmentWorkload::check_disks() {
  for (size_t disk = 0; disk < disk_count; ++disk) {
    const NbdReply reply = co_await send_request(*instance_, disk, nbd::command_read);
    if (reply.outcome != Outcome::success) {
      co_return false;
    }
    const uint64_t value = decode<uint64_t>(reply.data).value();
    ValueRange& values = instance_->values[disk];
    if (value < values.min || value > values.max) {
      cluster_.report_violation(
          {"attachment", fmt::format("token {} reads {} from {}; expected {} to {}",
                                     format_client_token(instance_->token), value,
                                     disk_names_[disk], values.min, values.max)});
    }
    values = {value, value};
  }
  co_return true;
}

Task<bool> AttachmentWorkload::migrate_vm() {
  std::optional<Instance> destination =
      co_await attach_instance(AttachMode::from_token, instance_->token);
  if (!destination) {
    co_return true;
  }
  const bool is_usable = co_await use_disks();
  co_await workload_.wait_for_turn(cluster_.get_controller_loop());
  if (!is_usable || random_.draw_chance(0.2)) {
    increment_counter<"workload.migration_aborted">();
    co_await detach_instance(*destination);
    co_return is_usable;
  }
  destination->values = instance_->values;
  TokenRecord& record = destination->history->record;
  record.displacement_time = instance_->history->record.displacement_time;
  record.predecessor_host = instance_->host;
  record.migration.start = std::ranges::min(instance_->history->success_times);
  if (instance_->history->expects_errors) {
    record.displacement_time = cluster_.get_time();  // A stale owner hands nothing over.
  }
  if (random_.draw_chance(0.5)) {
    // The guest reads before its handover.
    std::swap(instance_, destination);
    co_await check_disks();
    std::swap(instance_, destination);
  }
  // Without the command, the first writes show whether the detach has handed the disks over.
  const bool is_source_detached = random_.draw_chance(0.5);
  if (is_source_detached) {
    if (const bool is_detached = co_await detach_instance(*instance_, DetachReason::migrated);
        !is_detached) {
      record.displacement_time = std::min(record.displacement_time, cluster_.get_time());
    }
  }
  retire_instance();
  instance_ = std::move(destination);
  if (!is_source_detached || random_.draw_chance(0.3)) {
    const HandoverRequest request{format_client_token(instance_->token)};
    if (const AttachmentReply reply = co_await send_command(*instance_, request); !reply) {
      if (reply.error().code == ErrorCode::stale) {
        record_error(*instance_, record.attach_time, reply.error().message);
      }
      co_return false;
    }
  } else {
    for (size_t disk = 0; disk < disk_count; ++disk) {
      // A read fails at once if the source has lost a write, whereas a write would wait.
      for (const uint16_t command : {nbd::command_read, nbd::command_write}) {
        const NbdReply reply = co_await send_request(*instance_, disk, command, scratch_offset);
        if (reply.outcome != Outcome::success) {
          co_return false;
        }
      }
    }
  }
  record.migration.end = cluster_.get_time();
  increment_counter<"workload.vm_migrated">();
  co_await check_former_instances();
  co_return co_await check_disks();
}

// Sometimes another instance runs first. The restore must then be refused if that one has written.
Task<bool> AttachmentWorkload::restore_vm() {
  const Instance saved = *instance_;
  co_await detach_instance(saved, DetachReason::saved);
  retire_instance();
  if (random_.draw_chance(0.3)) {
    co_await start_instance(AttachMode::start);
  }
  if (instance_) {
    co_await use_disks();
    co_await detach_instance(*instance_, DetachReason::saved);
    retire_instance();
  }
  instance_ = co_await attach_instance(AttachMode::after, saved.token);
  if (!instance_) {
    co_return false;
  }
  increment_counter<"workload.vm_restored">();
  instance_->values = saved.values;
  co_await check_former_instances();
  co_return co_await check_disks();
}

void AttachmentWorkload::retire_instance() {
  if (instance_) {
    instance_->history->expects_errors = true;
    former_instances_.push_back(*std::exchange(instance_, std::nullopt));
  }
}

Task<> AttachmentWorkload::check_former_instances() {
  for (const Instance& former : std::exchange(former_instances_, {})) {
    const size_t disk = random_.draw_index(disk_count);
    const uint16_t command =
        random_.draw_one_of({nbd::command_read, nbd::command_write, nbd::command_flush});
    ++last_value_;
    const NbdReply reply = co_await send_request(former, disk, command);
    if (reply.outcome == Outcome::success) {
      cluster_.report_violation(
          {"attachment",
           fmt::format("command {} of the displaced token {} has succeeded on {}", command,
                       format_client_token(former.token), disk_names_[disk])});
    }
    co_await detach_instance(former);
  }
}

bool AttachmentWorkload::was_fenced(const Instance& instance, Duration time) const {
  return std::ranges::any_of(cluster_.get_history().epochs, [&](const EpochRecord& epoch) {
    return epoch.host == instance.host && epoch.is_fenced &&
           instance.attach_time < epoch.end_time && epoch.end_time < time;
  });
}

// A revocation covers every epoch that has started, and takes effect when the last of them ends.
void AttachmentWorkload::check_host_epochs(const Instance& instance, Duration start_time) {
  if (was_fenced(instance, start_time)) {
    increment_counter<"workload.success_after_fence">();
  }
  const EpochRecord* revoked_epoch = nullptr;
  for (const EpochRecord& epoch : cluster_.get_history().epochs) {
    if (epoch.host != instance.host) {
      continue;
    }
    if (instance.attach_time < epoch.revocation_time && epoch.revocation_time < start_time &&
        (revoked_epoch == nullptr || epoch.revocation_time <= revoked_epoch->revocation_time)) {
      revoked_epoch = &epoch;
    }
  }
  if (revoked_epoch != nullptr && revoked_epoch->end_time < start_time) {
    cluster_.report_violation(
        {"revocation", fmt::format("a request of token {} has succeeded after the revocation of "
                                   "epoch {}",
                                   format_client_token(instance.token), revoked_epoch->epoch)});
  }
}

void AttachmentWorkload::record_reply(const Instance& instance, size_t disk, Duration start_time,
                                      Outcome outcome, bool is_commit) {
  InstanceHistory& history = *instance.history;
  if (outcome == Outcome::success) {
    history.success_times[disk] = start_time;
    if (std::optional<size_t>& index = history.unsaved_period_indexes[disk]; index && is_commit) {
      history.record.unsaved_periods[*index].end = cluster_.get_time();
      index.reset();
    }
  } else if (outcome == Outcome::failure || outcome == Outcome::not_found) {
    // The client ends with its process.
    const std::string message =
        instance.process->is_alive() ? instance.connections->clients[disk].get_open_message() : "";
    record_error(instance, history.success_times[disk],
                 fmt::format("disk {}: {}", disk_names_[disk], message));
  }
}

void AttachmentWorkload::record_error(const Instance& instance, Duration success_time,
                                      std::string_view description) {
  if (!std::exchange(instance.history->expects_errors, true)) {
    increment_counter<"workload.vm_failed">();
    TokenRecord& record =
        cluster_.get_history().failed_tokens.emplace_back(instance.history->record);
    record.error_period = {success_time, cluster_.get_time()};
    record.error_description = fmt::format(
        "token {} on host-{}: {}", format_client_token(instance.token), instance.host, description);
  }
}

Task<std::optional<AttachmentWorkload::Instance>> AttachmentWorkload::attach_instance(
    AttachMode mode, ClientToken predecessor) {
  const size_t host = workload_.draw_host();
  SimulatedMachine& machine = cluster_.get_node(Role::host, host).machine;
  if (!machine.has_power()) {
    co_await cluster_.sleep(max_poll_interval);
    co_return std::nullopt;
  }
  SimulatedProcess& process = machine.start_process("vm");
  Instance instance{&process,
                    &process.create_object<Connections>(process.get_main_loop()),
                    host,
                    {},
                    cluster_.get_config().hosts[host].nbd_socket};
  instance.history->record = {.host = host, .attach_time = cluster_.get_time()};
  instance.history->success_times.fill(cluster_.get_time());
  const AttachRequest request{disk_names_, mode, predecessor};
  const AttachmentReply reply = co_await send_command(instance, request);
  if (!reply) {
    process.kill_process();
    co_return std::nullopt;
  }
  instance.token = reply->at(0).token;
  instance.attach_time = cluster_.get_time();
  log_info("token {} on host-{}: mode {}, predecessor {}", format_client_token(instance.token),
           host, to_integer(mode), format_client_token(predecessor));
  co_return instance;
}

Task<bool> AttachmentWorkload::detach_instance(Instance instance, DetachReason reason) {
  const DetachWithReasonRequest request{{format_client_token(instance.token)}, reason};
  const AttachmentReply reply = co_await send_command(instance, request);
  instance.process->kill_process();
  co_return reply.has_value();
}

Task<AttachmentReply> AttachmentWorkload::send_command(Instance instance,
                                                       AttachmentRequest request) {
  Task<NbdReply> task = run_in_process(
      instance, disk_count,
      [path = instance.socket_path, data = encode(request)](NbdClient& client, auto done) {
        client.close_socket();
        client.send_attachment_request(path, data, std::move(done));
      });
  const NbdReply reply = co_await task;
  if (reply.outcome != Outcome::success) {
    co_return make_error(ErrorCode::connection_closed, "the command has no reply");
  }
  co_return decode<AttachmentReply>(reply.data).value();
}

Task<NbdReply> AttachmentWorkload::open_disk(Instance instance, size_t disk) {
  bool was_open = false;
  const auto connect =
      [&was_open, path = instance.socket_path,
       name = format_export_name({format_client_token(instance.token), disk_names_[disk]})](
          NbdClient& client, auto done) {
        was_open = client.is_open();
        if (was_open) {
          done(NbdReply{Outcome::success});
        } else {
          client.close_socket();
          client.open_export(path, name, /*use_structured_replies=*/true, std::move(done));
        }
      };
  const Duration start_time = cluster_.get_time();
  NbdReply reply = co_await run_in_process(instance, disk, connect);
  if (reply.outcome == Outcome::unanswered) {
    instance.history->record.unanswered_opens.push_back({start_time, cluster_.get_time()});
  }
  if (!was_open) {
    record_reply(instance, disk, start_time, reply.outcome, /*is_commit=*/true);
  }
  co_return reply;
}

Task<NbdReply> AttachmentWorkload::send_request(Instance instance, size_t disk, uint16_t command,
                                                uint64_t offset) {
  NbdReply reply = co_await open_disk(instance, disk);
  for (int count = 0; reply.outcome == Outcome::unanswered && count < max_reconnect_count &&
                      instance.process->is_alive();
       ++count) {
    co_await cluster_.sleep(reconnect_interval);
    reply = co_await open_disk(instance, disk);
  }
  if (reply.outcome != Outcome::success) {
    co_return reply;
  }
  const uint32_t length = command == nbd::command_flush ? 0 : sizeof(uint64_t);
  const nbd::RequestHeader header{.command = command, .offset = offset, .length = length};
  const Bytes payload = command == nbd::command_write ? encode(last_value_) : Bytes{};
  const auto send = [header, payload](NbdClient& client, auto done) {
    if (client.is_open()) {
      client.send_request(header, payload, std::move(done));
    } else {
      done(NbdReply{});
    }
  };
  const Duration start_time = cluster_.get_time();
  if (InstanceHistory& history = *instance.history;
      command == nbd::command_write && !history.unsaved_period_indexes[disk]) {
    history.unsaved_period_indexes[disk] = history.record.unsaved_periods.size();
    history.record.unsaved_periods.push_back({start_time});
  }
  reply = co_await run_in_process(instance, disk, send);
  record_reply(instance, disk, start_time, reply.outcome, command == nbd::command_flush);
  if (reply.outcome == Outcome::success) {
    check_host_epochs(instance, start_time);
  }
  co_return reply;
}

Task<NbdReply> AttachmentWorkload::run_in_process(Instance instance, size_t client,
                                                  Callback<NbdClient&, Callback<NbdReply>> start) {
  if (!instance.process->is_alive()) {
    co_return NbdReply{};
  }
  co_return co_await run_in_client_process(cluster_, *instance.process,
                                           instance.connections->clients[client], std::move(start));
}

}  // namespace fencevol
