# The testbed's instruments

Every speed figure and every fault result depends on these tools, so their own errors were measured first.
All figures come from a busy, shared 32-core virtual machine.

## The link: a user-space delay line in virtual time

**Problem.** Fourteen to a hundred links with their own delay and rate cap must run on one machine, without root, and in CI.
That rules out `tc netem`, which was not tried.

**Choice.** One TCP proxy per site. The transmitter is computed in virtual time (each segment leaves when the one before it has,
plus its own size over the rate), so a late wake-up neither lowers the rate nor accumulates. Flows take turns in 8 KiB segments. A single FIFO would have been simpler,
but every small request would then wait behind the buffered bytes of a bulk upload, which measures the emulator and not the gateway's scheduling.
The Go runtime rounds its poll timeout to milliseconds on Linux, so delivery uses a timerfd.

| 10 ms, 500 Mbit/s link (`BenchmarkRoundTrip`, about 200 exchanges, one handshake included) | Mean round trip | Rate |
|---|---|---|
| Idle | 10.6 ms | |
| Four bulk flows saturating both directions | 12.1 ms | 497 Mbit/s |

A connection opened during a partition must not deliver its request after the client has given up, because its handshake never completed.
An established connection does deliver late data, as TCP retransmission would. That gives the product late requests to cope with.

## The probe: stat polling at 2% of the elapsed time

Polling by reading would fetch content, count as loading the file, and cost 64 KiB per poll. So consecutive versions always differ in size, the probe polls by stat,
and it reads once. A fixed 1 ms interval for 200 probes a second that each wait 0.4 s would be 80,000 polls a second (calculated), more than the load itself.
The probe therefore starts when a signal could first have arrived and then pauses for 2% of the time waited. The report shows the last pause as an upper bound on the error:
p50 7 ms against a save-to-open p50 of 392 ms in a `firm` run.

The load must not collide, yet Zipf arrivals hit busy files. Waiting for the file would close the loop and hide slow saves, so an arrival draws another file instead.
The cost is that the hottest files are saved less often than Zipf says when propagation is slow.

## The checker: a version tree, not linearizability

sitefs is not linearizable across sites, so a register model does not apply. Each save instead names the version that its editor loaded. "No edit lost" becomes
"every acknowledged version has a surviving descendant", and "never out of order" becomes "the edits and every site's reads form no cycle".

Three things would have made it report false violations or none:

- An editor's session must not read the file between its load and its save, since that moves its base version. Editors and readers use separate sessions, each with its own loopback source address.
- A save that is cut off may leave the name absent. The editor repeats it, as a new version whose parent is the failed attempt, so either outcome of that attempt is accounted for.
- With two faults a second no site is ever connected for 30 s, and the freshness check could never fail. A rotating third of the sites is spared.

Evidence that it can fail: 38 constructed histories in `check_test.go`, and a run against one Samba server presented as three sites, where it reported 32 lost versions among 284 saves.
Its first run on sitefs (120 faults, 13,407 saves) found four duplicate conflict copies.

**Wrong guess.** That run also showed connections dropped after an 11 s pause, which looked like a gateway fault. It was the client: go-smb2 does not deduct the credits
of its logon requests, so it overran the window when a backlog used its last credits. The client now asks for 4,096.

**Known weakness.** In a file that has had any collision, most conflict copies pass as justified. Needless copies are detected reliably only in the half of the files whose editors take turns, and by `load`.

## Tuning the peers behind Samba

Settings that were best on a bare FUSE mount were not best behind Samba, which walks the path many times per request. `trio`, warm start-to-open, one 15 s run each:

| rclone: directory cache, attribute timeout, write-back | p50 | p99 | Acknowledgement p99 |
|---|---|---|---|
| 500 ms, 0, 10 ms (best on a bare mount) | 19 s | over 30 s | 58 s |
| 500 ms, 0, 100 ms / 400 ms / 1 s | 15 to 18 s | over 30 s | 35 to 49 s |
| 1 s, 0, 100 ms | 1.05 s | 4.5 s | 3.2 s |
| **1 s, 1 s, 100 ms** (chosen) | 1.23 s | 2.4 s | 0.6 s |
| 2 s, 1 s, 100 ms | 2.06 s | 4.8 s | 3.3 s |

The likely cause, not traced: at 250 ms a three-level path takes longer to list than the 500 ms cache lasts. The first guess was the write-back delay, and the second row refutes it.
`--s3-directory-markers` adds requests to each upload, so it was dropped and each project holds a placeholder file instead.

Tuned SeaweedFS had a p99 of 3.9 s with the profile's 12 Zipf directories and 2.5 s with `--projects 120`, so busy directories cost it. Compare against both.

The Go SMB client keeps one request in flight, and read a large signed file from Samba at 152 MiB/s where `smbclient` reached 403 MiB/s. Large transfers are therefore measured with both.

### On packet links

`wan` with three sites, start-to-open over all saves, with BBR and large buffers. One 20 s run each, about 850 samples, on a machine with 32 cores and a load
average of 45 to 130. That separates only settings that differ by a large factor.

| Peer | Setting | p50 | p99 |
|---|---|---|---|
| rclone | **As on `trio`** (chosen) | 1.4 s | 5.6 s |
| | 500 ms directory cache and attribute timeout | 2.0 s | 27 s |
| | 20 ms write-back, multipart uploads from 20 MiB, 16 at once | 1.6 s | 6.5 s |
| | 8 read streams of 2 MiB, multipart uploads from 10 MiB | 1.7 s | requests failed after 2 minutes |
| SeaweedFS | **As on `trio`** (chosen): 2 MiB chunks, 128 readers and writers | 1.2 s | 3.4 s |
| | 1 MiB chunks | 1.3 s | 4.9 s |
| Syncthing, a folder per project | 8 connections, no puller delay | 2.7 s | 16 s |
| | **8 connections, 100 ms puller delay** (chosen) | 1.6 s | 5.2 s |
| | 8 connections, 300 ms puller delay | 2.0 s | 8.9 s |
| | 1 connection, 100 ms puller delay | 3.3 s | 12 s |

One loop per Syncthing folder both scans and pulls, so the puller delay probably helps by letting scans run.

**A mistake in the set-up.** Syncthing's two links were first joined by an undelayed `link.Link`. Its fixed 256 KiB receive buffer held one direction of each connection to
10 Mbit/s at 250 ms, which `ss -ti` showed as `rwnd_limited`. A plain TCP proxy replaced it before the runs above.

## What the checker found

`firm` on the busy machine. No run lost an edit, reordered versions or returned a wrong byte.

| Commit | Faults | Mean file | Acknowledged saves | Collisions | Violations |
|---|---|---|---|---|---|
| `15b6f71` | 120 | 64 KiB | 13,407 | 1,034 | 4 duplicate conflict copies; 8 dropped requests, caused by the test client |
| `a753894` | 1,000 in 8 minutes | 8 KiB | 51,281 | 4,268 | 184 reads found one of 3 files absent; 60 reads of 12 previously read files failed |
| `48cac49` | 330 | 8 KiB | 18,534 | 1,382 | 18 reads of previously read files failed |

The files were absent at other sites for up to 15 s after acknowledged saves that rename the original aside, while the saving site was down. The shorter third run does not prove that this is fixed.
Most failed reads in the second run followed a gateway's restart during a store outage, just after a newer version had been saved elsewhere.

## Local operations

One `bench --suites local` run at `a753894`, at a load average of 70 to 100, so only the large gaps mean anything:

| | sitefs | Samba 4.17 |
|---|---|---|
| List 5,000 entries, p50 | 38 ms | 193 ms |
| Create among 20,000, p50 | 3.4 ms | 10.8 ms |
| Save 64 KiB, 32 clients | 677 /s | 1,347 /s |
| Server CPU per save, upload included | 4.4 ms | 1.7 ms |

## `check` after a power loss

A power loss closes no connection, so an idle session is reset at its next request, and `check` took that for an unavailable gateway. Probing each session first would have hidden real disconnections.
It now records when a failed connection was last answered, and excuses only a prompt failure on one that was silent since its own gateway's power loss.

Two runs of 235 s followed on 13 machines, two gateways on each of seven, with 64 KiB files. Each had the same 18 power losses, which hit 41 processes and included the whole store and all gateways at once, and 7 partitions.

| Commit | Saves | Reads | Collisions | Excused resets | Violations |
|---|---|---|---|---|---|
| dffcd17 | 25,037 | 201,051 | 1,837 | 229 | 0 |
| a1ca933 | 25,056 | 202,784 | 1,697 | 232 | 0 |
