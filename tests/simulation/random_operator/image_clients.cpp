#include "simulation/random_operator/image_clients.h"

#include "base/counters.h"
#include "base/log.h"
#include "runtime/loop/concurrency.h"
#include "simulation/random_operator/nbd_session.h"

namespace fencevol {
namespace {

constexpr uint32_t region_size = SnapshotModel::cells_per_region * SnapshotModel::cell_size;

constexpr uint64_t get_region_offset(size_t region) {
  return SnapshotModel::get_cell_offset(region * SnapshotModel::cells_per_region);
}

// Only the regions that are wholly within a disk are accessed.
size_t count_regions(uint64_t size) {
  size_t count = SnapshotModel::region_count;
  while (get_region_offset(count - 1) + region_size > size) {
    --count;
  }
  return count;
}

// Reads `count` regions, and the space between them, in one request.
Task<bool> verify_regions(OperatorContext& context, Image& image, NbdSession& session, size_t first,
                          size_t count, bool is_writer) {
  const ContentWatch watch = image.watch_content();
  const uint64_t loss_count = image.loss_count;
  const uint64_t offset = get_region_offset(first);
  const auto length = static_cast<uint32_t>((count - 1) * extent_size + region_size);
  const std::optional<Bytes> data = co_await session.run_request(
      {.command = nbd::command_read, .offset = offset, .length = length});
  SnapshotModel model =
      is_writer ? watch->current : context.select_model(image, *watch, loss_count);
  for (size_t index = 0; data && index < count; ++index) {
    const ByteView bytes = ByteView(*data).subspan(index * extent_size, region_size);
    Status status = model.record_read(first + index, bytes);
    // A snapshot never changes, except by a rollback.
    if (status && image.is_snapshot() && image.loss_count == loss_count) {
      status = image.content.current.record_read(first + index, bytes);
      image.content.saved = image.content.current;
    }
    if (!status) {
      context.report_violation(
          image, "content",
          fmt::format("on host-{}, {}", session.get_host(), status.error().message));
    }
    increment_counter<"operator.region_compared">();
  }
  co_return data.has_value();
}

// Each cell that block status reports as zeros must be able to read as zeros.
Task<bool> verify_allocation(OperatorContext& context, Image& image, NbdSession& session,
                             bool is_writer) {
  const ContentWatch watch = image.watch_content();
  const uint64_t loss_count = image.loss_count;
  const std::optional<Bytes> data = co_await session.run_request(
      {.command = nbd::command_block_status, .length = static_cast<uint32_t>(session.get_size())});
  const SnapshotModel& model =
      is_writer ? watch->current : context.select_model(image, *watch, loss_count);
  uint64_t offset = 0;
  for (size_t index = 0; data && index < data->size(); index += sizeof(nbd::BlockDescriptor)) {
    const auto descriptor =
        nbd::load_structure<nbd::BlockDescriptor>(ByteView(*data).subspan(index));
    if ((descriptor.flags & nbd::allocation_flag_zero) != 0 &&
        !model.may_be_zero(offset, descriptor.length)) {
      context.report_violation(
          image, "content",
          fmt::format("on host-{}, block status reports zeros at offset {}, length {}",
                      session.get_host(), offset, descriptor.length.value()));
    }
    offset += descriptor.length;
    increment_counter<"operator.allocation_run_compared">();
  }
  co_return data.has_value();
}

Task<bool> verify_all_regions(OperatorContext& context, Image& image, NbdSession& session,
                              bool is_writer) {
  bool is_running = co_await verify_allocation(context, image, session, is_writer);
  for (size_t region = 0; is_running && region < count_regions(session.get_size()); ++region) {
    is_running = co_await verify_regions(context, image, session, region, 1, is_writer);
  }
  co_return is_running;
}

class Vm {
 public:
  Vm(OperatorContext& context, ImagePointer image) : context_(context), image_(std::move(image)) {}

  Task<bool> run_until_end(size_t request_count) {
    const bool is_attached = random_.draw_chance(0.6);
    bool is_running =
        co_await start_session(is_attached ? std::optional(AttachMode::force) : std::nullopt);
    if (is_running && !is_attached && context_.has_exited_openers && random_.draw_chance(0.5)) {
      session_->exit_opener();
    }
    // New writes would hide what a crash or a rollback has lost.
    if (is_running &&
        std::exchange(image_->verified_loss_count, image_->loss_count) != image_->loss_count) {
      is_running = co_await verify_all_regions(context_, *image_, *session_, true);
    }
    while (is_running) {
      remaining_request_count_ = request_count;
      const size_t queue_depth = random_.draw_between(1, 4);
      is_running = (co_await for_each_index(queue_depth, queue_depth,
                                            [this](uint64_t) { return run_queue(); }))
                       .has_value() &&
                   !session_->has_failed();
      if (!is_running || !is_attached || should_stop() || random_.draw_chance(0.5)) {
        break;
      }
      Task<bool> change = random_.draw_chance(0.7) ? migrate_vm() : save_and_restore_vm();
      is_running = co_await change;
    }
    const bool is_saved = is_running && random_.draw_chance(0.8) && co_await flush_disk();
    session_.reset();
    if (!is_saved) {
      image_->discard_unsaved_writes();
    }
    if (image_->writer) {
      image_->former_writer_host = std::exchange(image_->writer, std::nullopt)->host;
    }
    for (const size_t host : attachment_hosts_) {
      co_await detach_tokens(context_, host, image_->name);
    }
    co_return is_saved;
  }

 private:
  bool should_stop() const {
    return context_.is_stopping || image_->is_closing || !image_->is_modelled;
  }

  Task<std::unique_ptr<NbdSession>> create_session(std::optional<AttachMode> mode,
                                                   ClientToken predecessor) {
    auto session = std::make_unique<NbdSession>(context_, image_, context_.draw_host());
    if (mode) {
      attachment_hosts_.insert(session->get_host());
      if (!co_await session->attach_disk(*mode, predecessor)) {
        co_return nullptr;
      }
    }
    co_return session;
  }

  Task<bool> start_session(std::optional<AttachMode> mode, ClientToken predecessor = {}) {
    const Duration start_time = context_.cluster.get_time();
    session_ = co_await create_session(mode, predecessor);
    if (!session_) {
      co_return false;
    }
    image_->writer = {session_->get_host(), start_time};
    co_return co_await session_->connect_to_host();
  }

  Task<bool> migrate_vm() {
    const Duration start_time = context_.cluster.get_time();
    std::unique_ptr<NbdSession> successor =
        co_await create_session(AttachMode::from_token, session_->get_token());
    if (!successor) {
      co_return true;
    }
    if (!co_await session_->detach_disk(DetachReason::migrated) ||
        context_.is_host_disturbed(image_->writer->host, image_->writer->start_time)) {
      co_return false;
    }
    increment_counter<"operator.vm_migrated">();
    session_ = std::move(successor);
    image_->writer = {session_->get_host(), start_time};
    co_return co_await session_->connect_to_host();
  }

  Task<bool> save_and_restore_vm() {
    if (!co_await flush_disk() || !co_await session_->detach_disk(DetachReason::saved)) {
      co_return false;
    }
    increment_counter<"operator.vm_saved">();
    co_await context_.workload.wait_for_turn(context_.cluster.get_controller_loop());
    co_return co_await start_session(AttachMode::after, session_->get_token());
  }

  Task<Status> run_queue() {
    while (remaining_request_count_ > 0 && !session_->has_failed()) {
      --remaining_request_count_;
      const uint64_t percentile = random_.draw_index(100);
      const size_t region_count = count_regions(session_->get_size());
      const size_t region = std::min<size_t>(
          first_region_ + random_.draw_index(std::min(used_region_count_, region_count)),
          region_count - 1);
      const size_t read_count =
          random_.draw_chance(0.03) ? std::min<size_t>(3, region_count - region) : 1;
      Task<bool> request =
          percentile < read_percentage_ / 4 ? verify_allocation(context_, *image_, *session_, true)
          : percentile < read_percentage_
              ? verify_regions(context_, *image_, *session_, region, read_count, true)
          : percentile < 85 ? modify_region(region)
                            : flush_disk();
      co_await request;
      if (should_stop()) {
        break;
      }
      co_await context_.workload.wait_for_turn(context_.cluster.get_controller_loop());
    }
    co_return Status{};
  }

  Task<bool> modify_region(size_t region) {
    const size_t first_cell = random_.draw_index(SnapshotModel::cells_per_region);
    uint64_t offset = get_region_offset(region) + first_cell * SnapshotModel::cell_size;
    uint32_t length = SnapshotModel::cell_size *
                      random_.draw_between(1, SnapshotModel::cells_per_region - first_cell);
    uint16_t command = random_.draw_chance(0.8)
                           ? nbd::command_write
                           : random_.draw_one_of({nbd::command_trim, nbd::command_write_zeroes});
    if (random_.draw_chance(0.04)) {
      command = nbd::command_trim;
      offset = region * extent_size;
      length = extent_size;
    }
    if (std::ranges::any_of(written_ranges_, [&](const auto& range) {
          return range.first < offset + length && offset < range.first + range.second;
        })) {
      co_return true;
    }
    const bool is_fua = random_.draw_chance(0.2);
    const bool was_write_through = image_->is_write_through == true;
    const uint64_t loss_count = image_->loss_count;
    const uint32_t value = command == nbd::command_write ? ++context_.last_number : 0;
    log_info("operator: {} gets value {} at offset {}, length {}", image_->name, value, offset,
             length);
    written_ranges_[offset] = length;
    image_->start_write(offset, length, value);
    const uint16_t flags = (is_fua ? nbd::command_flag_fua : 0) |
                           (command == nbd::command_write_zeroes ? nbd::command_flag_no_hole : 0);
    const Bytes payload = value == 0 ? Bytes{} : SnapshotModel::make_payload(offset, length, value);
    if (!co_await session_->run_request(
            {.flags = flags, .command = command, .offset = offset, .length = length}, payload)) {
      co_return false;
    }
    written_ranges_.erase(offset);
    if (image_->loss_count == loss_count) {
      image_->content.current.record_write(offset, length, value, /*is_certain=*/true);
      const bool is_saved = is_fua || (was_write_through && image_->is_write_through == true);
      image_->content.saved.record_write(offset, length, value, is_saved);
    }
    co_return true;
  }

  Task<bool> flush_disk() {
    const ContentWatch watch = image_->watch_content();
    if (!co_await session_->run_request({.command = nbd::command_flush})) {
      co_return false;
    }
    log_info("operator: {} is flushed", image_->name);
    image_->content.saved = watch->current;
    co_return true;
  }

  OperatorContext& context_;
  Random& random_ = context_.random;
  const ImagePointer image_;
  const uint64_t read_percentage_ = random_.draw_one_of({10, 30, 30, 80});
  // The locks of the other regions stay with the disk's former hosts.
  const size_t first_region_ = random_.draw_one_of<size_t>({0, 0, 4});
  const size_t used_region_count_ = random_.draw_one_of<size_t>({1, 3, 8, 8});
  std::unique_ptr<NbdSession> session_;
  std::set<size_t> attachment_hosts_;
  std::map<uint64_t, uint32_t> written_ranges_;  // The length of each write in flight, by offset.
  size_t remaining_request_count_ = 0;
};

struct HotBlockClient {
  size_t host = 0;
  uint64_t offset = 0;
  uint64_t stride = 0;  // Zero for a client of a hot block.
  uint32_t trim_length = 0;
};

Task<> run_hot_block_client(OperatorContext& context, ImagePointer image, HotBlockClient plan) {
  constexpr uint64_t max_extent_count = 200;
  NbdSession session(context, image, plan.host);
  bool is_running = co_await session.connect_to_host();
  for (uint64_t index = 0;
       is_running && !context.is_stopping && index * plan.stride < max_extent_count * extent_size;
       ++index) {
    const uint64_t offset = plan.offset + index * plan.stride;
    const bool is_trim = plan.trim_length != 0 && context.random.draw_chance(0.5);
    const nbd::RequestHeader header{.command = is_trim ? nbd::command_trim : nbd::command_write,
                                    .offset = offset,
                                    .length = is_trim ? plan.trim_length : block_size};
    is_running =
        (co_await session.run_request(header, Bytes(is_trim ? 0 : block_size, 1))).has_value();
  }
}

}  // namespace

Task<bool> run_vm(OperatorContext& context, ImagePointer image, size_t request_count) {
  ++image->client_count;
  image->last_write_time = never;
  Vm vm(context, image);
  const bool is_saved = co_await vm.run_until_end(request_count);
  image->last_write_time = context.cluster.get_time();
  --image->client_count;
  co_return is_saved;
}

Task<bool> verify_image(OperatorContext& context, ImagePointer image) {
  ++image->client_count;
  const uint64_t min_size = image->size;
  NbdSession session(context, image, context.draw_host());
  if (image->policy == DiskPolicy::single_writer) {
    session.allow_takeover();
  }
  bool is_running = co_await session.connect_to_host();
  if (is_running && (session.get_size() < min_size ||
                     (session.get_size() > image->size && image->running_change_count == 0))) {
    context.report_violation(
        *image, "size",
        fmt::format("the size is {}; expected {}", session.get_size(), image->size));
  }
  is_running = is_running && co_await verify_all_regions(context, *image, session, false);
  --image->client_count;
  co_return is_running;
}

Task<> run_hot_block_load(OperatorContext& context) {
  Random& random = context.random;
  const uint64_t gibibyte_count = random.draw_one_of({1, 4, 12, 12});
  const auto image = std::make_shared<Image>(context.make_name("hot-"), gibibyte_count * gibibyte,
                                             SnapshotModel{});
  const CreateDisksRequest request{
      {image->name}, context.base_offset + image->size, DiskPolicy::shared};
  if (!(co_await context.run_command("create " + image->name, request, context.draw_pair()))
           .result) {
    co_return;
  }
  const size_t hot_host_count = random.draw_between(2, 6);
  const uint32_t trim_length = random.draw_one_of<uint32_t>({block_size, block_size, extent_size});
  TaskScope clients;
  for (uint64_t offset = 0; offset < image->size; offset += gibibyte) {
    for (size_t host = 0; host < hot_host_count; ++host) {
      clients.spawn(run_hot_block_client(context, image, {host, offset, 0, trim_length}));
    }
    const size_t host =
        random.draw_between(hot_host_count, context.cluster.get_config().hosts.size() - 1);
    clients.spawn(run_hot_block_client(context, image, {host, offset + extent_size, extent_size}));
  }
  while (!clients.is_empty()) {
    co_await context.cluster.sleep(100ms);
  }
}

}  // namespace fencevol
