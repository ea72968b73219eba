# leads-2: a save of a former look-alike moved to another key

- **Found by:** A model tester of the other reports' leads.
- **Symptom:** After `10 µm.docx` was deleted, a stale save of `10 μm.docx` by two renames made no copy, and lost the ACL.
- **Cause:** Once the variant was a tombstone, its name resolved to the free plain key.
- **Fix:** A name resolves to its variant's tombstone unless the plain key has held that name since.
- **Test:** "a stale save returns to the variant of a deleted look-alike" in `test/scenarios/testdata/kept_evidence.txt`.
