# K1630: A new pair ended a host whose runtime directory was full

- **Found by** a model tester's recorded history with 64 hosts.
- **Symptom.** The host exited with `cannot write .../pair-1/clients: No space left on device`, although it never used that pair.
- **Cause.** Reading a registry or token file maps it, which creates and allocates a missing one. Only a missing or corrupt file was a tolerated error.
- **Fix.** A file whose header cannot be mapped for lack of space is missing. A later failed save was already tolerated.
- **Cost.** None.
- **Test.** `test_host_survives_an_added_pair`, which failed without the fix.
