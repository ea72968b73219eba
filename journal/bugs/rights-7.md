# rights-7: new files missed a racing revocation on their directory

- **Found by:** A model that tested access rights.
- **Symptom:** The revoked user kept a file and a subdirectory that a cut-off office had created.
- **Cause:** Inheritance was computed once, and never compared with the stored directory.
- **Fix:** A create records its directory's security stamp. From format version 5 the apply function takes from it what other sites have revoked there since.
- **Remains:** The other order: a file that is stored before a cut-off office's revocation on its directory keeps its ACL. So does one whose own site has changed the directory's ACL after the revocation was made, or that is first flushed after the revocation has arrived.
- **Test:** `test/regression/access/new_file_misses_directory_revocation.py`.
- **A regression, and its fix:** The index drops `inherited_stamp`, so storing a new file or directory looked like another site's change, and sent notifications and lease breaks. Events now ignore the stamp. Three existing tests of `smb/files` showed it.
- **Second fix:** A create records the IDs of the revocations that its site showed, in place of a stamp, and at the open instead of the first flush. The index records when each file and directory was first stored, and a revocation
  that is stored later restricts the children that are newer than its author's feed position. That closes the three cases above.
  Cost: about 9 bytes in each new row of the index, and each revocation on a directory scans its rows. Neither was timed.
  `access/stored_file_misses_directory_revocation.py` and `TestRevocationReachesExactlyTheUnseenCreations` failed without the fix.
