# Operating and checking pairs

## Adding a member

The running gateway needs a `[pair]` table, and the new one needs the same file with the opposite table. A command on the new machine would have to
reach the old one's admin port, which is on loopback, and the service cannot write its own configuration. So `sitefs pair add` runs on the old machine,
as root, and writes both files. It appends instead of re-encoding, which keeps comments. The gateway restarts in place: mirroring could start without that only
if every single gateway paid for the mirrored disk's indirection.

## Bringing clients back

Measured with smbclient in network namespaces, on a loaded machine, from the loss of the primary to a completed read:

| Set-up | Time |
|---|---|
| Floating address, new connection | 1.8 to 2.1 s |
| Floating address, a request that the old machine's kernel had acknowledged | 20.6 s, smbclient's own timeout |
| One name with both addresses | 5.2 s, smbclient's timeout for a silent address |

The second row was not foreseen. A client that waits, or is idle under a lease, sends nothing that the new holder could reset. The primary now lists its connections in a
mirrored file, and its successor sends each an ACK with wrong sequence numbers, whose answer draws a reset. Connections made during the primary's last half second, or while it is paused, are not in that list.

The address has a lifetime of 3 s in the kernel, renewed only under the primary's lease. That needs no second daemon, which could disagree with the election.
Granting `CAP_NET_RAW` in the common unit raised its exposure score from 2.0 to 2.2, also for sequencers, so it is a drop-in.

## What a lost disk held

The list of unstored files could ride in each status record, but then every site would download and index it every 15 s. It is in the status object instead, which
was already written each minute and is read only on demand. A limit per user keeps a bulk copy from displacing the saves that matter. No object helps in an outage of the store, so the backlog webhook has the list too.

## What real processes showed

The simulation runs neither the gateway's wiring nor real timing. These faults were found outside it:

| Run | Fault |
|---|---|
| Separate machines | A member that had never served crashed when it began to upload its saves: its site called an admin service that did not exist |
| Separate machines | Catching up with 2.9 GB took over 55 s, since each file's sync was awaited before the next was read |
| The race detector, which slows a close | A handover looped for two minutes: the closing primary dropped its standby, and then outranked it |
| 98 random faults on one machine | After both members were killed the former standby served, and its cache lacked the last 2 s. Five reads failed in the next outage |
| Separate machines, `aca80b4` | A forced takeover 1 s after a power loss was refused, because the dead primary still counted as reachable. The office waited 13.8 s, until that returned. Nothing was lost |

The first run with a backlog was void. Its plan destroyed the primary at a fixed time, while the pair still reported that it was unprotected.

With 86 faults of which two in five cut a member off from both its peer and the store, nothing was lost, but two saves that got no answer and were repeated at the other member became conflict copies.
That is the price of letting both serve.

## Runs on separate machines

| Commit | Faults | Result |
|---|---|---|
| `9f956f8` | 8 power losses, a destroyed primary, a pause, a split, old and empty disks, an outage, two handovers | 7,316 saves, none lost. Takeovers 2.1 to 2.3 s, handovers up to 1.0 s. Three failed requests fell within a restart of both members, whose end had first been logged 1 s early |
| `037226a` | An outage of 210 s, a backlog of 2.9 GiB, 3 power losses, 2 destroyed primaries | 9,827 saves, no violation, 2.1 to 2.6 s |
| `b744443` | 29 random power losses | In the manual |
| `aca80b4` | As at `037226a`, then a handover and an empty disk | 9,158 saves, none lost. It failed on the refused takeover above, and its one writer did not fill the journal in 85 s |
| `0ccb078` | A shorter outage, with 145 s for that writer | In the manual |

A catch-up with 2 to 3 GiB still takes about 47 s on these machines.

The median acknowledgement of a small save under the `wan` load, in ms:

| Set-up | Single | Pair |
|---|---|---|
| Separate machines, `88a01f7`, hosts on BBR | 12.6 | 37.6, 37.0 |
| The same on CUBIC | 14.2 | 30.3 |
| `c53e834`, with pipelined journal rounds, on CUBIC (the manual's table) | 12.2, 11.9, 12.3 | 29.8, 32.8, 31.0 |
| Three sites on one 8-core machine, a fifth of the reads, state in memory, `f2ef1c4` | 7.0, 5.6, 8.2 | 19.6, 17.3, 18.2 |
| The same on one shared disk | 10.6, 17.6, 7.0 | 60.8, 15.9, 47.4 |

A trace of the first showed about 100 journal rounds a second, each waiting 1 ms for its own disk and 3 ms more for the standby. Three quarters of the clients' waiting was for the records of first reads.
Queueing behind those rounds looked like the cause, but pipelining them gained nothing measurable. The rest of the difference is not explained.
