#include "base/release.h"

namespace fencevol {

const Release& get_own_release() {
  // Never destroyed, because threads send heartbeats until the process has exited.
  static const Release* const release = new Release{FENCEVOL_VERSION, max_wire_version};
  return *release;
}

}  // namespace fencevol
