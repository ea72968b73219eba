# pairs5-3: a cut-off revocation missed the conflict copy of the version that it restricted

- **Found by** a model tester.
- **Symptom.** An office stored a save, was cut off, and revoked a right on the file. Another office's racing save turned that version into a conflict copy. The revocation then restricted only the other office's content, and the copy stayed readable.
- **Cause.** A copy is restricted only when it is made or stored (`restrictAccess`, `restrictConflictCopy`). It has a new identity, so `applyMetadataChange` does not reach it.
- **Fix.** Once the feed has applied a revocation, its site also restricts a copy of that version that has arrived since the revocation was made (`RestrictRacingCopy`).
- **Test.** `revocations.txt`, `access/cut_off_revocation_misses_conflict_copy.py`.
- **Last fix:** [The lineage](../access-lineage.md) also covers a renamed or changed copy. Tests: `lineage.txt`, `access/cut_off_revocation_misses_renamed_conflict_copy.py`.
