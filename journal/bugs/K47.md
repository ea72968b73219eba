# K47: a frozen gateway wrote a trimmed feed key again

- **Found by:** the model that built the floor lease; it was an accepted limit.
- **Symptom:** A process that was paused beyond the feed's retention, with both clocks stopped, trusted its old floor and appended at a trimmed key. It retired those changes, and the next snapshot discarded them.
- **Cause:** No local clock shows such a pause.
- **Fix:** After it loads a snapshot behind the floor, a gateway publishes again its records from the trimmed keys that were written after the floor, as in [bucket-15](bucket-15.md).
- **Test:** `TestSaveAtATrimmedKeyIsPublishedAgain`. A test cannot stop the clocks of a real process, so it trims without the delay instead.
- **Cost and limits:** One listing per 1,000 batches after such a snapshot. The changes are missing for up to 30 s. The request for that listing is durable.
- **Second fix:** A `gc` in those 30 s deleted the batch, or hid it by raising the floor again. It now keeps a batch that is newer than the floor until the next raise. A trimmed key also counts
  as written again if it is over 10 minutes newer than the first batch above the floor. Tests: `TestCollectionKeepsABatchAtATrimmedKey` and `TestBatchAtATrimmedKeyIsSuspectAfterTheFloorRises`. It costs one read per listing.
- **Limit:** The changes are lost if the gateway also stops or loses the store within those 30 s, and stays away until `gc` has raised the floor again and waited its 10 minutes.
- **No expected failure:** None was attempted. It needs a process whose monotonic clock stops, and two of those waits of 10 minutes.

## Two gateways with one site name

Not changed. Both may hold acknowledged saves that only they can store, and neither can tell which one the clients should use, so stopping either trades a misconfiguration for an outage. They act as two sites, as the members of a split pair do, which the simulation checks. The health check names the problem.
