# core2-1: a save or delete of a document goes to its conflict copy

- **Found by:** a model tester of the area `core2`.
- **Symptom:** After a collision on a document named like `E2024001`, the loser's writes and deletes reached the copy. A regression from [history-2](history-2.md).
- **Cause:** The redirection depended only on the name and the user.
- **Fix:** It applies only to the device that wrote the copy, only if the two offices created separate files, and only until that device loads the other one.
- **Tests:** `TestDocumentWithTemporaryNameIsNotRedirected`, and `test/regression/run.py core2-1`.
