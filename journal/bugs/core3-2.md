# core3-2: a revocation missed a file that another office had renamed and saved

- **Found by** a model tester of the core.
- **Symptom.** A user revoked access at the old name, in an outage or while both names showed. The renamed file had been saved since, and stayed readable.
- **Cause.** The apply function found the renamed file only by its file ID or by equal content, and a save changes both.
- **Fix.** At format version 3 the revocations, and no other change, reach the renamed document: when the rename's tombstone replaces the source (`renames_parent`), when a put with a revocation replaces
  that tombstone (`races_rename`), and when a racing change of metadata finds no holder of its file ID.
- **Test.** `revocations.txt`, `access/revocation_misses_renamed_file.py`.
- **Cost.** If a race has left one document under two names, a revocation on one can reach the other when both are saved at the same moment.
