# core6-11: a first edit of a renamed file gets a false report if its old name had another file

- **Found by:** A model tester of the core.
- **Symptom:** A device has read `scan.pdf`. Another file takes that name and is renamed to `invoice.pdf`. The device loads and edits it, which is listed as possibly overwritten. It is a regression of the fix of [core6-6](core6-6.md).
- **Cause:** `findRecordBeforeRename` in `vfs/load.go` takes any earlier record at the old name, also one of another document.
- **Fix:** A load record has the ID of its document, which must be that of the renamed version. Records of older releases have none, and follow no rename.
- **Test:** `test/regression/run.py core6-11`.
- **Open again:** Since the fix of [rights-2](rights-2.md), a file that one user deletes and creates again at once continues its document, so the script's second file counts as a save of the first, and gets a needless notice.
  The two send the same requests. The fix stays, because its leak is worse.
- **Tried:** Ignoring the record from the old name at a read. The script then passes, but a stale save beside a scanner is silent: the last case of `reused_paths.txt`.
