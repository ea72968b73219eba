# check-10: an open of a cached file waited over 5 s in an outage

- **Found by:** the durations in the history of [check-9](check-9.md), where three reads took 4.77 s during one outage of the store. A run at df049876 had seven over 5 s, which were not traced.
- **Cause:** The cache gives up a fetch after 4 s at a silence of 1 s, because a late response can restart the detection of an outage. An open that waited for a new version retried that fetch until the silence reached 3 s.
  Which response restarted it in that run is not known.
- **Fix:** The open gets the cached version when the cache gives up and the heartbeats of all sequencers and relays have stopped, as in [history5-10](history5-10.md). Listings wait as before, since they would otherwise record the uncached version as served.
- **First version:** It did not ask for the heartbeats. An idle gateway then served the old version although a reachable store failed only that content, which `fallback.txt` in the scenarios showed.
- **Remains:** With a sequencer that answers, or none at all, the open still waits until the store has been silent for 3 s.
- **Test:** `TestOpenGetsTheCachedVersionWithin5SecondsIfTheSilenceStartsLate`, in which three of four cases took 5.3 to 6.8 s.
- **Expected failure for what remains:** `outages/cached_open_without_heartbeats_is_late.py`.
