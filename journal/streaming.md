# Sending packs before the uploader asks for them

All figures are from a shared 32-core machine with a load average of 60 to 150, on tmpfs. The tables ran at a raised scheduling priority.

## Problem

A new 300 MiB file left the site only after its close, although the link had idled for the whole write. And a gateway that started
with a backlog sent nothing until it had checked the bucket and caught up with the feed.

## Streaming during a save

The task that hashes behind the writer now feeds a second one, which uploads full packs. `Prepare` stops it and adopts its packs, those in flight
too: waiting for them first would drain the link for a round trip. The stream holds only chunk descriptors until the upload window admits it, behind
every acknowledged save, so a thousand open files cost no pack buffers.

`sitefs-testbed scale-save`, saved at 250 ms and read at 10 ms. Seconds from the acknowledgement until the file has been read, range of three runs,
without streaming and with it:

| Client writes at | 20 MiB | 100 MiB | 300 MiB |
|---|---|---|---|
| 30 MiB/s | 1.35-1.36, **1.15-1.18** | 4.11-4.15, **2.40-2.42** | 11.09-11.16, **5.79-5.86** |
| 110 MiB/s | 1.34-1.38, **1.23-1.25** | 4.08-4.36, **3.17-3.19** | 11.11-11.27, **8.06-8.12** |
| about 250 MiB/s (unlimited) | 1.38-1.39, **1.32-1.37** | 4.15-4.23, **3.70-3.84** | 11.11-11.19, **9.49-9.63** |

The gain is the shorter of the write and the upload. A client that is slower than the link makes any file visible 0.6 s after its close. What remains is the
reader's download (0.5, 1.8 and 5.2 s), which could start early only if unacknowledged bytes were sent to other sites.

### Not sending what the store has

An earlier note rejected streaming because a temporary name hides the base, so a 1% edit would send 100 MiB. Three filters prevent that:

1. A cached chunk is skipped. An application that saves a file has nearly always read it.
2. The manifests of the name's earlier versions are loaded, and for a temporary name those of the large files in its directory.
3. If there are too many of those, or one is unstored, the file is not streamed.

The rewrite suite still sends 1.17 MiB. The gap is a temporary name that sitefs does not recognize, renamed over an original that is not cached: what the link
carries during that write is wasted. Loading the neighbors' manifests for every name would close it, but would turn streaming off for every new file in a
directory of large files.

### The collector

A streamed pack is older than its save, which breaks the rule that made new packs safe. Listing every open file's packs in the acknowledgement
would have needed a registry with reference counts. Instead a pack remembers the count of acknowledgements at its put. It is adopted only if the count is
unchanged, checked under the lock that makes it a listed hold. A save that spans an acknowledgement, one a day plus two per collection, uploads those packs again.

The simulation's files were too small to be hashed during a write, so even the earlier prehashing had never run there. A third of its seeds now use 32-byte chunks. A coverage
run of 2,000 seeds reached adoption, expiry and failed puts.

## Streaming a backlog at start-up

`scale-backlog` reported that uploads resumed 2.6 to 6.8 s after a partition. Back-off and dead connections were suspected. A trace of every request showed
something else:

- The tool looked at the link only between its small saves, so it had measured the first small save.
- The first pack put really began after 2.1 s: seven round trips for the connection, the volume, the cursor, the floor and the feed's growing read-ahead. The probe of conditional puts,
  beside them, takes five or six.
- The link emulator had a fault. It stopped reading a connection that was opened during a partition after 256 KiB, missed its close, and delivered the request after the heal. Every
  retry of the upload window added to that: 55 dead packs, or 3.6 s of the link, in one run. This is why the delay grew with the partition, and it probably explains the drain that used 88%.
  With the fix, an 8 GiB drain sends 1.01 bytes per file byte instead of 1.05, and the first small save takes 2.9 s instead of 6.0.

Trimming those would have saved about three round trips, and nothing for a site with a week of feed to read. Packs need only the volume's identity, so the save with the most
unsent bytes is now streamed from that check until the uploader runs. The first put begins after 0.65 s. The first version took only files with no uploaded pack, and did
nothing after a kill in mid-drain, where every large file has a few.

A retry's back-off now counts from the start of the attempt, which removes gaps of up to 1 s in a long outage. That was not measured by itself.

The first small save after such a start still takes about 3 s. It waits for the checks, and then meets 512 backlog puts at the store.

## Pushing a delta's pack

The reader of a rewritten file paid a round trip for its new chunks. If they fit one pack, the commit names it, and the sequencer reads it beside the store
and pushes it to the sites that use the file, which would have prefetched it anyway.

The outcome arrives before the pack. Canceling a fetch that has started would double the egress, so the pushed entry object announces the pack, and fetches of it wait for at most
750 ms. The pack takes the backlog connection, where it delays no small save. Sending both in one message was rejected: the outcome would overtake the manifest, and the reader would fetch that.

| `bench --suites rewrite`, four alternating rounds | Fetch | Push |
|---|---|---|
| Save-to-open with smbclient, s | 0.82 (0.79-0.83) | 0.60 (0.58-0.61) |
| With go-smb2, whose serial read of the cached file takes 0.7 s | 1.18 (1.18-1.26) | 1.05 (0.99-1.09) |
| Received per reading site, MiB | 1.20 (1.15-1.35) | 1.17 (1.15-1.33) |

Overlapping the fetch with the read of the unchanged chunks was not built. It gains nothing for an edit near the start, and an open that does not wait for the whole
version gives up the cached predecessor as a fallback in an outage.

## Any directory, small steps and holes

`sitefs-testbed large-save --size 32 --write-rate 4 --writer-link 250:50:50`, in seconds from the acknowledgement to the last byte, with a floor of 0.46. Each row isolates one cause.

| Case | Cause | Before | After |
|---|---|---|---|
| Plain | Hashing trailed the writer by up to 4 MiB, and packs grew to 4 MiB after the first 32 | 1.40 to 1.60 | 0.78 to 0.96, three runs at once on overloaded cores |
| `--siblings 33` | Streaming was off if a temporary file had over 32 possible bases | 6.44 to 6.56 | 0.76 to 0.91 |
| `--header-last` | Hashing stopped at the first hole | 6.44 to 6.54 | 0.73 to 0.75 |

- **Bases.** Cached chunks were skipped already, so the manifests of neighbors matter only for a base that was never read here. The limit now selects neighbors instead of turning streaming off. They are loaded only once a pack of new chunks exists, so most edits load none.
- **An unstored neighbor** pauses the stream. I first left out its prehashed chunks instead, but a file that is closed at once has none, and a test sent 92% of an edit twice.
- **Holes.** Boundaries depend on the content, so chunks cut from the end of a hole meet the final ones after one or two. Skipping alone would make reordered writes worse than before, so the hasher keeps the skipped ranges and returns to them.
- **Steps.** A window is cut as far as its boundaries are certain, and three quarters of a small pack leave when the hasher has caught up. A slow writer's file now has three to five times as many packs.
