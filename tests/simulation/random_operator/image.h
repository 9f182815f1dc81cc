// The full-copy model of one disk or snapshot, while requests and commands overlap.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "host/disk/disk_manager.h"
#include "simulation/snapshot_model.h"

namespace fencevol {

struct ImageContent {
  SnapshotModel current;  // As the writing client must see it.
  SnapshotModel saved;    // As any later client must see it.
};

// The content at some instant, and each write that has started since.
using ContentWatch = std::shared_ptr<ImageContent>;

struct WriterLocation {
  size_t host = 0;
  Duration start_time{};
};

class Image {
 public:
  Image(std::string name, uint64_t size, const SnapshotModel& model)
      : name(std::move(name)), size(size), content{model, model} {}

  bool is_snapshot() const { return name.find('@') != std::string::npos; }
  ContentWatch watch_content();
  void start_write(uint64_t offset, uint64_t length, uint32_t value);
  void discard_unsaved_writes();
  // The content may now be any that `watch` has as saved. The settings become unknown.
  void roll_back_to(const ImageContent& watch);

  std::string name;
  uint64_t size;
  ImageContent content;
  uint64_t loss_count = 0;  // How often writes may have been lost.
  uint64_t verified_loss_count = 0;
  std::optional<WriterLocation> writer;
  std::optional<size_t> former_writer_host;
  Duration last_write_time{};  // When the last VM ended, or `never` while one runs.
  ContentWatch outage_watch;   // Since the start of the last outage that may end with `force`.

  PairIndex last_known_pair{};  // Only selects the destination of a move.
  DiskPolicy policy = DiskPolicy::single_writer;
  // These are empty while they are unknown.
  std::optional<bool> is_write_through = false;
  std::optional<DiskLimits> limits = DiskLimits{};

  bool is_modelled = true;  // False once it is deleted, or its name or size is unknown.
  bool is_busy = false;     // One command at a time changes its entry.
  bool is_private = false;  // Only the command that has created it uses it.
  bool is_closing = false;  // Its clients end, and no new one starts.
  size_t client_count = 0;
  size_t running_request_count = 0;
  // A rollback by `force` may undo these changes of the catalog in part.
  size_t running_change_count = 0;
  Duration last_change_time{};

 private:
  std::vector<ContentWatch> list_watches();

  std::list<std::weak_ptr<ImageContent>> watches_;
};

using ImagePointer = std::shared_ptr<Image>;

}  // namespace fencevol
