// A store on a simulated machine, and test data whose content identifies its version.
#pragma once

#include "simulation/simulator/simulator.h"
#include "target/store/store.h"

namespace fencevol {

// Identifies the content of one write of one block.
using Version = uint64_t;

Bytes make_block_data(std::span<const Version> versions);
// Returns the version that the start of `block` claims, if it looks like test data.
std::optional<Version> peek_version(ByteView block);

struct ExtentContents {
  std::map<BlockIndex, Version> versions;
  BlockMask corrupt;
};

// Adds a test failure for each block that is not exactly some version.
ExtentContents parse_read_result(ExtentIndex extent, const StoreReadResult& result);

class StoreHarness {
 public:
  StoreHarness(uint64_t seed, uint64_t store_size, std::vector<uint32_t> shard_groups);

  // Takes effect at the next open(). The default is 0.
  void set_cache_size(uint64_t size) {
    simulator.get_cluster_config().targets.front().settings.target.cache_size = size;
  }

  Status format(FormatMode mode = FormatMode::preserve_data);
  // Starts a process, after killing the previous one, and begins to open the store.
  void begin_open();
  bool is_open_finished() const { return target_->status.has_value(); }
  Status open();
  void kill_process();
  void restart_process();
  void cut_power(PowerLossMode mode = PowerLossMode::any);

  Store& get_store() { return *target_->store; }
  ShardStore& get_shard(uint32_t shard) { return get_store().get_shard(ShardId{shard}); }
  SimulatedDisk& get_disk() { return machine_.get_disk(); }
  FileImage& get_file();
  // Returns the first block of the file that holds `version`.
  uint64_t find_version_offset(Version version);
  // Puts other bytes in place of the data parity of the last batch, whose last data block holds
  // `version`.
  void erase_data_parity(Version version);

  // Appends a record in the shard's current epoch and returns its LSN.
  Lsn append_record(uint32_t shard, RecordBody body, std::span<const Version> versions = {});
  // Returns false at the timeout.
  [[nodiscard]] bool wait_until_durable(uint32_t shard);
  // Appends a record, and commits it once it is durable.
  void commit_record(uint32_t shard, RecordBody body, std::span<const Version> versions = {});
  ExtentContents read_extent(uint32_t shard, ExtentIndex extent);

  Simulator simulator;
  StoreParameters parameters;
  DurablePositions durable_positions;  // The answer to the query of open_store().
  bool are_positions_exact = true;
  uint32_t position_query_count = 0;
  bool accepts_data_loss = false;
  SimulatedProcess* process = nullptr;

 private:
  struct Target {
    std::optional<Status> status;
    std::unique_ptr<Store> store;
    TaskScope tasks;
  };

  SimulatedMachine& machine_;
  Target* target_ = nullptr;
};

// Runs a whole scan of ShardStore::scan_changed_extents().
std::vector<ExtentIndex> list_changed_extents(const ShardStore& store, Lsn lsn);

}  // namespace fencevol
