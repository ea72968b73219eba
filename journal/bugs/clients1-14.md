# clients1-14: a deleted directory's handle reveals its successor

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** It got notifications and literal queries for a private directory of the same name.
- **Cause:** Both went by path.
- **Fix:** After a remote removal, both first check that the path still leads to the handle's directory.
- **Tests:** `TestRemovedDirectoryDoesNotWatchItsSuccessor`, and `test/regression/run.py clients1-14`.
