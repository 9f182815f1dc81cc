# K1010: A disk could not move after a restart, and a stalled reader paused its writer

- **Found by** a model tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restart of its host, a plain VM's disk never moved | The handle that the host keeps for that VM counted as a foreign one | It moves like a connection, and the disk is reserved until it is open again | `test_disk_of_a_plain_vm_moves_after_a_restart_of_its_host` |
| A reader that took no replies made the move pause the writer for up to 6.4 s | Each attempt doubled the pause | The pause stays at 50 ms while an undrained connection [takes none](K1571-busy-reader-prevents-a-move.md) of its replies. The refusal names that cause | `test_stalled_reader_does_not_prolong_the_pauses` |

- **Cost.** None for other moves.
