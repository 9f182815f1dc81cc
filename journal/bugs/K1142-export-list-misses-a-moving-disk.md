# K1142: `NBD_OPT_LIST` omits a moving disk

- **Found by** a model, as the remainder of [K915](K915-moving-disk-is-missing.md).
- **Symptom.** A whole move passed between a host's scans of two pairs, and the list lacked that disk.
- **Cause.** The pairs were read at different instants. The barrier of `disk list` is in the command, so NBD's list had none.
- **Fix.** Each scan first reads the versions of the catalog's 256 buckets. The host repeats its scans until each bucket has once been unchanged in all pairs between two rounds, and lists the union of
  those rounds. This is the rule of a [search](../name-claims.md#searches), for all buckets at once.
- **Rejected.** The barrier's lock. Any client may list, so two that list continuously would keep every move from deleting its source.
- **Cost.** With several pairs, a list takes at least two rounds, of which the second is cached. Each scan pins the catalog's pages twice. With two pairs and two disks, a list takes 1.1 to 1.3 ms of the host's processor time instead of 0.5. A bucket that changes in every round delays the list, but nothing else.
- **Tests.** `NameSearch.TheExportListHasADiskThatMovesBetweenTheScansOfTwoPairs` and `test_each_list_has_each_moving_disk_once`.
