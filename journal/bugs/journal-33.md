# journal-33: a change of an early outcome stopped all uploads of its site

- **Found by:** a model's review of the journal.
- **Cause:** Every request of the uploader waited until the feed had that outcome.
- **Fix:** Only its directory waits, unless the file has been moved to another. No cost was measured.
- **Remains:** Other files of that directory wait, since one put can carry others. `uploads/change_of_early_outcome_delays_its_directory.py` is an expected failure.
- **Test:** `TestChangeOfAnEarlyOutcomeDelaysOnlyTheDirectoriesThatItReaches`, which failed without the fix.
