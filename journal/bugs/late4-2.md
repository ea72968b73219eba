# late4-2: after one conflict, every record update made a copy

- **Found by:** a model tester of the fixes.
- **Showed as:** 5 of 5 later updates did.
- **Cause:** that of [late4-1](late4-1.md).
- **Fix:** the same fix is undone.
- **Cost:** none beyond the bugs that the undo reopens.
- **Test:** `stale_saves/updates_after_resolution_make_copies.py`, which failed before.
