# links3-9: a restore skipped a document that is named like a lock file

- **Found by:** A model tester of the fix for [limits-1](limits-1.md).
- **Symptom:** `restore` of its directory and Previous Versions omitted a `doors.lck` of 39 KiB.
- **Cause:** They went by the name alone, and so did cut-off saves, recovered drafts and a pair's recovery.
- **Fix:** All use `IsDisposable`. The first two judge by the latest version, so they still omit such a document once it has shrunk to 16 KiB.
- **Test:** `restore/restore_skips_document_named_like_lock_file.py`, for the first two only.
