add_executable(allocate-bits allocate_bits.c)
target_link_libraries(allocate-bits libfencevol Threads::Threads)
