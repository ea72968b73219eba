# bucket-15: a gateway appended in a gap of the feed

- **Found by:** a model tester of the bucket tools.
- **Symptom:** It retired its changes, and the documented repair then discarded them.
- **Cause:** A 404 was taken for the end of the feed. Only the tools listed what follows.
- **Fix:** Every attempt to put a batch needs an end lease (`feed/gap.go`). A listing grants it, polls and appends renew it, and an outage or 3 s without either ends it. A follower stops at a gap. A sequencer, whose search could end at a gap too, continues beyond it. A check once before the put was rejected, since its retries outlast an outage. At first the listing also delayed the start of a gateway, which made a scenario fail; only appends wait for it now.
- **Tests:** `TestGatewayBehindAGapStopsWithoutAppending`, `TestSequencerAppendsBeyondAGap`; `missing_batch_forks_feed.py`.
- **Cost and limits:** One listing after each start and outage. A batch that is lost within about 3 s of being written, or with all later ones, still looks like the end.
- **Still open:** if every batch after a gateway's position is lost, it appends there, and copying the batches back discards its directory changes. `lost_feed_end_forks_feed.py` is an expected failure. The 3 s window has no test.
