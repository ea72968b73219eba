# operator9-13: the restore of a moved file ignored a revocation on its directory

- **Found by:** A model that tested the operator's tools and access control.
- **Symptom:** A user who had lost the directory read and overwrote the file that was restored into it.
- **Cause:** Only a deleted file got the revocations that had missed it.
- **Fix:** So does one that was moved to another directory, from the time of the move. A trustee's lost right to read files counts too, also if it can still list the directory. Cost: that of [operator-4](operator-4.md).
- **Test:** `portal/restore_of_moved_file_misses_revocation.py`, which failed without the fix.
