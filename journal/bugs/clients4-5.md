# clients4-5: an idle writer keeps its computer at the old version

- **Found by:** a model tester of the area `clients4`.
- **Symptom:** Beside an idle writable handle with the same lease key, each new open for writing got the version before a colleague's save.
- **Cause:** The handles of one client cache always shared a working copy, even after a break had ended all caching.
- **Fix:** If that cache's writers are all idle, outdated and without caching, a new writer starts from the current version.
- **Test:** `test/regression/run.py clients4-5`.
- **Limits:** Not for Linux, which sends a descriptor's requests through any handle ([K26](K26.md)).
