# K75: The documents contradict each other, and a disk name can hold U+061C

Found by a model that listed every promise of the user documents and compared them.

In each of the 17 places the code was right and one text was too broad, so the text changed. The README states the five
promises of the requirements unchanged, and what limits them. The guarantees name the exceptions that other pages already had: lost application
locks, a fence that waits for `min_copies`, a single monitor, another cluster's store, data of 0.1.0, and what needs no key.

Disk names refused the direction marks except U+061C, which reorders a listing as the others do. `disk create`, `rename` and `import` now refuse it.
`check` used the same function for stored names, and would have reported an existing disk as damaged, so it keeps the former rule.

Cost: none. Test: `DiskNameTest.RefusesEverythingElse`.
