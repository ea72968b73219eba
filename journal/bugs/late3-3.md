# late3-3: the copy of a stale incremental save has only its first increment

- **Found by:** a model tester. The fix of [saves6-8](saves6-8.md) misses it; df049876 makes no such copy.
- **Showed as:** with the loaded version evicted, the name has a mix, the copy has the first of three increments, and a patch in place gets no copy.
- **Cause:** by reading, the late rebase does not update the device's view. The cause for the patch is unknown.
- **What remains:** no fix was tried.
- **Test:** `stale_saves/late_rebase_keeps_only_first_increment.py`, an expected failure.
