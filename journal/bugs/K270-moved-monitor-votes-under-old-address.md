# K270: After a cold start, a moved monitor voted under its old address

Found by the membership tester, a model, in the fix of [K151](K151-moved-monitor-majority.md).

**How it showed.** After a power cut, a dead monitor was replaced at a new address, and started between the two others. `config apply` then said on every attempt that it
still ran at the old address. `status` showed three voters, but hosts and targets did not reach it, so the stop of one other monitor stalled all I/O.

**Cause.** At the end of its recovery a monitor counted only the peers with an open link. The first peer to finish had closed its link, so the moved monitor saw no
majority at the view's addresses, put its own address into its copy of the view, and announced it. The peers admitted it, and another leader's copy restored the old address.

**Fix.** A peer's address outlasts a link that ends during the recovery, as its report does. Forced monitors can still have heard different peers, so
`config apply` also accepts the move of a monitor that is already heard at the new address.

**Cost.** A peer that fails for good during the recovery still counts, as it would if it failed just afterwards.

**Tests.** Those of `MovedMonitor`. The leader now [records such an address](../adding-monitors.md) in a view.
