# suspect-6: verify and recover miss a cut-off save's lost packs

- **Found by:** a tester (a model).
- **Showed as:** both succeeded, and no office could read the recovered file.
- **Cause:** the verifier visited no draft, and a recovery checked no content.
- **Fix:** `verify` checks the current state of every draft. A recovery of a stored cut-off save repairs its packs from the cache, or fails. Cost: it downloads them.
- **Test:** `administration/recovery_of_damaged_cut_off_save_succeeds.py`.

## Drafts of a lost disk, and notices

- **Cause:** their recovery checked only that each pack was long enough, so it succeeded with damaged bytes.
- **Fix:** it verifies the packs, and repairs them from the cache, as for a cut-off save. Otherwise it fails, and the report stays.
- **Cost:** it downloads those packs.
- **Test:** `administration/recovery_of_damaged_draft_succeeds.py`, which failed before. A damaged notice takes the same code, and was not run.
