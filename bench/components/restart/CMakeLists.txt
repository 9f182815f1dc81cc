file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(restart_benchmark ${sources})
set_target_properties(restart_benchmark PROPERTIES OUTPUT_NAME fencevol-restart-bench)
target_link_libraries(restart_benchmark fencevol_target_store CLI11::CLI11)
