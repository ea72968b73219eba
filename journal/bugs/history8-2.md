# history8-2: a stale package save deleted what a colleague had moved into the package

- **Found by:** a model tester of histories.
- **Cause:** Having read or written the file at its earlier path counted as having dropped it deliberately.
- **Fix:** Authorship alone no longer counts for a dropped file, nor do records in a moved directory that the device has not used at its present path.
- **Cost:** A needless copy or notice if the user did mean to drop it.
- **Tests:** `replaced_directories.txt`, which failed without the fix, and `directories/package_save_deletes_moved_member.py`.
