# operator5-6: a restore omitted collected files and reported success

- **Found by:** a model tester of the operator's tools, as a lead.
- **Cause:** `gc` removes a deleted file's name, so the restore had no path to skip.
- **Fix:** If `gc` has removed any name and the time is before its cutoff, the restore reports the directory as skipped, and exits with 3. It restores the rest as before.
- **Test:** `restore_omits_collected_file.py`.
- **Second fix:** That made every restore to such a time exit with 3. `gc` keeps the entry object of a name that it removes, so the restore now lists the entry objects of each directory that has ever been in the tree, and reports it only if the index lacks one. `restore/complete_restore_reports_skipped_directory.py` failed without it, and `restore/restore_omits_collected_file_of_subdirectory.py` covers live, removed and moved subdirectories.
- **Cost:** One listing for each directory, before the cutoff only. A tree of over 256 directories, or one whose listing fails, is reported unchecked.
- **Expected failure for what remains:** `restore/restore_reports_directory_with_earlier_delete.py`. The collected name was deleted before the restored time. Files that seem newer are still skipped too.
