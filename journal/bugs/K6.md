# K6: the changes of a name are never stored

- **Found by** the simulation, seed 100209851.
- **Cause:** A put met a tombstone that the collector had emptied, and its outcome was deferred under an intent of the same generation. After the release the intent stayed open and still held the outcome, so uploaders and resolvers waited for good.
- **Fix:** The index reports no deferred outcome that the entry already has. The rows and the apply function are unchanged.
- **Test:** `TestSaveFollowsAnOutcomeThatWasDeferredUnderALaterIntent`.
