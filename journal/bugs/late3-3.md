# late3-3: the copy of a stale incremental save has only its first increment

- **Found by:** a model tester. The fix of [saves6-8](saves6-8.md) misses it; df049876 makes no such copy.
- **Showed as:** with the loaded version evicted, the name has a mix, the copy has the first of three increments, and a patch in place gets no copy.
- **Cause:** After the first patch, the device's view counted as the mix. A patch in place could not be compared, and only an increment was then kept.
- **Fix:** The record keeps the view and the line of its copy, which each later patch supersedes. A patch with no lock and no read gets that copy too.
- **Cost:** One more upload for each such patch. A patch of an evicted version that overwrites no change gets a second needless copy.
- **Test:** `stale_saves/late_rebase_keeps_only_first_increment.py`, which failed before, and `TestLaterPatchesOfEvictedVersionUpdateItsCopy`.
