# tree4-5: one start with a wrong clock blocked restores for the length of its error

- **Found by:** a model tester of the fixes.
- **Showed as:** files with correct times were skipped. The last fix of core2-3 caused it.
- **Cause:** a recorded error was applied to all of the site's versions.
- **Fix:** it applies only to those that can have been saved during its period.
- **Cost:** none.
- **Test:** `restore/short_clock_error_blocks_restores.py`, which failed before.
