# Profile-guided and link-time optimization

## Problem

A host's profile is flat: no function has more than a few percent, and much of the time is instruction cache and TLB misses after a wake-up.
That is the case which profile-guided layout usually helps, so the guess was a gain of 10 to 20%.

## Options

Three fleets at a sixteenth of the full size ran at the same time on a busy machine, one for each build, so that all saw the same noise.
The figures are the cores of hosts + targets.

| Build | Run 1 | Run 2 | Run 3 | Gain |
|---|---|---|---|---|
| `-O2` | 0.745 + 0.618 | 0.730 + 0.608 | 0.789 + 0.638 | |
| With a profile of the fleet | 0.696 + 0.573 | 0.719 + 0.612 | 0.750 + 0.619 | 4% |
| The same, and ThinLTO | 0.736 + 0.601 | 0.739 + 0.618 | 0.750 + 0.600 | 2% |

## Choice

Neither. The guess was wrong, because the kernel and the cipher have most of the time, and the compiler changes neither. A gain of 4% does
not pay for a second build and a running cluster in every package build, or for a stored profile that each change outdates.
