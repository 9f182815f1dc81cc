# fencevol-next stands for the next release in tests/cluster/test_rolling_upgrade.py. Its own objects
# replace those of the libraries. They are all that depend on the changed message's layout.
set(headers base/wire_version.h cluster/heartbeat.h)
set(sources base/release.cpp cluster/heartbeat_client.cpp monitor/heartbeat_server.cpp
            monitor/monitor.cpp)
set(script ${CMAKE_CURRENT_SOURCE_DIR}/patch_source.py)
foreach(name ${headers} ${sources})
  set(output ${CMAKE_CURRENT_BINARY_DIR}/src/${name})
  add_custom_command(OUTPUT ${output} COMMAND ${script} ${name} ${output}
                     DEPENDS ${script} ${PROJECT_SOURCE_DIR}/src/${name})
  list(APPEND outputs ${output})
endforeach()

add_executable(fencevol-next ${outputs} $<TARGET_OBJECTS:fencevol>)
add_dependencies(fencevol-next fencevol)
target_include_directories(fencevol-next BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/src)
target_compile_definitions(fencevol-next PRIVATE FENCEVOL_VERSION="next")
target_link_libraries(fencevol-next fencevol_cli CLI11::CLI11)
