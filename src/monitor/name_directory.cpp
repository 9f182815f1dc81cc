#include "monitor/name_directory.h"

namespace fencevol {

void NameDirectory::publish_pair(PairIndex pair, const Consensus& consensus) {
  PublishedPair& published = pairs_.at(to_integer(pair));
  const ViewPointer& view = consensus.get_accepted_view();
  SortedHashes hashes = published.hashes;
  if (view != published.view &&
      (!published.view || view->name_filter.hashes != published.view->name_filter.hashes)) {
    auto sorted = std::make_shared<std::vector<NameHash>>(view->name_filter.hashes);
    std::ranges::sort(*sorted);
    hashes = std::move(sorted);
  }
  const std::scoped_lock lock(mutex_);
  published = {.is_current = consensus.is_current(),
               .generations = consensus.get_generations(),
               .view = view,
               .is_view_unconfirmed = consensus.is_view_unconfirmed(),
               .hashes = std::move(hashes)};
  published_count_ = std::max(published_count_, to_integer(pair) + 1);
}

NameLookupReply NameDirectory::answer_lookup(const NameLookup& lookup, uint32_t pair_count) const {
  NameLookupReply reply{.sequence = lookup.sequence};
  for (uint32_t index = 0;; ++index) {
    std::unique_lock lock(mutex_);
    if (index >= std::max(published_count_, pair_count)) {
      return reply;
    }
    const PublishedPair published = pairs_.at(index);
    lock.unlock();
    std::optional<NameMatches>& matches = reply.pairs.emplace_back();
    if (published.is_current) {  // I16
      const View& view = *published.view;
      matches = {.generations = published.generations,
                 .monitor_count = static_cast<uint32_t>(view.monitors.size()),
                 .matches_all = published.is_view_unconfirmed || !view.is_name_filter_complete() ||
                                view.name_filter.is_saturated,
                 .may_know_host =
                     !lookup.host_name.empty() &&
                     (published.is_view_unconfirmed ||
                      std::ranges::count(view.hosts, lookup.host_name, &HostEntry::name) != 0)};
      std::ranges::copy_if(lookup.hashes, std::back_inserter(matches->hashes), [&](NameHash hash) {
        return std::ranges::binary_search(*published.hashes, hash);
      });
    }
  }
}

}  // namespace fencevol
