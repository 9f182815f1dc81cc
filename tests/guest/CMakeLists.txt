add_executable(file_load file_load.cpp)
set_target_properties(file_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_link_libraries(file_load Threads::Threads)
