# K29: `format` accepts a node of a live cluster, and is the only remedy for lost monitors

Found by the operator tester, a model.

**How it showed.** With the monitors down, `format` accepted two of them beside running targets. After the loss of
all monitor disks in a power cut, `force` found no view.

**Cause.** The guard asked only the monitors. An override needed a view from a disk or a running member.

**Fix.** `format` also asks the targets. A forced monitor without a view takes the first view of its configuration,
but only if a running target has a log, so empty directories still start no cluster. The cold start finds that view
old, and `force` of the named target fences and replays every host of the logs and restores the settings.

**What remains.** If no monitor and no target answers, `format` cannot tell a cluster that is switched off from a
new one.

**Cost.** `format` waits up to 2 s more for targets that do not answer. That recovery is a rollback, and the hosts
get new numbers.

**Test.** `test_format_asks_the_targets_while_no_monitor_answers` and
`test_intact_stores_survive_the_loss_of_every_monitor_disk`.
