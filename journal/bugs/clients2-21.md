# clients2-21: a kill undoes some pending deletes

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** A directory, a named stream and a file that its deleter had just written were back after a kill, if a colleague had had them open.
- **Cause:** Only a file's delete is recorded, with the data that it had before the deleter's own CLOSE.
- **Fix:** The record follows that CLOSE, so the abandoned data no longer becomes the file. Directories and named streams get records too. Recovery removes a directory that is still empty, and a stream that has not been written since.
- **Tests:** `TestRecoveryFinishesPendingDeletesOfDirectoriesAndStreams`, and `test/regression/run.py clients2-21`.
- **Costs:** Two more syncs for such a delete.
