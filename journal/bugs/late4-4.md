# late4-4: the copy that a racing stream makes of a renamed, deleted file misses a revocation

- **Found by:** a model tester of the fixes.
- **Showed as:** the removed user read that copy.
- **Cause:** the fix of tree4-4 asks whether a version's site had seen the rename. The gateway that makes a copy has, but the copy has the ACL of its older content.
- **Fix:** a new conflict copy of a document that has left the name loses what the directory has lost since. The apply function does that from format version 5 on.
- **Cost:** one lookup for each stored copy.
- **Test:** `access/stream_copy_of_renamed_file_misses_revocation.py`, which failed before.
