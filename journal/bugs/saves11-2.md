# saves11-2: one unreadable status object stopped the feed

- **Found by:** a model tester of the fix of [bucket-15](bucket-15.md#status-objects-as-witnesses), which caused it.
- **Showed as:** Without a sequencer, no save appeared after a restart while the store refused one object under `sites/`.
- **Cause:** The check before the first append retried that read for ever.
- **Fix:** The reads get 2 s and four store latencies, and a failed listing one more attempt after the catch-up.
- **Cost:** An object that is not read in that time is no witness.
- **Tests:** `TestUnreadableStatusObjectDoesNotStopAppends`, and `feed/unreadable_status_object_stops_feed.py`, which the tester saw fail.
