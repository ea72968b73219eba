# operator7-10: verify skipped the version of a notice

Found by a model tester.

- **Symptom:** It exited with 0 while the only copy of a possibly overwritten edit was corrupt.
- **Cause:** Only current files were checked.
- **Fix:** The versions that notices and reports name are checked and repaired too. That costs the history of each such name.
- **Test:** `damage/verify_skips_overwritten_version.py`, `TestVersionOfANoticeIsCheckedAndRepaired`.
