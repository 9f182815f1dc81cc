# The `fencevol` program links the library statically, so that it stays a single file.
add_module(client Boost::headers Threads::Threads)
set_target_properties(fencevol_client PROPERTIES POSITION_INDEPENDENT_CODE ON)

get_target_property(client_sources fencevol_client SOURCES)
add_library(libfencevol SHARED ${client_sources})
target_include_directories(libfencevol PRIVATE ${PROJECT_SOURCE_DIR}/src
                                       INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(libfencevol PRIVATE Boost::headers Threads::Threads)
target_link_options(libfencevol PRIVATE
                    -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(libfencevol PROPERTIES OUTPUT_NAME fencevol VERSION 1.0.0 SOVERSION 1
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib PUBLIC_HEADER fencevol.h
                      LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# Relative paths keep the file valid for any --prefix of `cmake --install`.
file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR}
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(fencevol.pc.in fencevol.pc @ONLY)
install(TARGETS libfencevol)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fencevol.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
