# pairs5-1: a racing save missed the revocation of an archived document

- **Found by** a model tester.
- **Symptom.** A user renamed a file, saved a new one at the old name through a temporary file, and restricted the renamed one. A cut-off office's later save of the original, also by temporary file, kept the name and stayed readable. Before 1b075b9 this needed a rename that was stored before the restriction.
- **Cause.** `hasReusedName` kept the revocation off the old name, and `restrictRevivedDocument` does not apply it because the document is live there.
- **Fix.** The fix of [pairs4-2](pairs4-2.md), which added `hasReusedName`, is undone.
- **Test.** `access/racing_save_misses_archive_revocation.py`.
- **Last fix:** [The lineage](../access-lineage.md) also covers a restriction after the new file is stored. Tests: `lineage.txt`, `access/racing_save_misses_later_archive_revocation.py`.
