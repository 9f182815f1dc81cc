# K595: A migrated VM with a probed LUKS image could not write

- **Found by** the clients tester, a model.
- **Symptom.** With `-drive` and no `format`, the source wrote the guest's sector 0 after the destination's start. The migration completed, and the destination's writes failed.
- **Cause.** A VM's first read of 512 bytes is exempt as the probe of the geometry. The probe of the format used up that exemption, and in LUKS the geometry is not at offset 0.
- **Fix.** A destination's first read of a LUKS header renews the exemption.
- **Cost.** None beyond that of an explicit `format=luks`.
- **Test.** `test_vm_with_a_probed_luks_image_migrates` in `tests/cluster/test_block_graphs.py`.
