#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdlib>
#include <string>
inline const volatile double* map_tunable(const char* name, double value) {
  if (const int file = ::open((std::string("/dev/shm/tune/") + name).c_str(), O_RDONLY | O_CLOEXEC);
      file >= 0) {
    return static_cast<double*>(::mmap(nullptr, 8, PROT_READ, MAP_SHARED, file, 0));
  }
  return new double(std::getenv(name) ? std::atof(std::getenv(name)) : value);
}
#define TUNE(name, value)                                             \
  ([]() -> double {                                                   \
    static const volatile double* v = map_tunable("T_" #name, value); \
    return *v;                                                        \
  }())
