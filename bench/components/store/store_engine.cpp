#include "bench/components/store/engine.h"

namespace fencevol {
namespace {

class StoreEngine final : public Engine {
 public:
  StoreEngine(ShardStore& store, bool is_dense, DurableHandler on_durable)
      : store_(store), is_dense_(is_dense) {
    store.set_durable_handler([&store, on_durable = std::move(on_durable)]() mutable {
      const Lsn lsn = store.get_durable_lsn();
      store.commit(lsn);
      store.set_change_floor(lsn);
      on_durable(lsn);
    });
  }

  void write_record(std::span<const uint32_t> slots, ByteView data) override {
    const Lsn lsn = store_.get_appended_state().position.lsn + 1;
    WriteBlocks write;
    for (const uint32_t slot : slots) {
      write.blocks.push_back(get_slot_block(slot, is_dense_));
    }
    const RequestId request{static_cast<HostId>(lsn % 64), HostEpoch{1},
                            static_cast<uint32_t>(lsn / 64 % 64), lsn};
    store_.append({{ShardEpoch{1}, lsn}, {{request}}, std::move(write)}, data);
  }

 private:
  ShardStore& store_;
  const bool is_dense_;
};

}  // namespace

std::unique_ptr<Engine> create_store_engine(ShardStore& store, bool is_dense,
                                            Engine::DurableHandler on_durable) {
  return std::make_unique<StoreEngine>(store, is_dense, std::move(on_durable));
}

}  // namespace fencevol
