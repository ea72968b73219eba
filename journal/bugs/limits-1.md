# limits-1: a document that is named like a lock file got no conflict copy

- **Found by:** A model's review of the limits of the promises.
- **Symptom:** Of two racing or stale edits of `doors.lck`, the earlier was only in history.
- **Cause:** The name alone made a file disposable.
- **Fix:** Content of over 1 KiB is no lock file's, whatever its name (`IsDisposable`). Only that of Access may have 16 KiB, which was at first the limit for all.
- **Test:** `test/regression/stale_saves/disposable_name_race_gets_no_copy.py`, and "a stale save of a document that is named like a lock file makes a copy".
- **Limits:** A smaller document with such a name cannot be told from a lock file, which two offices write whenever both open a document.
- **Closed by [one verdict](../one-verdict.md):** Such a file gets a notice, and its replaced version is in history. `stale_saves/small_document_with_lock_name_gets_no_notice.py` replaces the script that demanded a copy.
- **Later fix:** `X.lck` is a document's name unless its directory has or had `X`. It then has load records and conflict copies. Test: `small_document_with_lock_name_gets_no_copy.py`, which failed before, and `races.txt`. The tests of the notice use `.dwl`.
- **Cost:** A needless copy of a lock file `X.lck` that belongs to `X.dat`, if two offices write it at once.
- **Remains:** Small documents with the names of particular applications' lock files get the notice.
- **History** now applies the same rule, so `restore` and Previous Versions include such a `.lck` file. Cost: two lookups for each. Test: `restore/restore_skips_small_lck_document.py`, which fails at df049876.
- **Expected failure:** `stale_saves/small_dwl_document_gets_no_copy.py`.
