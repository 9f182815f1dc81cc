set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

add_directory_library(fencevol_simulation ${CMAKE_CURRENT_SOURCE_DIR} fencevol_roles fencevol_simulator)
file(GLOB sources CONFIGURE_DEPENDS random_operator/*.cpp)
target_sources(fencevol_simulation PRIVATE ${sources})

add_executable(simulate simulate/main.cpp simulate/worker_pool.cpp)
target_link_libraries(simulate fencevol_simulation CLI11::CLI11)

add_executable(simulator_test tests/simulator_test.cpp)
target_link_libraries(simulator_test fencevol_simulator GTest::gtest_main)

file(GLOB sources CONFIGURE_DEPENDS tests/*.cpp)
list(FILTER sources EXCLUDE REGEX "/simulator_test.cpp$")
add_executable(simulation_test ${sources})
target_link_libraries(simulation_test fencevol_simulation GTest::gtest_main)
