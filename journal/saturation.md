# Saturation is no failure

## Problem

At 1,024 hosts, [saturated machines](scale-out.md#1024-hosts-and-32-pairs) got seven running targets excluded and 93 running hosts fenced (K730). The monitors' log of that run shows a chain.

| Step | Evidence | Cause |
|---|---|---|
| A busy link is called slow | Nine `link` verdicts at 152 to 317 ms. In each, the "fast" peer took 12 to 31 ms to the monitors | The rule compared only the ratio, so a loaded peer looked healthy beside a saturated target |
| The peer collapses | It sent 45,000 to 49,000 packets a second while the shared disk fell from 9,000 to 550 ops/s | An idle session pinged at ten times its rate once a ping was late. That is 31,000 pings a second more in a pair of 1,024 hosts |
| Sessions do not return | Echoes took up to 7 s | A session without a Welcome was abandoned after 1 s, however long the handshake had taken |
| Hosts are fenced | 93, for no progress | Less than a majority of late hosts excused nobody |

The packet counts are measured; that pings made up most of them is calculated. The simulator reproduces each step by itself, and each test below failed before its change.

## Decisions

No rule here is needed for safety: each only delays a fence or an exclusion.

| Principle | Rule | Test | Cost |
|---|---|---|---|
| Hosts that are late together are not each at fault | With two or more running hosts that miss a primary, none is fenced for lack of progress while any of them recovers within `stall_timeout`, up to `idle_fence_timeout` | `Saturation.*` | Several hosts that are cut off from the targets, but not from the monitors, block their waiters for 16 s instead of 1.5 s |
| Delayed hosts vouch for each other | Two hosts with a scheduling delay extend their own timeouts. An eighth of all is needed only to extend everybody's | `PolicyTest.AFewLateHostsOfManyExtendOnlyTheirOwnTimeouts` | Such a host that loses power is fenced later |
| An exclusion needs a peer with spare capacity | No `link` verdict while the peer's round trip to the monitors is 7 ms above its lowest | `SlowLink.IsKeptIfItsPeerHasNoSpareCapacity` | A bad link stays in use while its peer's is loaded |
| Lateness adds no load | Idle sessions keep their lower ping rate, and the timeout of the Welcome doubles with that of the handshake | `LargePair.IdleSessionsSendNoMorePingsToALatePrimary`, `Saturation.SessionsAreEstablishedAtRoundTripsOfSeconds` | After repeated timeouts, a lost Hello is noticed after up to 8 s |

## Options that were not built

| Option | Objection |
|---|---|
| Tell a saturated link from a lossy one by its probes | Both have a low minimum and a long tail |
| An absolute limit on the peer's round trip | Distant monitors would switch the rule off |
| Require an eighth of the hosts to be late | One starved machine had 3% of them. The eighth is there for silent hosts, whose fence is the common case |
| Excuse every host that holds a lease | One host that is cut off from the targets would block its waiters for 15 s |

## Wrong guesses

- That `stall_timeout` could count from the start of the wait. `LinkCut.WaitsForAMajorityWithoutTargetsAddUp` failed, because waits that come and go then never end in a fence. It counts from the time at which the host became late.
- That restarting the timer after the handshake would be enough. A spare stream completes its handshake outside that timer, so the timeout never grew.

## What remained

On [separate machines](scale-out.md#results), a backlog of 42 s in the shared disk's pair fenced nobody. But three runs got hosts fenced whose own machine was starved and whose link was saturated, mostly for
silence toward the monitors. Targets with a slow link were still excluded, now beside peers with round trips under 9 ms.

| Attempt, not in the product | Result |
|---|---|
| Count the round trip of heartbeats as a scheduling delay | Passed in the simulator, but two of those three runs had it. Probably the late answers are lost with their replaced connection |
| Count the age of the newest heartbeat that a majority had answered | Passed `Saturation.*` with a test of that loss. It has run neither the other tests nor on machines |

## Silence toward the monitors

The simulator, with 48 hosts of which at most four are late, showed four ways to the fence of a running host. Each test failed before the change. `HostDelays` now has all of these rules.

| Cause | Rule | Test of `LargeSaturation` | Cost |
|---|---|---|---|
| Only a host's own report was evidence, and a silent host reports nothing | Four hosts whose silences begin within about 1 s get 2 s more | `HostsThatBecomeSilentTogetherAreNotFenced` | Four hosts that lose power together are fenced after 3.5 s instead of 1.5 s. Nothing tells them from a frozen machine |
| A saturated link is no scheduling delay | The leader counts each silence that has ended as a delay | `HostsThatHaveLostHeartbeatsMayBeSilentForLonger` | None for a host without a recent silence, unless an eighth of the hosts had one |
| Late answers cost the lease, but leave no gap | A host whose usual round trip to the monitors exceeds 300 ms has `stall_timeout` | `AHostWithLateAnswersMayBeSilentForLonger` | Such a host that dies is fenced after 15 s |
| **A host closes a connection that has timed out, which the monitors took for its exit.** That voided every allowance, after 0.8 s | A close is an exit only if it follows a recent heartbeat whose sender was being answered | `AHostThatReplacesItsConnectionsHasNotExited` | A host that is paused and then killed counts as silent |

The last one probably explains why counting round trips did not help on machines. A single dead host, also beside late ones, and any number of killed processes are still fenced within 2 s: `AHostThatDiesBesideLateHostsIsFencedAfterTheFenceTimeout`,
`HostsThatExitTogetherAreFencedAfterTheFenceTimeout`.

The host's own measure of its renewals was not taken: an outage of the monitors would make every host report a delay, and so slow the fence of a dead one. `stall_timeout` for a silent group was rejected too,
as were 5.5 s, which missed the limit of 4 s that `ManyPairs` has for the loss of a quarter of the hosts. 3.5 s covers the silences of up to 3 s that were seen, and grows once two of the group return.

## The test that failed once

`Saturation.HostsThatAreLateTogetherAreNotFenced` had failed at 18.4 s when another change shifted the monitors' ticks. Shifting its start in steps of 7 ms made it fail in 16 of 60 runs. Its links heal for 2 to 14 ms between the rounds,
so only some of a host's connections deliver a message, whereas a recovery needed all primaries to be reachable in one report. The first guess, that no heartbeat falls into that time, was wrong: a primary stays reachable for 0.7 s.
Each session now counts its recoveries. With that, 0 of the 60 runs failed. `TheRecoveryOfOneConnectionCounts` has the case without chance.
