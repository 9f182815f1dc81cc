# K1340: A test damages the wrong block in one of 256 stores

- **Found by** CI. `test_damaged_batch_headers_need_force_only_if_they_are_consecutive[1]` waited in vain for a resync: "shard 2: 1 blocks of extent 15 have no readable copy now".
- **Cause.** The test was wrong. It searched the store for 4,096 bytes of 0x52 at any offset. The batch header before that block ends with the zero pattern, whose last byte is the top byte of the
  store's random nonce. If that byte is 0x52, the search matches one byte early, and the test also overwrites the last byte of the previous batch's data, of which no other copy exists.
- **Wrong guess.** That a batch of another group, or of metadata, had lain next to the block.
- **Proof.** With the pattern set to that byte of the nonce, 4 of 4 runs failed in the same way, each at an offset of 4,095 in its block. With an aligned search, 4 of 4 passed.
- **The endless resync is intended.** The absent target may have the block's only good copy, so the resync waits until the operator overwrites it or gives it up. `status` names that command,
  which `test_damaged_data_in_the_last_batch_is_an_error_for_those_blocks` checks.
- **Fix.** `find_block_offset` searches only at block boundaries. Three other tests had the same search for a block of equal bytes: in `test_spares.py`, `test_bad_sector.py` and
  `test_unreadable_data.py`. Their faults and assertions are unchanged. Searches for random blocks cannot match early.
