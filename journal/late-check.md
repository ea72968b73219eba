# Checking reused chunks after the commit

## Problem

A save that rewrites a large file names the stored chunks of its last version. The journal then drops its bytes, so the packs [must be intact](bugs/operator7-12.md).
The save waited up to 5 s for a relay to read and hash them all. Real saves are edits, so that was [the whole tail](edits-at-full-size.md): p99 1.1 s against 0.65 s with new content.
Without a relay, the gateway downloaded 95% of the file for each edit.

## Options

| Option | Result |
|---|---|
| Never wait: record the check in the journal, keep the bytes, repair from them | **Chosen.** The path existed for checks of over 5 s. The upload of chunks after a failed check is gone, and a relay's failure is no longer taken for damage |
| Skip a pack that was verified since the last collection | Rejected. `damage/large_save_is_stored_on_corrupt_chunks.py` overwrites a pack just after its put, and the save would be lost |
| Remember verified ranges with the pack's ETag and version ID, and confirm those by a GET of one byte | **Chosen.** It also sees a deleted pack, so it needs no notion of collections. A relay has the ranges in memory; a gateway without one has them as cached items, from its own puts and fetches |
| Rebuild the pack locally and compare its MD5 with the ETag | Not built. It needs the pack's other chunks, which after some edits are most of it, and an ETag is no MD5 under SSE-KMS |
| Trust a pack with one version that is older than the base's entry | Not built. Times have whole seconds, and the damage can be older than that entry |
| Also skip the fetch that confirms a cached manifest, since the check would repair its packs | Rejected. A condemned pack would pass the check and be deleted afterwards |

Another file's packs are still checked first, because nothing holds them against the collector until then. That check uses the verified ranges too.

## What it costs

- Between the commit and the repair, a damaged pack makes the save unreadable for offices that lack its chunks.
- An archived or refused pack cannot be repaired: a new version of it would hide its other chunks. See [below](#a-pack-that-cannot-be-read). The manual forbids such lifecycle rules.
- A store that changes the bytes of one version without an error is seen only by the first read of that range. `verify --read-content` remains for that.
- A gateway without a relay still downloads, once, the reused chunks that it has neither put nor fetched: after an overwrite of a file that it never read. A check that a restart resumes is made by the gateway.
- If the journal is too full for the record, the save waits for the check.

## The rest of an edit's path

Traces of the slowest probes after the first change showed two more waits.

- **A difference waited for its base,** one store read at the relay before the pack's put. Relays now keep their last 128 MiB of packs, and sequencers 64 MiB of small files. Only differences use them: a reader or a check must see the bucket.
  I expected as much gain for small files, but their read already overlapped the early intent. At a firm's rate these sizes hold seconds of saves, so they help only the busiest files.
- **The first edit of a colleague's new file waited one round trip,** 295 ms until the put was sent instead of 10 to 40. Its manifest had come by a push, and only later versions were fetched ahead. The first read now fetches it.

## Each change's gain

`sitefs-testbed large-save --edit 1`, saved at 250 ms and read at 20 ms, on three cores of a busy machine. Seconds to the first byte, three versions each:

| Size | 5c889882 | The late check | Also streaming in small steps, and recent bases |
|---|---|---|---|
| 0.5 MiB | 0.26, 0.22, 0.31 | 0.24, 0.26, 0.33 | 0.24, 0.32, 0.28 |
| 4 MiB | 0.70, 0.67, 0.66 | 0.41, 0.32, 0.41 | 0.33, 0.26, 0.30 |
| 20 MiB | 0.92, 1.10, 1.20 | 0.51, 0.32, 0.38 | 0.48, 0.26, 0.27 |
| 100 MiB | 1.01, 1.24, 1.46 | 0.25, 0.37, 0.30 | 0.24, 0.32, 0.25 |
| 100 MiB, the whole read against its floor | 1.78 to 2.21 | 1.08 to 1.19 | 1.07 to 1.15 |

With `--size 20 --no-sequencer`, the saver received 18.7 to 19.2 MiB before and 0.11 to 0.13 after, and the first byte took 7.1 to 8.3 s and then 2.3 to 4.5.

`scripts/measure-wan.sh -- --edits --duration 40s` on five sites and 32 cores, in turns, with 2,813 to 2,935 probes each. The second row has all of the above and the readers' changes of that day:

| Milliseconds | p50 | p99 | Maximum | p99 over 1 MiB | Store requests for each save |
|---|---|---|---|---|---|
| 51d33282 | 269, 236, 260 | 1,144, 1,070, 1,248 | 3,289, 2,128, 2,422 | 2,429, 1,713, 2,105 | 9.7 to 10.5 |
| 596aac13 | 241, 247, 251 | **481, 520, 518** | 998, 1,176, 1,210 | 915, 753, 884 | 7.3 to 8.3 |

The first run of 596aac13 failed with a needless conflict copy of one file. Its logs were not kept, and eight more runs had none. [Two causes](#the-needless-copy) fit it.
Six of those had debug logs, 42 s and 2,890 to 3,211 probes. Their p99 was 491, 486 and 461 ms for 596aac13, and 573, 486 and 476 ms for f2566636.

On three sites and three busy cores, one run of about 1,000 probes each, p99 was 976 ms before, 623 with the late check, 671 and 481 with recent bases, and 524 with the fetched manifest. Stalls of the shared disk and the draw of a few very large files exceed those differences.

## What stands between this and 0.50 s in every run

The slowest 1.5% of those six runs are of three kinds.

| Kind | Share | Where the time goes |
|---|---|---|
| A new file at a far office that was not pushed | About two in five | It is listed after 300 to 450 ms, and its fetch takes another round trip. A directory's files are pushed only to offices that have saved there within an hour |
| An edit of a large file | About one in three | 150 to 300 ms pass between the put's arrival and the entry's write: the slowest of many base reads, and then the slowest of the packs' puts. The store's p99 is five times its median |
| A file whose floor exceeds 400 ms | About one in seven | Its read on the LAN |

A relay now repeats a base read after 40 ms instead of 120, from a separate budget, so that stragglers among the puts keep theirs. In `BenchmarkReadBases`, with 12 packs and three runs, p50 fell from 91 to 92 ms to 72 to 73, and p90 from 142 to 149 to 99 to 102.
[The manual](../docs/performance.md#the-current-version) has later runs of the load, which show no gain from it. Pushing to offices that read a directory was not tried: it trades bytes on every link.

## The needless copy

Two mechanisms give a copy in a load whose edits never collide. Each has a script. Which of them failed that run, if either, is unknown.

| Cause | In 5c889882 | In `load --edits` |
|---|---|---|
| [load-undo-1](bugs/load-undo-1.md): an edit deletes exactly what the last one inserted | Yes | With files of 200 bytes, 6 copies in 8,995 saves, all by `content_older`. 5c889882 had 2 in 9,069 |
| [listed-reload-1](bugs/listed-reload-1.md): a session lists and reads during a fetch, and reloads over 5 s later | Only if the fetch takes over 3 s | Not seen |

The first row used `up --no-delay --sites 3 --store-nodes 1` and `load --edits --sessions 2 --projects 3 --files-per-project 15 --mean-size 200 --rate 150 --new-files 0 --reads-per-save 1`.
Seven runs with means of 4 KB to 2 MB and 1 to 6 sessions a site, four of them with delays, had no copy in 15,019 saves. Four runs of 5c889882 had none in 10,178.

`CompareContents` alone, on the load's edits with one version in between, chose the older version 11 times in 136,710 at 4,000 bytes, and never in 71,982 at 20,000.
With the sizes of `wan`, comparing only files of up to 8,000 bytes, that is 75 in 5.2 million saves, and 1 with five versions in between. So it explains at most about 1 run of 1,400 saves in 50.
A first guess was wrong: an edit that only overwrites the last one's ranges keeps nothing of the older version either, and gets a notice.

## A loss that the first version had

A relay counted every pack that it put as verified. The repair of a missing pack is such a put, with zeros for the chunks that its gateway lacks, so a later save passed its check on those zeros.
A model tester found it: `damage/relay_trusts_partly_repaired_pack.py`. The simulation's relay records no puts. A relay now records only the packs that it rebuilds from a difference, and reads the others once.

## A pack that cannot be read

The first version only kept the bytes if a pack was archived or denied. The save stayed unreadable elsewhere and blocked `drain`, where 5c889882 had uploaded its chunks again.

| Option | Result |
|---|---|
| Upload the checked chunks in new packs, and put a fence whose manifest names them | **Chosen.** The fence is conditional on the head, keeps the save ID and needs no new format. A reader whose cached manifest meets such a pack fetches the entry object, as it does after damage |
| A new version of the pack | Rejected. It hides the chunks that the gateway lacks |
| Save the same bytes again | Not built. It adds a version to the history, and can conflict with a directory's rename |
| Probe the packs before the commit | Not built. It returns a round trip to every edit |

The check follows stored renames, and keeps the bytes while the name has a pending change. Limits:

- A save that was replaced or deleted before its fence cannot get one. Its bytes stay in the journal, and `drain` waits for the pack. So does a save whose cache was lost before the fence.
- A partial edit of the first manifest, through a handle that was open before the fence, or another site's racing rename, still names the pack, as any partial edit of an archived file does.
- A gateway of 5c889882 that has cached the first manifest keeps using it.

`TestFullyWrittenSaveDoesNotDependOnAnUnreadablePack` covers it with restarts and renames. The simulation has no archived packs.

## Checks

A quarter of the simulation's seeds end by rewriting a file whose pack is damaged, with an outage, a kill or a power loss around the commit, and a lost cache. Three mutations fail there: no resumption, no retry, and ranges that ignore the pack's version.
