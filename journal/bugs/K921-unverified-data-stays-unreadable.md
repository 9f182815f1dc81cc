# K921: Unverified data of a deleted template cannot be accepted

Found by a model tester. After `force`, `--accept-unverified CLONE` accepted 0 extents. With several pairs, the option always failed.

**Cause.** Only a layer's owner could accept it, and the command sent each name to every pair.

**Fix.** A clone also accepts each layer that no name of its owner reads, and each name goes to its pair.

**Tests.** `test_clone_accepts_the_unverified_data_of_its_deleted_template` and `test_unverified_data_is_accepted_only_in_the_pair_of_its_disk`.

**Cost.** The acceptance for one clone applies to the template's other clones too.
