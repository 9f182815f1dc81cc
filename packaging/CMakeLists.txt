find_program(PYTHON python3 HINTS /usr/bin REQUIRED)

set(manual_pages fencevol.1 fencevol-bench.1 fence_fencevol.8)
list(TRANSFORM manual_pages APPEND .gz)
add_custom_command(
  OUTPUT ${manual_pages}
  COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/generate_manuals.py --version ${PROJECT_VERSION}
          --fence-agent ${CMAKE_CURRENT_SOURCE_DIR}/fence_fencevol $<TARGET_FILE:fencevol>
          $<TARGET_FILE:fencevol-bench>
  DEPENDS generate_manuals.py fence_fencevol fencevol fencevol-bench)
# Everything that `cmake --install` needs.
add_custom_target(installed_files ALL DEPENDS ${manual_pages} libfencevol)

install(TARGETS fencevol fencevol-bench)
install(PROGRAMS ${PROJECT_SOURCE_DIR}/scripts/demo TYPE BIN RENAME fencevol-demo)
install(PROGRAMS libvirt/fencevol-grow TYPE BIN)
install(PROGRAMS fence_fencevol TYPE SBIN)
install(PROGRAMS libvirt/hook-launcher libvirt/libvirt-hook libvirt/resume-guests
        DESTINATION libexec/fencevol)
# Nova loads a compute driver only from its own package `nova.virt`.
install(DIRECTORY openstack/ DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)
foreach(page ${manual_pages})
  string(REGEX REPLACE ".*\\.([0-9])\\.gz" "\\1" section ${page})
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man${section})
endforeach()
foreach(program fencevol fencevol-bench)
  install(FILES completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
          RENAME ${program})
endforeach()
install(DIRECTORY examples/ DESTINATION ${CMAKE_INSTALL_DATADIR}/fencevol)
install(FILES prometheus/fencevol-alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/fencevol)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
add_subdirectory(systemd)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "fencevol maintainers <maintainers@fencevol.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated block volume that many hosts share and cache")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION [[
Virtual machines reach their thin disks over NBD on any host. Hosts cache
blocks under distributed locks, two targets replicate every write while both
are in sync, and a quorum of monitors fences any node that is cut off.]])
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "python3, systemd | systemd-sysusers, systemd | systemd-tmpfiles")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bash-completion, libvirt-clients, qemu-system-x86, qemu-utils")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst prerm triggers)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/debian/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ
                                                GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_STRIP_FILES ON)
include(CPack)
