# operator6-9: `resolve --keep copy` drops a racing revocation

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A cut-off office restricted a file while an administrator kept its conflict copy. The file is open afterwards. A racing restore or import keeps the revocation.
- **Cause, from the code:** `resolveCopy` renames the copy, which is another document, so the revocation does not reach it.
- **Failed attempt:** Giving the renamed copy the document ID and metadata ancestry of the original kept this revocation, but dropped a racing one on the copy, which `access/keep_copy_keeps_revocation_of_copy.py` now checks. It was undone. The apply function would have to map both documents to one file.
- **Last fix:** [The lineage](../access-lineage.md) of the original still has the renamed copy as a member. Tests: `lineage.txt`, `access/keep_copy_drops_cut_off_revocation.py`.
