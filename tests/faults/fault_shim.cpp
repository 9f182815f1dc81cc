// Injects disk and wall-clock faults into an unmodified node, through LD_PRELOAD.
//
// Disk requests make no library call, but they pass through liburing's submit functions. Those are
// interposed here, and edit the submission queue before the kernel sees it. The faults of node NAME
// are in the file $FENCEVOL_FAULT_DIRECTORY/NAME, which shim.py writes.
//
// If NAME.undo exists beside it, the shim saves there the durable content of each block that has an
// unsynced write, so that shim.py can drop those writes at a power loss.

#include <dlfcn.h>
#include <fcntl.h>
#include <liburing.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <chrono>
#include <cstdarg>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "shim_faults.h"

namespace {

using Clock = std::chrono::steady_clock;

// Describes the one file that a monitor or target writes. The file of this structure is sparse.
struct UndoFile {
  static constexpr size_t block_size = 4096;
  static constexpr size_t block_count = size_t{1} << 20;

  uint8_t is_unsynced[block_count];
  uint8_t durable_content[block_count][block_size];
};

struct HeldRequest {
  Clock::time_point transfer_end_time;  // The delay follows.
  io_uring_sqe entry;
};

const ShimFaults* faults = nullptr;
UndoFile* undo_file = nullptr;
std::atomic<Clock::time_point> disk_idle_time;  // When the bandwidth is no longer in use.
// The bytes that `last_batch_tag` protects.
std::atomic<uint64_t> last_batch_start;
std::atomic<uint64_t> last_batch_end;
// A thread has one ring.
thread_local std::deque<HeldRequest> held_requests;

template <class Content>
Content* map_file(const std::string& path) {
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  void* mapping =
      ::mmap(nullptr, sizeof(Content), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) {
    std::abort();
  }
  ::close(descriptor);
  return static_cast<Content*>(mapping);
}

// The command line of a node ends with its role, its name, and options such as --cpus=LIST.
[[gnu::constructor]] void map_faults(int argument_count, char** arguments) {
  const char* directory = ::secure_getenv("FENCEVOL_FAULT_DIRECTORY");
  while (argument_count > 0 && std::string_view(arguments[argument_count - 1]).starts_with("--")) {
    --argument_count;
  }
  if (directory == nullptr || argument_count < 2) {
    return;
  }
  const std::string_view role = arguments[argument_count - 2];
  if (role != "monitor" && role != "target" && role != "spare" && role != "host") {
    return;
  }
  const std::string path = std::string(directory) + "/" + arguments[argument_count - 1];
  faults = map_file<ShimFaults>(path);
  if (::access((path + ".undo").c_str(), F_OK) == 0) {
    undo_file = map_file<UndoFile>(path + ".undo");
  }
}

template <class Function>
Function* find_original(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

// The node also reads its timerfd and eventfd through the ring, 8 bytes at a time.
bool is_disk_request(const io_uring_sqe& entry) {
  return entry.opcode == IORING_OP_FSYNC ||
         ((entry.opcode == IORING_OP_WRITE || entry.opcode == IORING_OP_READ) && entry.len >= 512);
}

// The node ignores a completion without user data.
void replace_with_nop(io_uring_sqe& entry, uint64_t user_data) {
  entry = {};
  entry.opcode = IORING_OP_NOP;
  entry.user_data = user_data;
}

// A request takes effect at its submission, so only a missing sync is detected, not a late one.
void track_durability(io_uring_sqe& entry) {
  if (entry.opcode == IORING_OP_FSYNC) {
    if (faults->drops_syncs != 0) {
      replace_with_nop(entry, entry.user_data);
    } else if (undo_file != nullptr) {
      std::memset(undo_file->is_unsynced, 0, sizeof(undo_file->is_unsynced));
    }
    return;
  }
  if (faults->drops_syncs != 0) {
    entry.rw_flags &= ~(RWF_DSYNC | RWF_SYNC);
  }
  if (undo_file == nullptr) {
    return;
  }
  const bool is_synced = (entry.rw_flags & (RWF_DSYNC | RWF_SYNC)) != 0;
  for (uint64_t offset = entry.off; offset < entry.off + entry.len;
       offset += UndoFile::block_size) {
    const size_t block = offset / UndoFile::block_size;
    if (block >= UndoFile::block_count ||
        (!is_synced && undo_file->is_unsynced[block] == 0 &&
         ::pread(entry.fd, undo_file->durable_content[block], UndoFile::block_size,
                 static_cast<off_t>(offset)) < 0)) {
      std::abort();
    }
    undo_file->is_unsynced[block] = is_synced ? 0 : 1;
  }
}

bool should_fail(const io_uring_sqe& entry) {
  if (entry.opcode != IORING_OP_READ) {
    return faults->fails_writes != 0;
  }
  return faults->fails_reads != 0 ||
         static_cast<uint64_t>(faults->unreadable_offset) - entry.off < entry.len;
}

// Also records the range of a write that contains `last_batch_tag`.
bool overwrites_last_batch(const io_uring_sqe& entry) {
  const int64_t tag = faults->last_batch_tag;
  if (tag == 0 || entry.opcode != IORING_OP_WRITE) {
    return false;
  }
  if (last_batch_end != 0) {
    return entry.off < last_batch_end && entry.off + entry.len > last_batch_start;
  }
  const auto* data = std::bit_cast<const std::byte*>(entry.addr);
  for (size_t offset = 0; offset < entry.len; offset += UndoFile::block_size) {
    if (std::memcmp(data + offset, &tag, sizeof(tag)) == 0) {
      last_batch_start = entry.off + offset;
      last_batch_end = entry.off + entry.len;
      break;
    }
  }
  return false;
}

// Returns when the transfer of `size` bytes ends.
Clock::time_point reserve_bandwidth(uint32_t size, Clock::time_point now) {
  const int64_t rate = faults->disk_bytes_per_second;
  if (rate == 0) {
    return now;
  }
  const auto duration = std::chrono::nanoseconds(std::chrono::seconds(size)) / rate;
  Clock::time_point idle_time = disk_idle_time;
  while (!disk_idle_time.compare_exchange_weak(idle_time, std::max(idle_time, now) + duration)) {
  }
  return std::max(idle_time, now) + duration;
}

void inject_faults(io_uring* ring) {
  if (faults == nullptr) {
    return;
  }
  const Clock::time_point now = Clock::now();
  const std::chrono::milliseconds delay(faults->disk_delay_ms);
  for (unsigned index = ring->sq.sqe_head; index != ring->sq.sqe_tail; ++index) {
    io_uring_sqe& entry = ring->sq.sqes[index & ring->sq.ring_mask];
    if (!is_disk_request(entry)) {
      continue;
    }
    if (should_fail(entry)) {
      entry.fd = -1;
    } else if (overwrites_last_batch(entry)) {
      replace_with_nop(entry, 0);
    } else if (delay.count() != 0 || faults->disk_bytes_per_second != 0) {
      held_requests.push_back({reserve_bandwidth(entry.len, now), entry});
      replace_with_nop(entry, 0);
    } else if (entry.opcode != IORING_OP_READ) {
      track_durability(entry);
    }
  }
  while (!held_requests.empty() && held_requests.front().transfer_end_time + delay <= now) {
    io_uring_sqe* entry = io_uring_get_sqe(ring);
    if (entry == nullptr) {
      break;
    }
    *entry = held_requests.front().entry;
    held_requests.pop_front();
    if (entry->opcode != IORING_OP_READ) {
      track_durability(*entry);
    }
  }
}

thread_local std::map<unsigned, io_uring*> rings_by_descriptor;

}  // namespace

extern "C" {

int io_uring_submit(io_uring* ring) {
  static auto* const original = find_original<int(io_uring*)>("io_uring_submit");
  inject_faults(ring);
  return original(ring);
}

int io_uring_submit_and_get_events(io_uring* ring) {
  static auto* const original = find_original<int(io_uring*)>("io_uring_submit_and_get_events");
  inject_faults(ring);
  return original(ring);
}

int io_uring_submit_and_wait(io_uring* ring, unsigned wait_nr) {
  static auto* const original = find_original<int(io_uring*, unsigned)>("io_uring_submit_and_wait");
  inject_faults(ring);
  if (held_requests.empty()) {
    return original(ring, wait_nr);
  }
  std::chrono::nanoseconds timeout = std::chrono::milliseconds(5);
  if (faults->disk_delay_ms == 0) {
    timeout = std::clamp(held_requests.front().transfer_end_time - Clock::now(), {}, timeout);
  }
  __kernel_timespec poll_interval{.tv_sec = 0, .tv_nsec = timeout.count()};
  io_uring_cqe* completion = nullptr;
  const int result =
      io_uring_submit_and_wait_timeout(ring, &completion, wait_nr, &poll_interval, nullptr);
  return result == -ETIME ? 0 : result;
}

int io_uring_queue_init_params(unsigned entries, io_uring* ring, io_uring_params* parameters) {
  static auto* const original =
      find_original<int(unsigned, io_uring*, io_uring_params*)>("io_uring_queue_init_params");
  const int result = original(entries, ring, parameters);
  if (result == 0) {
    rings_by_descriptor[ring->ring_fd] = ring;
  }
  return result;
}

// The nodes call it only to submit and wait.
int io_uring_enter(unsigned descriptor, unsigned, unsigned min_complete, unsigned, sigset_t*) {
  return io_uring_submit_and_wait(rings_by_descriptor.at(descriptor), min_complete);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
int fcntl(int descriptor, int command, ...) {
  static auto* const original = find_original<int(int, int, ...)>("fcntl");
  va_list arguments;
  va_start(arguments, command);
  uintptr_t argument = va_arg(arguments, uintptr_t);
  va_end(arguments);
  if (command == F_SETFL && faults != nullptr && faults->uses_page_cache != 0) {
    argument &= ~uintptr_t{O_DIRECT};
  }
  return original(descriptor, command, argument);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static auto* const original = find_original<int(clockid_t, timespec*)>("clock_gettime");
  const int result = original(clock, time);
  if (clock == CLOCK_REALTIME && faults != nullptr) {
    time->tv_sec += faults->wall_clock_offset_seconds;
  }
  if (clock == CLOCK_BOOTTIME && faults != nullptr && faults->stopped_boot_time_ns != 0) {
    const std::lldiv_t stopped_time = std::lldiv(faults->stopped_boot_time_ns, std::nano::den);
    *time = {stopped_time.quot, stopped_time.rem};
  }
  return result;
}

}  // extern "C"
