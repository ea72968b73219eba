# core3-4: a cut-off revocation missed the save that kept the file's old name

- **Found by** a model tester of the core.
- **Symptom.** A cut-off office renamed a file and revoked a right. Another office's save kept the file at the old name, where it stayed readable.
- **Cause.** Revocations followed a rename only forwards, unless the save was stored second.
- **Fix.** At format version 3 a change that was made while its rename was unstored gives its revocations to the document at the names that it has left.
- **Second fix.** So does a change of the DACL that the renaming office makes between the two puts of the rename (`addRenameSourceName`).
- **Test.** `revocations_in_renames.txt`, `access/cut_off_revocation_misses_racing_save.py`, `access/revocation_in_half_stored_rename_misses_racing_save.py`.
- **Last fix:** [The lineage](../access-lineage.md) also covers a revocation after both puts. Tests: `lineage.txt`, `access/revocation_after_stored_rename_misses_racing_save.py`.
