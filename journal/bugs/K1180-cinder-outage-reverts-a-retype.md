# K1180: An outage of Cinder at the end of a retype reverts the volume at the next reboot

Found by a model, which read Nova's `_swap_volume` for the other causes of K940.

**Cause.** After the pivot, Nova makes three calls to Cinder. If one fails, it does not update its record of the volume. That is Nova's behavior with every driver.

**Fix.** For a swap with a fencevol volume, those calls wait for Cinder (`swap_completion.py`). The last one is not idempotent, so it is sent once, and its result is polled.

**Test.** `test_retype_survives_an_outage_of_cinder_after_the_pivot` in `tests/openstack/test_services.py`.

**Cost.** The instance takes no other action until Cinder returns. If Cinder loses the last request, an operator must repeat it.
