# saves6-10: offices that take turns on SQLite without a journal file get needless copies

- **Found by:** A model tester of saves.
- **Symptom:** With `journal_mode` `MEMORY` or `OFF` and no locks, as on a Linux `nobrl` mount, each office gets a conflict copy. The database keeps every row. It is a regression of the fix for [core6-1](core6-1.md).
- **Cause:** `listPatchRanges` ignores aligned reads of up to two written pages, which are all that a small transaction reads of the changed pages.
- **Fix:** Aligned reads are ignored only beside a single written range that omits the start of the file.
- **Test:** `test/regression/run.py saves6-10`.
