# K1343: A seed of the simulator filled its store (open)

- **Found by** seed 273 at 714deed8, one of 700, after a change had shifted the seeds.
- **Symptom.** A zeroing failed with `ENOSPC` after 62 s, in a run whose checks allow none. The store of 8 MiB had 1,049 live blocks. 192 snapshots had been created and 185 deleted, and the final check found no leak.
- **Cause.** Unknown. The images explain about a third of the blocks. Three layers had been left for a later merge, between 11 and 18 s, while a target was out of sync.
- **Not fixed.** e55d9da2 stopped the snapshot commands earlier. A model-labelled review called that a loosening, so it was reverted. Seeds 1 to 1,000 pass today only because they have shifted again, and another shift can show it.
