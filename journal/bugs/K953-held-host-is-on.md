# K953: The fence agent reports a held host as on

- **Found by** a model tester.
- **Symptom.** While one of two pairs was down, `off` succeeded for a crashed host, but `status` printed "ON".
- **Cause.** The agent required the state `fenced`. A pair without targets cannot record the fence, so the state stays `fencing`.
- **Fix.** For a held host in that state, `status` runs `host fence`, whose success is the test that `off` uses. The status report cannot replace it:
  `has_lease` shows only heartbeats, and a host that is cut off may still have its lease.
- **Test.** `test_status_is_off_while_a_pair_cannot_record_the_fence`.
- **Cost.** `status` can wait as long as `off`. If the agent is paused between its two commands while the host is unfenced and rejoins, it fences that
  host once more.
