# rights2-1: a save by delete and create opened a private file's content

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** The directory's users read another office's edit of a private file, or the renamed original. A regression from the fix of rights-2.
- **Cause:** A new file that inherited continued the document whatever the original's DACL was. The difference counted as a grant on the document, and merged into the other version.
- **Fix:** After a delete, only a file with the same entries continues the document. After a rename to a backup name, whose ACL an application may still copy, it starts a branch, and the difference skips the original's branch. A handle that is still open on the original saves with the original's ACL.
- **Cost:** A save that deletes a file with an ACL of its own, creates it and then sets that ACL misses a racing revocation on the file, as in df049876.
- **Test:** `test/regression/access/recreating_save_opens_private_content.py` and `recreating_save_after_backup_keeps_acl_of_original.py`.
