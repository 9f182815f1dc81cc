# Loaded into clang-tidy by scripts/lint; it needs libclang-19-dev and llvm-19-dev.
add_library(skip_system_headers MODULE EXCLUDE_FROM_ALL skip_system_headers.cpp)
set_target_properties(skip_system_headers PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_include_directories(skip_system_headers SYSTEM PRIVATE /usr/lib/llvm-19/include)
