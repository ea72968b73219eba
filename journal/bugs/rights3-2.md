# rights3-2: a revocation that was undone at once locked authors out of their new files

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** A cut-off office removed a directory's entries and added them again. Files that others had created meanwhile lost those users. A regression from the second fix of rights-7.
- **Cause:** The revocation reached the unseen files, and the grant did not.
- **Fix:** The restriction records the descriptor that it began with, and each further change whose author has not received the file is applied to that, unless something else has changed the file's descriptor since.
  Cost: one descriptor in the row of each restricted file, and grants scan a directory too.
- **Test:** `access/undone_revocation_locks_out_author.py`, which the tester saw fail, and `TestRevocationReachesExactlyTheUnseenCreations`.
