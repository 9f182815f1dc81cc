# Precompiled headers of libraries; see journal/test-time.md. They contain no header of this project.
# scripts/lint compiles without them, so it reports a missing #include.
set(common_headers
    algorithm array atomic chrono coroutine deque filesystem functional list map memory optional
    random ranges set span string thread variant vector absl/container/btree_map.h
    absl/container/btree_set.h absl/functional/any_invocable.h boost/intrusive/list.hpp
    boost/pfr/core.hpp boost/unordered/unordered_flat_map.hpp fmt/format.h tl/expected.hpp)

# Defines the target `name`, which precompiles common_headers and ARGN.
function(add_precompiled_header name)
  set(headers ${common_headers} ${ARGN})
  list(TRANSFORM headers REPLACE "^(.+)$" "<\\1>")
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "")
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${CMAKE_BINARY_DIR}/${name}.cpp)
  target_link_libraries(${name} fmt::fmt)
  target_precompile_headers(${name} PRIVATE ${headers})
  set_property(TARGET ${name} PROPERTY CXX_COMPILER_LAUNCHER
               ${PROJECT_SOURCE_DIR}/cmake/precompile-header CMakeFiles/${name}.dir/cmake_pch.hxx.pch)
endfunction()

# Selects a precompiled header for each target under `directory` that links a module.
function(use_precompiled_headers directory)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  # The fuzzers have other sanitizers than the precompiled headers, which clang rejects.
  list(FILTER targets EXCLUDE REGEX "_(fuzzer|headers)$")
  foreach(target ${targets})
    get_target_property(libraries ${target} LINK_LIBRARIES)
    if(libraries MATCHES "GTest::")
      target_precompile_headers(${target} REUSE_FROM test_headers)
    elseif(libraries MATCHES "nlohmann_json|fencevol_cli;|fencevol_bench")
      target_precompile_headers(${target} REUSE_FROM json_headers)
    elseif(libraries MATCHES "fencevol_")
      target_precompile_headers(${target} REUSE_FROM module_headers)
    endif()
  endforeach()
  get_directory_property(subdirectories DIRECTORY ${directory} SUBDIRECTORIES)
  foreach(subdirectory ${subdirectories})
    use_precompiled_headers(${subdirectory})
  endforeach()
endfunction()

add_precompiled_header(module_headers)
add_precompiled_header(json_headers nlohmann/json.hpp)
if(BUILD_TESTING)
  add_precompiled_header(test_headers gtest/gtest.h)
  target_link_libraries(test_headers GTest::gtest)
endif()
use_precompiled_headers(${PROJECT_SOURCE_DIR})
