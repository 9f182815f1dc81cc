add_executable(fencevol-network-bench main.cpp)
target_link_libraries(fencevol-network-bench CLI11::CLI11 nlohmann_json::nlohmann_json)
