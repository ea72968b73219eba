# late4-1: a header patch silently reverted a colleague's record

- **Found by:** a model tester of the fixes.
- **Showed as:** after the conflict was resolved, the next patch put the old view under the name with no copy.
- **Cause:** the fix of saves11-4 kept that view, and relied on a copy of the colleague's version that had been removed.
- **Fix:** that fix is undone.
- **Cost:** none beyond the bugs that the undo reopens.
- **Test:** `stale_saves/header_patch_reverts_record_after_resolution.py`, which failed before.
