#include "base/check.h"

#include <cstdio>
#include <cstdlib>

#include "base/log.h"

namespace fencevol {

void abort_on_failed_check(const char* file, int line, const char* condition,
                           std::string_view message) {
  flush_log();
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace fencevol
