# A large tree, and 100 sites

## The tree

`scale-tree` passed at 80,000 files the first time, so nothing in the product changed: a rename is one feed put at 240 files and at 80,000.
The decisions were about what the command may assert.

- A listing of 800 directories is not atomic on any file server. So the observers check the parent's listing (one name, never an earlier one) and one
  random leaf under that name, about 990 times a run. They repeat a failed path only if the name has changed. The whole tree is compared once the edits stop.
- No file is edited twice, and editors read their files first. Any conflict copy in the rename phase is therefore a failure.
- In the delete phase a save must survive unless the owner deleted it over 30 s later, when it may have seen it. The partitioned site's saves must always survive.
- Copy and delete ran at 500 to 1,000 files/s from eight clients, on a machine with a load average over 100. The gateway used 1.6 cores and its backlog was
  144 files when sampled, so the uploads kept up. That was not pursued.

## 100 sites

The set-up is in `docs/scale.md`. Figures are the range of the five load processes' p99 for small files, in ms. Every run is listed; none had a violation.
One load process cannot poll for 2,000 probes a second at 1 ms, so there are five, with a longer poll interval.

| Step | Warm | Cold | Local read |
|---|---|---|---|
| First two runs, 10 ms polls | 1037-1144, 1016-1160 | 990-1107, 961-1053 | 353-401, 351-454 |
| 25 ms polls | 825-947 | 844-917 | 305-369 |
| Projects created by their members; new volume | 807-886 | 773-852 | 162-220 |
| The next three runs on that volume | 892-981, 855-1032, 1006-1161 | 825-901, 936-1026, 967-1068 | 348-499, 238-428, 408-536 |
| Gateways restarted, scans without the index lock | 1127-1295 | 1226-1368 | 148-171 |
| Restarted, without that change | 1385-1656 | 1500-1667 | 512-729 |
| Restarted, with it, and reports only counted | 561-598 | 669-696 | 60-79 |
| Both changes, on a volume with few reports, three runs | 450-478, 486-547, 460-515 | 613-633, 611-670, 606-647 | 39-54, 37-125, 51-119 |

The three restarted rows are one run each, in that order, on a volume that kept growing. That is fewer than the three alternations that a firm comparison needs.
The third binary arrived within a second of its restart, and was not identified afterwards.

**A fault of the load.** One gateway had received 270,000 pushes, one for every save. The load wrote a placeholder into every project from the first site,
and a save subscribes a site to its directory for an hour. The busiest link fell from 14% to 2.4% once members created their own projects.
An office that really saves in every directory would get the same traffic.

**Wrong guess: the network.** Local reads had a p99 of 350 ms and a maximum of 3 s, which looks like TCP retransmission, and the load machines did
retransmit 0.15% of their segments. But every one was a spurious tail-loss probe. Three probes on each gateway machine settled it: `fdatasync` took at most 16 ms,
a request to another machine 76 ms, and an SMB read over loopback 0.2 to 2.7 s.

**The cause.** The tail grew from run to run, so it depended on accumulated state. A profile showed `PutReport` costing as much as all intents, and the volume held
124,000 *possibly overwritten* reports after 210,000 saves that never collided (before the commit "Report fewer versions as possibly overwritten"; not counted again). Every gateway's conflict count listed and described all of them, again and again.

1. The scan held the index's read lock. `Publish` waited for it while it excluded every client. Scans now pin the published snapshot by reference count.
   Paging under the lock was rejected, because a page of open intents can cross any number of deleted rows. Alone, this cut the local read p99 to a quarter, and save-to-open by only a fifth.
2. Describing a report costs a path lookup, and the list took the heap to over 1 GiB. The count is limited to a twentieth of a core on average, but in bursts
   of seconds. It now only counts these reports. That halved save-to-open again.

**Still open.** The reports themselves remain. The load provokes them: its sessions read many versions of a file, its content is random, so no comparison can tell which version a save
came from, and 30 sessions share an address. Compressed documents behave alike. Each report retains a version until someone dismisses it, and the count still decodes them all.

**Full sizes.** `firm` at 0.7 MB failed on the same machines in three runs of three, with changes visible after over 30 s. In each, the late process also had cached reads of tens of
seconds (p99 30 s and 47 s in the first two), while another process on the same gateways had 0.24 and 0.28 s. In the first, a popular file had become 145 MB, and the load reads whole files
200 times a second through one tunnel. That points to the load machine, but no run with clients beside each gateway was made to prove it. The third run was cut short.
[Later runs](full-sizes.md) proved it.

**On one machine.** `global` was tried once on 32 shared cores, with 8 KiB files on tmpfs, 25 ms polls and `GOMAXPROCS=4` for the nodes. It does not fit. The 100 gateways started and took 15,000 sessions, but at
1,000 saves/s the processor was 89 to 98% busy, half of that in the kernel, with 400,000 context switches a second. Saves came to take over 10 s to acknowledge, and some reads failed. After 20 s about 35 GB of memory
had gone, and the cluster was stopped to protect the machine. There are no percentiles and no breakdown by process. At 0.5 to 1.1 cores a gateway, as measured on separate machines, it needs two to three times these cores.
