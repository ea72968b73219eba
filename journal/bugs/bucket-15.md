# bucket-15: a gateway appended in a gap of the feed

- **Found by:** a model tester of the bucket tools.
- **Symptom:** It retired its changes, and the documented repair then discarded them.
- **Cause:** A 404 was taken for the end of the feed. Only the tools listed what follows.
- **Fix:** Every attempt to put a batch needs an end lease (`feed/gap.go`). A listing grants it, polls and appends renew it, and an outage or 3 s without either ends it. A follower stops at a gap. A sequencer, whose search could end at a gap too, continues beyond it. A check once before the put was rejected, since its retries outlast an outage. At first the listing also delayed the start of a gateway, which made a scenario fail; only appends wait for it now.
- **Tests:** `TestGatewayBehindAGapStopsWithoutAppending`, `TestSequencerAppendsBeyondAGap`; `missing_batch_forks_feed.py`.
- **Cost and limits:** One listing after each start and outage. A batch that is lost within about 3 s of being written, or with all later ones, still looks like the end.

## The lost end of the feed

- **Symptom:** If every batch after a gateway's position was lost, it appended there, and copying the batches back discarded its directory changes.
- **Cause:** Nothing in the bucket tells a lost end from the real one. The status objects are up to a minute old, and a witness for each batch could be lost with it.
- **Fix:** The append stays, and the repair no longer discards it. The bucket is versioned, so after `rebuild-index` a gateway lists the feed keys that have several versions, and publishes again the records of its site that the state has not applied (`feed/displaced.go`). That covers the 3 s window too.
- **Tests:** `TestSaveInAnOverwrittenBatchIsPublishedAgain`; `lost_feed_end_forks_feed.py`, `long_fork_loses_changes.py`.
- **Cost and limits:** One listing per 1,000 batches after an index is discarded, which delays the start by at most 10 s. Until the repair, the offices on the two sides of the fork do not see each other's changes. Changes that were only in batches of which no copy exists are lost with them.
- **Expected failure:** `stale_saves/lost_feed_end_goes_unnoticed.py`, for lost batches of which no copy exists.

## Status objects as witnesses

- **Fix:** Before its first append, a gateway that starts with an index compares the status objects with the end of the feed, as the tools do, and stops if one is ahead (`feed/lost_end.go`).
- **Test:** `TestStartingGatewayStopsIfASiteHasAppliedALostEnd`, which failed without it.
- **Cost:** One listing and one read per site at each start. After a repair, status objects from the other side of the fork have to be deleted.
- **Failed attempt:** A last status object at each stop. The expected failure kills its gateway, so it still failed.
- **Remains:** Batches of the last minute, and a sequencer, a new gateway or one that returns from an outage without a restart.

## Built and not kept

Each append also puts its sequence in a witness object, which a start compares with the feed. The expected failure passed, but the second put made `TestOrderedBurstStaysFreshOnASlowStore` miss its limit. A put in the background was not tried.
