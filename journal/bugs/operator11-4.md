# operator11-4: a save by delete and create that is unstored at the upgrade misses a racing revocation

- **Found by:** a model tester, on volumes of all four earlier releases.
- **Shows as:** a cut-off office with df049876 deletes a file and creates it again, while another office removes a user from the file's ACL. The first office is upgraded before it has stored the save. The user can read the new content.
- **Not affected:** the same save if this release accepts it, and the five other kinds of save or rename that were tried.
- **Test:** `upgrade/unstored_recreated_file_misses_revocation.py`, expected to fail.
- **Fix:** none was tried.
