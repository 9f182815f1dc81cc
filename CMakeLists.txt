cmake_minimum_required(VERSION 3.25)

# g++ 12 destroys temporaries inside co_await expressions twice, so the compiler is clang.
set(CMAKE_C_COMPILER clang-19 CACHE STRING "C compiler")
set(CMAKE_CXX_COMPILER clang++-19 CACHE STRING "C++ compiler")
set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type")
project(fencevol VERSION 0.4.0 LANGUAGES C CXX)
if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  message(FATAL_ERROR "fencevol requires clang; CMAKE_CXX_COMPILER is ${CMAKE_CXX_COMPILER}")
endif()

set(FENCEVOL_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -Wno-missing-designated-field-initializers -g1 -gdwarf-4
                    -fno-omit-frame-pointer)
add_link_options(-fuse-ld=lld)
if(FENCEVOL_SANITIZERS)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -DNDEBUG -D_GLIBCXX_ASSERTIONS")
  add_compile_options(-fsanitize=${FENCEVOL_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${FENCEVOL_SANITIZERS})
else()
  set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG")
endif()

find_program(CCACHE ccache)
if(CCACHE)
  # Relative paths let all checkouts share one cache. The other settings allow precompiled headers.
  set(CMAKE_CXX_COMPILER_LAUNCHER
      env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 CCACHE_PCH_EXTSUM=1
      CCACHE_SLOPPINESS=pch_defines,time_macros ${CCACHE})
  # ccache leaves the absolute paths in the -Xclang options that CMake would use.
  set(CMAKE_CXX_COMPILE_OPTIONS_USE_PCH -include-pch <PCH_FILE>)
endif()

include(GNUInstallDirs)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

# A module depends only on modules above it.
add_module(base fmt::fmt spdlog::spdlog tl::expected absl::any_invocable absl::btree absl::strings Boost::headers
           PkgConfig::isal PkgConfig::xxhash tomlplusplus::tomlplusplus)
set_source_files_properties(src/base/release.cpp PROPERTIES COMPILE_DEFINITIONS
                            FENCEVOL_VERSION="${PROJECT_VERSION}")
add_module(runtime fencevol_base PkgConfig::blkid PkgConfig::uring OpenSSL::SSL Threads::Threads
           ${ipsec_mb_library})
add_module_directories(runtime loop net file)
add_module(protocol fencevol_runtime)
add_module(cluster fencevol_protocol)
add_module_directories(cluster multiplexing)

add_module(monitor/consensus fencevol_cluster)
add_module(monitor/recovery fencevol_monitor_consensus)
add_module(monitor/policy fencevol_cluster)
add_module(monitor fencevol_monitor_recovery fencevol_monitor_policy)

add_module(target/store fencevol_protocol)
add_module_directories(target/store log index checkpoint compaction)
add_module(target/replication fencevol_target_store fencevol_cluster)
add_module_directories(target/replication resync recovery repair)
add_module(target/locks fencevol_protocol)
add_module(target/space fencevol_target_replication fencevol_target_locks)
add_module(target/fencing fencevol_target_replication)
add_module(target/service fencevol_target_space fencevol_target_fencing)
add_module(target fencevol_target_service)

add_module(host/session fencevol_cluster)
add_module(host/locks fencevol_protocol)
add_module(host/cache fencevol_host_session fencevol_host_locks)
add_module_directories(host/cache crash)
add_module(host/journal fencevol_host_cache)
add_module(host/disk fencevol_host_journal)
add_module_directories(host/disk catalog allocation access layers attachment move repair)
add_module(host/nbd fencevol_host_disk)
add_module(host fencevol_host_nbd)
add_module_directories(host pairs)

add_library(fencevol_roles INTERFACE)
target_link_libraries(fencevol_roles INTERFACE fencevol_monitor fencevol_target fencevol_host)

add_subdirectory(src/client)
add_subdirectory(src/cli)
add_subdirectory(bench)
add_subdirectory(examples)
add_subdirectory(packaging)

find_package(GTest QUIET)
option(BUILD_TESTING "Build the tests, which need GoogleTest" ${GTest_FOUND})
if(BUILD_TESTING)
  enable_testing()
  add_subdirectory(tests)
endif()

include(cmake/precompiled_headers.cmake)
