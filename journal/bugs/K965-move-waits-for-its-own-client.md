# K965: A move deadlocked with a client whose opener had exited

- **Found by** a model tester.
- **Symptom.** With no fault, the move never ended, and the disk opened on no host.
- **Cause.** A metrics scrape removed the exited process's record from the destination's registry. Its connection's reopen then counted as a new open, which waits for the end of the move. The move waited for that reopen.
- **Fix.** A moved client's record stays until all reopens have ended. A reopen that still finds no record fails its connection, and never becomes a new open.
- **Cost.** One pass over the destination's registry for each pause of a move.
- **Test.** `test_disk_moves_with_a_connection_whose_opener_has_exited`. The random operator now always has such clients.
