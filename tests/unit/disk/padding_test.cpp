// A stored structure whose encoding shrinks is followed by zeros, so that a later release can
// append fields.
#include "host/disk/access/client_summary_store.h"
#include "host/disk/catalog/catalog.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

class PaddingTest : public testing::Test, public DiskCluster {
 protected:
  MutableByteView get_payload(BlockIndex block) {
    return MutableByteView(logs[0]->get_blocks().at(block)).subspan(metadata_header_size);
  }

  template <class Value>
  void expect_padding(BlockIndex block, size_t begin = 0, size_t end = metadata_payload_size) {
    simulator.run_for(1s);
    Decoder decoder(get_payload(block).subspan(begin, end - begin));
    Value value;
    ASSERT_TRUE(decoder.read(value));
    EXPECT_EQ(std::ranges::count(decoder.get_remaining(), 0), decoder.get_remaining().size());
  }

  void rename_disk(const std::string& name, const std::string& new_name) {
    ASSERT_TRUE(run_operation<Status>(
        [&](auto done) { get_manager(0).rename_disk(name, new_name, done); }));
  }

  static BlockIndex get_page_block(const std::string& name) {
    return get_first_catalog_block(Catalog::get_bucket(name));
  }

  const std::string long_name = std::string(200, 'n');
};

TEST_F(PaddingTest, FollowsADiskHeaderThatHasLostAnEntry) {
  DiskHandle& handle = create_and_open_disk(0, "disk", mebibyte);
  const BlockIndex block = get_header_block(handle.get_info().id);
  close_disk(handle);
  stop_host(0);
  DiskHeader header;
  ASSERT_TRUE(Decoder(get_payload(block)).read(header));
  header.plain_hosts.entries.assign(PlainHostRecord::max_entry_count, {1, HostEpoch{1}});
  encode_into(get_payload(block).data(), header);
  ASSERT_TRUE(delete_disk(1, "disk"));
  expect_padding<DiskHeader>(block, 0, entry_copy_offset);
}

TEST_F(PaddingTest, FollowsThePageAndTheEntryCopyOfARenamedDisk) {
  ASSERT_TRUE(create_disks(0, {long_name}, mebibyte));
  rename_disk(long_name, "a");
  expect_padding<CatalogPage>(get_page_block(long_name));
  expect_padding<CatalogEntry>(get_header_block(list_disks(0).at(0).id), entry_copy_offset);
}

TEST_F(PaddingTest, ReplacesWhatAnEarlierReleaseHasLeftInBothPagesOfARename) {
  ASSERT_TRUE(create_disks(1, {"a", "b"}, mebibyte));
  ASSERT_TRUE(delete_disk(1, "b"));
  stop_host(1);
  for (const std::string name : {"a", "b"}) {
    std::ranges::fill(get_payload(get_page_block(name)).subspan(100), 1);
  }
  rename_disk("a", "b");
  expect_padding<CatalogPage>(get_page_block("a"));
  expect_padding<CatalogPage>(get_page_block("b"));
}

TEST_F(PaddingTest, FollowsTheClientBlocksOfAHostWithFewerClients) {
  for (const uint32_t count : {10, 1}) {
    const ClientSummary summary{.clients = {.processes = {count, {.pid = 7, .start_time = 7}}}};
    ASSERT_TRUE(run_operation<Status>([&](auto done) {
      get_manager(0).save_client_summary(summary, std::vector<uint64_t>(count, 7), done);
    }));
  }
  expect_padding<ClientSummaryBlock>(get_client_summary_block(HostId{0}));
  expect_padding<ReservedDiskBlock>(get_reserved_disk_block(HostId{0}));
}

}  // namespace
}  // namespace fencevol
