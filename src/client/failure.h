// Inside the library, errors are exceptions, which api.cpp turns into status codes. The library
// links with nothing but the C and C++ runtimes, so it uses only the headers of other modules.
#pragma once

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>

#include "client/fencevol.h"

namespace fencevol::client {

class Failure : public std::runtime_error {
 public:
  Failure(fencevol_status status, const std::string& message)
      : std::runtime_error(message), status_(status) {}

  fencevol_status get_status() const { return status_; }

 private:
  fencevol_status status_;
};

// Appends the text of errno to `action`.
inline Failure make_system_failure(fencevol_status status, const char* action) {
  const int error_number = errno;
  return {status, action + (": " + std::generic_category().message(error_number))};
}

}  // namespace fencevol::client
