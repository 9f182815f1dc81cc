"""fencevol's drivers for OpenStack. docs/guide/openstack.md describes their setup."""

# The `driver_volume_type` by which Nova selects its driver for a connection from Cinder.
VOLUME_TYPE = "fencevol"
