# A bucket that goes back: restores and rollbacks

A model tester found two silent failures at 5c889882. A restore from the backup lost 240 of 240 later saves, while `verify` and every health check passed.
And running gateways appended beyond a rolled-back feed, 40 batches in the regression script, and stayed healthy until a new gateway failed to start.
Neither change below keeps the lost saves. That needs gateways to retain the feed.

## Noticing a rollback

A follower checked its cursor only at its start. After that, the 404 behind a lost batch looked like the end of the feed.

| Option | Result |
|---|---|
| Exit, as at the start | Not built. Every office would lose its share, no webhook would fire, and a failback could not heal it. The process now holds its appends as in an outage |
| Read the predecessor with each append | Not built. It is exact, but puts a second request on the path of each save |
| Read the cursor periodically | Not enough. Once anybody has appended beyond the gap, everyone's cursor exists. Without the listing, `TestBusySitesStopSoonAfterRollbackWithoutOutage` fails |
| Also list the batches since the last check, at most 256 | Kept. Only sequencers, and gateways without a healthy one, list periodically, so an office with a sequencer pays two reads in 40 s |
| Also read the cursor of the previous check | Kept. The listing starts after it, so a gap that ended there was never noticed: that is any rollback without a failed request on a feed that had been idle since the check. It costs one read per check of an advancing feed, beside the others |
| Check after the end lease's listing | The slowest save on a store with a 2 s round trip went from 24.3 s to a median of 30.5 s and up to 35.3 s (25 runs), over its test's limit of 28 s |
| Check beside that listing, and again if an outage intervened | Kept: 22.0 s (20 runs) |

- A sequencer that starts after the rollback sees an intact feed. So a gateway uses a sequencer only once that has reached the position which the gateway had when it dialed.
- A damaged batch is no rollback, nor is a snapshot's cursor checked: `verify --repair` writes a snapshot to pass such a batch, and needs appends for that.
- A hold starts the checks of packs, since an unstored save's packs may have gone with the batches. At first those checks skipped packs that had just been sent to a relay.
  A model tester then lost 5 of 6 saves in a failback, because the relay had stored them in the interim bucket (rollback-1). While packs are checked, there is now no early commit, and every pack is looked up.
- **An outage of 0.1 s** is no outage to the guard, which needs three failures in a row, the last of them no 503. Sequencers appended 4 to 8 batches beyond the gap in 4 of 9 such runs, and held within 0.3 s (rollback-4).
  In two of those they had seen no failure at all, and in two one refused connection and then 503s. So a check after every failure would cover half, and cost each retried save a round trip. It was not built.
  After a failback those batches are the lost ones, so the hold is right to last.
- The idle poll went from 1.1 to 1.15 s, to stay under one request a second.
- A standby sequencer that was one batch behind refilled the lost sequence in the 100 ms after the active one had noticed, and then exited with a broken chain. It now checks as soon as a gateway reports a batch that it cannot read, and holds instead of exiting.
  The refill can still happen in that window. Delaying its appends for a gateway's position was rejected: one gateway that is ahead would stop all.

`TestBusyDirectoryStaysFresh` failed once with the serial check (67 s, limit 60 s). In 30 runs each, its worst age was 45 s before, 55 s with the serial check, and 45 s with the final one.

## Naming what a restore loses

Only a gateway's index knows those changes, and the manual said to discard it. `rebuild-index` now loads the bucket's index and joins the two in key order.

- **Which side is newer?** Another office may already have saved on the restored bucket, so neither times nor generations tell. A first pass finds the highest sequence of a row that is equal in both.
  The feeds agree up to it, and a differing entry beyond it is lost. A save just before the backup that was replaced after the restore can be named needlessly; none is missed.
  The change log would be exact, but reaches back only to the last snapshot.
- **A renamed and saved file** appears as a delete and a save, which hid its lost revocation (rollback-2). The comparison now follows the tombstones to the file's last name.
- **An unreachable store** used to be allowed. That would be a silent route, so it now needs `--no-compare`.
- **The ordinary rebuild** reads the feed from the latest snapshot to the cursor, as the gateway will again. The comparison runs only if that chain is broken, or one of the last 256 batches is missing, and not for batches that a fork's repair has displaced.
  Those must lead back to the feed by their hashes: at first only the cursor's own batch was looked for, which hid a gap before it.
  Then the walk ended at any current batch, also one beyond the gap (rollback-3). The listing alone also missed a gap that was older than 256 batches or refilled, and was skipped if it took over a second.
  Comparing always was rejected: a damaged index would name changes that nobody lost. A segment or snapshot that was written across the gap still hides it from the comparison.
- **Root** would leave files in the state directory that the gateway cannot open, so the command becomes that directory's owner once it has its credentials.

With 5 million generated files and 200,000 later saves, the command took 29 s, 38 CPU-seconds and 1.2 GiB, at Go's memory limit (one run, three cores of a machine with a load average of 130).
Its work is linear and its memory bounded, so 55 million files would take about 5 minutes (calculated), plus the copies.
