# edits2-2: a scan of a server-side copy counted as a load

- **Found by:** A model tester of the fixes to conflict verdicts.
- **Symptom:** A device that held an older handle replaced a colleague's version with no copy.
- **Cause:** The fix of [saves2-2](saves2-2.md) did not apply the rules for a load to the copy.
- **Fix:** One handle must read half of it, while the device holds no older handle or lock file of the original.
- **Test:** `stale_saves/scanned_copy_counts_as_load.py`.
