# repairs2-4: a lock moves a stale editor to a newer version

- **Found by:** a model tester of the area `repairs2`.
- **Symptom:** After saves by another office and by a colleague, an open editor's locked update went into the colleague's version, with no copy. A regression from [stall2-3](stall2-3.md).
- **Cause:** Every overtaken copy was left at a lock, also one that a remote change had made outdated.
- **Fix:** Only a copy that an overlapping overwrite has avoided is left, and only at a read ([repairs2-3](repairs2-3.md)).
- **Tests:** `test/regression/run.py repairs2-4`.
