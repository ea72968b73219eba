# clients2-12: the cleanup of a failed copy keeps the delete

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** Delete, create, a refused server-side copy and the removal of the new file left no file.
- **Cause:** Only the file system's refusals undid the delete.
- **Fix:** So do those of the SMB server.
- **Tests:** `test/regression/run.py clients2-12`.
