add_executable(runtime_benchmark main.cpp)
set_target_properties(runtime_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_link_libraries(runtime_benchmark fencevol_runtime CLI11::CLI11)
