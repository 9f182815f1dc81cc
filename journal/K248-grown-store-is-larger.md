# K248: A new store holds less than a grown one of the same size

**Open.**

- **Found by** the operator tester, a model.
- **Symptom.** A store that grew from 16M to 124M holds 86.7 MB, and a new one of 124M holds 84.2 MB. If the grown one is full, its peer's replacement stays out of sync, and `status` gives the missing amount.
- **Cause.** Growth keeps the segment size, and some reserves are counted in segments. Stores that are formatted with 1 GiB to 512 GiB all have the same segment size.
- **Option.** Limit a grown store's capacity to that of a new one. It was not built, because a released store that is full would then exceed its capacity.
- **Test.** `tests/known_bugs/test_grown_stores.py`, an expected failure.
