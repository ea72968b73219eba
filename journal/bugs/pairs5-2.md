# pairs5-2: a conflict copy missed the revocation of an archived document

- **Found by** a model tester.
- **Symptom.** A user renamed a file, created a new one at the old name, and restricted the renamed one. A cut-off office's earlier save of the original became a conflict copy that stayed readable.
- **Cause.** `restrictConflictCopy` follows the renames of the file that now has the original name, which is another document.
- **Fix.** The site that makes a copy also limits it to the rights of its own document under a new name, if one has been revoked there (`restrictByRenamedFile`).
- **Test.** `revocations_in_renames.txt`, `access/conflict_copy_misses_archive_revocation.py`.
- **Last fix:** [The lineage](../access-lineage.md) also covers a revocation that arrives after the copy. Tests: `lineage.txt`, `access/late_archive_revocation_misses_conflict_copy.py`.
