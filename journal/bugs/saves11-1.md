# saves11-1: an intact save was lost behind a damaged one that had lost a race

- **Found by:** a model tester of the fix of [history9-1](history9-1.md). df049876 has it too.
- **Showed as:** Of two saves in Word's style, the intact first one had no name, no version and no report.
- **Cause:** Both had moved to a conflict name, with the rename aside between them. That was not recognized as a step of the damaged save, since a conflict copy gets new document IDs.
- **Fix:** In a conflict copy, a removal by the same client is dropped with the damaged save.
- **Cost:** None measured.
- **Tests:** `TestIntactSaveBeforeADamagedOneSurvivesARace`, which failed without the fix, and `damage/damaged_save_takes_intact_conflict_copy.py`.
