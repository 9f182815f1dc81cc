# K922: A host's crash log or registry of an earlier `format` acts on the new volume

Found by model testers, after a reinstallation with the same configuration. An old crash log was committed as another host's, over saved data. An old
registry admitted its client to a new disk of the same name.

**Cause.** Host ids, epochs and disk ids repeat in a new volume, and both files named only the cluster.

**Fix.** The volume vouches for each file. The drain sends nothing until a view shows the log's host id under this host's name, in the log's epoch. A suspended
client resumes only if the volume has a client summary of this boot, which is committed before any client is admitted. A volume id in each file would have
needed new formats, and would not have covered the files of release 0.3.0.

**Tests.** `test_log_of_an_earlier_format_is_not_drained_as_another_host` and `ClientRegistryTest.FileOfAnotherVolumeAdmitsNoClient`.

**Cost.** A drain waits for its first view. A foreign log delays the host's join by 5 s.
