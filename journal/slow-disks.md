# A slow disk in a pair

## Problem

A save waits for both disks, several times in a row. With 200 ms added to each sync of either member, an acknowledgement took 4 to 5 s at p99, and no health check failed.
The timeouts of a pair detect only silence: 3 s for a standby's sync, 10 s for a primary's. The target was 50 ms from 10 s after the fault's start.

## Design

Options were rejected by reasoning unless the text says that they were built. The results below precede the two corrections.

| Question | Chosen | Rejected |
|---|---|---|
| What is timed | A write of 4 KiB and its sync, twice a second, on every gateway | The saves' own syncs. They vary with their size, an idle office has none, and a dropped standby could never show its recovery |
| When a disk is slow | The lower quartile of 5 s is at least 100 ms, and 4 times the peer's median | A limit alone, which would drop a member when both are busy. A ratio alone, which would do so for 4 ms against 1 |
| Who ends the session | The primary, after the standby has marked its copy as stale at its request | Closing the link at once, which was built first. The primary then needs a put, and a model tester found that an outage in the preceding 2 s ended every durable write handle |
| A slow primary | The orderly handover, and after 4 s of it the abandonment that a full disk causes | Abandoning at once, which always leaves a site closing beside its successor |
| In an outage | Keep or readmit the slow standby | Speed, since the standby then has the only other copy of each save |
| Rejoining | After 15 s at half of the limits; a relapse doubles that | A fixed delay. A disk that is slow only under load recovers as soon as it is dropped |

No rule of the election has changed. A member of an earlier release announces no latency, so nothing happens beside it.

On a build machine with a load average of 100 to 250, 1,846 such probes had a median of 0.6 ms, a p99 of 52 ms and a maximum of 363 ms. The quartile ignores such bursts.

## Results

Three offices of pairs on the `wan` profile, with two relays and files of 64 KiB. `sitefs-testbed fault slow-disk` slowed one member of the first office for 45 s.
The table has the p99 of that office's acknowledgements from 10 s on, in ms, from `load --probe-log`: three alternating runs of about 250 saves, with the three cases side by side on 32 otherwise idle cores.

| Slow member | Before | After |
|---|---|---|
| None | 113, 76, 63 | 67, 64, 60 |
| The standby | 5,092, 5,223, 4,327 | 32, 29, 34 |
| The primary | 4,754, 5,066, 4,896 | 34, 34, 44 |

A lone member is faster than a healthy pair, which misses 50 ms here. On three cores of the loaded machine, the last two rows took 192 to 577 ms, and a healthy pair 380.

There, the standby was dropped after 4.1 to 4.3 s, and the primary's successor was current after 8.5 to 8.7 s. `disk_latency` failed after 15 s, also on a single gateway. The member rejoined 20 s after the repair.

A handover closes the clients' connections. The load's clients do not reclaim handles, so 83 to 104 of their operations failed, and a save that was interrupted between two renames left its name missing. With `--styles rename,in-place`, no name was missing in two runs.

The first version waited for the whole close, about ten syncs of the slow disk. A model tester found the office without an SMB port for 21 to 30 s with syncs of 2 to 2.5 s.
With the limit it was 4.2 s (one run, idle, 2.5 s syncs).

## Limits

- Heavy load that slows only the primary's disk looks like a slow disk. The doubling delay bounds the resulting handovers.
- A restart forgets that a disk was slow, so the member rejoins for about 5 s.
