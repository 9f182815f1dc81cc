#include "simulation/random_operator/image.h"

namespace fencevol {

ContentWatch Image::watch_content() {
  auto watch = std::make_shared<ImageContent>(content);
  watches_.push_back(watch);
  return watch;
}

void Image::start_write(uint64_t offset, uint64_t length, uint32_t value) {
  const auto add_write = [&](ImageContent& target) {
    target.current.record_write(offset, length, value, /*is_certain=*/false);
    target.saved.record_write(offset, length, value, /*is_certain=*/false);
  };
  add_write(content);
  for (const ContentWatch& watch : list_watches()) {
    add_write(*watch);
  }
}

void Image::discard_unsaved_writes() {
  ++loss_count;
  content.current = content.saved;
}

void Image::roll_back_to(const ImageContent& watch) {
  content.saved.add_values(watch.saved);
  discard_unsaved_writes();
  for (const ContentWatch& other : list_watches()) {
    other->current.add_values(content.saved);
    other->saved.add_values(content.saved);
  }
  is_write_through.reset();
  limits.reset();
}

std::vector<ContentWatch> Image::list_watches() {
  std::erase_if(watches_, [](const auto& watch) { return watch.expired(); });
  return {watches_.begin(), watches_.end()};
}

}  // namespace fencevol
