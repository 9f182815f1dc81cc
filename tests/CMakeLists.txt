find_package(GTest REQUIRED)

add_directory_library(fencevol_simulator ${CMAKE_CURRENT_SOURCE_DIR}/simulation/simulator
                      fencevol_runtime)
target_include_directories(fencevol_simulator INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
include_directories(${CMAKE_CURRENT_SOURCE_DIR})

# unit/<module>/ becomes the program <module>_test.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module ${modules})
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cpp)
  add_executable(${module}_test ${sources})
  set_target_properties(${module}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  target_link_libraries(${module}_test fencevol_roles fencevol_simulator GTest::gtest_main)
endforeach()
target_link_libraries(node_test fencevol_cli)
target_link_libraries(bench_test fencevol_bench)
target_sources(bench_test PRIVATE ${PROJECT_SOURCE_DIR}/bench/nbd_back_end.cpp)
# See send_mock.h, name_resolution_test.cpp and interrupted_allocation_test.cpp in unit/runtime.
target_link_options(runtime_test PRIVATE LINKER:--wrap=send LINKER:--wrap=getaddrinfo
                    LINKER:--wrap=posix_fallocate)

add_subdirectory(faults)
add_subdirectory(guest)
add_subdirectory(lint)
if(FENCEVOL_SANITIZERS MATCHES address)
  add_subdirectory(fuzz)
endif()
add_subdirectory(next_release)
add_subdirectory(simulation)

target_compile_definitions(base_test PRIVATE FENCEVOL_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/unit/store/fixtures/version-1.tar.xz
     DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/version-1)
set_source_files_properties(unit/store/version_1_test.cpp PROPERTIES COMPILE_DEFINITIONS
                            FENCEVOL_FIXTURE_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/version-1")

include(GoogleTest)
add_custom_target(unit_tests)
foreach(name ${modules} simulator simulation)
  add_dependencies(unit_tests ${name}_test)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 120 NO_PRETTY_VALUES)
endforeach()
