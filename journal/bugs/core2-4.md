# core2-4: a reused temporary name got a conflict copy

- **Found by:** A model tester of the core.
- **Symptom:** A save through `~WRL0001.tmp` copied another document's old version under that name.
- **Cause:** Several unstored uses of the name left one tombstone, with the time of the last delete and the version of the first. The device's record seemed older than it.
- **Fix:** If this gateway put that version there, the record is compared with the version's time.
- **Test:** `test/regression/renames/reused_temporary_name_gets_copy.py`.
