# core6-9: a long backlog changes the ID of a renamed file (open)

- **Found by:** A model tester of the core.
- **Symptom:** In an outage, one user edits a file, renames it, saves another and reuses the old name. Once that is stored, the renamed file has another ID. It shows only behind a backlog of some hundred such directories, and may be the untraced case of [history-final](history-final.md).
- **Cause:** Probably the new file at the old name is installed before the rename's destination, when their outcomes are released together. `Resolve` in `namespace` then finds no holder of the ID. That was read from the code.
- **Fix:** None tried.
- **Test:** `test/regression/run.py core6-9`, an expected failure.
