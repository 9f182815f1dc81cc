# K93: A clean stop was abandoned after 60 s, whatever its progress

- **Found by** the deployment tester, a model.
- **Symptom.** On slow disks a host dropped 1 GiB of acknowledged, unflushed writes at SIGTERM. While nothing could commit, an idle client became stale.
- **Cause.** The deadline was fixed. A client counted as suspended only after the commit of its disk's reservation.
- **Fix.** The 60 s restart whenever the host's dirty bytes change. The systemd units leave the limit to the node, which has its own alarm, and `cluster down` waits for a host that
  still answers. The registry file lists a client as suspended as soon as all of its connections are flushed, before the reservation.
- **Limit.** A flush needs a lease, so 60 s without quorum during a stop still make the clients stale.
- **Cost.** A stop on slow disks takes as long as the dirty data needs. After an abandoned stop the disk of such a client is not reserved; if it is deleted, the client is refused.
- **Tests.** `StaleClientTest.FlushedClientSurvivesAStopThatCannotCommit`; `ShutdownTimerTest`. No test of the suite runs a real stop for over 60 s.
- **Rerun.** The tester's script waits 90 s for the stop, which a correct stop now exceeds. With a longer wait, 1,792 MiB of dirty data took 155 s.
