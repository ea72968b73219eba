# check-10: an open of a cached file waited over 5 s in an outage

- **Found by:** the durations in the history of [check-9](check-9.md), where three reads took 4.77 s during one outage of the store. A run at df049876 had seven over 5 s, which were not traced.
- **Cause:** The cache gives up a fetch after 4 s at a silence of 1 s, because a late response can restart the detection of an outage. An open that waited for a new version retried that fetch until the silence reached 3 s.
  Which response restarted it in that run is not known.
- **Fix:** The open gets the cached version when the cache gives up. Listings wait as before, since they would otherwise record the uncached version as served.
- **Cost:** An open gets the old version if one request for the new one has been unanswered for 4 s and the store has answered nothing for 1 s. An uncached read fails then too.
- **Test:** `TestOpenGetsTheCachedVersionWithin5SecondsIfTheSilenceStartsLate`, in which three of four cases took 5.3 to 6.8 s.
