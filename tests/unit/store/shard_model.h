// The specification of one ShardStore, as plain maps.
#pragma once

#include <deque>
#include <variant>

#include "base/overloaded.h"
#include "unit/store/store_harness.h"

namespace fencevol {

inline constexpr Version lost_version = UINT64_MAX;

struct ModelAppend {
  RecordHeader header;
  std::vector<Version> versions;
};
struct ModelCommit {
  Lsn lsn = 0;
};
struct ModelTruncate {
  Lsn lsn = 0;
};
struct ModelInstall {
  BlockSet blocks;
  std::map<BlockIndex, Version> versions;
  Lsn source_lsn = 0;
};
struct ModelClear {};

using ModelCall =
    std::variant<ModelAppend, ModelCommit, ModelTruncate, ModelInstall, ShardState, ModelClear>;

struct ShardModel {
  void apply_call(const ModelCall& call) {
    std::visit(Overloaded{[&](const ModelAppend& append) { tail.push_back(append); },
                          [&](const ModelCommit& request) { commit(request.lsn); },
                          [&](const ModelTruncate& truncate) {
                            tail.resize(truncate.lsn - state.position.lsn);
                          },
                          [&](const ModelInstall& install) {
                            zero_blocks(install.blocks, install.source_lsn);
                            for (const auto& [block, version] : install.versions) {
                              write_block(block, version, install.source_lsn);
                            }
                          },
                          [&](const ShardState& installed) { state = installed; },
                          [&](const ModelClear& /*clear*/) { *this = {}; }},
               call);
  }

  void commit(Lsn lsn) {
    for (; state.position.lsn < lsn; tail.pop_front()) {
      const auto& [header, versions] = tail.front();
      state.apply_record(header);
      if (const auto* write = std::get_if<WriteBlocks>(&header.body)) {
        for (size_t index = 0; index < versions.size(); ++index) {
          write_block(write->blocks[index], versions[index], header.position.lsn);
        }
      } else if (const auto* zero = std::get_if<ZeroBlocks>(&header.body)) {
        zero_blocks(zero->blocks, header.position.lsn);
      }
    }
  }

  void write_block(BlockIndex block, Version version, Lsn lsn) {
    blocks[block] = version;
    change_lsns[block] = std::max(change_lsns[block], lsn);
  }

  void zero_blocks(const BlockSet& zeroed, Lsn lsn) {
    zeroed.mask.for_each_block([&](uint32_t offset) {
      const BlockIndex block = zeroed.extent * blocks_per_extent + offset;
      if (blocks.erase(block) != 0) {
        change_lsns[block] = std::max(change_lsns[block], lsn);
      }
    });
  }

  ShardState get_appended_state() const {
    ShardState appended = state;
    for (const ModelAppend& record : tail) {
      appended.apply_record(record.header);
    }
    return appended;
  }

  Lsn get_last_lsn() const { return state.position.lsn + tail.size(); }

  ShardState state;
  std::map<BlockIndex, Version> blocks;
  std::map<BlockIndex, Lsn> change_lsns;
  std::deque<ModelAppend> tail;
};

}  // namespace fencevol
