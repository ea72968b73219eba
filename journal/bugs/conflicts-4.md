# conflicts-4, clients-8: a remote tag splits a database

- **Found by:** model testers of the areas `conflicts`, `clients`.
- **Symptom:** Two users of one office, who opened a database before and after a remote tag, did not see each other's writes.
- **Cause:** A handle joined a working copy only by its save ID, which a tag changes.
- **Fix:** `findSharedCopy` joins the copy through which other handles use the same data.
- **Tests:** `TestRemoteTagKeepsOneWorkingCopy`, and `test/regression/run.py conflicts-4 clients-8`.
