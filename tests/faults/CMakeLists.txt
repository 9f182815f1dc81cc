# Loaded into the nodes with LD_PRELOAD by the fault tests.
add_library(fault_shim MODULE fault_shim.cpp)
set_target_properties(fault_shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_link_libraries(fault_shim PkgConfig::uring ${CMAKE_DL_LIBS})
