// The random operator's commands. Each updates the model by its answer.
#pragma once

#include "simulation/random_operator/operator_context.h"

namespace fencevol {

class Commands {
 public:
  // Each run uses a random subset of the commands.
  explicit Commands(OperatorContext& context);

  // Runs one command after another, until the context is stopping.
  Task<> run_until_stop();
  bool has_clients() const { return !clients_.is_empty(); }

 private:
  enum class Operand : uint8_t { disk, snapshot };
  struct Command {
    Task<> (Commands::*run)(ImagePointer);
    Operand operand;
    bool is_exclusive;  // No other exclusive command runs for its operand or that operand's disk.
  };

  ImagePointer find_disk(const Image& snapshot);
  std::vector<ImagePointer> list_snapshots(const Image& disk);
  bool is_crowded() const;
  Task<> close_disk(ImagePointer disk);
  Task<> run_vms(ImagePointer disk);

  // Returns whether the change has taken effect. `code_if_done` is what a repetition then gets. If
  // the outcome stays unknown, `image` is removed from the model.
  template <class Request>
  Task<bool> run_change(ImagePointer image, std::string kind, Request request,
                        std::optional<ErrorCode> code_if_done = {},
                        std::optional<PairIndex> pair = {});
  // As run_change(), for a change that a rollback may undo in part.
  template <class Request>
  Task<bool> change_catalog(ImagePointer image, std::string kind, Request request,
                            std::optional<ErrorCode> code_if_done = {},
                            std::optional<PairIndex> pair = {});
  // As run_change(), for a command that creates `image` from `source`.
  template <class Request>
  Task<bool> create_image(ImagePointer image, ImagePointer source, std::string kind,
                          Request request, std::optional<PairIndex> pair = {});

  // Returns whether the command has taken effect, and `image` is still modelled.
  bool check_answer(const Image& image, const std::string& kind, const Status& status,
                    std::optional<ErrorCode> success_code);
  void count_command(const std::string& kind, bool is_done);

  Task<> create_disk();
  Task<ImagePointer> take_snapshot(ImagePointer disk);
  Task<bool> commit_import(ImagePointer disk, ImportDifferenceRequest request);

  Task<> create_snapshot(ImagePointer disk);
  Task<> back_up_disk(ImagePointer disk);
  Task<> delete_disk(ImagePointer disk);
  Task<> rename_disk(ImagePointer disk);
  Task<> resize_disk(ImagePointer disk);
  Task<> move_disk(ImagePointer disk);
  Task<> import_difference(ImagePointer disk);
  Task<> set_write_through(ImagePointer disk);
  Task<> set_limits(ImagePointer disk);
  Task<> describe_disk(ImagePointer disk);
  Task<> repair_metadata(ImagePointer disk);
  Task<> read_image(ImagePointer image);
  Task<> delete_snapshot(ImagePointer snapshot);
  Task<> clone_snapshot(ImagePointer snapshot);
  Task<> roll_back_disk(ImagePointer snapshot);

  OperatorContext& context_;
  Random& random_ = context_.random;
  std::vector<Command> commands_;
  TaskScope clients_;
};

}  // namespace fencevol
