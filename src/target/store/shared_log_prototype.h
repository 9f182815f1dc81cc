// Measures one log write for all groups. NOT RECOVERABLE: the batches go to a scratch ring, and
// only the cache holds them at their locations.
#pragma once
#include <sys/uio.h>
#include <unistd.h>
#include <mutex>
#include <thread>
#include "base/check.h"
#include "base/tune.h"
#include "runtime/loop/event_loop.h"
namespace fencevol {
struct SharedLog {
  struct Item {
    EventLoop* loop;
    ByteView data;
    Callback<> done;
  };
  std::mutex mutex;
  std::vector<Item> items;
  std::atomic<int> count = 0;
  explicit SharedLog(const std::string& path) {
    std::thread([this, file = ::open((path + ".ring").c_str(), O_CREAT | O_RDWR | O_DIRECT, 0600)] {
      constexpr size_t size = 512 << 20;
      const AlignedBuffer zeros = AlignedBuffer::make_contiguous(2 << 20);
      for (size_t o = 0; o < size + (4 << 20); o += 2 << 20)
        FENCEVOL_CHECK(::pwrite(file, zeros.get_bytes().data(), 2 << 20, o) > 0);
      for (size_t offset = 0;;) {
        count.wait(0);
        const auto end =
            std::chrono::steady_clock::now() + std::chrono::microseconds(int(TUNE(GATHER, 100)));
        while (count < 3 && std::chrono::steady_clock::now() < end) {
        }
        std::vector<Item> round;
        {
          const std::lock_guard lock(mutex);
          round.swap(items);
          count = 0;
        }
        std::vector<iovec> vectors;
        for (Item& item : round)
          vectors.push_back({const_cast<uint8_t*>(item.data.data()), item.data.size()});
        const ssize_t written = ::pwritev2(file, vectors.data(), vectors.size(), offset, RWF_DSYNC);
        FENCEVOL_CHECK(written > 0);
        offset = (offset + written) % size;
        for (Item& item : round)
          item.loop->post(std::move(item.done));
        for (const auto until = std::chrono::steady_clock::now() + 300us;
             count == 0 && std::chrono::steady_clock::now() < until;) {
        }
      }
    }).detach();
  }
  void write(Item item) {
    {
      const std::lock_guard lock(mutex);
      items.push_back(std::move(item));
      ++count;
    }
    count.notify_one();
  }
};
}  // namespace fencevol
