# outages2-1, edits1-9: a listing made a cached file unreadable for a whole outage

- **Found by** a model tester of the fix of history5-6, which caused it.
- **Showed as** `STATUS_UNEXPECTED_NETWORK_ERROR` for files that were cached, unused for 4 days and changed elsewhere, after a listing 2 s into an outage.
  Also after a listing of a version whose fetch had taken over 17 s (edits1-9).
- **Cause:** A listing made the new version the one served before it was fetched, and so dropped the fallback.
- **Fix:** A listing or a query of attributes first waits for the versions whose predecessors are cached. If the store turns out to be unreachable, it describes the predecessors.
  It waits 6 s, and up to 24 s while the rate suffices to finish in that time.
- **Cost:** The first listing of such versions takes as long as their fetch, up to 24 s for each page. One that starts 17 s after an arrival can answer after the 30 s of the promise, with the new version.
- **Tests:** `TestListingBeforeOutageDetectionKeepsFallback`, and in `outages/`: `listing_in_outage_makes_cached_file_unreadable.py`, `polled_listing_makes_file_unreadable_in_outage.py` and `rename_in_outage_makes_listed_file_unreadable.py`.
- **Remains:** If the store answers but the fetch cannot finish in that time, the listing describes the new version, and an outage before the end of the fetch makes the file unreadable.
  The new version must appear within 30 s, and the old one must not follow it. `outages/listing_of_slow_fetch_makes_file_unreadable.py` is the expected failure.
- **Failed attempt (edits1-9):** A listing of an unfetched version left the cached one as the fallback, as at df049876. That script passed, and 3 of the 16 seeds of `TestListedVersionsNeverGoBackwards` read an older version than they had listed.
  It was undone, since the error is the lesser harm. Small files now overtake other downloads ([history8-4](history8-4.md)); the effect on listings was not measured.
