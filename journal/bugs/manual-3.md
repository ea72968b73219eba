# manual-3: without a sequencer, saves are late on a slow store (open)

- **Found by:** a model that checked [the manual's contradictions](../manual-contradictions.md) (X55).
- **Showed as:** At 2 s for each store request, one client saved a small file every 3 s, with no backup. The saves appeared after up to 56 and 70 s in two runs, and after up to 20 s with sequencers. The machine's load average was 90 to 100 in all three.
- **Cause:** Not traced. Only a sequencer has a client's waiting saves [stored as one group](../../docs/feed.md#failures), and each append to the feed through `inbox/` costs further requests.
- **Fix:** None was tried.
- **Test:** `uploads/slow_store_delays_saves_without_sequencer.py`, an expected failure.
