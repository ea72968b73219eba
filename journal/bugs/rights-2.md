# rights-2: a save by delete and create dropped a racing revocation

- **Found by:** A model that tested access rights.
- **Symptom:** The revoked user read the new file, and the restricted version through history.
- **Cause:** The new file was another document, so no merge or lineage reached it.
- **Fix:** It continues the document, as a save by temporary file does, if it has the removed file's creation time, site and user, and the same or the inherited DACL. The format is unchanged. Cost: a lineage row for each file that is saved so.
- **Remains:** By the code, a revocation that was made before the delete counts as seen if it arrives after the delete is stored and before the new file's first flush. A new file with a DACL of its own is still another document.
- **Test:** `test/regression/access/recreating_save_drops_revocation.py`, and `TestEffectiveAccessMatchesModel`.
- **Regressions:** rights2-1 and rights2-2, whose fix narrows the case of the inherited DACL.
- **Second fix:** A create records the security stamp of the file that its client had deleted, so a revocation that arrives before the first flush counts as unseen. A new file with another, inherited DACL starts a branch of the
  document, as after a rename to a backup name, so a racing revocation reaches it before or after the application sets the old ACL again. Cost: a file that its user deletes and creates within 15 s gets racing revocations even if it is
  meant as another file. `access/slow_recreating_save_drops_revocation.py` failed without the fix.
- **Undone:** The branch after a delete. A racing write to a named stream of the old file then went to the new one, instead of its conflict copy (`streams/racing_grant_drops_stream.py`), which is worse.
  So a file with an ACL of its own that is set only afterwards still misses a racing revocation. That half of the script is now the expected failure `access/recreating_save_with_own_acl_drops_revocation.py`.

## A file with an ACL of its own

- **Fix:** The new file stays another document, so a racing stream still goes to the old one. But it joins the old one's lineage, as a restored file does, and so gets its racing revocations. That needs format version 5.
- **Cost:** a lineage row for each such file. A file that its user deletes and creates within 15 s gets racing revocations even if it is meant as another file.
- **Test:** `access/recreating_save_with_own_acl_drops_revocation.py`, which failed before. `streams/racing_grant_drops_stream.py` still passes.
- **What remains:** an application that sets an ACL which it read before the revocation, after that has arrived, grants the right again, as on Windows.
