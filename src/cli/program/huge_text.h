// A woken thread misses the TLB on most pages of its code (journal/host-data-path.md).
#pragma once

namespace fencevol {

// Asks the kernel to map the program's code with huge pages, which all its processes share. Has no
// effect if the kernel or the file system cannot.
void map_text_with_huge_pages();

}  // namespace fencevol
