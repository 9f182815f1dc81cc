#include "target/spare_store.h"

#include "base/log.h"
#include "target/replication/recovery/store_opener.h"
#include "target/store/store_layout.h"

namespace fencevol {
namespace {

// Covers a claim and its repetitions.
constexpr Duration confirmation_lifetime = 20s;
// Failing checks of a large store take at most this fraction of the time.
constexpr int retry_delay_factor = 10;

}  // namespace

// The pair and the target are not known yet, and no check of a blank store depends on them.
StoreParameters SpareStore::make_parameters() const {
  return make_store_parameters(context_.cluster, TargetId{}, context_.cluster.data_shard_count);
}

// I3: only a blank store is offered. The store of a replaced target is not one.
Task<std::string> SpareStore::find_obstacle() {
  const NodeConfig& node = context_.node;
  const Result<StoreParameters> parameters = co_await read_store_parameters(context_);
  if (parameters || parameters.error().code != ErrorCode::not_found) {
    co_return fmt::format("{} is not blank{}", node.store_path,
                          parameters ? "" : ": " + parameters.error().message);
  }
  const Result<std::unique_ptr<File>> file = context_.loop.open_file(node.store_path);
  co_return !file && !node.store_path.starts_with(node.data_directory + "/") ? file.error().message
                                                                             : "";
}

SpareStore::FileIdentity SpareStore::identify_file() const {
  const Result<FileAttributes> attributes = context_.runtime.inspect_file(context_.node.store_path);
  const Result<std::unique_ptr<File>> file = context_.loop.open_file(context_.node.store_path);
  return {attributes ? attributes->device_id : 0, file ? (*file)->get_size() : 0};
}

Task<> SpareStore::inspect_store() {
  std::string problem = co_await find_obstacle();
  const FileIdentity file = identify_file();
  if (!problem.empty() || (!is_checking_ && file != checked_file_)) {
    check_result_.reset();
    confirmation_time_.reset();
  }
  if (problem.empty() && !(check_result_ && *check_result_)) {
    if (!check_result_ || context_.loop.get_time() >= next_check_time_) {
      start_check(false);
    }
    // The check of an absent file creates it, and can succeed without suspending.
    if (!check_result_) {
      problem = fmt::format("it is checking that all of {} is blank", context_.node.store_path);
    } else if (!*check_result_) {
      problem = check_result_->error().message;
    }
  }
  if (std::exchange(problem_, problem) != problem && !problem.empty()) {
    log_warning("this spare can replace no target: {}", problem);
  }
  data_capacity_bytes_ =
      StoreLayout::find_max_data_capacity(file.size, make_parameters().get_group_count()) *
      block_size;
}

void SpareStore::start_check(bool is_for_claim) {
  if (std::exchange(is_checking_, true)) {
    return;
  }
  check_.emplace().spawn(
      prepare_blank_store(context_, make_parameters()),
      [this, is_for_claim, previous_file = identify_file(),
       start_time = context_.loop.get_time()](const Status& status) {
        const TimePoint now = context_.loop.get_time();
        is_checking_ = false;
        check_result_ = status;
        // The check gives an absent or empty file its size.
        checked_file_ = previous_file.size == 0 ? identify_file() : previous_file;
        next_check_time_ = now + retry_delay_factor * (now - start_time);
        confirmation_time_ = status && is_for_claim ? std::optional(now) : std::nullopt;
      });
}

bool SpareStore::is_confirmed() const {
  return confirmation_time_ &&
         context_.loop.get_time() - *confirmation_time_ < confirmation_lifetime;
}

bool SpareStore::confirm_for_claim() {
  if (!is_confirmed()) {
    start_check(true);
  }
  return is_confirmed();
}

Task<> SpareStore::begin_format(StoreParameters parameters) {
  check_.reset();
  if (!is_confirmed()) {
    co_return;
  }
  if (const Status status = co_await fencevol::begin_format(context_, std::move(parameters));
      !status) {
    log_warning("cannot begin the format: {}", status.error().message);
  }
}

}  // namespace fencevol
