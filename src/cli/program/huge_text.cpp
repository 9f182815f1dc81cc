#include "cli/program/huge_text.h"

#include <link.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <span>

// The linker puts this section after all other code, so the last huge page of that is complete.
asm(R"(.pushsection text_padding, "axR"
       .balign 0x200000
       .byte 0
       .popsection)");

namespace fencevol {

void map_text_with_huge_pages() {
  // The first object is the program.
  ::dl_iterate_phdr(
      [](dl_phdr_info* program, size_t, void*) {
        for (const ElfW(Phdr) & segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
          if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0) {
            // NOLINTNEXTLINE(performance-no-int-to-ptr)
            ::madvise(reinterpret_cast<void*>(program->dlpi_addr + segment.p_vaddr),
                      segment.p_memsz, MADV_COLLAPSE);
          }
        }
        return 1;
      },
      nullptr);
}

}  // namespace fencevol
