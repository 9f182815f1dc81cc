file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(store_benchmark ${sources})
set_target_properties(store_benchmark PROPERTIES OUTPUT_NAME fencevol-store-bench)
target_link_libraries(store_benchmark fencevol_store CLI11::CLI11)
