# The independent audit

The simulation and the history checker were written beside the product and share its assumptions. `test/audit` was
written from the design and the manual alone; its author read the implementation only after its first run.

## What is promised

| Source | Promise | Audited |
|---|---|---|
| P1 | An acknowledged save survives crashes, power loss and restarts, and reaches the store | Yes |
| P2 | Colliding saves both survive at every site; also for stale editors, creates, and save against delete | Yes |
| Consistency | A copy is named after the site that saved it, exists once, and is never deleted by sitefs | Yes |
| Targets | No conflict copy where edits did not collide | Yes |
| P3 | A stored change appears at every connected site in 30 s, also without a sequencer | Yes |
| P3 | Versions never go backwards; a read is one whole version | Yes |
| Applications | Other sites do not see the gap in a save that removes the name | Yes, unless that name had a slow or interrupted save |
| P4 | A site sees its own saves at once | Yes |
| P5 | In an outage cached files are readable, other reads fail in 5 s, saves are accepted | Yes |
| P5 | A full journal gives `DISK_FULL`, and a refused save leaves the last version | Yes |
| Consistency | A directory rename and the saves inside it both apply; the old path keeps working for saves | Yes |
| Consistency | Bases survive crashes | Yes, through stale editors across kills and power losses |
| Operations | A gateway with an empty or old disk catches up before it answers | Yes |
| Garbage collection | It runs beside the gateways and deletes nothing current | Versions and tombstones. Packs must be 48 hours old |
| P1 | A save that FLUSH acknowledged survives although its handle was never closed | Yes |
| Consistency | A read-only handle reads one version while others arrive | Yes |
| Consistency | After a lost disk, an editor that loaded before it still gets a copy | Yes |
| Consistency | Write-through, cut-off saves, writable handles held open, equal bytes, attribute and ACL races, lock files, mkdir and rmdir races, competing directory renames, *possibly overwritten* reports | No: scenarios and simulation only |
| SMB, access control | Leases, notifications, locks, share modes, ACLs, Kerberos, protocol limits | No: interoperability tests only |
| Operations, migration, export | Restore, pins, alerts, import, export, upgrades | No: their own tests only |

## Design

- Every version describes itself, and every byte read is compared. Half of a file's bytes are the same in all its versions, so new saves depend on old chunks.
- A save names the version that its client loaded. A retry is a new version that also names the failed attempts; with the same ID, a retry of a save that did commit would look like a step backwards.
- Order is one graph per name, from the edits and from each site's sequence of observations. Any cycle is a violation, which also catches two sites that show siblings in opposite orders.
- One site's clients take turns on a file, because they may overwrite each other by design. So a read during a local in-place write is not audited.
- Only a site's own faults and outages of the whole store suspend the 30 s limit.

## Runs

20 virtual machines: 14 gateways and 2 sequencers of 2 cores, 3 store nodes of 4, and one client of 8, with
`sitefs-testbed link` giving the `firm` round trips. Each run is 290 s with the same fault schedule, except as noted.

**Run 1** is valid only in part. A bug in the fault script left one site cut off to the end, which explains its
thousands of differences between final trees. Collection never finished, because a replaced disk is waited for for
30 days, as documented; later runs collect before they empty a disk. It had two findings.

*A gateway restored from an old disk served versions from three minutes earlier, with the store reachable* (5 reads, up to 1 s after
it opened its share). The product was wrong. The manual had just gained this as a limit, but a node must catch up before it answers.
The first guess, the 20 s grace for a version that is being fetched, did not fit reads of 35 ms. The versions had been saved 0.2 s before
the copy was taken: they were pending in its journal, and pending saves are shown until retired. Reading that code showed two more
ways to the same result. Each has a scenario in `rules.txt` that failed before the fix.

| Cause | Fix | Cost |
|---|---|---|
| The copy's pending saves hid their stored successors | Start-up waits until the uploader has examined the pending saves whose names have another head | A few round trips if there are any; at most 20 s |
| After 3 s, a disk counted as current if it had reached the position in `sites/<site>`, which is up to a minute old | Always catch up while the store is reachable | A site that was off for long opens only once it is current |
| The grace served the copy's cached version if the fetch took over 3 s | No grace in the 20 s after catching up | Such an open waits for the fetch |

A margin beyond the recorded position would have kept the early start, but no margin is exact: a gateway serves while it cannot write that object.

*A save took 8 s.* The checker was wrong. The save began 0.6 s after a partition healed and waited for the full journal to drain, which is
the documented back-pressure. The rule now counts a save only if the outage still lasted after 6 s; it is unchanged for reads.
The second review, below, narrowed that excuse.

**Run 2**, still before the fix, had 6 violations, all that same fault, at both restored sites.

It also showed a limit that the manual only implied. Six versions were replaced without a copy by editors that had loaded a file before
their gateway lost its disk, and saved after. The base was gone. All audit clients have one user and address, so such an editor inherits a
colleague's newer base; with separate users, a version under 30 s old would get a copy, and an older one still would not.
The replaced version stays in history. The manual now states this limit, and the checker counts these cases separately. It is not fixed.

## The testbed's own commands on the same machines

**`check`**, 150 s with 8 power losses, 7 partitions, 3 kills and 2 pauses; 16,776 saves and 134,052 reads. It failed in two ways.

*One colliding save was lost, before any fault.* The product was wrong. An editor's first, cold read of v1 took 300 ms, and meanwhile
another client of the same user and address read v2. The editor had no base, so it inherited that one, and the rule that a slow reader does
not move a base back discarded its read. Its save then replaced v2 without a copy. That rule now applies only to a client's own base;
`stale.txt` has the scenario. The audit's first two runs had not hit this race. `check` has not been repeated on separate machines since the fix.

*67 requests failed without a fault at their site.* All were connection resets at the six gateways that had lost power, after their restart.
A power loss does not close connections, so an idle session learns of it at its next request. `check` does not allow for that, and is unchanged.
The audit probes a session before each operation.

**`load`** with a mean size of 256 KiB and no fault failed, and gave no figures. From the second minute, saves took over 30 s to be read
and files were missing in mid-save; the load client grew to 32 GB and was killed. The two gateways that were profiled had logged no warning, and held 300 and 480 MB of
SMB buffers. That fits one client machine that could not take the reads of a large, popular file, but the cause is not proven.

## Run 3, after both fixes

The old-disk violations were gone. All gateways were also restarted at
once as the load began. About 1% of arrivals found no free session in each run.

**A delete was undone, twice** (6 reads). Each time a site had just reconnected and had deleted the file moments before. Another site's save
showed through that delete, as it should. A client read it and deleted it, and then the same version was read again. Nothing is lost, but it breaks P4.
The likely cause, from reading only, is that the second tombstone joins the first one's queue and keeps its base, so `IsConflictingHead`
still holds and `planConflict` retires both. A scenario in `races.txt` reproduced that. The view and the uploader now treat the
second delete as a lineage of its own. The audit has not been repeated with the fix.

`load` then passed on the same cluster, in one fault-free run of 75 s at a mean size of 64 KiB and 98.4 saves/s, with 1.39 puts per save.
The machines' traffic goes through tunnels, and a cached read took 15 ms at the median.

| Small files, ms | p50 | p99 | Maximum |
|---|---|---|---|
| Save to open, warm | 284 | 432 | 556 |
| Save to open, cold | 293 | 581 | 707 |
| Floor | 100 | 230 | 268 |
| Acknowledgement | 40 | 123 | 453 |

## Second review of the checker

A second reader compared the checker with the promises before reading the product. Run 3's history then served as a
test of each stricter rule: only the lost-disk rule reported anything new, namely the 7 known replacements.

| Weakness | Now |
|---|---|
| 447422b excused a slow save at any site, for any time, if it began in an outage's last 6 s. Its reason, a draining journal, applied to one site | Only the filled site, for at most 30 s. Run 3 had no other such save, so the excuse had hidden nothing |
| A version replaced without a copy was excused after a lost disk | A violation. An extra copy is permitted only if the editor's own gateway lost its disk between load and save |
| One slow or interrupted save excused a missing file for the rest of the run, even a save that a full journal had refused | Only until that save or its retry has to be visible |
| A file that clients delete was never required to exist, nor to stay readable in an outage | It must exist unless a delete ended after its save began, and stays readable until the site has shown it absent |
| The 30 s limit applied only to a version's own edits, so a site could show the loser of a collision for ever | It applies to every later version in the order that the sites showed |
| The directory rename had no time limit | 30 s from the first other site that showed it |
| `DISK_FULL` was accepted for deletes, which have reserved room | Saves only |
| No FLUSH, no handle held open, and no save with more than one pack of new bytes | A seventh of the files are saved by FLUSH, 1% of reads pause for 1 s, and seven files have 10 MiB |

Still weak: a create has no parent, so any copy of a file that was deleted and created again counts as a collision. Without a read at
another site, a save counts as stored only 30 s after its acknowledgement, which makes the limit 60 s for it.

## Rehearsals on one machine

The same scripts and fault schedule ran three times with all 20 nodes on one busy machine, at 10 to 40 saves/s. A power loss was
only a kill there. Two runs had no violation. The third used gateways built with the race detector, which reported no race, and
overloaded the machine (load average 560), so its missed time limits say nothing. The slowness did widen one real race.

*Saves by the old path of a renamed directory failed for 44 s* (38 saves). The view shows a remote rename at once, but the old path was
set up when the event was handled, behind every earlier event. The replica now remembers a move until its event is delivered,
and path resolution consults that. `TestOldPathWorksBeforeTheRenameEventIsDelivered` failed before. A crash in that interval still
loses the old path; the save then fails with "path not found", and nothing is lost.

Two more rehearsals followed on later code. The second reported two conflict copies without a collision, both at a site that had returned on an old disk.
Neither loses anything, and the checker now counts them separately, for such a site only.

| Copy | Cause | Why the product is unchanged |
|---|---|---|
| Of a save made 0.3 s before the disk was copied | It was pending on the restored disk, and the 5 s retention had collected its stored version | Nothing then shows that it was stored, and in doubt both are kept. It needs a disk older than the retention period |
| Of deleted content, by a create of that name | The creating client had no base, which after a lost disk means an unknown older one | It cannot be told from an editor that saves what it loaded before the loss |

A second reader accepted both: each permits only an extra copy at a site that lost its disk, and excuses no loss.

## Runs 4 and 5

Both had the schedule of run 3 plus four partitions of store nodes and sequencers, the stricter checker, and store nodes of 3 cores.

**Run 4** (`591005d`) also had sequencers of 1 core, to save cost. It failed.

| Finding | Cause | State |
|---|---|---|
| A deleted version was read again, in 2 files | Another site's save showed through a pending delete. A client saved over it and deleted that. Only a delete directly on top counted as based on it, in the view and in the uploader | Fixed, with a scenario in `races.txt` that failed before |
| 7 saves were lost with a disk that was replaced 11 to 20 s after them; 64 more were within the checker's 10 s | Probably unstored. After the store's outage, gateways abandoned the sequencers up to 8 times in 10 s. The median time until another site read a save was 4 to 10 s for most of the remaining run, also after the last sequencer fault | Not profiled. Run 5 suggests that the sequencer's one core was saturated, and that falling back does not relieve it |
| A site showed its own save, returned with an empty disk, showed an older version for at least 2 s, and then the save again | A put without an outcome fits the history: start-up followed the feed but read no open intent. A scenario in `disk_loss.txt` reproduced the symptom | Fixed after run 5: a replaced disk reveals stored puts before it answers. A put still in flight then is a stated limit |

**Run 5** (`c22da8b`, with the fix) had sequencers of 2 cores, as runs 1 to 3 had, and no violation. The three gateways whose logs were compared fell back to the
bucket 4 to 6 times in all, and one save was lost with a disk. No limit of the checker changed between the two runs, but the hardware did, so run 5 does not show that
the last two findings are gone.

## Run 6

The fourth run's set-up, sequencers of one core included, was repeated at 6a38383, after the fail-over was damped. Switches fell from up to 20 in 10 s per site to at most 7,
and the unstored saves that went with replaced disks from 71 to 2. Two rules still failed, once each.

**Opposite orders.** During an outage of the store, site09 saved 38157 in the `.bak` style, and deleted it just after. Site05's 36451 showed through that delete, and site09 went on to
delete that too and to edit a later version. Seventeen seconds after its delete, 38157 was the head at site05, which had seen 36451 long before. The likely cause is `selectPrefix`:
a blocked queue stores a displaced version by itself, although `View.combine` has by then shown a remote save after it. A short scenario did not reproduce it.

Not showing a remote save while the queue holds content would restore the order, but can hide that save for longer than 30 s behind a large rename. The better fix is to decide the first
lineage once, when the remote save shows through, so that none of it can become the head. That is the fourth fault of this mechanism. The simulation checks only that no read returns
an ancestor of an earlier one, so it cannot see this; it needs the audit's check of one global order.

**An extra copy.** A client created a file 52 s after another site had deleted it, and the deleted content was kept as a conflict copy. That client may have held an older base
for the name, which makes the create a stale save by the documented rule. The history does not say which session sent it, so that is unconfirmed, and the checker is unchanged.

## Copies of deleted content

Run 6's extra copy can follow from the audit's own client. A session keeps its GUID, returns to a pool, and later creates a name that it finds absent, still with
the base of its last load. Scripts against three local sites showed when a create at site A keeps the deleted content:

| The creating client's base | Copy |
|---|---|
| Its own, before another site's save; A then saved too, and either site deleted that | Yes, named after A, also 52 s after the delete: run 6's symptom |
| Its own or inherited, before another site's save that was then deleted | Yes |
| Its own, before saves at A and deletes anywhere, but no other site's save | No |
| The deleted version, its own or inherited; or none | No |

That is the documented rule for stale editors. Run 6's history has no sessions, so its own case stays unproven. Operations now name their session, and the checker
permits the copy only if the deleted version, or one before it, is another site's save that the base does not include. Any older base would have been too wide, by the third row.

The weakness from the second review had hidden most of these copies: a create had no parent, so it collided with every version of another site.
It now follows each delete of a version that its site had shown, and a create refused with "exists" collides with nothing. A create at a site that never
showed the deleted version still counts as a collision. In two rehearsals the rule predicted a copy for 161 creates, and 160 had one. It was the only explanation for 17.

The stricter rule reported one copy of 1,552 in the second rehearsal, at `0a3b8b6`. *A base from another site gives a copy after the name's tombstone is collected*,
although every save since was local. A script reproduces it only with the collection. Nothing is lost, and it needs a base older than the retention period.
Bases expire after 30 days, the default retention, so it cannot occur under the defaults. With the tombstone gone, the gateway cannot tell whether another site
saved in between, and it errs towards a copy. It is a stated limit, which the checker counts separately. A second reader accepted both changes.

## Run 7

Run 6's machines and kinds of faults were repeated at `97b2546`, with a rewritten schedule, after the fixes in `void-deletes.md` and `simulation.md`. There was no violation, and the
allowance for collected tombstones was not used. [The testing page](../docs/testing.md#independent-audit) has the figures.

67 unstored saves went with the four replaced disks, against 2 in run 6. Of those, 62 were on the two disks that were emptied during and just after a partition of a store node.
52 were under 3 s old, and the oldest under 10 s. That they were unstored is inferred from their age and from no other site having read them.
The store had a new leader 1.2 s into that 9 s partition, but one site's uploads seem to have stalled throughout, perhaps on requests to the isolated node. That is unconfirmed.

## Few files, many editors

One run of `check` had lost a colliding save, and 24 more had not. With the `firm` rate per site on only 15 files at three sites, and six such clusters on each 8-core machine,
5 of about 60 runs lost one at `d954f75`. The simulation had found none of these causes: its users have one device and save one file at a time.

| Finding | Cause | State |
|---|---|---|
| No copy, after a kill (2 runs) | A device's first load record was not synced if another device of the user had the same version. After the kill it inherited a newer one | Fixed; `shared_devices.txt` |
| No copy, without a fault (2 runs) | Only a client's last temporary file was known, so one of two overlapping saves looked like a delete. Another site's version then arrived in its gap | Fixed; `shared_devices.txt` |
| A copy went back to an ancestor (1 run) | Two sites superseded one copy with saves of one line | Fixed |
| The gap of a save was visible (9 runs) | A backlog stored the tombstone without its replacement | Fixed in three steps: 1 run of 45 at `fda4dc3`, none of 87 at `aca80b4` |
| One save had two copies | The search read only 16 names at each end of a series | Fixed. Another cause remains, probably a pending copy that hides the stored one: 4 runs of 87 at `aca80b4` |
| A file was unreadable in an outage (1 run of 45) | Its first read ever, of v1, ended after v2 had been opened, so v1 was not recorded as the fallback | Open |

The first guess, that every loss needed the kill, was wrong: the fault log of the second kind had none between load and save.
About ten other runs failed only because the script's kills outlasted the load.

The audit then reported six lost versions in two runs at `d6f4d9a`, all replaced by editors that had loaded before their gateway's disk was emptied. Its sessions shared
one account, so each inherited a colleague's record, as the manual says. They now can have accounts of their own; no rule changed, and a second reader accepted that. Four runs passed at `649ef9c`.
A seventh version was a save that was still unstored after 11 s, one more than the audit allows, while a sequencer and a store node had faults.

The documented `check` with 1,000 faults overloads 8 cores (load average 60). At `649ef9c` it lost none of 54,669 saves, but showed three gaps, four duplicates,
one needless copy that is not diagnosed, and 106 reads that waited over 6 s in an outage. A profile of a similar load had half of its time in listings of thousands of pending copies.
At `aca80b4` the gaps and the slow reads were gone, but 1,399 reads were over 30 s stale. Nearly all were at two sites, and the one that was examined had just had
two minutes of faults, so a backlog that hides other sites' versions is the first suspect. That is not diagnosed, and neither are two needless copies.
