# K1230: A fence waits for a corrupt block, or for the second copy

**Open.** No safe automatic end was found, by reading.

- **Found by** a model that read the journal of [K415](K415-misread-of-the-only-copy.md).
- **A timeout that gives the block up** destroys what could not be read. Both drives can misread an intact block for any length of time, and the replay's changes are then lost for good.
- **Passing on the locks that the replay does not need** requires knowing which those are. An unreadable journal block can hold a change of any metadata block that the host has locked, and its data locks must not pass before its mappings are replayed (I5).
- **Below `min_copies`,** a fence record with one copy could be lost with that drive, and the old epoch would be valid again. The waiters' writes could not commit either.
- **What ends it.** The replay is repeated every 500 ms, `status` names the block and the command, and `check --repair` gives the block up.
