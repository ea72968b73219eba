# suspect-6: verify and recover miss a cut-off save's lost packs

- **Found by:** a tester (a model).
- **Showed as:** both succeeded, and no office could read the recovered file.
- **Cause:** the verifier visited no draft, and a recovery checked no content.
- **Fix:** `verify` checks the current state of every draft. A recovery of a stored cut-off save repairs its packs from the cache, or fails. Cost: it downloads them.
- **Test:** `administration/recovery_of_damaged_cut_off_save_succeeds.py`.
