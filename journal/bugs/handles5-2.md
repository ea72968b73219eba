# handles5-2: one stale patch blocked `drain` for 10 minutes

- **Found by:** a model tester of the fixes.
- **Showed as:** the editor had saved the file in another office.
- **Cause:** the rebuild of her document kept fetching content that had no location.
- **Fix:** that of [saves11-8](saves11-8.md) finds her own stored save.
- **Cost:** none measured.
- **Test:** `stale_saves/patch_in_another_office_blocks_drain.py`, which failed before.
