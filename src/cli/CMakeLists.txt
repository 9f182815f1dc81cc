add_directory_library(fencevol_cli ${CMAKE_CURRENT_SOURCE_DIR} fencevol_roles fencevol_client
                      nlohmann_json::nlohmann_json PkgConfig::archive PkgConfig::httplib
                      PkgConfig::prometheus)
add_module_directories(cli commands local_cluster metrics)

file(GLOB sources CONFIGURE_DEPENDS program/*.cpp)
add_executable(fencevol ${sources})
target_link_libraries(fencevol fencevol_cli CLI11::CLI11)
# For map_text_with_huge_pages().
target_link_options(fencevol PRIVATE LINKER:-z,max-page-size=0x200000,-z,separate-code)
