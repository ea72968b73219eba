# conflicts-20, storage-11, history-11: a rename ended the fallback and the prefetch

- **Found by:** A model tester of conflicts, one of storage and one of recorded histories.
- **Symptom:** A cached file was unreadable in an outage after a local or a remote rename.
- **Cause:** The version served and the time of last use belonged to the name.
- **Fix:** Both follow a rename. Remote renames to temporary and backup names are exempt, so that backups are not prefetched.
- **Test:** "a rename in an outage keeps the cached version readable", "a file that another office has renamed stays in use" in `test/scenarios/testdata/fallback.txt`.
