# K942: The upload of a volume that starts with a qcow2 header has other content

Found by a model tester: the upload of a volume of 1 GiB succeeded with the inner image of 2 MiB.

**Cause.** Cinder's `upload_volume` probes the format of the raw file, also for a compressed raw image.

**Fix.** The driver converts with `qemu-img convert -f raw`, compresses, and gives Cinder a file that needs neither. Cinder's `convert_image` with `src_format` would not do: it still probes, and refuses a mismatch.

**Test.** `test_upload_does_not_interpret_the_data` in `tests/openstack/test_cinder_driver.py`.

**Cost.** Cinder's `volume_copy_bps_limit` no longer applies to that conversion of one local file to another.
