#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
namespace fencevol {
inline volatile int* const experiment = []() -> volatile int* {
  const char* d = getenv("FVX");
  if (!d) return new int[64]{};
  char p[256]; snprintf(p, sizeof p, "%s/control", d);
  return (int*)mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(p, O_RDONLY), 0);
}();
inline thread_local bool is_primary_append;
struct TraceEvent { int64_t t; uint32_t v; uint16_t s; uint16_t k; };
inline bool is_data_thread() {
  static thread_local int state = [] { char n[17]{}; prctl(PR_GET_NAME, n); return strncmp(n, "shard-group", 11) == 0; }();
  return state;
}
inline int xp(int i) { return experiment[i] && is_data_thread() ? experiment[i] : 0; }
inline void trace(int k, uint64_t s, uint64_t v) {
  static const bool on = getenv("FVX"); if (!on || !is_data_thread()) return;
  static thread_local TraceEvent* next = [] {
    char p[256]; snprintf(p, sizeof p, "%s/t.%d.%d", getenv("FVX"), getpid(), gettid());
    int f = open(p, O_RDWR | O_CREAT, 0600); size_t n = size_t(atoi(getenv("FVXM"))) << 20; (void)!ftruncate(f, n);
    auto* m = (TraceEvent*)mmap(nullptr, n, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, f, 0);
    return m;
  }();
  static thread_local TraceEvent* end = next + (size_t(atoi(getenv("FVXM"))) << 16);
  if (!experiment[0] || next == end) return;
  timespec t; clock_gettime(CLOCK_BOOTTIME, &t);
  *next++ = {t.tv_sec * 1000000000 + t.tv_nsec, uint32_t(v), uint16_t(s), uint16_t(k)};
}
}
