# backups1-9: failing listings stopped every save

- **Found by:** a model tester of the feed fixes.
- **Symptom:** While the store answered only LIST with 503, no save reached another site.
- **Cause:** The fix of [bucket-15](bucket-15.md) took failed inbox listings for an outage, and then needed a listing before the next append.
- **Fix:** A failed listing is no outage. If the check cannot list within a second, it reads 14 later sequences instead.
- **Second fix:** Those reads missed a gap of 7 batches, and the append forked the feed. They now serve only readers. An append needs a lease from a listing.
- **Tests:** `TestLongGapIsNotFilledWithoutListings`, `TestWithoutListingsANewGatewayReadsButDoesNotAppend`, `TestGatewayThatHasListedAppendsWithoutListings`; `failed_listings_stop_feed.py`, `long_gap_without_listings_forks_feed.py`.
- **Cost:** A process that starts, or leaves an outage, while listings fail does not append until one succeeds. Saves wait in the journal unless a process that has kept its lease appends them.
- **Expected failure for what remains:** `feed/start_without_listings_stores_nothing.py`. On the virtual clock, without a sequencer, the save had not arrived after 30 s.

## Built and not kept

Reads of the next 256 sequences grant the lease for an append. The expected failure passed, but a gateway appended in a gap of 277 batches, and `TestWithoutListingsANewGatewayReadsButDoesNotAppend` failed. A fork is worse than the delay.
