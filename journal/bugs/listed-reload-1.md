# listed-reload-1: a listing during a short fetch leads to a needless copy (open)

- **Found by:** A model, by reading the code in the search for [a load's needless copy](../late-check.md#the-needless-copy).
- **Symptom:** A device lists a directory and reads a file while its next version arrives, and so gets the cached one. It loads the new version over 5 s later and saves. That version gets a copy, unless the content shows all its changes.
- **Cause:** This is [K30](K30.md). In 5c889882 it needed a fetch of over 3 s or an outage, because the listing and the open waited. [A device that has listed](../listings-without-waits.md) now gets the cached version during a fetch of any length.
- **Not fixed.** The requests equal those of a user who edits the cached version while a scanner reads the new one. If the later read counted, that user's stale save of a compressed file would get only a notice, although the gateway made it stale.
- **Not tried:** A listing could wait for a fetch that is about to end, so that only slow fetches serve the cached version. That returns a bounded wait to listings.
- **Test:** `test/regression/run.py listed-reload-1`, an expected failure. It passes with 5c889882.
