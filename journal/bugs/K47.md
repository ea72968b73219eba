# K47: a frozen gateway wrote a trimmed feed key again

- **Found by:** the model that built the floor lease; it was an accepted limit.
- **Symptom:** A process that was paused beyond the feed's retention, with both clocks stopped, trusted its old floor and appended at a trimmed key. It retired those changes, and the next snapshot discarded them.
- **Cause:** No local clock shows such a pause.
- **Fix:** After it loads a snapshot behind the floor, a gateway publishes again its records from the trimmed keys that were written after the floor, as in [bucket-15](bucket-15.md).
- **Test:** `TestSaveAtATrimmedKeyIsPublishedAgain`. A test cannot stop the clocks of a real process, so it trims without the delay instead.
- **Cost and limits:** One listing per 1,000 batches after such a snapshot. The changes are missing for up to 30 s. The request for that listing is durable.
- **Second fix:** A `gc` in those 30 s deleted the batch, or hid it by raising the floor again. It now keeps a batch that is newer than the floor until the next raise. A trimmed key also counts
  as written again if it is over 10 minutes newer than the first batch above the floor. Tests: `TestCollectionKeepsABatchAtATrimmedKey` and `TestBatchAtATrimmedKeyIsSuspectAfterTheFloorRises`. It costs one read per listing.

## The store's clock

Those fixes still lost the changes if the gateway stopped within the 30 s, and stayed away until the floor had risen again.

| Option | Verdict |
|---|---|
| Retire a change only after a later read of the floor | Not built. The journal keeps each change 30 s longer, and a gateway that never returns has still shown its save as stored |
| Publish such batches before trimming deletes them | Not built. The change would appear days late |
| Read the floor after each request | That is `disable_floor_lease`: one more request in series for each batch |
| Measure the lease on the store's clock too | Chosen. Each S3 response has a `Date`. If it is 5 minutes from that of the floor's, or missing, the floor is read again |

A frozen gateway or sequencer can still write the key, but does not apply the batch, and appends its records at the real end. The first version took times only from
successful responses. A feed without a floor has none before its first append, so that cost a read: p99 with a 2 s store rose from 7.2 to 8.9 s. A 404 now carries its time too.

- **Test:** `TestSaveOfAFrozenSiteIsStoredAboveTheFloor` advances the store's clock instead of stopping the process's. No real machine was frozen.
- **Limit:** If the store's clock stops as well, only the first two fixes apply.

## Two gateways with one site name

Not changed. Both may hold acknowledged saves that only they can store, and neither can tell which one the clients should use, so stopping either trades a misconfiguration for an outage. They act as two sites, as the members of a split pair do, which the simulation checks. The health check names the problem.
- **Expected failure for what remains:** `administration/two_gateways_serve_one_site.py`. Two gateways with one site name both accept saves. The frozen store clock has no test.
