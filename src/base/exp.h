#pragma once
#include <atomic>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>
inline std::atomic<double>& exp_slot(const std::string& name) {
  static std::mutex mutex;
  static std::map<std::string, std::atomic<double>> slots;
  const std::lock_guard lock(mutex);
  return slots.try_emplace(name, getenv(name.c_str()) ? atof(getenv(name.c_str())) : -1).first->second;
}
#define EXP(name, fallback) ([&] { static auto& slot = exp_slot(name); const double value = slot; return value < 0 ? double(fallback) : value; }())
