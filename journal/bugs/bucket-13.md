# bucket-13: an imported object ended under no name

- **Found by:** a model tester of the bucket tools.
- **Symptom:** An office's unstored new file replaced a newly imported object of that name, without a copy.
- **Cause:** An adoption has generation 0, so an attempted put stayed undecided. It was built again with the adoption as its parent, which tells the apply function that its writer had seen it.
- **Fix:** A repeated put names an adoption as its parent only if the change builds on it. Otherwise the apply function gives the adoption a conflict name.
- **Tests:** `TestImportDuringTheAttemptedPutOfANewFileKeepsBoth`; `import_races_create.py`.
