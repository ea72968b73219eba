# handles5-4: after a cut-off overwrite, a rerun that writes its body first fails

- **Found by:** a model tester of the fixes.
- **Showed as:** WRITE and CLOSE failed in each attempt. A rerun that truncates works.
- **Cause:** its first write repeats the cut-off save at the end of the old file, as a resumed copy does, which the fix of clients6-14 refuses. An error was preferred to that mix.
- **Test:** `open_files/rerun_that_writes_body_first_is_refused.py`, an expected failure.
- **Tried and undone:** Admitting that write, and aborting the handle at its close unless the old bytes had been rewritten by then. The script passed, and a resumed copy still made no mix.
  But in `resumed_overwrite_after_read_mixes_versions.py` both resumed copies then succeeded, while the file kept its old version. The error could only move to CLOSE, whose status Linux ignores, and a FLUSH would need the same refusal.
