# conflicts-15, clients-23: a refused create publishes an empty file

- **Found by:** model testers of the areas `conflicts`, `clients`.
- **Symptom:** After another office renamed an open file, a create of the old name got `SHARING_VIOLATION` and left an empty file.
- **Cause:** The new file got the old one's node and share modes. See [conflicts-1](conflicts-1.md).
- **Fix:** A new file has a new node, so the create succeeds.
- **Tests:** `TestShareModeEndsWithRemoteRename`, and `test/regression/run.py conflicts-15 clients-23`.
