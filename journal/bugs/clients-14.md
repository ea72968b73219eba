# clients-14: a tag or a kill undoes an acknowledged delete

- **Found by:** a model tester of the area `clients`.
- **Symptom:** A deleted file that a previewer had open stayed.
- **Cause:** For the tag, see [conflicts-12](conflicts-12.md). The pending delete was only in memory.
- **Fix:** A CLOSE that leaves a delete pending journals it (`vfs/pending_delete.go`). The next start carries it out, unless the file has new data.
- **Tests:** `TestPendingDeleteSurvivesChangeWithoutNewData`, `TestRecoveryFinishesPendingDelete`, and `test/regression/run.py clients-14`.
- **Costs and limits:** Two more syncs for such a delete, and the local table `x`.
