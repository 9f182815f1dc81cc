# Defines the library `target` from the sources in `directory`; ARGN lists its dependencies.
function(add_directory_library target directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  if(sources)
    add_library(${target} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(${target} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${target} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${target} ${scope} ${ARGN})
endfunction()

# Defines a library from src/<path>, such as fencevol_target_store; ARGN lists its dependencies.
function(add_module path)
  string(REPLACE / _ name ${path})
  add_directory_library(fencevol_${name} ${PROJECT_SOURCE_DIR}/src/${path} ${ARGN})
  # Edge counters let the fuzzers of tests/fuzz link the objects of the ordinary ASan build.
  if(FENCEVOL_SANITIZERS MATCHES address)
    target_compile_options(fencevol_${name} PRIVATE -fsanitize-coverage=inline-8bit-counters,pc-table)
  endif()
endfunction()

# Adds the subdirectories ARGN of src/<path> to its library.
function(add_module_directories path)
  string(REPLACE / _ name ${path})
  foreach(directory ${ARGN})
    file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${path}/${directory}/*.cpp)
    target_sources(fencevol_${name} PRIVATE ${sources})
  endforeach()
endfunction()
