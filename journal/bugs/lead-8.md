# lead-8: a temporary file that another office had deleted returns as a readable conflict copy

- **Found by:** A model, as a lead. Reproduced in a grid of 144 cases of names, ACLs and races.
- **Symptom:** A user who was removed from the document reads `~WRD0001 (conflict site02).tmp`.
- **Cause:** The delete of another office's recent file by a device that has not read it keeps a copy, which has that file's own ACL. Nothing ties a temporary file to its document before its rename.
- **Fix:** None; **open**, and none was built. The copy admits nobody whom the temporary file did not, and choosing a document by name would be a guess.
- **Test:** `access/deleted_temporary_file_returns_readable.py`, an expected failure.
