# K29: `format` accepts a node of a live cluster, and is the only remedy for lost monitors

Found by the operator tester, a model.

**How it showed.** With the monitors down, `format` accepted two of them beside running targets. After the loss of
all monitor disks in a power cut, `force` found no view.

**Cause.** The guard asked only the monitors. An override needed a view from a disk or a running member.

**Fix.** `format` also asks the targets. A forced monitor without a view takes the first view of its configuration,
but only if a running target has a log, so empty directories still start no cluster. The cold start finds that view
old, and `force` of the named target fences and replays every host of the logs and restores the settings.

If no monitor and no target answers, `format` cannot tell a cluster that is switched off from a new one, whose first node is
formatted in just that state. Its result is therefore made harmless. It used to count as a current disk, so formatted monitors voted with a first view,
made no cold start, and `force` then restored nothing from the logs.

- A formatted monitor that has accepted no view recovers as after a reboot once a peer has a later one. So does one whose view has never served, once a
  recovering peer has a later one. A majority with such a view makes no monitor discard its state.
- If a log exposes a view that has never served, the leader starts a cold start, and `force` fences every host of the logs.
- A formatted store has no proof, and is an old copy like any other.

**Cost.** `format` waits up to 2 s more for targets that do not answer. That recovery is a rollback, and the hosts
get new numbers. A monitor that first starts after the others have committed a view needs a majority of the others, and not just one.

**Test.** `test_format_asks_the_targets_while_no_monitor_answers`, `test_intact_stores_survive_the_loss_of_every_monitor_disk`,
`test_monitors_that_are_formatted_by_mistake_lose_no_saved_write` and `BootstrapTest.MonitorThatIsFormattedAgainDoesNotVote`.
