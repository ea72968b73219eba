# saves11-3: a late load record was ignored once the file had been renamed

- **Found by:** a model tester of the fixes to stale saves.
- **Showed as:** a traveller's stale save got no copy if its record was over 30 minutes late and the file had left its name.
- **Cause:** The suspended review of [travel-1](travel-1.md) was dropped unless the name was live.
- **Fix:** A first edit's review always resumes. Cost: a deleted file can then return as a copy of the colleague's version.
- **Test:** `stale_saves/late_record_misses_renamed_file.py`, and a case of `late_records.txt`, which failed before.
