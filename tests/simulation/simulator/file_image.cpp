#include "simulation/simulator/file_image.h"

#include <algorithm>
#include <cstring>

namespace fencevol {

bool is_zero_pattern_page(ByteView page) {
  constexpr std::string_view magic = "FEVZEROS";
  return std::ranges::equal(page.first(magic.size()), magic) &&
         std::ranges::equal(page.first(page.size() - simulated_sector_size),
                            page.subspan(simulated_sector_size));
}

void FileImage::read_bytes(uint64_t offset, MutableByteView buffer) const {
  while (!buffer.empty()) {
    const size_t page_offset = offset % file_alignment;
    const size_t length = std::min(buffer.size(), file_alignment - page_offset);
    const Page page = find_page(offset / file_alignment);
    std::memcpy(buffer.data(), get_page_bytes(page).data() + page_offset, length);
    offset += length;
    buffer = buffer.subspan(length);
  }
}

void FileImage::write_pages(uint64_t offset, ByteView data, WriteMode mode) {
  unreadable_offsets_.erase(unreadable_offsets_.lower_bound(offset),
                            unreadable_offsets_.lower_bound(offset + data.size()));
  ++write_count_;
  for (size_t position = 0; position < data.size(); position += file_alignment) {
    const uint64_t page_index = (offset + position) / file_alignment;
    Page page = make_page(data.subspan(position, file_alignment));
    if (const auto hidden = pages_below_cache_.extract(page_index)) {
      store_page(page_index, hidden.mapped());
    }
    if (mode == WriteMode::durable) {
      unsynced_versions_.erase(page_index);
    } else if (Page previous = find_page(page_index); previous != page) {
      std::vector<Version>& versions = unsynced_versions_[page_index];
      if (versions.empty()) {
        versions.push_back({0, std::move(previous)});
      }
      versions.push_back({write_count_, page});
    }
    store_page(page_index, std::move(page));
  }
}

void FileImage::write_to_cache_only(uint64_t offset, ByteView data) {
  for (size_t position = 0; position < data.size(); position += file_alignment) {
    const uint64_t page_index = (offset + position) / file_alignment;
    pages_below_cache_.emplace(page_index, find_page(page_index));
    store_page(page_index, make_page(data.subspan(position, file_alignment)));
  }
}

void FileImage::flip_bit(uint64_t offset, unsigned bit_index) {
  PageBytes bytes = get_page_bytes(find_page(offset / file_alignment));
  bytes[offset % file_alignment] ^= 1U << bit_index;
  write_pages(offset - offset % file_alignment, bytes, WriteMode::durable);
}

std::vector<uint64_t> FileImage::list_nonzero_pages() const {
  std::vector<uint64_t> offsets;
  offsets.reserve(pages_.size());
  for (const auto& [page_index, page] : pages_) {
    offsets.push_back(page_index * file_alignment);
  }
  std::ranges::sort(offsets);
  return offsets;
}

void FileImage::sync_writes(uint64_t write_count) {
  for (auto entry = unsynced_versions_.begin(); entry != unsynced_versions_.end();) {
    std::vector<Version>& versions = entry->second;
    const auto first_unsynced =
        std::ranges::upper_bound(versions, write_count, {}, &Version::write_number);
    if (first_unsynced != versions.begin()) {
      versions.erase(versions.begin(), first_unsynced - 1);
    }
    entry = versions.size() == 1 ? unsynced_versions_.erase(entry) : std::next(entry);
  }
}

void FileImage::lose_unsynced_writes(PowerLossMode mode, Random& random) {
  using enum PowerLossMode;
  if (mode == any) {
    mode = random.draw_one_of({drop_all, keep_all, tear_pages, tear_sectors});
  }
  for (auto& [page_index, page] : std::exchange(pages_below_cache_, {})) {
    store_page(page_index, std::move(page));
  }
  for (auto& [page_index, versions] : std::exchange(unsynced_versions_, {})) {
    if (mode == drop_all) {
      store_page(page_index, versions.front().page);
    } else if (mode == tear_pages) {
      store_page(page_index, random.draw_element(versions).page);
    } else if (mode == tear_sectors) {
      PageBytes bytes;
      for (size_t offset = 0; offset < file_alignment; offset += simulated_sector_size) {
        const PageBytes& source = get_page_bytes(random.draw_element(versions).page);
        std::memcpy(&bytes[offset], &source[offset], simulated_sector_size);
      }
      store_page(page_index, make_page(bytes));
    }
  }
}

FileImage::Page FileImage::make_page(ByteView data) {
  if (std::memcmp(data.data(), get_page_bytes(nullptr).data(), file_alignment) == 0) {
    return nullptr;
  }
  auto page = std::make_shared_for_overwrite<PageBytes>();
  std::memcpy(page->data(), data.data(), file_alignment);
  return page;
}

const FileImage::PageBytes& FileImage::get_page_bytes(const Page& page) {
  static constexpr PageBytes zero_page{};
  return page ? *page : zero_page;
}

FileImage::Page FileImage::find_page(uint64_t page_index) const {
  const auto found = pages_.find(page_index);
  return found == pages_.end() ? nullptr : found->second;
}

void FileImage::store_page(uint64_t page_index, Page page) {
  written_end_ = std::max(written_end_, (page_index + 1) * file_alignment);
  if (page) {
    pages_[page_index] = std::move(page);
  } else {
    pages_.erase(page_index);
  }
}

}  // namespace fencevol
