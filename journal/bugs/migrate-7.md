# migrate-7: migrate omitted, with no report, the files that Samba does not list

- **Found by:** A model that tested `migrate`.
- **Symptom:** A vetoed file and a name in Latin-1 had no copy, and the exit code was 0.
- **Cause:** Samba shows a client no trace of them.
- **Fix:** A run on the Samba server compares each listing with the disk, and reports each missing name as `hidden`. It finds the directory in the configuration of the running smbd, and checks its inode and write time.
  Cost: on another host, every run from Samba has a `source` problem, and exits with 3.
- **Test:** `migration/migration_omits_hidden_samba_files.py`, which failed before the fix, and `TestComparisonFindsExactlyTheUnlistedEntries`.
