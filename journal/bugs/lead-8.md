# lead-8: a temporary file that another office had deleted returns as a readable conflict copy

- **Found by:** A model, as a lead. Reproduced in a grid of 144 cases of names, ACLs and races.
- **Symptom:** A user who was removed from the document reads `~WRD0001 (conflict site02).tmp`.
- **Cause:** The delete of another office's recent file by a device that has not read it keeps a copy, which has that file's own ACL. Nothing ties a temporary file to its document before its rename.
- **Fix:** None; **open**. The copy admits nobody whom the temporary file did not, and choosing a document by name would be a guess.
- **Test:** `access/deleted_temporary_file_returns_readable.py`, an expected failure.
- **Attempt, built and not kept:** a copy under a temporary name kept only its owner's entries. The script passed. But the rule goes by a name pattern, and takes the copy from every other user whom the file admitted, with or without a revocation. That effect follows from the rule and was not run.
