# bucket-25: after a move, one conflict made every `import` fail

- **Found by:** a model tester of the bucket tools.
- **Symptom:** "The source of copied content is missing or damaged".
- **Cause:** `addCopiedContents` read its source by version ID only.
- **Fix:** It uses `ReadWithFallback`.
- **Tests:** `TestImportInACopyMakesAConflictCopyOfAnEarlierEdit`; `import_fails_after_move.py`.
