# edits2-3: a copy of an older version counted as one of the newer

- **Found by:** A model tester of the fixes to conflict verdicts.
- **Symptom:** Renaming it onto the file made no conflict copy of an unstored edit in place.
- **Cause:** The fix of [clients2-1](clients2-1.md) counted the bytes that both had from the older version.
- **Fix:** The renamed file must also be the target of the device's copy of that version. After a restart that is unknown, and the content decides.
- **Test:** `stale_saves/stale_copy_shares_bytes_with_patch.py`.
