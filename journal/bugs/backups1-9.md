# backups1-9: failing listings stopped every save

- **Found by:** a model tester of the feed fixes.
- **Symptom:** While the store answered only LIST with 503, no save reached another site.
- **Cause:** The fix of [bucket-15](bucket-15.md) took failed inbox listings for an outage, and then needed a listing before the next append.
- **Fix:** A failed listing is no outage. If the check cannot list within a second, it reads 14 later sequences instead.
- **Tests:** `TestWithoutListingsAGatewayAppendsOnlyAtTheEnd`; `failed_listings_stop_feed.py`.
- **Cost and limits:** Without listings, a gap of more than 6 batches with few after it can be missed. The commands still require a listing.
- **Expected failure:** `remaining/long_gap_without_listings_forks_feed.py`, for a gap of 7 batches.
