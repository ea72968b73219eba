# clients5-7: an open file displaces a colleague's look-alike

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** If the file has no version yet, its save gives the colleague's file a conflict name. After it has got its variant name, a kill does the same with a hidden draft, and undoes a pending delete.
- **Cause:** `followVariantName` in `vfs/spelling.go` moves only files with a version, and leaves their drafts and pending deletes at the old name.
- **Fix:** An open file without a version follows to its variant name too. Recovery resolves the names of drafts and pending deletes likewise (`avoidDistinctName` in `vfs/spelling.go`).
- **Test:** `test/regression/run.py clients5-7`.
