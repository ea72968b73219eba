# Which offices get a file's later versions

## Problem

A speed review measured two faults. A 300 MiB file saved by temporary name opened after 6.1 s at an office that had read its last version, and the first open got the old version: its packs were announced
under the temporary name, which nobody uses. And any open, even a thumbnailer's, brought every version for three days: ten header reads caused 126 MB of downloads.

## Predicting the final name

Only the chosen options were built.

| Option | Assessment |
|---|---|
| Offer the packs to the readers of every large file in the directory | A reader of one file would get the saves of all |
| Compare chunks with those of the other files | Gives no evidence for all-new content, which needs the push most |
| Announce once for each candidate | Works with an old sequencer, which however takes each repetition for a rename and charges the budget |
| One announcement with up to 3 candidates | Chosen: by a shared name, else by the device's open files and load records, else the last saved. A wrong prediction is charged to the push budget at the rename |

One run of `bench --suites large-save`, with the whole cluster on 3 cores of a busy machine: 1.31 s with the new version at the first open, of which a cached read took 0.85 s. The reader received 302 MiB.

## Ending a subscription

The gateway's own limit described here was removed, because an outage then served versions older than those listed ([history5-6](bugs/history5-6.md)). The limit on pushes remains.

The sequencer counts the versions that it has pushed since the gateway last stated its interest, so rapid saves cannot outrun a message that ends it. The gateway counts arrivals in the name's state, for its own fetches.
Both count only new data: a difference of generations needs no write, but counts tombstones and changes of metadata. A gateway of 9e351ba states its interest only every 10 minutes, so the limit applies only to one that asks for it.

- **Wrong guess:** a renewed interest could wait for the next heartbeat. A save within those 100 ms was pushed before the count was reset, and the scenario received 4 versions. It is now sent at once.
- `tail -f` follows only cached appends, so longer versions of an open file keep coming, as do those of pinned files.
- A read of a whole small file cannot be told from an application's, so it subscribes.
- A crawler that reads whole files subscribes like any reader [until it counts as scanning](browsing.md#headers-and-scans).

One run each of `bench --suites unopened-versions`, as received bytes divided by the file's size, for 10 versions:

| Profile | 700 kB | 12 MiB | 12 MiB, after a header read |
|---|---|---|---|
| `firm-slow`, 3 sites | 3.09 | 3.03 | 0.006 |
| `trio` | 6.11 | 3.03 | 0.005 |

The 6.11 is probably three versions that cross twice, because a gateway fetches a version whose outcome overtakes its push. That was not traced.
