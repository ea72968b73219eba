# clients-9: a pending delete removes a colleague's new file

- **Found by:** a model tester of the area `clients`.
- **Symptom:** A deleted file was still open when another office renamed it. At its close, a new file of the old name was deleted.
- **Cause:** See [conflicts-1](conflicts-1.md). The new file came from a temporary file, so it even had the old document ID.
- **Fix:** `assignName` takes the document from the other nodes of a name when a local rename or save continues it.
- **Tests:** `TestPendingDeleteSparesFileThatTookItsName`, and `test/regression/run.py clients-9`.
