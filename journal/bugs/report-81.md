# report-81: a stale save of an encrypted archive gets no copy

- **Found by:** A model tester of reports.
- **Symptom:** Two edits of an AES-encrypted ZIP archive left only an auxiliary notice.
- **Cause:** Members with equal names, sizes and CRCs were skipped as equal, and such members have the CRC 0.
- **Fix:** A member is skipped only if a hash of its stored bytes is equal. Cost: one more read of each archive, and members that were only recompressed count towards the limit.
- **Test:** `TestMembersWithEqualChecksumsAreCompared` and `test/regression/run.py report-81`.
