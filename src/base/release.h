// The release that a process runs; see docs/guide/upgrades.md.
#pragma once

#include <string>

#include "base/wire_version.h"

namespace fencevol {

struct Release {
  std::string name;  // Such as "0.3.0". Empty if the release is unknown.
  WireVersion newest_wire_version = 0;
};

const Release& get_own_release();

}  // namespace fencevol
