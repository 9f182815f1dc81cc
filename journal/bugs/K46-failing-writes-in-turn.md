# K46: On a full store, overlapping writes failed 300 ms apart

Found by the history tester and the cache tester, both models.

**How it showed.** 250 overlapping writes took over a minute to fail, which blocked other disks and a clean stop.

**Cause.** A write fails after six refused quotas, and counted them only once it was first in its lock's queue.

**Fix.** A write that lacks space fails at once if a write of at most its size has failed, and all six refusals of that
write came after its own arrival. The store was then full while it waited. A later write counts its own refusals, so one that follows a trim
gets the freed space. No cost.

**Test.** `Starvation.WritesOfOneBlockFailTogetherOnAFullStore`.
