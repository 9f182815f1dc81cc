# K93: A clean stop was abandoned after 60 s, whatever its progress

- **Found by** the deployment tester, a model.
- **Symptom.** On slow disks a host dropped 1 GiB of acknowledged, unflushed writes at SIGTERM. While nothing could commit, an idle client became stale.
- **Cause.** The deadline was fixed. A client counted as suspended only after the commit of its disk's reservation.
- **Fix.** The 60 s restart whenever the host's dirty bytes change. The systemd units leave the limit to the node, which has its own alarm, and `cluster down` waits for a host that
  still answers. The registry file lists a client as suspended as soon as all of its connections are flushed, before the reservation.
- **Without a lease.** A flush and a read of the disk's header need a lease, so 60 s without quorum made every client stale. The host now decides when it abandons the stop: a client
  whose acknowledged writes are all flushed or committed is suspended, also with requests pending. Its own open number stands in for the header's open count. With four `qemu-io`
  and paused monitors, the idle one and the one with a pending write continued; before, all four were stale.
- **The other two** stayed stale: one had lost an acknowledged write, and one would repeat a write on a shared disk. So did a client whose disk another host had opened since it did.
  Only a stop without a time limit saves them. The host therefore no longer abandons its stop while a running client that is not stale has an unflushed disk. It logs a warning every 60 s.
  The client's exit or a second SIGTERM restores the limit, and a fence [ends the stop](K438-prolonged-stop-fails-idle-client.md). `cluster down` repeats the signal.
- **Cost.** A stop on slow disks takes as long as the dirty data needs. The stop of a host that is cut off while its VMs run lasts until an operator acts; at a machine's shutdown the VMs end first.
  After an abandoned stop the disk of a suspended client is not reserved; if it is deleted, the client is refused.
- **Tests.** `StaleClientTest.FlushedClientSurvivesAStopThatCannotCommit`; `ShutdownTimerTest`; `AbandonedStopTest`; `test_client_survives_a_stop_that_outlasts_shutdown_timeout`, which fails at 7a814bc.
- **Rerun.** The tester's script waits 90 s for the stop, which a correct stop now exceeds. With a longer wait, 1,792 MiB of dirty data took 155 s.
