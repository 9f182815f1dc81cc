#pragma once

#include <fmt/core.h>

#include <string_view>

namespace fencevol {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view message = {});

}  // namespace fencevol

// Stops the process, in every build, if `condition` is false. The optional arguments are a format
// string and its values. Never use it on bytes from the network, a disk or a user.
#define FENCEVOL_CHECK(condition, ...)                         \
  (__builtin_expect(static_cast<bool>(condition), 1)           \
       ? static_cast<void>(0)                                  \
       : ::fencevol::abort_on_failed_check(__FILE__, __LINE__, \
                                           #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
