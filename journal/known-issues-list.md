# One list of open bugs

**Problem.** docs/known-issues.md claimed to list every known violation of a guarantee. A model that read the journal and the manual found over
40 that it omitted: limits that a fix had left behind, and cases that had become a sentence in a guide. Model testers then found more.

**Options.** One row for each find would have given over 150 rows. A row for each cause, under a heading for each kind of damage, gives about 90,
and lets an operator find a symptom. The second was chosen; a row can therefore have several expected failures.

**Ids.** K1200 to K1299 are the bugs that were known only from reading or from earlier runs. A bug that had the cause of an existing row was
merged into it: fences under overload and the outages of `pair balance` into K730, the stall of `check` into K980, the unexplained unlocks into K830,
the main job's backlog into K740, and the emptied pair into K969.

**Expected failures.** An unexpected pass fails CI, so each test must show its bug on an overloaded machine too. A hang is judged by a short timeout, which
load can only confirm. A race is repeated on up to ten new clusters, and a stall is measured in the host's processor time. Each test was also run once without
its trigger. That exposed a wrong first version of K970's test: it tore the batch with zeros, which the store takes for damage even without a bad sector.
K981 and K984 need thousands of disks or extents, and K986 a client that is faster than a link, so they have none.
K985's first test used a contended block, which left direct mode in half of the attempts. `NO_HOLE` requests are always direct, and showed it in 20 of 20.
