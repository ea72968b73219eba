# seeds-120: a delete is stored before the conflict copy that it makes

- **Found by:** Seed 120 of the simulation, after an unrelated change of its timing.
- **Symptom:** A stale save deleted the temporary name that it had moved its original to, which held a colleague's edit by then. The bucket had that edit under no name until the copy followed.
- **Cause:** That copy is named after the document, so the tombstone of the temporary name did not wait for it.
- **Fix:** It waits. Cost: one more round trip for that delete.
- **Test:** `TestSeedsKeepThePromises`, which failed without it.
