# Installs fencevol-<group>.target, which follows the nodes of `group` at boot.
function(install_group_unit group unit_settings)
  configure_file(group.target.in fencevol-${group}.target @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fencevol-${group}.target DESTINATION lib/systemd/system)
endfunction()

install_group_unit(monitors [[
# At shutdown, the other nodes of this machine need the monitor for their clean stop.
Before=fencevol-targets.target]])
install_group_unit(targets [[
# At shutdown, this machine's host needs the targets for its clean stop.
Before=fencevol-hosts.target]])
install_group_unit(hosts [[
# At shutdown, the VMs stop before the host.
Before=libvirtd.service libvirt-guests.service pacemaker.service virt-guest-shutdown.target]])

# Installs fencevol-<role>.service: node.service.in with the lines that only this role has.
function(install_node_unit role group restart_delay unit_settings service_settings)
  set(system_service_set "@system-service")
  configure_file(node.service.in fencevol-${role}.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fencevol-${role}.service DESTINATION lib/systemd/system)
endfunction()

install_node_unit(monitor monitors 2s "" [[
ProtectProc=invisible
PrivateDevices=yes]])

foreach(role target spare)
install_node_unit(${role} targets 2s "After=fencevol-monitors.target" [[
# Huge pages for the heap: a killed target's sockets close only after its memory is freed.
Environment=GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864
ProtectProc=invisible]])
endforeach()

# A crashed host can commit its writes only until it is fenced, which may take just fence_timeout.
install_node_unit(host hosts 200ms [[
After=fencevol-monitors.target fencevol-targets.target
Wants=fencevol-libvirt-release.service]] [[
PrivateDevices=yes
# Huge pages for the heap save processor time.
Environment=GLIBC_TUNABLES=glibc.malloc.hugetlb=1
# The NBD socket is writable by its group. The host reads /proc/PID/stat of its clients, so
# ProtectProc= and a PID namespace of its own would make it refuse them.
UMask=0007]])

install(FILES fencevol-libvirt-release.service DESTINATION lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME fencevol.conf)
install(FILES tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME fencevol.conf)
