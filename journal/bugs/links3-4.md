# links3-4: a restriction lands on a new file at the old name

- **Found by** a model tester. A user renamed a file, restricted it, and within a minute renamed a new file to the old name.
- **Cause:** That looked like a save with a backup, so the new file continued the document and got its revocation.
- **Tried and undone:** Treating the new file as another document if the renamed one has been restricted since. In the simulation, another office's revocation arrived between the two renames of a real save, and was lost.
  A change of access rights does not say who made it.
- **Fix:** The gateway remembers when its own clients last changed a document's DACL. If that was after the first rename, and neither file has a temporary or backup name, the new file is another document.
- **Limit:** That time is only in memory. After a restart within that minute, or another office's restriction, the new file still grants too little.
- **Test:** `access/acl_lands_on_file_renamed_to_old_name.py`, `revocations_in_renames.txt`.
- **Expected failure:** `access/remote_acl_lands_on_file_renamed_to_old_name.py`, for another office's restriction.
- **Last fix:** From format version 5 a change of a file's ACL records its site. The new file is another document if the renamed one has a change by this site since the rename, or by a site that had received the renamed entry.
  A revocation that raced the rename has neither, so it still reaches the new file. Cost: the site's name in each change. That script failed before the fix.
