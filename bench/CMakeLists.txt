# A directory depends only on those before it: verify, load, tool, scenarios, metadata.
file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
add_library(fencevol_bench STATIC ${sources})
target_include_directories(fencevol_bench PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(fencevol_bench PUBLIC fencevol_client fencevol_protocol
                                            nlohmann_json::nlohmann_json)

add_executable(fencevol-bench main.cpp nbd_back_end.cpp)
target_link_libraries(fencevol-bench fencevol_bench CLI11::CLI11)

# Only for bench/compare_ceph.py; it needs librbd-dev.
add_executable(fencevol-bench-rbd EXCLUDE_FROM_ALL main.cpp rbd_back_end.cpp)
target_link_libraries(fencevol-bench-rbd fencevol_bench CLI11::CLI11 rbd rados)

add_subdirectory(components/application)
add_subdirectory(components/network)
add_subdirectory(components/restart)
add_subdirectory(components/runtime)
add_subdirectory(components/store)
