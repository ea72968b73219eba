# saves3-3: undoing an update changes other writers' resizes

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** The file grew back after a truncation, or kept zeros. A regression from [leads-9](leads-9.md).
- **Cause:** The undo does not know the order of resizes and writes.
- **Fix:** An update is not undone if another writer has set the size.
- **Tests:** `test/regression/run.py saves3-3`.
- **Costs and limits:** In that case the cut-off writes stay, as they did before leads-9.
