// The content of a simulated file: sparse, with immutable pages, so that a copy is cheap.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <array>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "runtime/file/file.h"
#include "simulation/simulator/random.h"

namespace fencevol {

inline constexpr size_t simulated_sector_size = 512;

// What a power loss does to the writes that are not durable yet.
enum class PowerLossMode : uint8_t {
  any,  // One of the following.
  drop_all,
  keep_all,
  tear_pages,    // Each 4 KiB page independently keeps any of its versions.
  tear_sectors,  // Each sector does.
};

// Whether `page` is how a store represents zeros, as in its unused space.
bool is_zero_pattern_page(ByteView page);

class FileImage {
 public:
  explicit FileImage(uint64_t size) : size_(size) {}

  uint64_t get_size() const { return size_; }
  // Any alignment works.
  void read_bytes(uint64_t offset, MutableByteView buffer) const;
  // `offset` and the size of `data` are multiples of file_alignment.
  void write_pages(uint64_t offset, ByteView data, WriteMode mode);
  // A failed write, as Linux's page cache keeps it: readable until a power loss, and never synced.
  void write_to_cache_only(uint64_t offset, ByteView data);
  void flip_bit(uint64_t offset, unsigned bit_index);
  // Reads of the page at `offset` fail until it is written, as on a disk with a bad sector.
  void make_unreadable(uint64_t offset) { unreadable_offsets_.insert(offset); }
  void make_all_readable() { unreadable_offsets_.clear(); }
  bool is_readable(uint64_t offset, size_t size) const {
    return unreadable_offsets_.lower_bound(offset) ==
           unreadable_offsets_.lower_bound(offset + size);
  }
  // Returns the offsets of the pages that are not all zeros, in ascending order.
  std::vector<uint64_t> list_nonzero_pages() const;

  uint64_t get_written_end() const { return written_end_; }
  uint64_t get_write_count() const { return write_count_; }
  // Makes the first `write_count` writes durable.
  void sync_writes(uint64_t write_count);
  void lose_unsynced_writes(PowerLossMode mode, Random& random);

 private:
  using PageBytes = std::array<uint8_t, file_alignment>;
  using Page = std::shared_ptr<const PageBytes>;  // Null means all zeros.

  struct Version {
    uint64_t write_number;
    Page page;
  };

  static Page make_page(ByteView data);
  static const PageBytes& get_page_bytes(const Page& page);
  Page find_page(uint64_t page_index) const;
  void store_page(uint64_t page_index, Page page);

  uint64_t size_;
  uint64_t write_count_ = 0;
  uint64_t written_end_ = 0;
  boost::unordered_flat_map<uint64_t, Page> pages_;
  std::set<uint64_t> unreadable_offsets_;
  std::map<uint64_t, Page> pages_below_cache_;  // What write_to_cache_only() hides.
  // For each page with unsynced writes: its durable version, then the later ones.
  std::map<uint64_t, std::vector<Version>> unsynced_versions_;
};

}  // namespace fencevol
