# operator5-6: a restore omitted collected files and reported success

- **Found by:** a model tester of the operator's tools, as a lead.
- **Cause:** `gc` removes a deleted file's name, so the restore had no path to skip.
- **Fix:** If `gc` has removed any name and the time is before its cutoff, the restore reports the directory as skipped, and exits with 3. It restores the rest as before.
- **Test:** `restore_omits_collected_file.py`.
- **Cost:** Nothing records which directories lost a name, so a complete restore to such a time exits with 3 too.
- **Expected failure for what remains:** `restore/complete_restore_reports_skipped_directory.py`. The collected name is in another directory, and the restore exits with 3.
